package durable

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAPlantedDraftIsNotWrittenTo(t *testing.T) {
	for kind, plant := range map[string]func(from, to string) error{"hard link": os.Link, "symbolic link": os.Symlink} {
		folder := t.TempDir()
		theirs, key := filepath.Join(folder, "theirs"), filepath.Join(folder, "ca.key")
		if err := os.WriteFile(theirs, nil, 0o644); err != nil {
			t.Fatal(err)
		}
		if err := plant(theirs, key+".new"); err != nil {
			t.Fatal(err)
		}
		if err := WriteFile(key, []byte("secret")); err != nil {
			t.Fatal(err)
		}
		if leaked, _ := os.ReadFile(theirs); len(leaked) > 0 {
			t.Errorf("a %s received %q", kind, leaked)
		}
		if status, err := os.Lstat(key); err != nil || status.Mode() != 0o600 {
			t.Errorf("after a %s the file is %v, %v", kind, status.Mode(), err)
		}
	}
}
