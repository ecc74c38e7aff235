package cell

import (
	"iter"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// This file works out what a key's leases come to: which of its writes are shown, and until when.

// standing is the leases of one plain cell that nothing has replaced.
type standing struct {
	*leases
	// chosen has the choices, each cut short by any later one. Besides one for each origin there is room for that of the
	// value, for one from before version.Leases, and for the ending.
	chosen [Strong + 4]standingChoice
	count  int
	passed hlc.Timestamp
	// last is the latest choice whose deadline has come, of those that no longer stand.
	last ending
	// recalled means that later marks are left out.
	recalled bool
}

type standingChoice struct {
	choice
	origin Origin
	kind   choiceKind
	// come means that its deadline has, and cut that this is a later choice's.
	come, cut bool
}

// choiceKind says where a choice is stored.
type choiceKind uint8

const (
	inLeases   choiceKind = iota
	inValue               // a SET's
	inDeadline            // one from before version.Leases
	inEnding
)

func (s *standing) choices() []standingChoice { return s.chosen[:s.count] }

func (s *standing) add(chosen choice, origin Origin, kind choiceKind) {
	if kind == inEnding || (origin <= Strong && chosen.stamp > s.replaced[origin]) {
		s.chosen[s.count] = standingChoice{choice: chosen, origin: origin, kind: kind}
		s.count++
	}
}

// load finds the standing leases as they were before any mark of a time after latestMark.
func (s *standing) load(c *Cell, latestMark hlc.Timestamp) {
	s.leases = c.leases.orZero()
	s.passed = s.leases.passed
	if c.deadline.Over() {
		s.passed = max(s.passed, c.deadline.At)
	}
	s.passed, s.recalled = min(s.passed, latestMark), latestMark != hlc.Never
	for origin := range Strong + 1 {
		s.add(s.leases.choices[origin], origin, inLeases)
	}
	s.addStoredApart(c)
	if s.last = s.ended; s.ruled != 0 {
		s.last = s.lastExpiry()
		s.reachBack()
	}
	if s.last.stamp != 0 {
		s.add(choice{stamp: s.last.stamp, until: s.last.until, from: allAt(hlc.Never)}, 0, inEnding)
	}
	all := s.choices()
	for index := range all {
		earlier := &all[index]
		for other := range all {
			// One choice may be here twice: as the ending, and as a lease that this copy has yet to see replaced.
			if later := &all[other]; later.stamp >= earlier.stamp && later.until < earlier.until {
				earlier.until, earlier.cut = later.until, true
			}
		}
		earlier.come = earlier.until <= s.passed || (earlier.stamp <= s.last.stamp && earlier.until <= latestMark)
	}
}

// addStoredApart adds the choices that are in the cell's value and deadline.
func (s *standing) addStoredApart(c *Cell) {
	deadline := &c.deadline
	until := hlc.Never
	if deadline.uncleared() {
		until = deadline.At
	}
	ofValue := deadline.compareWrite(c.stamp, c.origin) == 0
	if c.present && c.origin <= Strong {
		set := choice{stamp: c.stamp, until: hlc.Never, from: allAt(s.setFrom(c.origin, c.stamp))}
		if ofValue {
			set.until = until
		}
		s.add(set, c.origin, inValue)
	}
	persists := deadline.Phase == Cleared && deadline.At == 0
	if !c.deadlineGoesWithValue() && (deadline.uncleared() || persists) {
		s.add(choice{stamp: deadline.stamp, until: until}, deadline.origin, inDeadline)
	}
}

// setFrom returns the stamp from which a SET's lease covers writes. That is the end of the last life that its log had seen.
//
// A SET that has no ruling had seen none, or else is from before version.Sixth, and covers only what follows it. One that is older
// than every lease of that version is taken for the latter. Otherwise the next write would bring back what had expired beside it.
func (s *standing) setFrom(origin Origin, stamp hlc.Timestamp) hlc.Timestamp {
	switch r := s.rulings[origin]; {
	case r != nil && r.stamp == stamp:
		return min(stamp, max(r.come[0].until, r.deleted))
	case s.ruled == 0 || s.ruled > stamp:
		return stamp
	case s.ended.until <= stamp:
		return s.ended.until
	}
	return 0
}

// uncleared reports whether a deadline counts as a lease, unless that has been replaced. Copies that have the same writes can
// differ in its phase, since only one that did not yet go by leases finds it Cancelled. So all phases but the last count alike.
func (d *Deadline) uncleared() bool { return d.Phase != 0 && d.Phase != Cleared }

// deadlineGoesWithValue reports whether the cell's deadline is that of a SET, and so counts only while that value is there.
// One that was marked or withdrawn before version.Leases outlasts its value, as it did then.
func (c *Cell) deadlineGoesWithValue() bool {
	return c.deadline.compareWrite(c.stamp, c.origin) == 0 && (c.present || c.deadline.Phase == Running)
}

// cutoff returns the latest deadline that has come, of those that were chosen at a stamp or later. It is zero if none has.
func (s *standing) cutoff(knew hlc.Timestamp) (latest hlc.Timestamp) {
	for index := range s.choices() {
		if chosen := &s.chosen[index]; chosen.come && chosen.stamp >= knew {
			latest = max(latest, chosen.until)
		}
	}
	return latest
}

// firstDeadlineAfter returns the first deadline after a time, of those that were chosen at a stamp or later, or hlc.Never.
func (s *standing) firstDeadlineAfter(after, knew hlc.Timestamp) hlc.Timestamp {
	first := hlc.Never
	for index := range s.choices() {
		if chosen := &s.chosen[index]; chosen.until > after && chosen.stamp >= knew {
			first = min(first, chosen.until)
		}
	}
	return first
}

// terms visits an origin's standing addition, and then the earlier ones that still stand behind it. Those count as no
// lease when an earlier time is recalled, since the deadline that hid them then may be forgotten.
func (s *standing) terms(origin Origin) iter.Seq[*addition] {
	return func(yield func(*addition) bool) {
		gone := max(s.replaced[origin], s.deletion.took[origin])
		for added := &s.additions[origin]; added != nil && added.stamp > gone; added = added.earlier {
			if !yield(added) || s.recalled {
				return
			}
		}
	}
}

// additionFrom returns the stamp from which an origin's additions still cover its writes, or hlc.Never.
func (s *standing) additionFrom(origin Origin) hlc.Timestamp {
	from := hlc.Never
	for added := range s.terms(origin) {
		from = min(from, s.coversFrom(added))
	}
	return from
}

// coversFrom is that for one of them.
func (s *standing) coversFrom(added *addition) hlc.Timestamp {
	from := max(added.from, s.cutoff(added.knew))
	if added.until <= s.passed || from > added.stamp {
		return hlc.Never
	}
	return from
}

// Cover says which of a key's writes are shown. The zero Cover shows them all.
type Cover struct {
	// From has the stamp from which each origin's writes are shown.
	From Stamps
	// Leased has the stamp from which a running lease covers them. Any that lie between the two were made by a log
	// that knew of no lease, and after every deadline that has come.
	Leased Stamps
}

// Cover returns that of the key whose plain cell this is.
func (c *Cell) Cover() Cover {
	if !c.Leased() {
		return Cover{}
	}
	var s standing
	s.load(c, hlc.Never)
	return s.cover()
}

func (s *standing) cover() (cover Cover) {
	cutoff := s.cutoff(0)
	for origin := range Strong + 1 {
		from := s.additionFrom(origin)
		for index := range s.choices() {
			if chosen := &s.chosen[index]; !chosen.come {
				from = min(from, chosen.from[origin])
			}
		}
		cover.Leased[origin] = from
		cover.From[origin] = min(from, max(s.latest(origin)+1, cutoff))
	}
	return cover
}

// ShowsUnleased reports whether a cell has a write that is shown though no lease covers it.
func (cover *Cover) ShowsUnleased(c Cell) bool {
	if cover.From == cover.Leased {
		return false
	}
	shows := false
	c.eachLive(func(origin Origin, stamp hlc.Timestamp) {
		shows = shows || (cover.From[origin] <= stamp && stamp < cover.Leased[origin])
	})
	return shows
}

// SortsCellAlike reports whether another cover hides the same of a cell's writes, and leases the same.
func (cover *Cover) SortsCellAlike(other *Cover, c *Cell) bool {
	alike := true
	c.eachLive(func(origin Origin, stamp hlc.Timestamp) {
		shownAlike := (stamp >= cover.From[origin]) == (stamp >= other.From[origin])
		leasedAlike := (stamp >= cover.Leased[origin]) == (stamp >= other.Leased[origin])
		alike = alike && shownAlike && leasedAlike
	})
	return alike
}

// SortsAlike reports whether another cover hides the same writes, and leases the same, of a key that ShowsUnleased nowhere.
// Such a key has no write between From and Leased, so both bounds can move freely within that stretch.
func (cover *Cover) SortsAlike(other *Cover) bool {
	for origin := range cover.From {
		if other.From[origin] < cover.From[origin] || other.Leased[origin] > cover.Leased[origin] {
			return false
		}
	}
	return true
}

// end returns when a write goes, if no other arrives.
func (s *standing) end(origin Origin, stamp hlc.Timestamp) (until hlc.Timestamp) {
	if stamp > s.latest(origin) {
		until = s.firstDeadlineAfter(stamp, 0)
	}
	for added := range s.terms(origin) {
		// An origin's writes are shown from one stamp on, so none goes before an earlier one.
		if added.from <= stamp && stamp <= s.additions[origin].stamp {
			until = max(until, min(added.until, s.firstDeadlineAfter(min(stamp, added.stamp), added.knew)))
		}
	}
	for index := range s.choices() {
		if chosen := &s.chosen[index]; chosen.from[origin] <= stamp {
			until = max(until, chosen.until)
		}
	}
	return until
}

// Ends finds when the writes that a key shows will go. Add each of its cells, unless it is Settled.
type Ends struct {
	// First and Last are hlc.Never for a write that has no deadline.
	First, Last hlc.Timestamp
	// Settled means that the whole key goes at once, so that its cells need not be looked at.
	Settled bool

	plain Cell
	from  Stamps
}

// Ends begins that for the key whose plain cell this is. Unleased says whether the key may show a write that no lease covers.
func (c *Cell) Ends(unleased bool) Ends {
	var s standing
	s.load(c, hlc.Never)
	cover := s.cover()
	ends := Ends{First: hlc.Never, plain: *c, from: cover.From}
	// An origin's writes differ in their ends only where some lease begins or stops.
	for origin := range Strong + 1 {
		first := cover.Leased[origin]
		if first == hlc.Never {
			continue
		}
		ends.note(s.end(origin, first))
		ends.note(s.end(origin, max(first, s.additions[origin].stamp)))
		for _, chosen := range s.choices() {
			if !chosen.come && chosen.from[origin] > first {
				ends.note(s.end(origin, chosen.from[origin]))
			}
		}
	}
	ends.Settled = ends.First == ends.Last && !unleased
	if !ends.Settled {
		ends.First = hlc.Never
		ends.Last = 0
	}
	return ends
}

func (e *Ends) note(until hlc.Timestamp) {
	e.First = min(e.First, until)
	e.Last = max(e.Last, until)
}

// Add takes in one of the key's cells.
func (e *Ends) Add(c Cell) {
	var s standing
	s.load(&e.plain, hlc.Never)
	c.eachLive(func(origin Origin, stamp hlc.Timestamp) {
		if stamp >= e.from[origin] {
			e.note(s.end(origin, stamp))
		}
	})
}

// eachEnd visits the ends of the leases, which no mark has yet reached.
func (s *standing) eachEnd(visit func(until, stamp hlc.Timestamp)) {
	for index := range s.choices() {
		if chosen := &s.chosen[index]; !chosen.come && chosen.until != hlc.Never {
			visit(chosen.until, chosen.stamp)
		}
	}
	for origin := range Strong + 1 {
		for added := range s.terms(origin) {
			if added.until != hlc.Never && s.coversFrom(added) != hlc.Never {
				visit(added.until, added.knew)
			}
		}
	}
}

// nextEnd returns the first of those in the form of a deadline, which is what marks and readers go by.
func (c *Cell) nextEnd() (next Deadline) {
	var s standing
	s.load(c, hlc.Never)
	s.eachEnd(func(until, stamp hlc.Timestamp) {
		if next.Phase == 0 || until < next.At {
			next = Deadline{At: until, stamp: stamp, Phase: Running}
		}
	})
	return next
}

// LastEndBy returns the last of them that is no later than a time, or zero.
func (c *Cell) LastEndBy(through hlc.Timestamp) (last hlc.Timestamp) {
	var s standing
	s.load(c, hlc.Never)
	s.eachEnd(func(until, _ hlc.Timestamp) {
		if until <= through {
			last = max(last, until)
		}
	})
	return last
}

// Open reports whether a plain cell has leases that a reclaim must close before the cell can be forgotten.
// Until then it may be all that hides some write.
func (c *Cell) Open() bool {
	if !c.Leased() {
		return false
	}
	var s standing
	s.load(c, hlc.Never)
	for _, chosen := range s.choices() {
		if chosen.kind != inEnding || !s.last.spent {
			return true
		}
	}
	return s.additions != noLeases.additions || s.disposal.pending()
}
