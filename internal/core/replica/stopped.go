package replica

import (
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

var errStreamStopped = command.Errorf(command.NoQuorum,
	"this key's shard has stopped receiving another region's writes, some of which the token may name; "+
		"retry later, use EVENTUAL, or run tidemark status")

// streamStoppedAfter is how long a stream may stand still, once the frontier has gone on without it, before
// the requests that need more of it are refused at once. Waiting would hold up their connections' other shards.
const streamStoppedAfter = time.Second

// streamWatch follows one origin's stream against the frontier.
type streamWatch struct {
	closed hlc.Timestamp
	// liveAt is when the stream last moved, or was not behind the frontier.
	liveAt time.Duration
}

func (r *Replica) watchStreams() {
	closed, frontier := r.regional.Closed(), r.Frontier.Frontier()
	inTouch := r.inTouch()
	for _, origin := range r.region.Others() {
		watch := &r.streams[origin]
		if !inTouch || closed[origin] != watch.closed || closed[origin] >= frontier[origin] {
			*watch = streamWatch{closed: closed[origin], liveAt: r.Clock.Elapsed()}
		}
	}
}

// inTouch reports whether this replica hears from its leader, without which it cannot tell what the shard has received.
func (r *Replica) inTouch() bool { return r.regionalLog.Current() && !r.regionalLog.Leaderless(0) }

// passedOver reports whether the frontier has reached a time in another region's writes without this shard.
func (r *Replica) passedOver(origin hlc.Region, through hlc.Timestamp) bool {
	closed := r.regional.Position(origin).Closed
	return origin != r.region && closed < through && through <= r.Frontier.Frontier()[origin] && r.inTouch()
}

// cannotReceive reports whether a past needs more of a stream that has stopped.
func (r *Replica) cannotReceive(past hlc.Vector) bool {
	for _, origin := range r.region.Others() {
		if past[origin] > r.streams[origin].closed && r.streamStopped(origin) {
			return true
		}
	}
	return false
}

// streamStopped reports whether an origin's stream stands still behind the frontier.
func (r *Replica) streamStopped(origin hlc.Region) bool {
	watch := &r.streams[origin]
	return r.Clock.Since(watch.liveAt) > streamStoppedAfter+r.regionalLog.Slowness() && r.regional.Position(origin).Closed == watch.closed
}
