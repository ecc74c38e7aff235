package cell

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// This file makes the writes that change a key's leases. Each method is of the key's plain cell.

// Found is what a write found in a key, beyond its plain cell.
type Found struct {
	// Shown means that the key exists, and Unleased that it shows a write which no lease covers.
	Shown, Unleased bool
	// Hidden means that it has hidden writes which this one leaves.
	Hidden bool
	// Horizon is the time up to which its table may have dropped tombstones.
	Horizon hlc.Timestamp
}

// Adopting returns the write that has a key go by leases. A deadline that is still pending counts as one from then on.
func (c *Cell) Adopting() Cell {
	var written leases
	if deadline := c.Deadline(); !c.Leased() && deadline.Phase == Withdrawn && deadline.origin <= Strong {
		written.replaced[deadline.origin] = deadline.stamp
	}
	return Cell{leases: written.stored()}
}

// HasHadDeadline reports whether the cell has any trace of a lifetime.
func (c *Cell) HasHadDeadline() bool { return c.Leased() || c.deadline.Phase != 0 || c.lives != nil }

// Marking returns the write which says that a time has come.
func Marking(passed hlc.Timestamp) Cell { return Cell{leases: leases{passed: passed}.stored()} }

// Adding returns the lease of a write that adds to a key which is Leased, and chooses no lifetime.
func (c *Cell) Adding(by Author, found Found) Cell {
	var s standing
	s.load(c, hlc.Never)
	cover := s.cover()
	var written leases
	added := addition{stamp: by.Stamp, until: hlc.Never, from: by.Stamp}
	if found.Shown {
		added.until, added.knew = s.longest(by.Origin, found.Unleased)
		if !s.anyChoiceRuns() { // a log that has not heard of the last DEL may yet find a deadline come which that removed
			added.knew = max(added.knew, c.Changed()+1)
		}
		added.from = min(added.from, cover.Leased[by.Origin])
		if found.Unleased {
			added.from = min(added.from, cover.From[by.Origin])
		}
	} else {
		// A new key ignores the deadlines of the one before it, even those that have yet to arrive.
		added.knew = c.Changed() + 1
		for _, chosen := range s.choices() {
			added.knew = max(added.knew, chosen.stamp+1)
		}
		if s.anyChoiceRuns() { // the key was emptied, which ends its lifetime as a DEL does
			written = s.replacing(true)
		}
	}
	written.additions[by.Origin] = added
	written.disposal = c.disposalAfter(by.Stamp, &cover, found)
	return Cell{leases: written.stored()}
}

// longest returns the terms of the running lease that ends last, for an origin's addition to repeat.
func (s *standing) longest(own Origin, unleased bool) (until, knew hlc.Timestamp) {
	var end hlc.Timestamp
	for _, chosen := range s.choices() {
		if !chosen.come && chosen.stamp > knew { // the latest has cut the others short
			end, until, knew = chosen.until, chosen.until, chosen.stamp
		}
	}
	consider := func(added addition) {
		if ends := min(added.until, s.firstDeadlineAfter(added.stamp, added.knew)); ends > end {
			end, until, knew = ends, added.until, added.knew
		}
	}
	for origin := range Strong + 1 {
		if s.additionFrom(origin) != hlc.Never {
			consider(s.additions[origin])
		}
	}
	if unleased {
		consider(addition{stamp: s.cutoff(0), until: hlc.Never})
	}
	// The new lease takes the place of the origin's last, and must not bring its writes under a deadline that they escaped.
	if s.additionFrom(own) != hlc.Never {
		knew = max(knew, s.additions[own].knew)
	}
	return until, knew
}

