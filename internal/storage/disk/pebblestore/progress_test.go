package pebblestore

import (
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quayside/tidemark/internal/storage/disk/patient"
)

func TestProgressTellsAHungDiskFromAFullOne(t *testing.T) {
	var full, hung atomic.Bool
	stuck, freed := make(chan struct{}), make(chan struct{})
	noteStuck := sync.OnceFunc(func() { close(stuck) })
	files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch {
		case operation.Kind != errorfs.OpFileWrite:
		case hung.Load():
			noteStuck()
			<-freed
		case full.Load():
			return syscall.ENOSPC
		}
		return nil
	}))
	store := open(t, files, "store", Log)
	defer store.Close()
	defer close(freed)
	waiting, opening := store.Progress()
	if waiting {
		t.Error("an idle store is waiting")
	}

	full.Store(true)
	store.start(put("key", "value"))
	deadline := time.Now().Add(patience)
	for answers := opening; answers < opening+3; _, answers = store.Progress() {
		if time.Now().After(deadline) {
			t.Error("a full disk's refusals do not count as answers")
			break
		}
		time.Sleep(time.Millisecond)
	}

	hung.Store(true)
	<-stuck
	_, before := store.Progress()
	time.Sleep(3 * patient.RetryInterval)
	waiting, after := store.Progress()
	if !waiting || after != before {
		t.Errorf("on a hung disk: waiting %v, with %d answers", waiting, after-before)
	}
}
