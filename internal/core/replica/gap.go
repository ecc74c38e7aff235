package replica

import (
	"time"

	"github.com/quayside/tidemark/internal/core/call"
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/keyed"
	"github.com/quayside/tidemark/internal/storage/table"
)

// While a gap is open, a token that spans it may name a strong write whose publication was destroyed. Closing the gap
// takes a sweep of every key, and a cut can put that off until the heal. So a request need only be sure of its own key.

// mostSweptKeys bounds sweptKeys. At the bound all are forgotten, and each is published again when it is next asked for.
const mostSweptKeys = 4096

// sweptKeys are those that have been published for a request, since so many gaps had been opened. The agreed
// state of a key that is selling fast is nearly always ahead of the region's, but then only by later writes.
type sweptKeys struct {
	gaps uint64
	keys map[string]bool
}

// gapCheck is what the latest comparison of a large key's elements found. Whether a gap holds a request up is asked
// before the request is priced, and at every poll while it waits, so each asking must not walk through the key.
//
// If the region had all the agreed elements it still has, until those change. To say that it lacks some is always safe.
type gapCheck struct {
	gaps         uint64 // as in sweptKeys
	ours, theirs keyed.Digest
	lacking      bool
	// The comparison is not made again before againAt, to see whether what was lacking has come.
	againAt time.Duration
	// sweptUntil is the deadline of the key's latest publication, while that is under way.
	sweptUntil time.Duration
}

// restPerCheck is how many times as long as a comparison takes must pass before the next.
const restPerCheck = 8

// mayRepeatAnOrphan reports whether a request is a weaker write whose first attempt may survive only in the agreed state.
func (r *Replica) mayRepeatAnOrphan(request *command.Request) bool {
	return len(request.Once) > 0 && request.Level != command.Strong && request.Operation.Writes() && r.regional.HasGap(r.region)
}

// seesAcrossGap reports whether a request must include strong writes that the region showed in a history that it has lost.
func (r *Replica) seesAcrossGap(request *command.Request) bool {
	return request.SeesRegion() && r.regional.HasGap(r.region)
}

// followsAcrossGap reports whether a request's cursor could pass the place of an entry that is only in the agreed state.
func (r *Replica) followsAcrossGap(request *command.Request) bool {
	if request.Operation != command.RedisStreamFollow {
		return false
	}
	_, anyOpen := r.regional.Gaps()
	return anyOpen && r.regional.SpansGap(r.regional.Record(request.Key).Vector())
}

// pastAtStake returns the past that a request must be sure of. Any region's lost history may have offered an orphan.
func (r *Replica) pastAtStake(request *command.Request) hlc.Vector {
	if r.mayRepeatAnOrphan(request) || r.seesAcrossGap(request) {
		return hlc.Vector{hlc.Never, hlc.Never, hlc.Never}
	}
	if r.followsAcrossGap(request) {
		return request.Past.Vector.Join(r.regional.Record(request.Key).Vector())
	}
	return request.Past.Vector
}

// gapMayHide reports whether the region may lack a strong write to the request's key that its token names, or an orphan that it repeats.
func (r *Replica) gapMayHide(request *command.Request) bool {
	spansGap := request.NeedsPast() && r.regional.SpansGap(request.Past.Vector)
	spansGap = spansGap || r.seesAcrossGap(request) || r.followsAcrossGap(request)
	if !spansGap && !r.mayRepeatAnOrphan(request) {
		return false
	}
	if !r.agreedHasAllIn(request) {
		return true
	}
	opened, _ := r.regional.Gaps()
	if r.swept.gaps == opened && r.swept.keys[string(request.Key)] {
		return false
	}
	ours, theirs := r.regional.Record(request.Key), r.agreed.Record(request.Key)
	switch {
	case !spansGap && !costlyToCompare(theirs, ours): // for a large key, whatever it lacks counts as an orphan
		return r.regional.HasOrphan(request.Key, theirs)
	case !ours.Cell("").Includes(theirs.Cell("")):
		return true
	case theirs.Elements() == 0: // not even deleted ones, which spares reading a large hash
		return false
	case !costlyToCompare(theirs, ours):
		return len(theirs.Beyond(ours)) > 0
	}
	return r.lacksByLatestCheck(request.Key, ours, theirs)
}

