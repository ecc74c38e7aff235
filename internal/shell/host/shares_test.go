package host

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/model/hlc"
)

func TestWhatIsKeptForOthersCannotFillADiskOfAnySize(t *testing.T) {
	const mib = 1 << 20
	for _, total := range [...]int64{2000 * mib, 20_000 * mib, 100_000 * mib, 4_000_000 * mib} {
		for _, shards := range [...]int64{1, 6, 12} {
			// Its own data leave it roomy, but only just.
			usage := diskUsage{totalBytes: total, freeBytes: total}
			add := func(state, logs int64) {
				usage.stateBytes, usage.storedBytes, usage.freeBytes = usage.stateBytes+state, usage.storedBytes+state+logs, usage.freeBytes-state-logs
			}
			for usage.roomy() {
				if usage.mostLogBytes(shards) != 0 {
					t.Fatal("the logs of a roomy disk are cut short")
				}
				add(total/1000, 0)
			}
			logs := 2 * shards * usage.mostLogBytes(shards)
			add(hlc.Regions*shards*int64(usage.mostBacklogBytes(shards, node.DefaultLimits().BacklogBytes)), logs)
			if logs == 0 || usage.full(false) {
				t.Errorf("a disk of %d MiB with %d shards keeps %d MiB of logs, and has %d free", total/mib, shards, logs/mib, usage.freeBytes/mib)
			}
		}
	}
}

// Writes that were acknowledged before a small disk became full can double its runs. Those need little room to shrink again.
func TestASmallDiskThatIsHalfFullOfRunsCanFreeItself(t *testing.T) {
	const mib = 1 << 20
	usage := diskUsage{totalBytes: 300 * mib, freeBytes: 90 * mib, storedBytes: 210 * mib, stateBytes: 190 * mib, runBytes: 180 * mib}
	if !usage.full(false) || usage.exhausted() || usage.cramped(1000) || usage.spent() {
		t.Errorf("full %v, exhausted %v, cramped %v, spent %v", usage.full(false), usage.exhausted(), usage.cramped(1000), usage.spent())
	}
}

func TestBacklogsStayBoundedAfterSheddingHasMadeRoom(t *testing.T) {
	var s squeeze
	for _, step := range []struct {
		roomy           bool
		lasts           time.Duration
		squeezed, sheds bool
	}{
		{true, time.Second, false, false}, {false, time.Second, true, true}, {true, 5 * time.Minute, true, false},
		{false, time.Second, true, true}, {false, time.Hour, true, false}, {true, 11 * time.Minute, false, false},
	} {
		var squeezed, sheds bool
		for range step.lasts / watchInterval {
			squeezed, sheds = s.tick(step.roomy, true)
		}
		if squeezed != step.squeezed || sheds != step.sheds {
			t.Errorf("after %+v, squeezed is %v and sheds is %v", step, squeezed, sheds)
		}
	}
}

// A disk that fills slowly runs short of room over and over, since each merge gives some back.
func TestOnlyABacklogHasGarbageFreedInHasteWhenRoomRunsShort(t *testing.T) {
	const mib = 1 << 20
	for _, each := range []struct {
		name  string
		usage diskUsage
		sheds bool
	}{
		{"a large disk with no backlog", diskUsage{totalBytes: 250_000 * mib, stateBytes: 1600 * mib, runBytes: 1400 * mib}, false},
		{"a large disk that is full of runs", diskUsage{totalBytes: 250_000 * mib, stateBytes: 180_000 * mib, runBytes: 179_000 * mib}, false},
		{"a large disk with a backlog", diskUsage{totalBytes: 250_000 * mib, stateBytes: 20_000 * mib, runBytes: 1400 * mib}, true},
		{"a small disk with a backlog", diskUsage{totalBytes: 2000 * mib, stateBytes: 400 * mib, runBytes: 300 * mib}, true},
	} {
		var s squeeze
		for range 3 {
			s.tick(true, each.usage.worthShedding())
			if squeezed, sheds := s.tick(false, each.usage.worthShedding()); !squeezed || sheds != each.sheds {
				t.Errorf("on %s, squeezed is %v and sheds is %v", each.name, squeezed, sheds)
			}
		}
	}
}
