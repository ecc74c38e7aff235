package cell

import (
	"github.com/quayside/tidemark/internal/model/hlc"
)

// Trace is what one copy of a cell shows of a write that another copy holds.
type Trace uint8

const (
	// Kept means that it has the write, or has removed that very write.
	Kept Trace = iota
	// Behind means that it has what came before the write, and so has never had that.
	Behind
	// Superseded means that it has a later value or deletion, which looks the same whether or not it had the write.
	Superseded
	// Absent means that it has nothing: it never had the write, or has collected the tombstone of one that followed.
	Absent
)

// TraceIn visits the writes that a reader of the cell would find, with what held shows of each.
// Of each origin's increments it visits only the last. The removal of a deadline counts if held has one.
func (c Cell) TraceIn(held Cell, visit func(Origin, hlc.Timestamp, Trace)) {
	if c.present {
		visit(c.origin, c.stamp, c.valueIn(held))
	}
	if c.deadlineStands() || (c.deadline.Phase == Cleared && held.deadline.Pending()) {
		visit(c.deadline.origin, c.deadline.stamp, c.deadline.traceIn(held))
	}
	c.leases.traceIn(&held, visit)
	for _, t := range c.tallies {
		if t.total.stamp <= t.reset.stamp {
			continue
		}
		trace := Absent
		index, found := findTally(held.tallies, &t)
		if found && held.tallies[index].total.stamp >= t.total.stamp {
			trace = Kept
		} else if found {
			trace = Behind
		}
		visit(t.origin, t.total.stamp, trace)
	}
}

func (d Deadline) traceIn(held Cell) Trace {
	switch {
	case held.stamp == 0 && held.deadline.Phase == 0:
		return Absent
	case d.compareWrite(held.deadline.stamp, held.deadline.origin) == 0:
		return Kept
	case held.neverHad(d):
		return Behind
	}
	return Superseded
}

func (c Cell) valueIn(held Cell) Trace {
	switch {
	case held.stamp == 0:
		return Absent
	case held.stamp == c.stamp && held.origin == c.origin:
		return Kept
	case held.supersedes(&c):
		return Superseded
	}
	return Behind
}
