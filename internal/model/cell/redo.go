package cell

import "slices"

// Survives reports whether merging lost into the cell would remove or overwrite none of its live writes.
func (c Cell) Survives(lost Cell) bool {
	goal := c.Merge(lost)
	_, resets := goal.talliesBeyond(c)
	return !resets && !(c.present && goal.supersedes(&c))
}

// Redo returns a new write after which the cell reads as it would if lost were merged into it, which it must survive. The write bears
// none of the stamps that only lost has, and is zero if lost has nothing that a reader could see. The author must be later than the cell.
//
// Increments stay increments, so that a concurrent removal takes all that came before them.
func (c Cell) Redo(by Author, lost Cell) Cell {
	goal := c.Merge(lost)
	if goal.present && !c.present {
		return c.Set(by, goal.Value())
	}
	if adds, _ := goal.talliesBeyond(c); adds {
		return c.addUpTo(by, goal)
	}
	return Cell{}
}

// talliesBeyond reports whether the cell has a live increment that an earlier state of it lacks, and whether it has
// reset one that is live there.
func (c Cell) talliesBeyond(earlier Cell) (adds, resets bool) {
	for _, t := range c.tallies {
		adds = adds || t.live() && t.total.stamp > earlier.countedThrough(t)
		if index, found := findTally(earlier.tallies, &t); found {
			before := &earlier.tallies[index]
			resets = resets || before.live() && t.reset.stamp > before.reset.stamp
		}
	}
	return adds, resets
}

// addUpTo returns the write that brings the cell's increments, or its score, to those of goal.
func (c Cell) addUpTo(by Author, goal Cell) Cell {
	if !goal.scored() {
		from, _ := c.withoutValue().Integer()
		to, _ := goal.withoutValue().Integer()
		return c.Add(by, to-from)
	}
	assigned := slices.ContainsFunc(goal.tallies, func(t tally) bool {
		return t.kind == assigning && t.live() && t.total.stamp > c.countedThrough(t)
	})
	// No one increment may round as several did.
	if written, score := c.AddScore(by, goal.Score()-c.Score()); !assigned && score == goal.Score() {
		return written
	}
	return c.SetScore(by, goal.Score())
}
