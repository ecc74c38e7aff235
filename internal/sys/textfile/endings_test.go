package textfile

import (
	"os"
	"path/filepath"
	"testing"
)

func TestABareCarriageReturnEndsALine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte("a\rb\r\nc\r\rd\r"), 0o600); err != nil {
		t.Fatal(err)
	}
	if text, err := Read(path); string(text) != "a\nb\r\nc\n\nd\n" {
		t.Errorf("got %q, %v", text, err)
	}
}
