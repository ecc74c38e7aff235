package host

import (
	"testing"
)

func TestWhenADiskCountsAsFull(t *testing.T) {
	const mib, large = 1 << 20, 1 << 40
	for _, example := range []struct {
		usage          diskUsage
		becomes, stays bool
	}{
		{diskUsage{freeBytes: 400 * mib, totalBytes: large}, false, false},
		{diskUsage{freeBytes: 260 * mib, totalBytes: large}, false, true},
		{diskUsage{freeBytes: 250 * mib, totalBytes: large}, true, true},
		{diskUsage{freeBytes: 50 * mib, totalBytes: 100 * mib}, false, false},
		{diskUsage{freeBytes: large, totalBytes: large, unwrittenBytes: 300 * mib}, true, true},
		{diskUsage{freeBytes: large, totalBytes: large, refusing: true}, true, true},
		{diskUsage{freeBytes: 900 * mib, totalBytes: 2400 * mib, storedBytes: 1500 * mib}, true, true}, // a compaction may need it
		{diskUsage{freeBytes: 21 << 30, totalBytes: large, storedBytes: large - 21<<30}, false, false},
		{diskUsage{storedBytes: 1500 * mib}, false, false},
		{diskUsage{}, false, false}, // the system would not say
	} {
		if becomes, stays := example.usage.full(false), example.usage.full(true); becomes != example.becomes || stays != example.stays {
			t.Errorf("%+v: becomes full %v, stays full %v", example.usage, becomes, stays)
		}
	}
}

func TestOtherRegionsWritesStopAfterTheNodesOwn(t *testing.T) {
	const mib = 1 << 20
	for free, want := range map[int64]bool{900 * mib: false, 400 * mib: true} {
		if usage := (diskUsage{freeBytes: free, totalBytes: 2400 * mib, storedBytes: 1500 * mib}); !usage.full(false) || usage.exhausted() != want {
			t.Errorf("%+v: full %v, exhausted %v", usage, usage.full(false), usage.exhausted())
		}
	}
}

// Other regions' backlogs once took the room that a compaction needed. It then took the last bytes, and the log waited behind it for good.
func TestOtherRegionsWritesLeaveRoomForACompaction(t *testing.T) {
	const mib, log = 1 << 20, 334 << 20
	for _, total := range [...]int64{1500 * mib, 4000 * mib, 7000 * mib, 100_000 * mib} {
		usage := diskUsage{totalBytes: total, storedBytes: log, freeBytes: total - log}
		for !usage.exhausted() {
			usage.stateBytes, usage.storedBytes, usage.freeBytes = usage.stateBytes+mib, usage.storedBytes+mib, usage.freeBytes-mib
		}
		if needed := min(usage.stateBytes, compactionBytes); usage.freeBytes+2*mib < needed {
			t.Errorf("on a disk of %d MiB they stop with %d MiB free, and a compaction may need %d", total/mib, usage.freeBytes/mib, needed/mib)
		}
	}
}

func TestADiskOfAnySizeThatIsExhaustedHasRoomToGoOnInStep(t *testing.T) {
	const mib = 1 << 20
	for _, total := range [...]int64{900 * mib, 6000 * mib, 12_000 * mib, 60_000 * mib} {
		usage := diskUsage{totalBytes: total, freeBytes: total}
		fillUntil := func(reached func(diskUsage) bool) (taken int64) {
			for ; !reached(usage); taken += mib {
				usage.stateBytes, usage.storedBytes, usage.freeBytes = usage.stateBytes+mib, usage.storedBytes+mib, usage.freeBytes-mib
			}
			return taken
		}
		fillUntil(func(u diskUsage) bool { return u.full(false) })
		forOthers, inStep := fillUntil(diskUsage.exhausted), fillUntil(func(u diskUsage) bool { return u.cramped(1000) })
		if forOthers < total/30 || inStep < total/30 || usage.freeBytes < min(usage.stateBytes, compactionBytes) {
			t.Errorf("a disk of %d MiB takes %d of other regions' writes and %d in step, and then has %d", total/mib, forOthers/mib, inStep/mib, usage.freeBytes/mib)
		}
	}
}

// Another program's files have taken the room for a compaction.
func TestADiskWithRoomForAStepGoesOnWithNoneForACompaction(t *testing.T) {
	const mib = 1 << 20
	usage := diskUsage{totalBytes: 100_000 * mib, stateBytes: 3000 * mib, storedBytes: 3300 * mib, freeBytes: 1200 * mib}
	if !usage.exhausted() || usage.spent() || usage.cramped(6) || !usage.cramped(100) {
		t.Errorf("exhausted %v, spent %v, cramped %v with 6 shards and %v with 100", usage.exhausted(), usage.spent(), usage.cramped(6), usage.cramped(100))
	}
}

func TestWritesAreRefusedWhileCompactionsAreFarBehind(t *testing.T) {
	full := false
	for _, each := range []struct {
		sublevels int
		want      bool
	}{{maxSublevels, false}, {maxSublevels + 1, true}, {maxSublevels, true}, {maxSublevels / 2, false}} {
		full = diskUsage{freeBytes: 1 << 40, totalBytes: 1 << 40, sublevels: each.sublevels}.full(full)
		if full != each.want {
			t.Errorf("at %d sublevels, full is %v", each.sublevels, full)
		}
	}
}
