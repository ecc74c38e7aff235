package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim"
)

// totals sums up results. It keeps whole only a few of each kind of failure.
type totals struct {
	began         time.Time
	examples      int
	seeds, failed int
	simulated     time.Duration
	digest        uint64
	kinds         map[string]*kind
	counters      map[string]counter
}

// A kind is the seeds whose first failure is alike.
type kind struct {
	seeds    []uint64
	simplest []sim.Result
}

type counter struct{ total, seeds uint64 }

func newTotals(examples int) *totals {
	return &totals{began: time.Now(), examples: examples, kinds: map[string]*kind{}, counters: map[string]counter{}}
}

func (t *totals) add(result sim.Result) {
	t.seeds++
	t.simulated += result.Simulated
	t.digest += result.Digest
	for name, count := range result.Counters {
		t.counters[name] = counter{t.counters[name].total + count, t.counters[name].seeds + min(count, 1)}
	}
	if len(result.Failures) == 0 {
		return
	}
	t.failed++
	name := result.Failures[0].Kind
	if t.kinds[name] == nil {
		t.kinds[name] = &kind{}
	}
	k := t.kinds[name]
	k.seeds, k.simplest = append(k.seeds, result.Seed), append(k.simplest, result)
	slices.SortFunc(k.simplest, func(a, b sim.Result) int {
		return cmp.Or(cmp.Compare(len(a.Schedule), len(b.Schedule)), cmp.Compare(a.Seed, b.Seed))
	})
	k.simplest = k.simplest[:min(len(k.simplest), t.examples)]
}

func (t *totals) print(to io.Writer) {
	names := slices.Sorted(maps.Keys(t.kinds))
	for _, name := range names {
		for _, result := range t.kinds[name].simplest {
			fmt.Fprintf(to, "=== %s\n%v\n\n", name, result)
		}
	}
	fmt.Fprintf(to, "%-44s %14s %9s\n", "counter", "total", "in seeds")
	for _, name := range slices.Sorted(maps.Keys(t.counters)) {
		fmt.Fprintf(to, "%-44s %14d %9d\n", name, t.counters[name].total, t.counters[name].seeds)
	}
	fmt.Fprintln(to)
	for _, name := range names {
		const listed = 8
		seeds := slices.Sorted(slices.Values(t.kinds[name].seeds))
		fmt.Fprintf(to, "%6d  %s %v\n", len(seeds), name, seeds[:min(len(seeds), listed)])
	}
	fmt.Fprintf(to, "%d seeds, %d failed, %v simulated in %v, digest %016x\n",
		t.seeds, t.failed, t.simulated.Round(time.Second), time.Since(t.began).Round(time.Second/10), t.digest)
}
