package stream

import (
	"slices"

	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// Disks that are in doubt may hold too much, as well as too little. They may be a snapshot of a history that a later
// recovery gave up, or a deposed leader's, whose last entries were never committed. Such a stream has closed the times
// of writes that it lacks. So a region that reconciles compares its streams with each answer:
//
//   - It takes nothing from a region before it has compared with that one.
//   - It gives nothing, and no region resumes on its answer, before it has compared with both.
//   - If it holds what another has given up, it copies that one's table afresh, and takes that one's streams for its own.
//
// A region that is not reconciling is of the present history, since every recovery had its answer. Of two that
// are, each may have given up the other. Unless the third settles that, both wait, and keep all that they have.
//
// All three may have gone back to before a recovery, while the strong log keeps writes from after it. So a region that
// reconciles also compares with the histories there. The strong log has no table to give, so the region can drop what
// was given up only if another has all that was kept. Otherwise it waits.

func (r *remote) history(origin hlc.Region) regional.ClosedLineage {
	return r.streams[origin].ClosedLineage(r.streams[origin].lineage)
}

func (r *remote) gaveUp(other *remote) (gaveUp bool) {
	for origin := range hlc.Region(hlc.Regions) {
		gaveUp = gaveUp || r.history(origin).GaveUp(other.history(origin))
	}
	return gaveUp
}

// hasAnswered reports whether a region's latest report is an answer to this leader's question.
func (e *Exchange) hasAnswered(r *remote) bool { return r.answers[e.region] == e.question }

// givenUp returns the streams of which this region holds what another's answer shows to have been given up.
func (e *Exchange) givenUp(r *remote) (origins regional.Rewinds) {
	if !e.Machine.Reconciling() || !e.hasAnswered(r) {
		return origins
	}
	// A region that has recovered on other disks went on without the strays that these have claimed. It may have
	// counted others in their place, so the two counts can be compared only if they end with the same claim.
	outdated := r.history(e.region).RecoveredSince(e.Machine.ClosedLineage(e.region))
	for origin := range hlc.Region(hlc.Regions) {
		ours, theirs := e.Machine.Position(origin), r.streams[origin]
		otherStrays := outdated && ours.Strays > 0 && theirs.Strays > 0 && ours.StrayedAt != theirs.StrayedAt
		origins[origin] = otherStrays || r.history(origin).GaveUp(e.Machine.ClosedLineage(origin)) ||
			e.Machine.RowsGivenUp(origin, r.history(origin), r.positions())
	}
	if origins.Any() && e.Machine.HasStraysBeyond(r.positions()) && outdated {
		origins[e.region] = true
	}
	// Only the region whose stream is the longer can see that the two differ.
	theirs, closed := r.streams[e.region], e.Machine.Position(e.region).Closed
	if r.history(e.region).Continues(e.Machine.ClosedLineage(e.region)) {
		contradicted := closed > 0 && theirs.contradicts == closed
		origins[e.region] = origins[e.region] || contradicted || e.Machine.Contradicts(e.region, theirs.Position, theirs.last)
	}
	return origins
}

// outdated returns the streams of which this region holds what the strong log shows to have been given up.
// If a region serves with such a stream, it is the strong log's history that was left behind.
func (e *Exchange) outdated() (origins regional.Rewinds) {
	if !e.Machine.Reconciling() || !e.StrongLogCaughtUp() {
		return origins
	}
	for origin := range hlc.Region(hlc.Regions) {
		later := e.HistoryInStrongLog(origin)
		origins[origin] = e.Machine.GivenUpBy(origin, later)
		for _, region := range e.region.Others() {
			if r := &e.remotes[region]; e.hasAnswered(r) && !r.reconciling() && later.GaveUp(r.history(origin)) {
				origins[origin] = false
			}
		}
	}
	return origins
}

// rewindsFrom returns the streams that a copy of a region's table must replace, and whether that would drop only what was given up.
func (e *Exchange) rewindsFrom(r *remote) (origins regional.Rewinds, safe bool) {
	origins, safe = e.givenUp(r), true
	outdated, disavowed := e.outdated(), e.disavowed()
	for origin := range hlc.Region(hlc.Regions) {
		if later := e.HistoryInStrongLog(origin); outdated[origin] && !origins[origin] {
			origins[origin] = true
			safe = safe && e.hasAnswered(r) && !later.GaveUp(r.history(origin)) && e.Machine.KeepsAllFor(origin, later, r.positions())
		}
		if disavowed[origin] && !origins[origin] {
			origins[origin] = true
			safe = safe && e.mayDisavow(origin, r)
		}
	}
	return origins, safe
}

// yields reports whether this region is known to hold something that has been given up.
func (e *Exchange) yields() bool {
	others := e.region.Others()
	return e.outdated().Any() || e.disavowed().Any() ||
		slices.ContainsFunc(others[:], func(region hlc.Region) bool { return e.givenUp(&e.remotes[region]).Any() })
}

// trusts reports whether this region may add to its streams from another's.
func (e *Exchange) trusts(r *remote) bool {
	return !e.Machine.Reconciling() || e.hasAnswered(r) && !e.yields()
}

// vouches reports whether the other regions may take what this one holds.
func (e *Exchange) vouches() bool {
	others := e.region.Others()
	comparedWithStrongLog := !e.Machine.Reconciling() || e.StrongLogCaughtUp()
	return comparedWithStrongLog && e.trusts(&e.remotes[others[0]]) && e.trusts(&e.remotes[others[1]])
}

// disowns reports whether a region is back on disks that hold what this one has given up. Its positions then mean nothing.
func (e *Exchange) disowns(r *remote) (disowned bool) {
	if !r.reconciling() {
		return false
	}
	for origin := range hlc.Region(hlc.Regions) {
		disowned = disowned || e.Machine.ClosedLineage(origin).GaveUp(r.history(origin))
	}
	return disowned
}

// Outdated reports whether the strong log shows that this region's history was given up, if this
// replica leads, has both other regions' answers, and can copy no table to mend that.
func (e *Exchange) Outdated() bool {
	others := e.region.Others()
	if !e.active() || e.repair.wanted || e.Machine.Copying() {
		return false
	}
	answered := e.hasAnswered(&e.remotes[others[0]]) && e.hasAnswered(&e.remotes[others[1]])
	return answered && (e.outdated().Any() || e.disavowed().Any())
}

// Rival returns a region whose history has given up this one's, if this replica leads and can copy no table to mend that.
func (e *Exchange) Rival() (rival hlc.Region, found bool) {
	if !e.active() || e.repair.wanted || e.Machine.Copying() {
		return 0, false
	}
	for _, region := range e.region.Others() {
		r, third := &e.remotes[region], &e.remotes[e.region.Third(region)]
		// A third region that serves shows which of two rivals is outdated, and only that one is told so.
		undecided := e.disowns(r) && (third.reconciling() || !third.gaveUp(r))
		if e.heard(region) && e.givenUp(r).Any() && (r.vouches || undecided) {
			return region, true
		}
	}
	return 0, false
}
