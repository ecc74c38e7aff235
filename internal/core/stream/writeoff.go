package stream

import (
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// WrittenOff returns the latest write-offs that this replica has heard of, from either log or from another region.
func (e *Exchange) WrittenOff() regional.WriteOffs {
	numbers := e.Machine.WrittenOff().Join(e.WrittenOffInStrongLog())
	for _, region := range e.region.Others() {
		numbers = numbers.Join(e.remotes[region].writtenOff)
	}
	return numbers
}

// awaitsVetting reports whether no write may pass between this region and another, in a stream or in a copy, since one of them
// has been written off and not yet vetted (see replica/writeoff.go). Reports still pass, so neither holds up the other's recovery.
func (e *Exchange) awaitsVetting(region hlc.Region) bool {
	numbers := e.WrittenOff()
	return e.remotes[region].vetted < numbers[region] || e.Machine.Vetted() < numbers[e.region]
}

// tickPurge tells a purge how much of the stream has left the region (see regional/repair_purge.go).
func (e *Exchange) tickPurge() {
	awaits := e.Machine.AwaitsVoid()
	if awaits && !e.awaitedVoid {
		e.askAgain() // earlier answers in this term came with no new gap
	}
	e.awaitedVoid = awaits
	if !e.Machine.Tainted() {
		return
	}
	held, answered := e.heldAbroad()
	if answered && !e.Machine.VoidsAfter(held[e.region].last) {
		e.submitOnce(regional.Void(e.term, held[e.region].last))
	}
}

// heldAbroad returns the most that either other region has of each stream, if both have answered and vouch for that.
func (e *Exchange) heldAbroad() (held [hlc.Regions]holding, answered bool) {
	for _, region := range e.region.Others() {
		r := &e.remotes[region]
		if !e.hasAnswered(r) || !r.vouches {
			return held, false
		}
		for origin, theirs := range r.streams {
			most := &held[origin]
			most.last = max(most.last, theirs.last)
			most.Closed = max(most.Closed, theirs.Closed)
			most.Strays = max(most.Strays, theirs.Strays)
		}
	}
	return held, true
}

// CannotPurge reports whether this replica leads a purge that no table will ever do for. The region has writes that are
// in no stream, and that both others have lost. It can neither give those up nor part them from the lost strong writes.
func (e *Exchange) CannotPurge() bool {
	if !e.active() || !e.Machine.Tainted() || e.Machine.Copying() || e.repair.wanted {
		return false
	}
	held, answered := e.heldAbroad()
	if !answered || e.yields() {
		return false
	}
	for origin := range hlc.Region(hlc.Regions) {
		trimmed, _, _ := e.Machine.Retained(origin)
		if trimmed > held[origin].Closed || e.Machine.Position(origin).Strays > held[origin].Strays {
			return true
		}
	}
	return false
}
