package cell

import "slices"

// A strong increment that the strong log has lost can be annulled, while a copy of it is still out of reach (see
// agreed/writeoff.go). Merging only ever adds, so an annulment is a cell too: one that already includes that write,
// and that reads as the cell did without it. It overrides nothing else, so weaker writes merge with it as they would have.
//
// A value cannot be annulled so. Whatever includes it also wins over every write with an earlier stamp, seen or not.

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

// HasStrongValueOver reports whether merging the cell would replace held's value with another, or with a deletion, that a strong write made.
// To retract the very value that held has is not to replace it.
func (c Cell) HasStrongValueOver(held Cell) bool {
	retracts := c.stamp == held.stamp && c.origin == held.origin
	return c.origin == Strong && c.supersedes(held) && !retracts
}
