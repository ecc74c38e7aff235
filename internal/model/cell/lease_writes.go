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
	// Ruled means that its log is at version.Sixth.
	Ruled bool
	// Own is only for Adding, if the cell MayHaveUnleased. No live write of the same origin is later.
	Own hlc.Timestamp
	// LostFrom is only for Rebased. No deadline that was chosen before it has been given up.
	LostFrom hlc.Timestamp
	// Seen has stamps up to which the key has had every write of each origin. Any of them may be left out.
	Seen Stamps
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
	// A new key ignores the deadlines of the one before it, even those that have yet to arrive.
	deleted := c.Changed()
	if found.Ruled {
		deleted = s.lastRemoval()
	}
	if found.Shown {
		added.until, added.knew = s.longest(by.Origin, found.Unleased)
		if !s.anyChoiceRuns() {
			added.knew = max(added.knew, deleted+1)
		}
		added.from = min(added.from, cover.Leased[by.Origin])
		if found.Unleased {
			added.from = min(added.from, cover.From[by.Origin])
		} else if found.Ruled && s.onlyMovesOn(by.Origin, &added) {
			added.from = s.coversFrom(&s.additions[by.Origin])
		}
	} else {
		added.knew = deleted + 1
		for _, chosen := range s.choices() {
			added.knew = max(added.knew, chosen.stamp+1)
		}
		if s.anyChoiceRuns() { // the key was emptied, which ends its lifetime as a DEL does
			written = s.replacingAs(by, found, true)
			written.deletion.took = found.Seen
			written.deletion.took[by.Origin] = 0 // its own are in Own, and this write must not be among those taken
		}
		if s.anyChoiceRuns() && found.Ruled && found.Hidden { // it covers nothing, unless it must reach back as the last would have
			written.choices[by.Origin] = choice{stamp: by.Stamp, until: hlc.Never, from: allAt(hlc.Never)}
		}
	}
	if found.Ruled {
		written.ruled = by.Stamp
	}
	if found.Ruled && written.replaced[by.Origin] < max(s.additions[by.Origin].stamp, 1) {
		added.earlier = s.outlasting(by.Origin, &added, found.Own)
	}
	written.additions[by.Origin] = added
	written.disposal = c.disposalAfter(by.Stamp, &cover, found)
	return Cell{leases: written.stored()}
}

// onlyMovesOn reports whether an addition repeats its origin's last, whose earlier terms answer for all that the origin shows from
// before that. Those writes then keep their own deadlines, as the parts of a restored key must.
func (s *standing) onlyMovesOn(origin Origin, next *addition) bool {
	last := &s.additions[origin]
	repeats := last.until == next.until && last.knew == next.knew && s.coversFrom(last) != hlc.Never
	return repeats && last.earlier != nil && s.additionFrom(origin) <= next.from
}

// lastRemoval returns the stamp up to which a key that has no choice running ignores chosen deadlines. It takes no notice of
// a DEL that removed none, since a key that has never had a deadline, or whose tombstones are gone, could not.
func (s *standing) lastRemoval() hlc.Timestamp {
	last := s.deletion.ofDeadline
	for _, r := range s.rulings {
		if r != nil {
			last = max(last, slices.Max(r.moved[:]))
		}
	}
	return last
}

// MayHaveUnleased reports whether an origin may have written to the key while it knew of no lease, and has made none since.
// Its last write is no later than a stamp.
func (c *Cell) MayHaveUnleased(origin Origin, written hlc.Timestamp) bool {
	l := c.leases
	if origin != Strong && l.leasing()&(1<<origin) != 0 { // a strong lease may have been given up by a strike
		return false
	}
	return l.choices[origin].stamp == 0 && l.additions[origin].stamp == 0 && written > max(l.replaced[origin], l.deletion.took[origin])
}

