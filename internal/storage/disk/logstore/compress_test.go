package logstore

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func compressedRows(store *Store) (count int) {
	now := store.freeze()
	defer now.Close()
	now.index.rows.Scan(func(each row) bool {
		if each.compressed {
			count++
		}
		return true
	})
	return count
}

// The workload's third log is never truncated, so its rows are moved: from plain to compressed, and back.
func TestCompressedAndPlainRowsReadAlikeThroughMovesAndRestarts(t *testing.T) {
	files, work := vfs.NewMem(), newWorkload(1)
	work.repetitive = true
	for round := range 4 {
		store := openOn(t, files)
		if round%2 == 1 {
			store.Compress()
		}
		for range 400 {
			commit(store, work.next())
			key := entryKey(2, work.random.Uint64N(work.ends[2]+1))
			got, _ := store.Get(key)
			if wanted, _ := work.model.Get(key); !bytes.Equal(got, wanted) || digest(store) != digest(work.model) {
				t.Fatalf("the stores differ at step %d", work.steps)
			}
		}
		if count := compressedRows(store); round < 2 && (count > 0) != (round == 1) {
			t.Errorf("in round %d, %d rows are compressed", round, count)
		}
		must(t, store.Close())
	}
}
