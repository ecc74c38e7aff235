package runs

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk"
)

func TestWeedingSparesAPieceThatIsAppendedMeanwhile(t *testing.T) {
	s := openConverted(t, vfs.NewMem())
	defer s.Close()
	key := func(n int) []byte { return fmt.Appendf(nil, "ta\x01q%05d", n) }
	b := new(disk.Batch) // the table's first file is its base, with its deletions
	b.Put(key(0), []byte("v"))
	for n := 1; n < 50; n++ {
		b.Delete(key(n))
	}
	writeAndWait(s, b)
	s.planner.noteAt([]byte("ta")).suspects.take()
	s.planner.suspect([]byte("ta"), key(900)[2:]) // left from rows that a merge or a deleted span has taken
	next, found := s.planner.choose(s.hold, 0, time.Now())
	if !found || next.suspects == nil {
		t.Fatal("no weeding")
	}
	commit, err := s.writePiece(next)
	check(t, err)
	b = new(disk.Batch)
	b.Put(key(100), []byte("live"))
	writeAndWait(s, b) // is appended to the base
	commit()
	s.planner.finish(next)
	if _, found := s.Get(key(100)); !found {
		t.Fatal("a live row has vanished")
	}
}
