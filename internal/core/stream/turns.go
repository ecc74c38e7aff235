package stream

import "time"

// These say about how long each kind of catching up takes a leader's lane. journal/heal.md has the profiles.

func toSend(size int) time.Duration  { return time.Duration(size) * 3 / 2 }
func toStore(size int) time.Duration { return time.Duration(size) * 4 }

// toReplay allows for the keys that must first be folded.
func toReplay(size int, folding bool) time.Duration {
	if folding {
		return time.Duration(size) * 32
	}
	return time.Duration(size) * 16
}

// toFold is twice what a step takes. Nobody waits for a fold, so it leaves room for the keys that are folded on demand.
func toFold(size, rows int) time.Duration {
	return 2 * (time.Duration(size)*8 + time.Duration(rows)*3*time.Microsecond)
}

// Catching up gets one part in laneShare of a busy lane's time.
const laneShare = 3

// turns spreads out the catching up of all a lane's streams. A pause of each one's own does not bound their sum, and they
// stay in step, since they began together. So each piece of work puts its stream at the back of one queue.
type turns struct{ freeAt time.Duration }

// take returns how long it is until the next turn of a stream that has just done some work.
func (t *turns) take(cost, now time.Duration) time.Duration {
	// A stream that must keep its least speed comes back early, and would otherwise lengthen the queue for ever.
	t.freeAt = min(max(t.freeAt, now)+laneShare*cost, now+longestPause)
	return t.freeAt - now
}
