package host

import (
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

func TestCachesFitTheMemoryThatThereIs(t *testing.T) {
	for memory := 1200 << 20; memory < 1<<40; memory += memory / 3 {
		for _, setting := range []int{0, (memory - fixedBytes) * 3 / 4} {
			got := shareMemory(memory, setting)
			if got.keyBytes+got.blockBytes+fixedBytes > memory || (setting != 0 && got.keyBytes != setting) {
				t.Errorf("%d bytes, with %d set for keys, were shared as %+v", memory, setting, got)
			}
		}
	}
	tiny := shareMemory(256<<20, 0)
	if tiny != (cacheBudget{leastCacheBytes, leastCacheBytes}) {
		t.Errorf("too little memory was shared as %+v", tiny)
	}
	const indexBytes = 300e9 / 100
	usual := shareMemory(16<<30, 0)
	if usual.blockBytes < indexBytes {
		t.Errorf("with 16 GiB, the indexes of 300 GB do not fit in %d bytes", usual.blockBytes)
	}
}

func TestAContainersLimitCountsOnlyIfItIsLessThanTheMachineHas(t *testing.T) {
	none := func() (uint64, error) { return 0, memlimit.ErrNoLimit }
	for index, each := range []struct {
		machine, container memlimit.Provider
		want               int
	}{
		{memlimit.Limit(64), memlimit.Limit(4), 4},
		{memlimit.Limit(64), memlimit.Limit(128), 64},
		{memlimit.Limit(64), none, 64},
		{none, memlimit.Limit(4), 4},
	} {
		got, err := usableMemory(each.machine, each.container)
		if got != each.want || err != nil {
			t.Errorf("case %d gave %d, %v", index, got, err)
		}
	}
}

func TestALocalClusterGrowsItsCachesOnlyWithinHalfOfTheMachine(t *testing.T) {
	usual := shareLocalMemory(16<<30, 9)
	for _, nodes := range []int{3, 9, 180} {
		for memory := 16 << 30; memory < 1<<42; memory *= 2 {
			got := shareLocalMemory(memory, nodes)
			fits := nodes*(got.keyBytes+got.blockBytes+fixedBytes) <= memory/2
			if got.keyBytes < usual.keyBytes || (got != usual && !fits) {
				t.Errorf("each of %d nodes on %d bytes got %+v", nodes, memory, got)
			}
		}
	}
	if large := shareLocalMemory(128<<30, 9); large.keyBytes < 2*usual.keyBytes {
		t.Errorf("nine nodes on 128 GiB got only %+v each", large)
	}
}
