package runs

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk"
)

func TestTheLeewayIsOnlyForAStoreThatFitsInMemoryAndIsHardlyRead(t *testing.T) {
	const most, cacheBytes = 32, 1000
	var l leeway
	l.start(most, cacheBytes)
	var reads uint64
	now := time.Now()
	for _, step := range []struct {
		name           string
		seconds        int
		readsPerSecond uint64
		storedBytes    int64
		want           int
	}{
		{"at the start", 1, 0, cacheBytes, most},
		{"after a burst of reads", 10, 50_000, cacheBytes, most - 5},
		{"after lasting reads", 60, 50_000, cacheBytes, 0},
		{"once they have ended", 70, 100, cacheBytes, most},
		{"once the store has outgrown the cache", 70, 0, 3 * cacheBytes, 0},
	} {
		for range step.seconds {
			now, reads = now.Add(time.Second), reads+step.readsPerSecond
			l.adjust(reads, step.storedBytes, now)
		}
		if got := l.spareRuns(); got != step.want {
			t.Errorf("%s the leeway is %d runs, not %d", step.name, got, step.want)
		}
	}
}

func TestATableThatIsMostlyGarbagePressesUntilAllOfItIsMerged(t *testing.T) {
	s, now := openRoomy(t, vfs.NewMem()), time.Now()
	writeAndWait(s, filled("t0", 4000, 2000))
	writeAndWait(s, filled("t0", 3400, 10))
	_, err := s.surveyOne(now)
	check(t, err)
	steps := 0
	for ; s.planner.debt(s.current.Load(), 0, now).pressing; steps++ {
		if found, err := s.mergeOne(now); !found || err != nil {
			t.Fatalf("it presses with nothing to merge, or after %v", err)
		}
	}
	if runs := len(s.current.Load().tables[0].runs); steps < 2 || runs != 1 {
		t.Errorf("it pressed for %d steps, which left %d runs", steps, runs)
	}
}

func TestCheckpointsPileUpWithinTheLeewayAndAreMergedTogetherWhenItEnds(t *testing.T) {
	s := openConverted(t, vfs.NewMem())
	defer s.Close()
	s.planner.leeway.runs.Store(int32(tiny.mostSpareRuns))
	checkpoint := func(rows int) {
		batch, done := new(disk.Batch), make(chan struct{})
		for row := range rows {
			batch.Put(fmt.Appendf(nil, "ta\x04%04d", row), fmt.Appendf(nil, "%x", row*0x9e3779b97f4a7c))
		}
		s.Write(batch, func() { close(done) })
		<-done
		mergeAll(t, s, time.Now())
	}
	runs := func() int { return len(s.current.Load().tables[0].runs) }
	checkpoint(5000)
	piled := tiny.fanIn + tiny.mostSpareRuns - 1
	for range piled {
		checkpoint(10)
	}
	if runs() != 1+piled || s.Shape().Sublevels > s.pebble.Shape().Sublevels {
		t.Fatalf("the table has %d runs, with %d overdue", runs(), s.Shape().Sublevels)
	}
	s.planner.leeway.runs.Store(0)
	if mergeAll(t, s, time.Now()); runs() != 2 {
		t.Errorf("without leeway the table is left with %d runs", runs())
	}
}