// leasing returns the origins that have a lease standing, and those that the standing choices name as leasing.
func (l *leases) leasing() (origins Origins) {
	for origin, chosen := range l.choices {
		origins |= chosen.leasing
		if chosen.stamp != 0 || l.additions[origin].stamp != 0 {
			origins |= 1 << origin
		}
	}
	return origins
}

// outlasting returns the terms of an origin's writes that its next addition may not stand in for. Unleased is Found.Own.
func (s *standing) outlasting(origin Origin, next *addition, unleased hlc.Timestamp) *addition {
	kept := make([]addition, 0, mostEarlier+1)
	consider := func(added addition) {
		if added.until > s.passed && (added.until > next.until || added.from < next.from) {
			kept = append(kept, added)
		}
	}
	terms := 0
	for added := range s.terms(origin) {
		consider(*added)
		terms++
	}
	if unleased > s.latest(origin) {
		consider(addition{stamp: unleased, until: hlc.Never, from: s.latest(origin) + 1})
	}
	if len(kept) > max(mostEarlier, terms-1) { // each of two gets the more that either had
		first, second := kept[0], kept[1]
		kept[1] = addition{stamp: first.stamp, until: max(first.until, second.until), from: min(first.from, second.from), knew: min(first.knew, second.knew)}
		kept = kept[1:]
	}
	var list *addition
	for _, added := range slices.Backward(kept) {
		added.earlier = list
		list = new(added)
	}
	return list
}

