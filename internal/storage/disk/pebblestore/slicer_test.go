package pebblestore

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/storage/disk"
)

func TestRestsEndWithPatienceOrWhenAnImpatientWriteWaits(t *testing.T) {
	store := new(Store)
	first := store.newSlicer(&disk.Batch{Patience: time.Hour})
	store.newSlicer(&disk.Batch{Patience: time.Hour})
	if !first.restDue(time.Now()) || first.restDue(time.Now().Add(2*time.Hour)) {
		t.Error("a batch does not rest for just as long as its patience lasts")
	}
	last := store.newSlicer(new(disk.Batch))
	if first.restDue(time.Now()) || last.restDue(time.Now()) {
		t.Error("an impatient write is kept waiting")
	}
}
