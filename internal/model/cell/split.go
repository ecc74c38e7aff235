package cell

import (
	"cmp"
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// An origin notes no step at a deadline that it has not heard of, and cannot do so afterwards. But a region that does know of
// the deadline gets that origin's totals in order, and sees one pass it. From version.Sixth it writes where the total stood
// before, as a split. A split is read as a step is, and like a step it is true whatever becomes of the deadline.
// A tally keeps the latest few, until a reset passes them.

const mostSplits = 4

// maySplit leaves out assigned scores and sets' members, which have no total to split, and the counts of earlier versions.
func (t *tally) maySplit() bool { return t.kind == carrying || t.kind == adding }

// splitsWith returns the tally's own list if that is what it has once it gets some more.
func (t *tally) splitsWith(more *steps) *steps {
	sums := slices.Concat(t.splits.list(), more.list())
	slices.SortFunc(sums, func(a, b sum) int { return cmp.Compare(b.stamp, a.stamp) })
	same := func(a, b sum) bool { return a.stamp == b.stamp }
	sums = slices.DeleteFunc(slices.CompactFunc(sums, same), func(split sum) bool { return split.stamp <= t.reset.stamp })
	switch sums = sums[:min(len(sums), mostSplits)]; {
	case len(sums) == 0:
		return nil
	case slices.EqualFunc(sums, t.splits.list(), same):
		return t.splits
	}
	return &steps{sums}
}

// AddsElsewhere reports whether a write has a running total of some other origin than one.
func (c *Cell) AddsElsewhere(own Origin) bool {
	for index := range c.tallies {
		if t := &c.tallies[index]; t.origin != own && t.maySplit() && t.live() {
			return true
		}
	}
	return false
}

// Splitting returns the write that splits each total of held which written is about to take past a deadline of this plain cell,
// with no step. It is zero if there is none.
func (c *Cell) Splitting(held, written *Cell) (splits Cell) {
	for _, next := range written.tallies {
		index, found := findTally(held.tallies, &next)
		if !found || !next.maySplit() {
			continue
		}
		before := held.tallies[index]
		noted := next.reset.stamp
		if steps := next.steps.list(); len(steps) > 0 {
			noted = steps[0].stamp
		}
		if before.live() && noted < before.total.stamp && c.hasDeadlineWithin(before.total.stamp, next.total.stamp) {
			splits.tallies = append(splits.tallies, tally{born: next.born, origin: next.origin, kind: next.kind, splits: &steps{[]sum{before.total}}})
		}
	}
	return splits
}

func (c *Cell) hasDeadlineWithin(after, through hlc.Timestamp) bool {
	var s standing
	s.load(c, hlc.Never)
	return s.firstDeadlineAfter(after, 0) <= through
}

// SplitsFor returns those of a write's splits that would change what held can show. Held may have been removed since they were found.
func (c Cell) SplitsFor(held Cell) (splits Cell) {
	for _, t := range c.tallies {
		index, found := findTally(held.tallies, &t)
		if found && held.tallies[index].splitsWith(t.splits) != held.tallies[index].splits {
			splits.tallies = append(splits.tallies, t)
		}
	}
	return splits
}

func (t *tally) encodeSplits(w *wire.Writer) {
	w.Count(len(t.splits.list()))
	for _, split := range t.splits.list() {
		w.Uint(uint64(split.stamp))
		w.Int(split.amount)
		w.Int(split.carry)
		if t.kind == adding {
			split.added().encode(w)
		}
	}
}

func (t *tally) decodeSplits(r *wire.Reader) {
	count := r.Count()
	if count > mostSplits {
		r.Fail()
	}
	if count == 0 || count > mostSplits {
		return
	}
	t.splits = &steps{make([]sum, count)}
	for index := range t.splits.sums {
		split := &t.splits.sums[index]
		split.stamp, split.amount, split.carry = r.ShortStamp(), r.Int(), r.Int()
		if t.kind == adding {
			split.increments = new(decodeIncrements(r))
		}
	}
}
