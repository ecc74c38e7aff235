package host

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/storage/disk/runs"
)

func TestFoldersFromEarlierDaysStopNoRepair(t *testing.T) {
	h := &host{Options: Options{Folder: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}}
	lastWeek := time.Now().Add(-7 * 24 * time.Hour)
	for number := 1; number <= 10; number++ {
		for _, format := range []string{damagedFolder, struckFolder} {
			path := filepath.Join(h.Folder, fmt.Sprintf(format, number))
			if err := errors.Join(os.Mkdir(path, 0o700), os.Chtimes(path, lastWeek, lastWeek)); err != nil {
				t.Fatal(err)
			}
		}
	}
	os.Mkdir(filepath.Join(h.Folder, "struck-11"+draftSuffix), 0o700)
	os.MkdirAll(h.inStores(stateStore), 0o700)
	damage := storeFailure{stateStore, runs.TableError{Table: make([]byte, 16)}}
	if err := h.setAside(damage); err != nil || !h.has(stateStore) {
		t.Errorf("one damaged table gave %v, or cost the whole store", err)
	}
	if listed := h.numberedFolders(damagedFolder); len(listed) != 11 || filepath.Base(listed[10]) != "damaged-11" {
		t.Errorf("these are listed: %v", listed)
	}
	if next, err := h.unusedFolder(struckFolder); filepath.Base(next) != "struck-11" {
		t.Errorf("the next copy would go to %q: %v", next, err)
	}
}
