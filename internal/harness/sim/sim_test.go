package sim

import (
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
)

func expectPass(t *testing.T, result Result) {
	t.Helper()
	if len(result.Failures) > 0 {
		t.Error(result)
	}
}

// seedCount returns how many of its random seeds a test plays: all, or with -short a tenth, and at least two.
func seedCount(all uint64) uint64 {
	if testing.Short() {
		return max(all/10, 2)
	}
	return all
}

func TestFixedSeeds(t *testing.T) {
	t.Parallel()
	seeds := seedCount(200)
	for seed := uint64(1); seed <= seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			expectPass(t, Run(seed, Options{}))
		})
	}
}

func TestEachFaultAlone(t *testing.T) {
	t.Parallel()
	for _, name := range FaultNames() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectPass(t, Run(1, Options{NodesPerRegion: 3, Faults: []string{name}}))
		})
	}
}

func TestUnnoticedRollbacks(t *testing.T) {
	t.Parallel()
	for seed := range seedCount(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			expectPass(t, Run(seed, Options{Faults: []string{"lose-region", "lose-eight"}}))
			expectPass(t, Run(seed, Options{Faults: []string{"lose-region", "lose-eight", "cut"}}))
		})
	}
}

func TestSeedsWithMoves(t *testing.T) {
	t.Parallel()
	seeds := seedCount(60)
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			expectPass(t, Run(seed, Options{Moves: true}))
		})
	}
}

func TestNoErrorsWithoutFaults(t *testing.T) {
	t.Parallel()
	for seed := range seedCount(10) {
		expectPass(t, Run(seed, Options{NodesPerRegion: 1 + int(seed%5), Faults: []string{}}))
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	var seen sync.Map
	for seed := range seedCount(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			first, traced := Run(seed, Options{}), Run(seed, Options{Trace: io.Discard})
			if first.Digest != traced.Digest || first.Simulated != traced.Simulated {
				t.Errorf("it gave frames %x in %v, then %x in %v", first.Digest, first.Simulated, traced.Digest, traced.Simulated)
			}
			if other, taken := seen.Swap(first.Digest, seed); taken {
				t.Errorf("it has the digest of seed %d", other)
			}
		})
	}
}

func TestSeedsWithPurges(t *testing.T) {
	t.Parallel()
	seeds := uint64(12)
	if testing.Short() {
		seeds = 3
	}
	var purges, closed atomic.Uint64
	t.Cleanup(func() {
		if purges.Load() == 0 || closed.Load() == 0 {
			t.Errorf("the seeds made %d purges, and checked %d books after them", purges.Load(), closed.Load())
		}
	})
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := Run(seed, Options{NodesPerRegion: 3, Faults: []string{"purge"}})
			expectPass(t, result)
			purges.Add(result.Counters["purges"])
			closed.Add(result.Counters["simulator: books closed"])
		})
	}
}