// longest returns the terms of the running lease that ends last, for an origin's addition to repeat.
func (s *standing) longest(own Origin, unleased bool) (until, knew hlc.Timestamp) {
	var end hlc.Timestamp
	for _, chosen := range s.choices() {
		if !chosen.come && chosen.stamp > knew && chosen.from != allAt(hlc.Never) { // the latest has cut the others short
			end, until, knew = chosen.until, chosen.until, chosen.stamp
		}
	}
	consider := func(added addition) {
		if ends := min(added.until, s.firstDeadlineAfter(added.stamp, added.knew)); ends > end {
			end, until, knew = ends, added.until, added.knew
		}
	}
	for origin := range Strong + 1 {
		for added := range s.terms(origin) {
			if s.coversFrom(added) != hlc.Never {
				consider(*added)
			}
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

// Choosing returns the write of EXPIRE or PERSIST to a key that exists. Its lease covers what is shown, and whatever else other
// logs have written since the last deadline, or DEL of one, that this log has seen. Before version.Sixth that began only with the key's present life.
func (c *Cell) Choosing(by Author, until hlc.Timestamp, found Found) Cell {
	var s standing
	s.load(c, hlc.Never)
	cover := c.Cover()
	began := slices.Min(cover.Leased[:])
	if found.Unleased {
		began = slices.Min(cover.From[:])
	}
	chosen := choice{stamp: by.Stamp, until: until}
	if found.Ruled {
		began = min(began, s.deletion.ofDeadline)
		chosen.leasing = s.leasing()
	}
	for origin, from := range cover.From {
		chosen.from[origin] = max(from, began)
	}
	written := s.replacingAs(by, found, true)
	written.deletion.took = found.Seen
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

// MostParts is how many deadlines one origin's writes to a key can be restored with. It is more than concurrent writes can leave in all four logs.
const MostParts = 32

// Stretch is an origin's writes up to a stamp, and since the stretch before, with their deadline.
type Stretch struct{ Through, Until hlc.Timestamp }

// InParts returns the write that gives deadlines to a key which one origin has restored. Each stretch must last longer than
// the one before, and there are MostParts at most.
func (c *Cell) InParts(by Author, stretches []Stretch) (written Cell) {
	var list *addition
	var from hlc.Timestamp
	for _, stretch := range stretches {
		list = &addition{stamp: stretch.Through, until: stretch.Until, from: from, knew: by.Stamp, earlier: list}
		if c.present && from <= c.stamp && c.stamp <= stretch.Through && stretch.Until != hlc.Never { // a value has a lease of its own
			written = written.Expiring(Author{Origin: c.origin, Stamp: c.stamp}, stretch.Until)
		}
		from = stretch.Through + 1
	}
	written.leases = &leases{ruled: by.Stamp}
	written.leases.additions[by.Origin] = *list
	written.leases.additions[by.Origin].stamp = by.Stamp
	return written
}

// Setting returns what SET adds to its value, whose lease replaces the others.
func (c *Cell) Setting(by Author, ruled bool) Cell {
	var s standing
	s.load(c, hlc.Never)
	written := s.replacingAs(by, Found{Ruled: ruled}, false) // the old value's goes with it
	if ruled && written.rulings[by.Origin] == nil {          // so a new key needs little more than its value
		written.ruled = onlyRuled.ruled
	}
	written.disposal = c.narrowedDisposal()
	return Cell{leases: written.stored()}
}

// WithLeasesOf returns a write with the leases of another. Unlike Merge, it copies no value.
func (c Cell) WithLeasesOf(other Cell) Cell {
	c.leases = other.leases
	return c
}

// Deleting returns what DEL adds to its removal of the value, given the stamps up to which it takes each origin's writes.
// It replaces the leases with none, so that writes which it did not see go by their own.
func (c *Cell) Deleting(by Author, found Found, took Stamps) Cell {
	if !c.Leased() || (!c.Open() && !found.Shown && !found.Hidden) {
		return Cell{}
	}
	written := *c.Setting(by, true).leases
	written.ruled = by.Stamp
	written.deletion.took = took
	if c.Deadline().Phase == Running || (found.Hidden && !found.Shown) {
		written.deletion.ofDeadline = by.Stamp
	}
	return Cell{leases: written.stored()}
}

// DeletingInFifth is that before version.Sixth. If it finds the key, or the lifetime of one that was emptied, it
// replaces the leases with none, so that writes which it did not see go by their own. It leaves those of a key that has expired.
func (c *Cell) DeletingInFifth(found bool) Cell {
	if !c.Leased() {
		return Cell{}
	}
	var s standing
	s.load(c, hlc.Never)
	if found || s.anyChoiceRuns() {
		return c.Setting(Author{}, false)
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

// replacingAs returns a client's write that replaces the standing leases, with or without the value's.
func (s *standing) replacingAs(by Author, found Found, value bool) leases {
	written := s.replacing(value)
	if found.Ruled {
		var deleted hlc.Timestamp
		if !value {
			deleted = s.deletion.ofDeadline
		}
		written.ruled, written.ended = by.Stamp, ending{}
		written.rulings[by.Origin] = s.rule(by, deleted)
	}
	return written
}

// replacing is that for a write which has the last word on the deadlines that it finds come.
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
	var s standing
	s.load(c, hlc.Never)
	if !shown {
		written = s.replacing(true)
	}
	if !written.ended.follows(s.last) {
		written.ended = s.last
	}
	written.ended.spent = written.ended.stamp != 0
	written.disposal = c.leases.disposal.finished()
	if c.leases.includes(&written) {
		return Cell{}
	}
	return Cell{leases: written.stored()}
}

// LastChange returns the latest time that a plain cell names for its value, its removal or its leases, other than deadlines yet to come.
func (c *Cell) LastChange() hlc.Timestamp {
	if !c.Leased() {
		return c.Changed()
	}
	last := max(c.LastLeaseChange(), c.leases.deletion.ofDeadline)
	for _, ruled := range c.leases.rulings {
		if ruled != nil {
			last = max(last, ruled.stamp)
		}
	}
	return last
}

// LastLeaseChange returns the latest time that a plain cell's leases or value name, other than deadlines yet to come.
func (c *Cell) LastLeaseChange() hlc.Timestamp {
	last := max(c.leases.passed, c.Changed(), c.deadline.stamp, c.leases.ended.stamp)
	for origin := range Strong + 1 {
		last = max(last, c.leases.latest(origin))
	}
	return last
}
