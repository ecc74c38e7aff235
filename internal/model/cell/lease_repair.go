package cell

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// This file has what repairs need of leases. To a repair, a standing lease is like a value, and one that has been replaced
// is like a deletion.

// without returns the leases less those that reject picks.
func (l *leases) without(reject func(Origin, hlc.Timestamp) bool) *leases {
	if l == nil || l == noLeases {
		return l
	}
	kept := *l
	for origin := range Strong + 1 {
		if reject(origin, kept.choices[origin].stamp) {
			kept.choices[origin] = choice{}
		}
		if reject(origin, kept.additions[origin].stamp) {
			kept.additions[origin] = addition{}
		}
	}
	return kept.stored()
}

// withoutAdditions leaves out what each increment writes beside its total.
func (l *leases) withoutAdditions() *leases {
	if l == nil {
		return nil
	}
	kept := *l
	kept.additions = noLeases.additions
	kept.disposal = disposal{}
	kept.ruled = 0
	return kept.stored()
}

// forgotten returns the write that replaces the leases from up to a time of which held has no trace, or nil.
func (l *leases) forgotten(held *leases, through hlc.Timestamp) *leases {
	var written leases
	l = l.orZero()
	for origin := range Strong + 1 {
		for _, stamp := range [...]hlc.Timestamp{l.choices[origin].stamp, l.additions[origin].stamp} {
			if held.orZero().latest(origin) < stamp && stamp <= through {
				written.replaced[origin] = max(written.replaced[origin], stamp)
			}
		}
	}
	if written == *noLeases {
		return nil
	}
	return written.stored()
}

// unseen returns the origins of the choices that are later than a time, and that held has never had.
func (l *leases) unseen(held *leases, after hlc.Timestamp) (origins Origins) {
	for origin := range Strong + 1 {
		if l.orZero().choices[origin].stamp > max(after, held.orZero().latest(origin)) {
			origins |= 1 << origin
		}
	}
	return origins
}

// deadlineStands reports whether the cell's deadline is pending, and has been neither replaced by a lease nor taken with its value.
func (c *Cell) deadlineStands() bool {
	if !c.Leased() || !c.deadline.uncleared() {
		return c.deadline.Pending()
	}
	withValue := c.deadlineGoesWithValue() && !c.present
	return !withValue && c.deadline.origin <= Strong && c.deadline.stamp > c.leases.replaced[c.deadline.origin]
}

// LastChoice names the latest write that gave the key a lifetime or removed one. The stamp is zero if none has.
func (c *Cell) LastChoice() (origin Origin, stamp hlc.Timestamp) {
	origin, stamp = c.deadline.Author()
	for each, chosen := range c.leases.orZero().choices {
		if chosen.stamp > stamp {
			origin, stamp = Origin(each), chosen.stamp
		}
	}
	return origin, stamp
}

// ChosenDeadline returns the deadline of the latest standing choice, whether or not it has come. It is zero if that has none.
func (c *Cell) ChosenDeadline() hlc.Timestamp {
	var s standing
	s.load(c, hlc.Never)
	var latest choice
	for _, chosen := range s.choices() {
		if chosen.kind != inEnding && chosen.stamp > latest.stamp {
			latest = chosen.choice
		}
	}
	if latest.until == hlc.Never {
		return 0
	}
	return latest.until
}

// traceIn visits the choices, with what held shows of each.
func (l *leases) traceIn(held *Cell, visit func(Origin, hlc.Timestamp, Trace)) {
	_, heldStamp := held.LastChoice()
	for origin := range Strong + 1 {
		switch chosen := &l.orZero().choices[origin]; {
		case chosen.stamp == 0:
		case chosen.stamp == held.leases.orZero().choices[origin].stamp:
			visit(origin, chosen.stamp, Kept)
		case chosen.stamp <= max(heldStamp, held.stamp, held.leases.orZero().latest(origin)):
			visit(origin, chosen.stamp, Superseded)
		case heldStamp == 0 && held.stamp == 0:
			visit(origin, chosen.stamp, Absent)
		default:
			visit(origin, chosen.stamp, Behind)
		}
	}
}

