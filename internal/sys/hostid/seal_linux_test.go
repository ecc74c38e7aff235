package hostid

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestOnlyTheFilesThatWereLeftThereKeepTheirSeal(t *testing.T) {
	for name, test := range map[string]struct {
		do    func(path string, copied []byte) error
		keeps bool
	}{
		"nothing is touched": {func(string, []byte) error { return nil }, true},
		"the mode changes":   {func(path string, _ []byte) error { return os.Chmod(path, 0o660) }, true},
		"it is deleted":      {func(path string, _ []byte) error { return os.Remove(path) }, false},
		"a copy is written over it": {func(path string, copied []byte) error {
			return os.WriteFile(path, copied, 0o600)
		}, false},
		"a copy takes its place": {func(path string, copied []byte) error {
			return errors.Join(os.Remove(path), os.WriteFile(path, copied, 0o600))
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			const birthsDiffer = 20 * time.Millisecond // the kernel's coarsest clock ticks every 10
			folder := t.TempDir()
			path := filepath.Join(folder, sealFile)
			before, err := OpenSeal(folder)
			if err != nil {
				t.Fatal(err)
			}
			copied, err := os.ReadFile(path)
			time.Sleep(birthsDiffer)
			if err := errors.Join(err, before.Renew(), test.do(path, copied)); err != nil {
				t.Fatal(err)
			}
			after, err := OpenSeal(folder)
			if err != nil {
				t.Fatal(err)
			}
			if kept := after.ID() == before.ID(); kept != test.keeps {
				t.Errorf("kept its identity: %v", kept)
			}
		})
	}
}
