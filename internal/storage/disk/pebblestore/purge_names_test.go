package pebblestore

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// A set's member is the name of its row, and the manifest names the first and last row of every table that there has been.
func TestAPurgeLeavesNoNameOfADeletedRow(t *testing.T) {
	const member = "prefix1q7Zp0xW3vKd91mBt"
	files := vfs.NewMem()
	store := open(t, files, "store", State)
	defer store.Close()
	batch := put(member, "")
	batch.Put([]byte("kept"), []byte("value"))
	store.writeLarge(t, batch)
	store.db.Flush()
	batch = new(disk.Batch)
	batch.Delete([]byte(member))
	store.writeLarge(t, batch)
	if err := store.Purge(t.Context(), 0); err != nil || bytes.Contains(allFiles(t, files), []byte(member[7:])) {
		t.Error("the name is still there:", err)
	}
	if value, _ := store.Get([]byte("kept")); string(value) != "value" {
		t.Errorf("another row is now %q", value)
	}
}
