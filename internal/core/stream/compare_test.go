package stream

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

// snapshotWithStrays returns a machine that is reconciling, and has claimed strays by giving up a merge.
func snapshotWithStrays(t *testing.T, region hlc.Region) *regional.Machine {
	m := regional.New(region, table.NewCache(1<<20, table.Secrets{}, nil), time.Minute)
	if err := m.Restore(disk.Space{Reader: memory.New()}, nil); err != nil {
		t.Fatal(err)
	}
	m.Apply(regional.Resume(0, 0))
	increment := command.Command{Operation: command.Increment, Key: []byte("n"), Number: 1}
	m.Apply(regional.Write(&command.Request{Command: increment, Level: command.Eventual}, version.Newest))

	// Once its stream has been trimmed, a table can only merge one that has revealed nothing.
	var preamble wire.Writer
	regional.NewLease(new(hlc.Clock), m).Preamble(&preamble, 1, 0, hlc.Vector{}, m.Closed(), hlc.Reading{})
	m.Begin(1, preamble.Bytes)
	m.Recovered(2, recovery.Doubt{Needed: 1})
	m.Apply(regional.BeginCopy(1, make([]byte, 1024), regional.Rewinds{}))
	m.Apply(regional.AbandonCopy())
	if m.Position(region).Strays != 1 || !m.Reconciling() {
		t.Fatalf("the machine is at %+v, and whether it reconciles is %v", m.Position(region), m.Reconciling())
	}
	return m
}

// lineageAfterRecovery returns that of a stream which has kept all that a machine has of its own, and has then begun another epoch.
func lineageAfterRecovery(t *testing.T, m *regional.Machine, region hlc.Region) (regional.Position, *regional.Lineage) {
	later := snapshotWithStrays(t, region)
	later.Apply(regional.Resume(2, 0))
	if !later.ClosedLineage(region).RecoveredSince(m.ClosedLineage(region)) {
		t.Fatalf("%+v is no later than %+v", later.ClosedLineage(region), m.ClosedLineage(region))
	}
	return later.Position(region), later.Lineage(region)
}

// Both histories have counted one claim, and the snapshot has no row that shows the difference.
func TestStraysOfARecoveredRegionAreTheSameOnlyIfTheyEndWithTheSameClaim(t *testing.T) {
	const own hlc.Region = 2
	for _, sameClaim := range []bool{true, false} {
		m := snapshotWithStrays(t, own)
		e := &Exchange{Config: Config{Machine: m}, region: own}
		var other remote
		held := &other.streams[own]
		held.Position, held.lineage = lineageAfterRecovery(t, m, own)
		if !sameClaim {
			held.StrayedAt++
		}
		if givenUp := e.givenUp(&other); givenUp[own] == sameClaim {
			t.Errorf("with the same claim %v, the streams that count as given up are %v", sameClaim, givenUp)
		}
	}
}
