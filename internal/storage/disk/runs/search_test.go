package runs

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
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

// Each family's first row counts the others. A write changes or deletes some of those, and now and then writes them all again.
func TestAFamilyThatOneRunHasWholeTakesOneRead(t *testing.T) {
	const families, names = 12, 6
	for _, tuned := range []tuning{tiny, usualTuning} {
		s, err := tryOpen(vfs.NewMem(), testFolder, tuned, panicAt)
		check(t, err)
		defer s.Close()
		convertAll(t, s)
		s.layout.RowsAfter = func(first []byte) int { return int(first[0]) }
		s.tip.layout = s.layout
		random := rand.New(rand.NewPCG(1, 2))
		var held [families][names]bool
		for round := range 300 {
			number, whole, batch := random.IntN(families), random.IntN(2) == 0, new(disk.Batch)
			first, count := numbered("t0", number), byte(0)
			for name := range names {
				key, changes := append(slices.Clip(first), 'a'+byte(name)), random.IntN(4) == 0
				if changes {
					held[number][name] = random.IntN(3) > 0
					batch.Delete(key)
				}
				if held[number][name] {
					count++
				}
				if held[number][name] && (changes || whole) {
					batch.Put(key, fmt.Append(nil, round))
				}
			}
			batch.Put(first, []byte{count})
			writeAndWait(s, batch)
			for each := range families {
				span, got, readsBefore := disk.Prefixed(numbered("t0", each)), "", s.folder.reads.Load()
				s.ScanFamily(span, math.MaxInt, func(key, value []byte) bool {
					got += fmt.Sprintf("%q=%x\n", key, value)
					return true
				})
				if reads := s.folder.reads.Load() - readsBefore; each == number && whole && tuned == usualTuning && reads != 1 {
					t.Fatalf("round %d: a family that was just written whole took %d reads", round, reads)
				}
				if want := listing(s, span, disk.Ascending, 1<<30); got != want {
					t.Fatalf("round %d: the family is\n%s\nand should be\n%s", round, got, want)
				}
			}
			if random.IntN(3) == 0 { // one step, so that merges are often under way
				_, err := s.mergeOne(time.Now())
				check(t, err)
			}
		}
	}
}
