package runs

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "of the comparison with Pebble")
	seeds     = flag.Uint64("seeds", 6, "how many the comparison with Pebble tries")
)

// twins is the same history in a store with runs and in Pebble alone.
type twins struct {
	*testing.T
	*traffic
	files  vfs.FS
	path   string
	ours   *Store
	theirs disk.Store
	views  [][2]disk.View
	now    time.Time
	// unfinished commits a step whose file has been written. Other operations come in between.
	unfinishedMerges     []func()
	unfinishedConversion func()
}

func TestGivesTheSameResultsAsPebble(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			theirs, err := openPebble(vfs.NewMem(), testFolder, panicAt)
			check(t, err)
			defer theirs.Close()
			w := &twins{T: t, traffic: newTraffic(seed), files: vfs.NewMem(), path: testFolder, theirs: theirs, now: time.Now()}
			steps := 1200
			if seed%6 == 0 { // for direct reads and writes
				w.files, w.path, steps = vfs.Default, t.TempDir(), 200
			}
			steps /= thinning
			w.open()
			convertsAt, spanOdds := w.IntN(steps/3), 2+w.IntN(30)
			for step := range steps {
				if step == convertsAt {
					check(t, w.ours.beginConversion())
				}
				w.step(spanOdds)
			}
			w.settle()
			convertAll(t, w.ours)
			w.ours.purges.Add(1)
			mergeAll(t, w.ours, w.now)
			w.compareAll(w.ours, theirs)
			expectNoLeak(t, w.ours)
			w.ours.pebble.Scan(disk.Prefixed([]byte("t")), disk.Ascending, func(key, _ []byte) bool {
				t.Errorf("Pebble still has %q", key)
				return false
			})
			check(t, w.ours.Close())
		})
	}
}

func (w *twins) open() {
	var err error
	w.ours, err = tryOpen(w.files, w.path, tiny, panicAt)
	check(w, err)
}

func (w *twins) step(spanOdds int) {
	switch choice := w.IntN(100); {
	case choice < 22:
		w.write(spanOdds)
	case choice < 50:
		w.beginMerge()
	case choice < 75:
		w.finishMerge()
	case choice < 80:
		w.convert()
	case choice < 83:
		w.now = w.now.Add(tiny.patience / 2)
		_, err := w.ours.surveyOne(w.now)
		check(w, err)
		w.ours.tend(w.now)
		w.ours.pace.rate = 0
	case choice < 86:
		w.views = append(w.views, [2]disk.View{w.ours.Freeze(), w.theirs.Freeze()})
	case choice < 89 && len(w.views) > 0:
		w.closeView()
	case choice < 99:
		check(w, w.ours.removeUnused())
		w.compareSome(w.ours, w.theirs)
	default:
		w.settle()
		expectNoLeak(w, w.ours)
		check(w, w.ours.Close())
		w.open()
		w.compareAll(w.ours, w.theirs)
	}
}

// write queues a few batches at once, and demands that they end in order.
func (w *twins) write(spanOdds int) {
	var writing sync.WaitGroup
	ended := 0
	for number := range 1 + w.IntN(3) {
		changes := w.changes(spanOdds)
		writing.Add(2)
		w.theirs.Write(batchOf(changes), writing.Done)
		w.ours.Write(batchOf(changes), func() {
			if ended++; ended != number+1 {
				w.Error("writes ended out of order")
			}
			writing.Done()
		})
	}
	writing.Wait()
}

func (w *twins) beginMerge() {
	next, found := w.ours.planner.choose(w.ours.hold, 0, w.now)
	if !found {
		return
	}
	commit, err := w.ours.writePiece(next)
	check(w, err)
	w.unfinishedMerges = append(w.unfinishedMerges, func() {
		commit()
		w.ours.planner.finish(next)
	})
}

func (w *twins) finishMerge() {
	if len(w.unfinishedMerges) > 0 {
		w.unfinishedMerges[0]()
		w.unfinishedMerges = w.unfinishedMerges[1:]
	}
}

func (w *twins) convert() {
	if w.unfinishedConversion != nil {
		w.unfinishedConversion()
		w.unfinishedConversion = nil
	} else if w.ours.splitting && !w.ours.Converted() {
		var err error
		w.unfinishedConversion, err = w.ours.copyFromPebble()
		check(w, err)
	}
}

func (w *twins) closeView() {
	check(w, w.ours.removeUnused())
	w.compareSome(w.views[0][0], w.views[0][1])
	w.compareAll(w.views[0][0], w.views[0][1])
	w.views[0][0].Close()
	w.views[0][1].Close()
	w.views = w.views[1:]
}

