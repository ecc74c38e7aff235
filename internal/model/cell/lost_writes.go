package cell

import (
	"math"
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// This file has what a redo needs of cells (see regional/redo.go). It leaves lifetimes to its caller.

// contents returns the cell's value and tallies.
func (c Cell) contents() Cell {
	return Cell{stamp: c.stamp, origin: c.origin, present: c.present, value: c.value, tallies: c.tallies}
}

// LostWrite is one write to a cell, which a recovery went on without.
type LostWrite struct {
	Cell  Cell
	Stamp hlc.Timestamp
	// Held is the cell as the region has it now, and Final as the last of the lost writes left it shown.
	Held, Final Cell
	// Repeated means that it has been made again since. MayBeRepeated means that this can no longer be told.
	Repeated, MayBeRepeated bool
}

// Trail sums up the lost writes to one cell. The zero Trail has had none.
type Trail struct {
	// Owed means that one of them has not been repeated.
	Owed bool
	// counts means that the final cell counts an increment that has not been.
	counts bool
	// These add up the increments that have been, and that the final cell counts.
	repeatedCount int64
	repeatedScore float64
	// last has the tallies of the latest, against which the next increment is measured.
	last Cell
	// Overwritten is the stamp of a value that the cell has had since, and whose tombstone is gone, or zero.
	Overwritten hlc.Timestamp
}

// Note adds the next write.
func (t *Trail) Note(write LostWrite) {
	written := write.Cell.contents()
	if written.IsZero() {
		return
	}
	before := write.Held.withoutValue().contents().Merge(t.last)
	t.last = Cell{tallies: written.tallies}
	if written.stamp != 0 || len(written.tallies) != 1 || written.tallies[0].total.stamp != write.Stamp || written.tallies[0].kind == assigning {
		t.Owed = !write.Repeated
		return
	}
	own := &written.tallies[0]
	index, found := findTally(write.Final.tallies, own)
	counted := found && write.Final.tallies[index].reset.stamp < write.Stamp
	if !write.Repeated && !write.MayBeRepeated {
		t.Owed, t.counts = true, t.counts || counted
		return
	}
	if !counted {
		return
	}
	previous := own.reset
	if index, found := findTally(before.tallies, own); found {
		previous = before.tallies[index].total
	}
	if own.kind.counts() {
		t.repeatedCount += own.total.amount - previous.amount
	} else {
		t.repeatedScore += own.total.added().total.plus(previous.added().total.negated()).rounded()
	}
}

// Encode writes the trail.
func (t Trail) Encode(w *wire.Writer) {
	w.Bool(t.Owed)
	w.Bool(t.counts)
	w.Int(t.repeatedCount)
	w.Fixed(math.Float64bits(t.repeatedScore))
	t.last.Encode(w)
	w.Stamp(t.Overwritten)
}

// DecodeTrail reads what Encode wrote.
func DecodeTrail(r *wire.Reader) Trail {
	return Trail{r.Bool(), r.Bool(), r.Int(), math.Float64frombits(r.Fixed()), Decode(r), r.Stamp()}
}

// AddedBeyond reports whether the cell has an increment of an origin's that another copy of it lacks.
func (c Cell) AddedBeyond(other Cell, origin Origin) bool {
	return slices.ContainsFunc(c.tallies, func(t tally) bool { return t.origin == origin && t.total.stamp > other.countedThrough(t) })
}

// WithLost returns the cell's contents merged with those of a copy that has an origin's lost writes from after a time,
// less their repeats. Whatever else only that copy has was removed here, and its tombstone collected.
func (c Cell) WithLost(lost Cell, origin Origin, after hlc.Timestamp, trail Trail) Cell {
	held, lost := c.contents(), lost.contents()
	if lost.present && (lost.origin != origin || lost.stamp <= max(after, trail.Overwritten)) {
		lost = lost.withoutValue()
	}
	lost.tallies = slices.Clone(lost.tallies)
	for index := range lost.tallies {
		if t := &lost.tallies[index]; !trail.counts && t.kind != assigning && t.origin == origin && t.total.stamp > after {
			t.total, t.steps = t.reset, nil
		}
	}
	lost.tallies = slices.DeleteFunc(lost.tallies, func(t tally) bool {
		_, found := findTally(held.tallies, &t)
		// A total from before the loss that has been removed since cannot be told from what was added to it. The removal takes both.
		removed := t.born <= after && t.reset.stamp == 0
		return !found && (t.origin != origin || t.total.stamp <= after || removed)
	})
	goal := held.Merge(lost)
	by := Author{Origin: origin, Stamp: goal.LastWrite() + 1, Epoch: hlc.Max}
	if trail.counts && trail.repeatedCount != 0 {
		goal = goal.Merge(goal.Add(by, -trail.repeatedCount))
	}
	if trail.counts && trail.repeatedScore != 0 {
		correction, _ := goal.AddScore(by, -trail.repeatedScore)
		goal = goal.Merge(correction)
	}
	return goal
}

// Reaches reports whether a cell's contents need no write to read as those of goal, which includes them.
func (c Cell) Reaches(goal Cell) bool {
	adds, resets := goal.talliesBeyond(c)
	return !adds && !resets && !(goal.supersedes(&c) && (c.present || goal.present))
}

// Reaching returns a new write after which the cell reads as goal does. From is as for Shown, or nil if nothing is hidden.
// Increments stay increments, so that a concurrent removal takes only what came before them.
func (c Cell) Reaching(goal Cell, by Author, from *Stamps) Cell {
	shown := c.contents()
	if from != nil {
		shown = shown.Shown(from)
	}
	switch replaces := !shown.Survives(goal); {
	case goal.present && (replaces || !shown.present):
		return c.Set(by, goal.Value())
	case !goal.Live():
		return c.Retract()
	case replaces && goal.scored():
		return c.SetScore(by, goal.Score())
	case replaces:
		removal := c.Retract()
		return removal.Merge(removal.addUpTo(by, goal))
	case from != nil:
		return c.Continuing(shown.addUpTo(by, goal), from)
	}
	return shown.addUpTo(by, goal)
}

// LifetimeChosenAt returns the stamp of the last write that set a key's lifetime or deleted it, given its plain cell.
func (c Cell) LifetimeChosenAt() hlc.Timestamp {
	var latest Latest
	c.tallies = nil
	latest.AddAll(c)
	return max(slices.Max(latest[:]), c.removedAt)
}

// ExpiredByChoiceAt returns when the deadline was chosen that ended a key, given its plain cell once it has been reclaimed.
// It is zero unless that was the last of the key's leases, since a later one may have covered writes that the deadline did not take.
func (c Cell) ExpiredByChoiceAt() hlc.Timestamp {
	if !c.Tombstone() {
		return 0
	}
	l := c.leases.orZero()
	for origin := range Strong + 1 {
		if l.latest(origin) > l.ended.stamp {
			return 0
		}
	}
	return l.ended.stamp
}