// Rebased returns the plain cell of one origin's write, once a purge has taken out strong writes that it may have seen.
// Held is the key's plain cell without those, and found what else that key has. Follows says what the write had seen.
//
// A lease that was made from a lost one is made again from the leases that are left. Otherwise a deadline that was given up
// would still take the write, or an extension would cover only a value that is gone. But no write is given less time than
// its client was told, and one that now finds nothing keeps its lease.
func (c Cell) Rebased(by Author, held Cell, found Found, follows func(Origin, hlc.Timestamp) bool) Cell {
	if !c.Leased() || !found.Shown {
		return c
	}
	held = held.Merge(held.Adopting())
	held.leases = held.leases.without(func(origin Origin, stamp hlc.Timestamp) bool { return !follows(origin, stamp) })
	if found.Ruled {
		held = held.asFoundBy(by.Stamp, follows)
	}
	if ended := held.LastEndBy(by.Stamp); ended != 0 { // which the write would have marked
		held = held.Merge(Marking(ended))
		if held.Cover().Leased == allAt(hlc.Never) {
			return c
		}
	}
	var s standing
	s.load(&held, hlc.Never)
	cover := s.cover()
	found.Unleased = found.Unleased || cover.Leased == allAt(hlc.Never)
	found.Hidden = false

	written := *c.leases
	if chosen := &written.choices[by.Origin]; chosen.stamp != 0 {
		again := held.Choosing(by, chosen.until, found).leases
		chosen.from = chosen.from.earlier(again.choices[by.Origin].from)
		written = written.joined(&leases{replaced: again.replaced})
	}
	added := &written.additions[by.Origin]
	makesKey := added.from == added.stamp && added.until == hlc.Never
	if added.stamp != 0 && !makesKey && !s.hasTermsOf(added) {
		again := held.Adding(by, found).leases.additions[by.Origin]
		added.from = min(added.from, again.from)
		// The choice that it repeated may have been replaced since, and not lost. That is so if it was no strong one, if the
		// others name it, or if it is older than all that were lost.
		replacedSince := added.knew < found.LostFrom || !follows(Strong, added.knew) || slices.Contains(s.replaced[:], added.knew)
		switch {
		case found.Ruled && added.until != hlc.Never && replacedSince:
		case again.until >= added.until:
			added.until, added.knew = again.until, again.knew
		case added.until == hlc.Never: // its client found a key with no deadline, and may be counting on all of that
			written = written.joined(held.Choosing(by, hlc.Never, found).leases)
		}
	}
	c.leases = written.stored()
	return c
}

// asFoundBy takes from a plain cell whatever else of its lifetime a write cannot have seen. A SET's lease is stored with its value,
// and a write that replaced that unseen would hide the value, or take its TTL away.
func (c Cell) asFoundBy(stamp hlc.Timestamp, follows func(Origin, hlc.Timestamp) bool) Cell {
	if !follows(c.origin, c.stamp) {
		c = c.withoutValue()
	}
	if !follows(c.deadline.origin, c.deadline.stamp) {
		c.deadline = Deadline{}
	}
	seen := *c.leases
	for origin, r := range seen.rulings {
		if r != nil && !follows(Origin(origin), r.stamp) {
			seen.rulings[origin] = nil
		}
	}
	if seen.ended.until > stamp {
		seen.ended = ending{}
	}
	if seen.deletion.ofDeadline > stamp {
		seen.deletion = deletion{}
	}
	seen.passed, seen.disposal = min(seen.passed, stamp), disposal{}
	c.leases = seen.stored()
	return c
}

// LastStrongLifetime returns the stamp of the last strong value or lease that a plain cell has had.
func (c *Cell) LastStrongLifetime() hlc.Timestamp {
	last := c.leases.orZero().latest(Strong)
	if c.origin == Strong {
		last = max(last, c.stamp)
	}
	if c.deadline.origin == Strong {
		last = max(last, c.deadline.stamp)
	}
	return last
}

// StrongDeadlineUnknownTo returns the stamp of the first strong deadline in a plain cell that held neither has nor names as replaced, or hlc.Never.
func (c *Cell) StrongDeadlineUnknownTo(held *Cell) hlc.Timestamp {
	first, known := hlc.Never, held.leases.orZero()
	note := func(stamp hlc.Timestamp) {
		if stamp != known.choices[Strong].stamp && stamp != known.replaced[Strong] && held.deadline.compareWrite(stamp, Strong) != 0 {
			first = min(first, stamp)
		}
	}
	if chosen := &c.leases.orZero().choices[Strong]; chosen.stamp != 0 && chosen.until != hlc.Never {
		note(chosen.stamp)
	}
	if c.deadline.origin == Strong && c.deadline.uncleared() {
		note(c.deadline.stamp)
	}
	return first
}

// StepForLostReset returns an increment that has lost its reset to a purge, with a step in its place. Original is the increment as it
// was made. Its origin found that much removed and so noted no step. But it may have expired since, and must then stay hidden.
func (c Cell) StepForLostReset(original, held Cell) Cell {
	if len(c.tallies) != 1 || c.tallies[0].kind == assigning || c.tallies[0].reset.stamp == original.tallies[0].reset.stamp {
		return c
	}
	own, lost := c.tallies[0], original.tallies[0].reset
	sums := append(slices.Clone(own.steps.list()), lost)
	if index, found := findTally(held.tallies, &own); found {
		for _, step := range held.tallies[index].steps.list() {
			if step.stamp < lost.stamp {
				sums = append(sums, step)
			}
		}
	}
	own.steps = &steps{sums[:min(len(sums), mostSteps)]}
	c.tallies = []tally{own}
	return c
}

// hasTermsOf reports whether an addition may have repeated one of these leases.
func (s *standing) hasTermsOf(added *addition) bool {
	for _, chosen := range s.choices() {
		if chosen.until == added.until && chosen.stamp == added.knew {
			return true
		}
	}
	for _, other := range s.additions {
		if other.until == added.until && other.knew == added.knew {
			return true
		}
	}
	return false
}