func (w *twins) settle() {
	for len(w.unfinishedMerges) > 0 {
		w.finishMerge()
	}
	if w.unfinishedConversion != nil {
		w.convert()
	}
	for len(w.views) > 0 {
		w.closeView()
	}
}

func (w *twins) compareSome(ours, theirs disk.Reader) {
	for range 20 {
		key := w.key()
		got, found := ours.Get(key)
		wanted, exists := theirs.Get(key)
		if found != exists || !bytes.Equal(got, wanted) {
			w.Fatalf("%q is %x, %v; Pebble has %x, %v", key, got, found, wanted, exists)
		}
		w.compareScan(ours, theirs, w.span(), w.IntN(2) == 0, 1+w.IntN(1<<w.IntN(9)))
		w.compareFamily(ours, theirs, w.family())
	}
}

func (w *twins) compareFamily(ours, theirs disk.Reader, family []byte) {
	span, got, wanted := disk.Span{Start: family, End: append(bytes.Clone(family), '{')}, "", ""
	disk.ScanFamily(ours, span, math.MaxInt, func(key, value []byte) bool {
		got += fmt.Sprintf("%q=%x\n", key, value)
		return true
	})
	if _, hasFirst := theirs.Get(family); hasFirst {
		wanted = listing(theirs, span, disk.Ascending, 1<<30)
	}
	if got != wanted {
		w.Fatalf("the family %q is\n%s\nPebble has\n%s", family, got, wanted)
	}
}

func (w *twins) compareAll(ours, theirs disk.Reader) {
	w.compareScan(ours, theirs, everything, disk.Ascending, 1<<30)
	w.compareScan(ours, theirs, everything, disk.Descending, 1<<30)
}

func (w *twins) compareScan(ours, theirs disk.Reader, span disk.Span, order disk.Order, most int) {
	if got, wanted := listing(ours, span, order, most), listing(theirs, span, order, most); got != wanted {
		w.Fatalf("%d rows of %q, descending %v, are\n%.2000s\nPebble has\n%.2000s", most, span, order, got, wanted)
	}
}

// Every batch puts one number in several tables and outside them. All of the store's own goroutines run meanwhile.
func TestReadersNeverSeePartOfAWrite(t *testing.T) {
	const rounds, keys = 300, 40
	s := mustOpen(t, vfs.NewMem())
	s.startBackground()
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for seen := 0; seen < rounds && !t.Failed(); {
				view, counts := s.Freeze(), map[string]int{}
				view.Scan(everything, seen%2 == 0, func(_, value []byte) bool {
					counts[string(value)]++
					return true
				})
				value, _ := view.Get(familyOf([]byte("t1"), "7"))
				view.Close()
				before := seen
				fmt.Sscan(string(value), &seen)
				if seen < before || len(counts) > 1 || (seen > 0 && counts[string(value)] != 3*keys) {
					t.Errorf("after round %d, a view has round %d and the rows %v", before, seen, counts)
				}
			}
		})
	}
	for round := 1; round <= rounds; round++ {
		batch := new(disk.Batch)
		if round%50 == 0 {
			batch.DeleteSpan(disk.Prefixed([]byte("t0")))
		}
		for _, prefix := range []string{"a", "t0", "t1"} {
			for key := range keys {
				batch.Put(familyOf([]byte(prefix), fmt.Sprint(key)), fmt.Append(nil, round))
			}
		}
		if round == rounds/10 {
			s.Convert()
		}
		if round%3 == 0 {
			writeAndWait(s, batch)
		} else {
			s.Write(batch, nil)
		}
	}
	readers.Wait()
	check(t, s.await(t.Context(), s.Converted))
	check(t, s.Purge(t.Context(), 0))
	check(t, s.Close())
	expectNoLeak(t, s)
}

func TestAConversionDoesNotBringBackWhatWasDeletedDuringItsStep(t *testing.T) {
	s := mustOpen(t, vfs.NewMem())
	defer s.Close()
	writeAndWait(s, filled("t0", 10, 1))
	check(t, s.beginConversion())
	commit, err := s.copyFromPebble()
	check(t, err)
	batch := new(disk.Batch)
	batch.DeleteSpan(disk.Span{Start: numbered("t0", 2), End: numbered("t0", 7)})
	writeAndWait(s, batch)
	wanted := contentOf(s)
	commit()
	if got := contentOf(s); got != wanted {
		t.Errorf("the rows were\n%s\nand are now\n%s", wanted, got)
	}
}
