package runs

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk"
)

func TestAPurgeGoesOnWithTheTablesThatARestartLeft(t *testing.T) {
	files, secret := vfs.NewMem(), []byte("a home address")
	s := openConverted(t, files)
	for _, value := range [][]byte{secret, nil} {
		batch := new(disk.Batch)
		batch.Put(numbered("t0", 1), value)
		batch.Put(numbered("t1", 1), value)
		writeAndWait(s, batch)
	}
	purges := s.beginPurge(nil)
	_, err := s.mergeOne(time.Time{})
	check(t, err)
	done := s.current.Load().purged(purges)
	check(t, s.Close())

	s = mustOpen(t, files)
	defer s.Close()
	purges = s.beginPurge(done)
	mergeAll(t, s, time.Time{})
	now := s.current.Load().purged(purges)
	if len(done) != 1 || len(now) != 2 || (now[0] != done[0] && now[1] != done[0]) || anyFileHas(t, files, s.folder.path, secret) {
		t.Errorf("%x was done and now %x is, or the value is left", done, now)
	}
	if later := s.current.Load().purged(s.beginPurge(nil)); len(later) > 0 {
		t.Error("a later purge takes tables for done")
	}
}
