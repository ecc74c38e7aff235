package logstore

import (
	"bytes"
	"io"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk"
)

func anyFileHas(files vfs.FS, text string) bool {
	names, _ := files.List(here)
	for _, name := range names {
		if file, err := files.Open(files.PathJoin(here, name)); err == nil {
			content, _ := io.ReadAll(file)
			file.Close()
			if bytes.Contains(content, []byte(text)) {
				return true
			}
		}
	}
	return false
}

// The deleted rows end up in the ring, in spares and in recycled files that are ready. Odd seeds go on writing during the purge.
func TestAPurgeLeavesNoDeletedRowInAnyFile(t *testing.T) {
	const secret = "a secret"
	for seed := range uint64(20) {
		files, work := vfs.NewMem(), newWorkload(seed)
		store := openOn(t, files)
		for range 1 + 10*seed {
			batch := new(disk.Batch)
			batch.Put([]byte{0, 9}, bytes.Repeat([]byte(secret), 100))
			commit(store, batch)
			commit(store, work.next())
		}
		deletion := new(disk.Batch)
		deletion.Delete([]byte{0, 9})
		commit(store, deletion)
		if !anyFileHas(files, secret) {
			t.Fatal("the search finds nothing even before the purge")
		}
		var writer sync.WaitGroup
		writer.Go(func() {
			for range seed % 2 * 50 {
				commit(store, work.next())
			}
		})
		must(t, store.Purge(t.Context(), 0))
		if anyFileHas(files, secret) {
			t.Errorf("seed %d: the row is still in a file", seed)
		}
		writer.Wait()
		store.Close()
		store = openOn(t, files)
		if digest(store) != digest(work.model) {
			t.Errorf("seed %d: the purge changed the rows", seed)
		}
		store.Close()
	}
}
