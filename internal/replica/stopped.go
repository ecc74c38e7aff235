package replica

import (
	"time"

	"github.com/quayside/tidemark/internal/command"
	"github.com/quayside/tidemark/internal/hlc"
)

var errStreamStopped = command.Errorf(command.NoQuorum,
	"this key's shard has stopped in another region, where it may have writes that the token names; "+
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
	// A replica that is out of touch with its leader cannot tell what the shard has received.
	inTouch := r.regionalLog.Current() && !r.regionalLog.Leaderless(0)
	for _, origin := range r.region.Others() {
		watch := &r.streams[origin]
		if !inTouch || closed[origin] != watch.closed || closed[origin] >= frontier[origin] {
			*watch = streamWatch{closed: closed[origin], liveAt: r.Clock.Elapsed()}
		}
	}
}

// cannotReceive reports whether a past needs more of a stream that has stopped.
func (r *Replica) cannotReceive(past hlc.Vector) bool {
	for _, origin := range r.region.Others() {
		watch := &r.streams[origin]
		if past[origin] > watch.closed && r.Clock.Since(watch.liveAt) > streamStoppedAfter {
			return r.regional.Position(origin).Closed == watch.closed
		}
	}
	return false
}
