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

// streamWatches notices when another region's stream to this shard has stopped.
type streamWatches struct {
	*shardLogs
	of [hlc.Regions]streamWatch
}

// streamWatch follows one origin's stream against the frontier.
type streamWatch struct {
	closed hlc.Timestamp
	// liveAt is when the stream last moved, or was not behind the frontier.
	liveAt time.Duration
}

func (w *streamWatches) tick() {
	closed, frontier := w.regional.Closed(), w.Frontier.Frontier()
	inTouch := w.inTouch()
	for _, origin := range w.region.Others() {
		watch := &w.of[origin]
		if !inTouch || closed[origin] != watch.closed || closed[origin] >= frontier[origin] {
			*watch = streamWatch{closed: closed[origin], liveAt: w.Clock.Elapsed()}
		}
	}
}

// inTouch reports whether this replica hears from its leader, without which it cannot tell what the shard has received.
func (l *shardLogs) inTouch() bool { return l.regionalLog.Current() && !l.regionalLog.Leaderless(0) }

// passedOver reports whether the frontier has reached a time in another region's writes without this shard.
func (l *shardLogs) passedOver(origin hlc.Region, through hlc.Timestamp) bool {
	closed := l.regional.Position(origin).Closed
	return origin != l.region && closed < through && through <= l.Frontier.Frontier()[origin] && l.inTouch()
}

// cannotReceive reports whether a past needs more of a stream that has stopped.
func (w *streamWatches) cannotReceive(past hlc.Vector) bool {
	for _, origin := range w.region.Others() {
		if past[origin] > w.of[origin].closed && w.stopped(origin) {
			return true
		}
	}
	return false
}

// stopped reports whether an origin's stream stands still behind the frontier.
func (w *streamWatches) stopped(origin hlc.Region) bool {
	watch := &w.of[origin]
	return w.Clock.Since(watch.liveAt) > streamStoppedAfter+w.regionalLog.Slowness() && w.regional.Position(origin).Closed == watch.closed
}
