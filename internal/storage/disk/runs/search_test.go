package runs

import (
	"bytes"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// Only four files may be open, and merges remove others, so the searches keep meeting what they must step aside for.
func TestSearchesBesideWritesAndMergesFindTheLatestRow(t *testing.T) {
	const keys, rounds, searches = 300, 20, 400
	s, err := tryOpen(vfs.Default, t.TempDir(), tiny, panicAt)
	check(t, err)
	defer s.Close()
	convertAll(t, s)
	var written [keys]byte
	var searching sync.WaitGroup
	defer searching.Wait()
	for round := range byte(rounds) {
		batch := new(disk.Batch)
		for number := range keys {
			if round == 0 || rand.IntN(4) == 0 {
				written[number] = round
				batch.Put(numbered("t0", number), []byte{byte(number), round})
			}
		}
		writeAndWait(s, batch)
		for range searches {
			number := rand.IntN(keys)
			least := written[number]
			var found []byte
			searching.Add(1)
			s.SearchLater(func(store disk.Reader) {
				disk.ScanFamily(store, disk.Prefixed(numbered("t0", number)), math.MaxInt, func(_, value []byte) bool {
					found = bytes.Clone(value)
					return true
				})
			}, func() {
				defer searching.Done()
				if len(found) != 2 || found[0] != byte(number) || found[1] < least {
					t.Errorf("key %d has %v, after its write in round %d", number, found, least)
				}
			})
		}
		mergeAll(t, s, time.Now())
		check(t, s.removeUnused())
	}
}

func TestASearchForASmallFamilyReadsNoLargeRow(t *testing.T) {
	const most = 16 << 10
	s := openRoomy(t, vfs.NewMem())
	writeAndWait(s, filled("t0", 2, 100))
	writeAndWait(s, filled("t0", 1, 2*most))
	for number, wantSmall := range []bool{false, true} {
		readsBefore, visited := s.folder.reads.Load(), false
		small := s.ScanFamily(disk.Prefixed(numbered("t0", number)), most, func(_, _ []byte) bool {
			visited = true
			return false
		})
		if read := s.folder.reads.Load() > readsBefore; small != wantSmall || visited != wantSmall || read != wantSmall {
			t.Errorf("key %d was small: %v, visited: %v, read: %v", number, small, visited, read)
		}
	}
}