// lacksByLatestCheck compares a large key's two copies only if what was found before may no longer do.
func (r *Replica) lacksByLatestCheck(key []byte, ours, theirs *table.Record) bool {
	opened, _ := r.regional.Gaps()
	check, checked := r.gapChecks[string(key)]
	now, outdated := r.Clock.Elapsed(), check.theirs != theirs.Digest()
	if check.lacking {
		outdated = (outdated || check.ours != ours.Digest()) && now >= check.againAt
	}
	if !checked || outdated || check.gaps != opened {
		check.gaps = opened
		check.ours, check.theirs, check.lacking = ours.Digest(), theirs.Digest(), len(theirs.Beyond(ours)) > 0
		check.againAt = now + restPerCheck*(evaluate.ScanCost(ours)+evaluate.ScanCost(theirs))
		r.noteGapCheck(string(key), check)
	}
	return check.lacking
}

// noteGapCheck has the same bound as sweptKeys.
func (r *Replica) noteGapCheck(key string, check gapCheck) {
	if r.gapChecks == nil || len(r.gapChecks) == mostSweptKeys {
		r.gapChecks = map[string]gapCheck{}
	}
	r.gapChecks[key] = check
}

// agreedHasAllIn reports whether the agreed state here has every strong write that a gap can hide from the request.
// Each is ahead of its history's fence in the strong log. So this holds even if the log has since been lost to a cut.
// But fences are times, and a disk from a history that was given up may have later ones without any of those writes.
func (r *Replica) agreedHasAllIn(request *command.Request) bool {
	return r.agreedIsOfThisHistory() && r.regional.FencesFor(r.pastAtStake(request)).Within(r.agreed.Fenced())
}

func (r *Replica) agreedIsOfThisHistory() bool { return r.strongLog.Proven() || r.aftermath.wasTrusted }

// bridgesGapsAlone reports whether a gap is open while the strong log is out of reach. Whatever a follower cannot answer
// then depends on the leader's own agreed state, so the lead must not go to a machine that has rebooted, or stay with one.
func (r *Replica) bridgesGapsAlone() bool {
	_, anyOpen := r.regional.Gaps()
	return anyOpen && r.regional.Serving() && r.strongLog.Leaderless(refuseAfter)
}

// maySweepAlone reports whether gaps may be swept from the agreed state here, though the strong log has not been heard since a restart.
//
// The state is then just what a replica has that stayed up through a cut. It was committed, so all that it shows did happen. It has
// every fence, so it has all that the gaps can hide. And if it is old enough to hold a value whose tombstone is gone, the regional log refuses that.
func (r *Replica) maySweepAlone() bool {
	_, anyOpen := r.regional.Gaps()
	return anyOpen && r.strongLog.Committed() && r.regional.Fenced().Within(r.agreed.Fenced())
}

// sweepKey publishes a request's key if a gap holds the request up, since the sweep may be far from that key, or stopped.
func (r *Replica) sweepKey(asked *command.Request, deadline time.Duration) {
	if !r.gapMayHide(asked) || !r.agreedHasAllIn(asked) {
		return
	}
	opened, _ := r.regional.Gaps()
	key, forAnyToken := string(asked.Key), r.regional.Fenced().Within(r.agreed.Fenced())
	// A publication compares the key too, so that of a large one is given time enough for the next requests as well.
	if check, large := r.gapChecks[key]; large {
		if check.sweptUntil >= deadline {
			return
		}
		deadline += deadline - r.Clock.Elapsed()
		check.sweptUntil = deadline
		r.gapChecks[key] = check
	}
	done := func(response command.Response) {
		if r.Clock.Elapsed() < deadline { // it has changed the answer, or left others to try again
			delete(r.gapChecks, key)
		}
		if now, _ := r.regional.Gaps(); response.Error != nil || now != opened || !forAnyToken {
			return
		}
		if r.swept.gaps != opened || len(r.swept.keys) == 0 || len(r.swept.keys) == mostSweptKeys {
			r.swept = sweptKeys{opened, map[string]bool{}}
		}
		r.swept.keys[key] = true
		r.fetches++ // so that the calls which wait are looked at again
	}
	request := &command.Request{Level: command.Strong, Command: command.Command{Operation: command.Exists, Key: []byte(key)}}
	r.publish(&Call{Call: call.Call{Request: request, Deadline: deadline, Done: done}}, []byte("+"))
}
