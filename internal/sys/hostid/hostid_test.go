package hostid

import (
	"os"
	"path/filepath"
	"testing"
)

func TestTheUUIDMayComeFromSystemd(t *testing.T) {
	credentials := t.TempDir()
	t.Setenv("CREDENTIALS_DIRECTORY", credentials)
	unreadable := filepath.Join(credentials, "missing")
	if got := hardwareID(unreadable); len(got) > 0 {
		t.Errorf("with no credential, the identity has gained %q", got)
	}
	if err := os.WriteFile(filepath.Join(credentials, "product_uuid"), []byte("uuid\n"), 0o400); err != nil {
		t.Fatal(err)
	}
	if got := hardwareID(unreadable); string(got) != "uuid\n" {
		t.Errorf("got %q", got)
	}
}