// Choosing returns the write of EXPIRE or PERSIST to a key that exists. Its lease covers what is shown, and whatever other
// logs have written to the same life of the key. It covers nothing that is hidden.
func (c *Cell) Choosing(by Author, until hlc.Timestamp, found Found) Cell {
	var s standing
	s.load(c, hlc.Never)
	cover := c.Cover()
	began := slices.Min(cover.Leased[:])
	if found.Unleased {
		began = slices.Min(cover.From[:])
	}
	chosen := choice{stamp: by.Stamp, until: until}
	for origin, from := range cover.From {
		chosen.from[origin] = max(from, began)
	}
	written := s.replacing(true)
	if !c.Leased() {
		// Another copy may have yet to drop what is left of a deadline from before version.Leases, which must not count as a lease.
		for origin := range written.replaced {
			written.replaced[origin] = max(written.replaced[origin], min(found.Horizon, by.Stamp-1))
		}
	}
	written.choices[by.Origin] = chosen
	written.disposal = c.disposalAfter(by.Stamp, &cover, found)
	return Cell{leases: written.stored()}
}

// Setting returns what SET adds to its value, whose lease replaces the others.
func (c *Cell) Setting() Cell {
	var s standing
	s.load(c, hlc.Never)
	written := s.replacing(false) // the old value's goes with it
	written.disposal = c.narrowedDisposal()
	return Cell{leases: written.stored()}
}

// WithLeasesOf returns a write with the leases of another. Unlike Merge, it copies no value.
func (c Cell) WithLeasesOf(other Cell) Cell {
	c.leases = other.leases
	return c
}

// Deleting returns what DEL adds to its removal of the value. If it finds the key, or the lifetime of one that was emptied, it
// replaces the leases with none, so that writes which it did not see go by their own. It leaves those of a key that has expired.
func (c *Cell) Deleting(found bool) Cell {
	if !c.Leased() {
		return Cell{}
	}
	var s standing
	s.load(c, hlc.Never)
	if found || s.anyChoiceRuns() {
		return c.Setting()
	}
	return c.endingOfValue()
}

func (s *standing) anyChoiceRuns() bool {
	return slices.ContainsFunc(s.choices(), func(chosen standingChoice) bool { return !chosen.come })
}

// endingOfValue returns what a write must add as it takes a hidden value. That value's lease goes with it, and must still hide whatever raced it.
func (c *Cell) endingOfValue() Cell {
	var s standing
	s.load(c, hlc.Never)
	for _, chosen := range s.choices() {
		if chosen.kind == inValue && chosen.come {
			return Cell{leases: leases{ended: ending{stamp: chosen.stamp, until: chosen.until}}.stored()}
		}
	}
	return Cell{}
}

// replacing returns the write that replaces the standing leases, with or without the value's.
func (s *standing) replacing(value bool) (written leases) {
	for origin := range Strong + 1 {
		written.replaced[origin] = s.additions[origin].stamp
	}
	for _, chosen := range s.choices() {
		if chosen.kind != inEnding && (value || chosen.kind != inValue) {
			written.replaced[chosen.origin] = max(written.replaced[chosen.origin], chosen.stamp)
		}
		ended := ending{stamp: chosen.stamp, until: chosen.until}
		if chosen.come && ended.follows(written.ended) && ended.follows(s.ended) {
			written.ended = ended
		}
	}
	return written
}

// Closing returns what a quiet key's reclaim adds, as it destroys the last hidden write. If the key shows nothing, that ends
// its leases. It is zero if there is nothing to change.
func (c *Cell) Closing(shown bool) Cell {
	written := *c.endingOfValue().leases.orZero()
	if !shown {
		var s standing
		s.load(c, hlc.Never)
		written = s.replacing(true)
	}
	if !written.ended.follows(c.leases.ended) {
		written.ended = c.leases.ended
	}
	written.ended.spent = written.ended.stamp != 0
	written.disposal = c.leases.disposal.finished()
	if c.leases.includes(&written) {
		return Cell{}
	}
	return Cell{leases: written.stored()}
}

// LastLeaseChange returns the latest time that a plain cell's leases or value name, other than deadlines yet to come.
func (c *Cell) LastLeaseChange() hlc.Timestamp {
	last := max(c.leases.passed, c.Changed(), c.deadline.stamp, c.leases.ended.stamp)
	for origin := range Strong + 1 {
		last = max(last, c.leases.latest(origin))
	}
	return last
}
