package pebblestore

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// Small tables stand in for the 19,000 large ones of a 300 GB store.
func TestReadsOpenTablesAgainOnlyPastTheBound(t *testing.T) {
	const tables, rows = 150, 200
	key := func(table, row int) []byte { return fmt.Appendf(nil, "%04d%03d", table, row) }
	for _, bound := range []int{LeastOpenFiles, 20 * tables} {
		store, err := Open("store", Options{
			Use: State, FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler), OpenFiles: bound,
			Fail: func(err error) { panic(err) },
			Complete: func(callbacks []func()) {
				for _, done := range callbacks {
					done()
				}
			},
		})
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
		value := make([]byte, 700)
		for table := range tables {
			batch := new(disk.Batch)
			for row := range rows {
				batch.Put(key(table, row), value)
			}
			<-fixture{Store: store}.start(batch)
		}
		var opened int64
		for row := range 2 {
			before := store.db.Metrics().FileCache.Misses
			for table := range tables {
				store.Get(key(table, row))
			}
			opened = store.db.Metrics().FileCache.Misses - before
		}
		if (opened > 0) != (bound < tables) {
			t.Errorf("with room for %d files, the second read of %d tables opened %d", bound, tables, opened)
		}
	}
}
