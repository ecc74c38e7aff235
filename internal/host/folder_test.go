package host

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
)

func TestDamagedDataIsNeverDeleted(t *testing.T) {
	h := &host{Options: Options{Folder: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}}
	for number := 1; number <= maxDamagedFolders+1; number++ {
		name := fmt.Sprint("file-", number)
		os.MkdirAll(filepath.Join(h.Folder, storesFolder, name), 0o755)
		err := h.setAside(errors.New("damage"))
		if overBound := number > maxDamagedFolders; (err != nil) != overBound || h.hasStores() != overBound {
			t.Errorf("setting aside number %d gave %v", number, err)
		}
	}
	if kept, _ := filepath.Glob(filepath.Join(h.Folder, "*", "file-*")); len(kept) != maxDamagedFolders+1 {
		t.Errorf("only these are left: %v", kept)
	}
}
