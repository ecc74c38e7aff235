package cell

import (
	"math"
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// This file splits a cell into what is hidden and what is shown, given the stamp from which each origin's writes are shown.
//
// A value has one stamp, but a tally is a running total. So when an origin adds to a total that is hidden, it notes where
// that stood, as a step. Readers count from the last step that is hidden. If a lease from elsewhere turns out to cover the
// earlier increments, they count again, and none has been lost.

// steps is a tally's earlier totals, the latest first. They are later than its reset, travel with its total, and are never changed in place.
type steps struct{ sums []sum }

const (
	// mostSteps bounds a tally's size in a cut of any length.
	mostSteps = 8
	// exactSteps is how many of the latest are never thinned out.
	exactSteps = 3
	stepBytes  = 16
)

func (s *steps) list() []sum {
	if s == nil {
		return nil
	}
	return s.sums
}

// after leaves out the steps that a reset has passed.
func (s *steps) after(reset hlc.Timestamp) *steps {
	switch kept := slices.IndexFunc(s.list(), func(step sum) bool { return step.stamp <= reset }); kept {
	case -1:
		return s
	case 0:
		return nil
	default:
		return &steps{s.sums[:kept]}
	}
}

// with adds a step. To make room it joins the two stretches that are shortest for their age, so the steps lie ever further
// apart. A lease that begins within such a stretch counts all of it. That is too much, but by a bounded factor, and loses nothing.
func (s *steps) with(latest sum, born hlc.Timestamp) *steps {
	sums := append([]sum{latest}, s.list()...)
	if len(sums) <= mostSteps {
		return &steps{sums}
	}
	dropped := exactSteps
	leastGrowth := math.Inf(1)
	for index := exactSteps; index < len(sums); index++ {
		older := born
		if index+1 < len(sums) {
			older = sums[index+1].stamp
		}
		growth := float64(latest.stamp-older) / float64(latest.stamp-sums[index-1].stamp)
		if growth < leastGrowth {
			dropped, leastGrowth = index, growth
		}
	}
	return &steps{slices.Delete(sums, dropped, dropped+1)}
}

// hiddenThrough returns how much of a tally is reset or hidden.
func (t *tally) hiddenThrough(from *Stamps) sum {
	if t.origin > Strong || !t.live() {
		return t.reset
	}
	if t.total.stamp < from[t.origin] {
		return t.total
	}
	hidden := t.reset
	for _, split := range t.splits.list() {
		if split.stamp < from[t.origin] {
			hidden = hidden.later(split)
		}
	}
	for _, step := range t.steps.list() {
		if step.stamp < from[t.origin] {
			return hidden.later(step)
		}
	}
	return hidden
}

// Before returns the write that retracts what is hidden of a cell. It is zero if nothing is.
func (c Cell) Before(from *Stamps) (tombstone Cell) {
	if c.present && c.origin <= Strong && c.stamp < from[c.origin] {
		tombstone = Cell{stamp: c.stamp, origin: c.origin}
	}
	for _, t := range c.tallies {
		if hidden := t.hiddenThrough(from); hidden.stamp > t.reset.stamp {
			t.reset = hidden
			t.steps, t.splits = t.steps.after(hidden.stamp), t.splits.after(hidden.stamp)
			tombstone.tallies = append(tombstone.tallies, t)
		}
	}
	return tombstone
}

// Shown returns the cell as readers find it. It must not be stored, nor be the base of an increment.
func (c Cell) Shown(from *Stamps) Cell {
	if hidden := c.Before(from); !hidden.IsZero() {
		return c.Merge(hidden)
	}
	return c
}

// Hiding reports whether any of a cell's writes is hidden, and whether any is shown.
func (c *Cell) Hiding(from *Stamps) (hides, shows bool) {
	c.eachLive(func(origin Origin, stamp hlc.Timestamp) {
		hides = hides || stamp < from[origin]
		shows = shows || stamp >= from[origin]
	})
	return hides, shows
}

// Hides is the first of those.
func (c *Cell) Hides(from *Stamps) bool {
	hides, _ := c.Hiding(from)
	return hides
}

// Shows is the second.
func (c *Cell) Shows(from *Stamps) bool {
	_, shows := c.Hiding(from)
	return shows
}

// eachLive visits the writes that have not been removed, shown or not. Of a tally it visits the total, and each step and split.
func (c *Cell) eachLive(visit func(Origin, hlc.Timestamp)) {
	if c.present && c.origin <= Strong {
		visit(c.origin, c.stamp)
	}
	for _, t := range c.tallies {
		if t.live() && t.origin <= Strong {
			visit(t.origin, t.total.stamp)
			for _, step := range t.steps.list() {
				visit(t.origin, step.stamp)
			}
			for _, split := range t.splits.list() {
				visit(t.origin, min(split.stamp, t.total.stamp))
			}
		}
	}
}

// Continuing returns an increment that was made on the cell as it is Shown, as a write to the cell itself.
// It resets nothing that was only hidden, and notes a step if the origin's total was.
func (c Cell) Continuing(written Cell, from *Stamps) Cell {
	if len(written.tallies) != 1 || written.tallies[0].kind == assigning { // which resets all that it finds, hidden or not
		return written
	}
	own := &written.tallies[0]
	index, found := findTally(c.tallies, own)
	if !found {
		return written
	}
	held := &c.tallies[index]
	own.reset = held.reset
	own.steps = held.steps
	if held.live() && held.total.stamp < from[held.origin] {
		own.steps = held.steps.with(held.total, max(held.born, held.reset.stamp))
	}
	return written
}

func (t *tally) encodeSteps(w *wire.Writer) {
	w.Count(len(t.steps.list()))
	later := t.total
	for _, step := range t.steps.list() {
		w.Uint(uint64(later.stamp - step.stamp))
		w.Int(later.amount - step.amount)
		if t.kind == adding {
			step.added().encode(w)
		}
		later = step
	}
}

func (t *tally) decodeSteps(r *wire.Reader) {
	count := r.Count()
	if count > mostSteps {
		r.Fail()
	}
	if count == 0 || count > mostSteps {
		return
	}
	t.steps = &steps{make([]sum, count)}
	later := t.total
	for index := range t.steps.sums {
		later = sum{stamp: later.stamp - hlc.Timestamp(r.Uint()), amount: later.amount - r.Int()}
		if t.kind == adding {
			later.increments = new(decodeIncrements(r))
		}
		t.steps.sums[index] = later
	}
}
