package replica

import (
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/timeline"
	"github.com/quayside/tidemark/internal/model/version"
)

// An expired key may have been extended elsewhere, so it is not destroyed before the regions in reach have been heard up
// to its deadline (rule 6 in evaluate/expiry.go). One that is out of reach is not waited for, or a cut would stop writes.

var errUnheard = command.Errorf(command.NoQuorum,
	"this key has expired, unless another region extended it in writes that are still arriving; retry")

// stalledAfter is how long a region that answers may send nothing that shows, and still count as in reach.
// It outlasts a change of leader, and the start of a heal.
const stalledAfter = 4 * time.Second

// hearing follows how much of one origin's stream is visible.
type hearing struct {
	through hlc.Timestamp
	// hopefulAt is when that last moved, or had a reason not to.
	hopefulAt time.Duration
}

func (r *Replica) watchHearing() {
	shown := r.regional.ShownThrough()
	catchingUp := !r.inTouch() || r.Frontier.Aiming() || r.regional.NeedsTable()
	for _, origin := range r.region.Others() {
		moved := shown[origin] != r.hearing[origin].through
		if moved || catchingUp || shown[origin] >= r.Frontier.WantedOf(origin) || r.silent(origin) {
			r.hearing[origin] = hearing{shown[origin], r.Clock.Elapsed()}
		}
	}
}

// silent reports whether all of the shard's replicas in a region have been silent for too long to wait for.
func (r *Replica) silent(region hlc.Region) bool {
	for _, holder := range r.holders {
		if r.Cluster.Nodes[holder].Region == region && r.Peers.Silence(holder) < refuseAfter {
			return false
		}
	}
	return true
}

// heard returns the time up to which this replica shows every write of the other regions in reach.
func (r *Replica) heard() hlc.Timestamp {
	through, shown := hlc.Max, r.regional.ShownThrough()
	for _, origin := range r.region.Others() {
		if !r.silent(origin) && r.Clock.Since(r.hearing[origin].hopefulAt) < stalledAfter {
			through = min(through, shown[origin])
		}
	}
	return through
}

// heardForLog is zero while a log could not be told of it.
func (r *Replica) heardForLog() hlc.Timestamp {
	if r.Peers.Version() < version.Fourth {
		return 0
	}
	return r.heard()
}

// markTime returns the time up to which deadlines may be marked. A replica that has just started first hears what was
// written while it was down, or a region that restarts would show every key gone that was extended meanwhile.
func (r *Replica) markTime() hlc.Timestamp {
	now := r.expiryTime()
	started := now.Add(-r.Clock.Since(r.openedAt))
	if r.heardSinceStart || r.unheard(started) == nil {
		r.heardSinceStart = r.Clock.Reading().Sure // until then, the time leaves out the outage
		return now
	}
	return min(now, r.heard())
}

// unheard says why a key with a deadline may not be destroyed yet, if so, and asks the other regions for their word.
func (r *Replica) unheard(deadline hlc.Timestamp) *command.Error {
	if r.heard() >= deadline {
		return nil
	}
	for _, origin := range r.region.Others() {
		r.Frontier.Want(origin, deadline)
		r.Frontier.Need(origin, deadline)
	}
	return errUnheard
}

// serveWhenHeard takes up a call again once a key with a deadline may be destroyed.
func (r *Replica) serveWhenHeard(c *Call, deadline hlc.Timestamp) {
	r.enter(c, timeline.OtherRegions)
	r.Counters["requests that waited to end an expired key"]++
	c.awaitedHearing = true
	r.when(c, func() {
		if !r.Serve(c) {
			c.Reroute(c, errUnheard)
		}
	}, func() *command.Error { return r.unheard(deadline) })
}
