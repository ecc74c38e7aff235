package pebblestore

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/storage/disk"
)

const (
	garbageRows, garbageRowBytes = 200, 100 << 10
	filledBytes                  = garbageRows * garbageRowBytes
)

func rowName(row int) []byte { return fmt.Appendf(nil, "row %04d", row) }

// fill writes values that cannot be compressed to the first so many rows.
func (f fixture) fill(t *testing.T, rows int) {
	noise, batch := rand.NewChaCha8([32]byte{}), put("a mark", "kept")
	for row := range rows {
		value := make([]byte, garbageRowBytes)
		noise.Read(value)
		batch.Put(rowName(row), value)
	}
	f.await(t, f.start(batch))
}

// awaitShrinking lets the store survey without its usual rest, until its tables take no more than some bytes.
func (f fixture) awaitShrinking(t *testing.T, collect func(), most int64) {
	t.Helper()
	// It counts surveys and not seconds, since one can take any time on a crowded machine.
	const mostSurveys = 1000
	for surveys := 0; f.tableBytes() > most; time.Sleep(10 * time.Millisecond) {
		if surveys > mostSurveys {
			t.Fatalf("%d bytes are still taken", f.tableBytes())
		}
		f.mutex.Lock()
		if !f.reclaiming {
			f.collector.nextSurveyAt, f.reclaimedAt = time.Time{}, time.Time{}
			surveys++
		}
		f.mutex.Unlock()
		f.pace.compaction.Store(0)
		collect()
	}
}

func (f fixture) share(t *testing.T) float64 {
	t.Helper()
	tables, err := f.tablesFrom(nil)
	if err != nil {
		t.Fatal(err)
	}
	share, err := f.garbageShare(t.Context(), tables, storeSamples)
	if err != nil {
		t.Fatal(err)
	}
	return share
}

// removals are the ways in which a row's bytes become garbage.
var removals = map[string]func(batch *disk.Batch, row []byte){
	"deleted":                 func(batch *disk.Batch, row []byte) { batch.Delete(row) },
	"replaced by a small one": func(batch *disk.Batch, row []byte) { batch.Put(row, []byte("tombstone")) },
	"in a deleted span":       func(batch *disk.Batch, row []byte) { batch.DeleteSpan(disk.Prefixed(row)) },
}

func (f fixture) remove(t *testing.T, how string, rows int) {
	batch := new(disk.Batch)
	for row := range rows {
		removals[how](batch, rowName(row))
	}
	f.await(t, f.start(batch))
}

func TestGarbageIsFreedWithNoFurtherWrites(t *testing.T) {
	for how := range removals {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			folder := t.TempDir()
			store := open(t, nil, folder, State)
			store.fill(t, garbageRows)
			if share := store.share(t); share != 0 {
				t.Errorf("with every row live, %.2f is taken for garbage", share)
			}
			store.remove(t, how, garbageRows/2)
			if share := store.share(t); math.Abs(share-0.5) > 0.05 {
				t.Errorf("with half of the rows gone, %.2f is taken for garbage", share)
			}
			store.remove(t, how, garbageRows-1)
			store.Close()

			store = open(t, nil, folder, State)
			defer store.Close()
			store.awaitShrinking(t, store.CollectGarbage, 2*garbageRowBytes)
			if last, _ := store.Get(rowName(garbageRows - 1)); len(last) != garbageRowBytes {
				t.Errorf("a row that stayed now has %d bytes", len(last))
			}
		})
	}
}

func TestRowsThatWereWrittenAgainAreGarbageEvenIfTheyAreTheSame(t *testing.T) {
	t.Parallel()
	store := open(t, nil, t.TempDir(), State)
	defer store.Close()
	store.fill(t, 20)
	store.fill(t, 20)
	if share := store.share(t); math.Abs(share-0.5) > 0.05 {
		t.Errorf("%.2f is taken for garbage", share)
	}
}

func TestAFullDiskFreesASmallShareOfGarbageAtOnce(t *testing.T) {
	t.Parallel()
	store := open(t, nil, t.TempDir(), State)
	defer store.Close()
	store.fill(t, garbageRows)
	store.remove(t, "replaced by a small one", garbageRows/4)
	store.awaitShrinking(t, store.Reclaim, filledBytes*4/5)
}

// A compaction during a backup takes both versions of a row down to the lowest level, where nothing more meets them.
func TestWhatAViewKeptIsFreedOnceItIsClosed(t *testing.T) {
	t.Parallel()
	store := open(t, nil, t.TempDir(), State)
	defer store.Close()
	store.fill(t, garbageRows)
	view := store.Freeze()
	store.remove(t, "replaced by a small one", garbageRows)
	if err := store.compact(t.Context(), everything); err != nil {
		t.Fatal(err)
	}
	if share := store.share(t); share != 0 {
		t.Errorf("%.2f is taken for garbage, though no compaction could free it", share)
	}
	view.Close()
	store.awaitShrinking(t, store.CollectGarbage, garbageRowBytes)
	if last, _ := store.Get(rowName(garbageRows - 1)); string(last) != "tombstone" {
		t.Errorf("a row is now %.20q", last)
	}
}

func TestWhenGarbageIsWorthACompaction(t *testing.T) {
	const never = time.Hour
	for _, test := range []struct {
		shares     []float64 // of the surveys, in turn and again
		tableBytes uint64
		diskFull   bool
		want       time.Duration
	}{
		{shares: []float64{0.7}, tableBytes: 1 << 30, want: 0},
		{shares: []float64{0.6}, tableBytes: 1 << 30, want: garbagePatience},
		{shares: []float64{0.3, 0.2}, tableBytes: 1 << 30, want: garbagePatience},
		{shares: []float64{0.6, 0.6, 0.1}, tableBytes: 1 << 30, want: never}, // the usual compactions keep up
		{shares: []float64{0.2}, tableBytes: 1 << 30, want: never},
		{shares: []float64{1}, tableBytes: 8 << 20, want: never},
		{shares: []float64{0.1}, tableBytes: 1 << 30, diskFull: true, want: 0},
		{shares: []float64{0.02}, tableBytes: 1 << 30, diskFull: true, want: never},
	} {
		var c collector
		var waited time.Duration
		began := time.Now()
		for survey := 0; waited < never; survey++ {
			if c.judge(test.shares[survey%len(test.shares)], test.tableBytes, test.diskFull, began.Add(waited)) {
				break
			}
			waited += surveyInterval
		}
		if waited != test.want {
			t.Errorf("%+v: it waited %v", test, waited)
		}
	}
}

func TestAStoreThatStopsJustAfterMarkingASpanKeepsItsRows(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	store := open(t, nil, folder, State)
	store.fill(t, 5)
	<-store.markForRewriting(disk.Span{Start: []byte("a"), End: []byte("z")})
	store.Close()

	store = open(t, nil, folder, State)
	defer store.Close()
	rows := 0
	store.Scan(disk.Prefixed([]byte("row")), disk.Ascending, func(_, _ []byte) bool {
		rows++
		return true
	})
	if mark, _ := store.Get([]byte("a mark")); rows != 5 || string(mark) != "kept" {
		t.Errorf("there are %d rows, and the mark is %q", rows, mark)
	}
}
