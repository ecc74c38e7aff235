package pebblestore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/quayside/tidemark/internal/storage/disk"
)

const largeWrites = 8

// checkpointedFolder has had some large writes, each of which is a table of its own, and then a small one, which is only in the log.
func checkpointedFolder(t *testing.T) string {
	folder := t.TempDir()
	store := open(t, nil, folder, State)
	for number := range largeWrites + 1 {
		batch := put("mark", fmt.Sprint(number))
		batch.Put(fmt.Append(nil, "row ", number), nil)
		if number < largeWrites {
			batch.Put([]byte("~large"), make([]byte, 130<<10))
		}
		store.await(t, store.start(batch))
	}
	store.Close()
	return folder
}

// harmedCopy harms the last file that matches a pattern, in a copy of the folder.
func harmedCopy(t *testing.T, folder, pattern string, harm func(path string) error) string {
	harmed := t.TempDir()
	if err := os.CopyFS(harmed, os.DirFS(folder)); err != nil {
		t.Fatal(err)
	}
	paths, _ := filepath.Glob(filepath.Join(harmed, pattern))
	if err := harm(paths[len(paths)-1]); err != nil {
		t.Fatal(err)
	}
	return harmed
}

func flip(offset int) func(path string) error {
	return func(path string) error {
		content, err := os.ReadFile(path)
		content[offset] ^= 0x10
		return errors.Join(err, os.WriteFile(path, content, 0o644))
	}
}

// hasHole reports whether a harmed copy of the folder opens with its last write, and without an earlier one.
func hasHole(t *testing.T, folder, pattern string, harm func(path string) error) bool {
	store, err := tryOpen(nil, harmedCopy(t, folder, pattern, harm), State)
	if errors.Is(err, ErrDamaged) {
		return false
	} else if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	mark, _ := store.Get([]byte("mark"))
	rows := list(store, disk.Prefixed([]byte("row")), disk.Ascending, 0)
	return string(mark) == fmt.Sprint(largeWrites) && len(rows) <= largeWrites
}

func TestAFlippedBitInTheManifestLeavesNoHole(t *testing.T) {
	t.Parallel()
	folder := checkpointedFolder(t)
	paths, _ := filepath.Glob(filepath.Join(folder, "MANIFEST-*"))
	content, _ := os.ReadFile(paths[len(paths)-1])
	holes, tries := 0, 0
	for offset := 0; offset < len(content); offset += 7 {
		tries++
		if hasHole(t, folder, "MANIFEST-*", flip(offset)) {
			holes++
		}
	}
	if holes > 0 {
		t.Errorf("after %d of %d flips the store opened with its last write, and without earlier ones", holes, tries)
	}
}

func TestAManifestThatIsHarmedWithItsSyncRecordLeavesNoHole(t *testing.T) {
	t.Parallel()
	folder := harmedCopy(t, checkpointedFolder(t), "receipt.MANIFEST-*", flip(3))
	paths, _ := filepath.Glob(filepath.Join(folder, "MANIFEST-*"))
	content, _ := os.ReadFile(paths[len(paths)-1])
	for offset := 0; offset < len(content); offset += 29 {
		if hasHole(t, folder, "MANIFEST-*", flip(offset)) {
			t.Fatalf("with a bit flipped at %d the store opened with its last write, and without earlier ones", offset)
		}
	}
	store, err := tryOpen(nil, folder, State)
	if err != nil {
		t.Fatalf("with only the receipt harmed: %v", err)
	}
	store.Close()
}

func TestAShortenedOrUnmarkedManifestLeavesNoHole(t *testing.T) {
	t.Parallel()
	folder := checkpointedFolder(t)
	if hasHole(t, folder, "MANIFEST-*", func(path string) error { return os.Truncate(path, 300) }) {
		t.Error("with its manifest cut short the store opened with its last write, and without earlier ones")
	}
	if hasHole(t, folder, "marker.manifest.*", os.Remove) {
		t.Error("with no marker the store opened with its last write, and without earlier ones")
	}
}
