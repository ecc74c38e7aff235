package cell

import "slices"

// A strong write that the strong log has lost can be annulled, while a copy of it is still out of reach (see
// agreed/writeoff.go). Merging only ever adds, so an annulment is a cell too: one that already includes that write,
// and that reads as the cell did without it. It overrides nothing else, so weaker writes merge with it as they would have.

// reinstated is the origin of a value that a lost strong write had replaced, and that has been put back over it.
// It bears that write's stamp, so no other value comes between the two.
const reinstated = Strong + 1

// Removes reports whether merging the cell would retract held's value, or reset increments that held still counts.
func (c Cell) Removes(held Cell) bool {
	if held.present && !c.present && c.stamp == held.stamp && c.origin == held.origin {
		return true
	}
	return slices.ContainsFunc(held.tallies, func(theirs tally) bool {
		index, found := slices.BinarySearchFunc(c.tallies, theirs, compareIdentity)
		return found && theirs.total.stamp > theirs.reset.stamp && c.tallies[index].reset.stamp > theirs.reset.stamp
	})
}

// AnnulIncrements returns what must be merged into held, so that the strong increments which only the cell has never count.
func (c Cell) AnnulIncrements(held Cell) (annulment Cell) {
	for _, t := range c.tallies {
		if t.origin != Strong || t.total.stamp <= held.countedThrough(t) {
			continue
		}
		kept := tally{born: t.born, origin: t.origin}
		if index, found := slices.BinarySearchFunc(held.tallies, t, compareIdentity); found {
			kept = held.tallies[index]
		}
		kept.ended = true
		annulment.tallies = append(annulment.tallies, kept)
	}
	return annulment
}

// AnnulValue returns what must be merged into held, so that a strong value or deletion which only the cell has never shows.
func (c Cell) AnnulValue(held Cell) Cell {
	retracts := c.stamp == held.stamp && c.origin == held.origin
	switch {
	case c.origin != Strong || !c.supersedes(held) || retracts:
		return Cell{}
	case held.present:
		return Cell{stamp: c.stamp, origin: reinstated, present: true, value: held.value}
	}
	return Cell{stamp: c.stamp, origin: Strong}
}
