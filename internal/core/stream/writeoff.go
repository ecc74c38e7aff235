package stream

import (
	"slices"
	"time"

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

// MayPurge reports whether a purge with this bound would get its answers. Until then the region is better left serving its own clients.
func (e *Exchange) MayPurge(bound hlc.Timestamp) bool {
	others := e.region.Others()
	return e.active() && !slices.ContainsFunc(others[:], func(region hlc.Region) bool { return !e.heard(region) && !e.spares(region, bound) })
}

// purgesWithout reports whether the purge under way needs no answer from a region.
func (e *Exchange) purgesWithout(region hlc.Region) bool {
	return e.spares(region, e.Machine.PurgeBound())
}

// spares reports whether a region stays silent, and the third holds every write of this one's from before a bound.
func (e *Exchange) spares(region hlc.Region, bound hlc.Timestamp) bool {
	const patience = 2 * time.Second // which outlasts an election
	silent := e.Clock.Waited(max(e.startedAt, e.remotes[region].heardAt)) > patience
	third := e.region.Third(region)
	return bound != 0 && silent && e.heard(third) && e.remotes[third].streams[e.region].last+1 >= bound
}

// fencesMissedPurge reports whether this region must fence an origin's stream before it takes anything from a copy that bears a history, and sees to that.
func (e *Exchange) fencesMissedPurge(origin hlc.Region, theirs regional.ClosedLineage) bool {
	at := e.Machine.MissedPurge(origin, theirs)
	if at != 0 {
		e.submitOnce(regional.Fence(origin, at))
	}
	return at != 0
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

// knowsWhatHasLeft reports whether a purge has been told what both regions' latest answers hold. A region that asks a
// question interrupts any copy, so none ends on the word of disks that others have replaced.
func (e *Exchange) knowsWhatHasLeft() bool {
	held, answered := e.heldAbroad()
	return answered && e.Machine.VoidsAfter(held[e.region].last)
}

// disavowed returns the streams of which this region, which may be on other disks than it last spoke from, holds more
// than it said. A struck region's lost publications may be among that.
func (e *Exchange) disavowed() (origins regional.Rewinds) {
	for _, origin := range e.region.Others() {
		origins[origin] = e.Machine.Reconciling() && (e.holdsRewritten(origin) || e.exceedsAccount(origin))
	}
	return origins
}

// holdsRewritten reports whether an answer shows that a purge has rewritten records which this region has as they were.
func (e *Exchange) holdsRewritten(origin hlc.Region) bool {
	for _, region := range e.region.Others() {
		r := &e.remotes[region]
		var pending hlc.Timestamp
		if region == origin {
			pending = r.rewrittenFrom
		}
		theirs := r.streams[origin]
		if e.hasAnswered(r) && e.Machine.HoldsRewritten(origin, theirs.Named(theirs.lineage), pending) {
			return true
		}
	}
	return false
}

// exceedsAccount reports whether this region has writes of a struck one's that strong requests were told nobody had.
// It counts only while their origin has them too, and has yet to sort the lost ones from the rest.
func (e *Exchange) exceedsAccount(origin hlc.Region) bool {
	struck, third := &e.remotes[origin], &e.remotes[e.region.Third(origin)]
	through, given := e.SecondhandInStrongLog(origin)
	if !given || !e.hasAnswered(struck) || !e.hasAnswered(third) {
		return false
	}
	last := e.Machine.LastWrite(origin)
	unsorted := struck.purging || struck.vetted < e.WrittenOff()[origin]
	return unsorted && last > max(through, third.streams[origin].last) && last <= struck.streams[origin].last
}

// mayDisavow reports whether this region may trade its copy of an origin's stream for another's. It must not drop
// what the origin has trimmed, and may have only in a table that it has yet to replace.
func (e *Exchange) mayDisavow(origin hlc.Region, source *remote) bool {
	trimmed := e.remotes[origin].streams[origin].retainedAfter
	return e.hasAnswered(source) && (e.holdsRewritten(origin) || source.streams[origin].Revealed >= trimmed)
}

// heldAbroad returns the most that either other region has of each stream, if both have answered and vouch for that.
func (e *Exchange) heldAbroad() (held [hlc.Regions]holding, answered bool) {
	for _, region := range e.region.Others() {
		r := &e.remotes[region]
		if e.purgesWithout(region) {
			continue
		}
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
	if others := e.region.Others(); !answered || e.yields() || slices.ContainsFunc(others[:], e.purgesWithout) {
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
