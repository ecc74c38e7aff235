package cell

import (
	"cmp"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// A retraction bears the name of what it retracts, and so does not say who made it. But a repair must tell whether a copy
// has had a DEL or an HDEL, or it would let one be repeated under its ONCE id. So a cell also names its latest removal,
// until a later value is written. That name removes nothing. No cell has one before version.Fourth.

// RemovalBytes is what the name of a removal adds to a cell's Size.
const RemovalBytes = 9

// Remove is Retract, in the name of a write.
func (c Cell) Remove(by Author) Cell {
	return c.Retract().Merge(Cell{removedAt: by.Stamp, removedBy: by.Origin})
}

// Changed returns when the value was last written, or a write asked for its removal.
func (c Cell) Changed() hlc.Timestamp { return max(c.stamp, c.removedAt) }

// lacksRemoval reports whether other names a removal that is later than the cell's own, and than its value.
func (c *Cell) lacksRemoval(other *Cell) bool {
	return other.removedAt != 0 && other.removedAfter(c.removedAt, c.removedBy) && other.removedAfter(c.stamp, c.origin)
}

func (c *Cell) removedAfter(stamp hlc.Timestamp, origin Origin) bool {
	return cmp.Or(cmp.Compare(c.removedAt, stamp), cmp.Compare(c.removedBy, origin)) > 0
}

// mergeRemoval comes after the values have been merged.
func (c *Cell) mergeRemoval(other *Cell) {
	if c.lacksRemoval(other) {
		c.removedAt, c.removedBy = other.removedAt, other.removedBy
	} else if !c.removedAfter(c.stamp, c.origin) {
		c.removedAt, c.removedBy = 0, 0
	}
}

// Restarted returns what a write must add to this plain cell when it fills a key whose deadline a DEL has withdrawn.
// That DEL then counts as a PERSIST, so that no earlier extension takes the new key.
func (c Cell) Restarted() Cell {
	deletedThoughLapsed := c.deadline.Phase == Lapsed && c.removedAt > c.deadline.At // which outranks the withdrawal
	if c.removedAt == 0 || c.Deadline().Phase != Withdrawn && !deletedThoughLapsed {
		return Cell{}
	}
	return Persisting(Author{Stamp: c.removedAt, Origin: c.removedBy})
}

// hadRemovalOf reports whether a deadline may be from Restarted, in the name of a DEL that the cell has had.
// Another log made it, so to lack it is no sign of a loss.
func (c Cell) hadRemovalOf(d Deadline) bool {
	return d.Phase == Cleared && d.At == 0 && d.compareWrite(c.removedAt, c.removedBy) <= 0
}
