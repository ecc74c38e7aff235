package frontier

import (
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// A shard that has copied another region's table has two states: the old table, which is right for tokens up to the frontier
// of the time, and the copy, whose past is far ahead. It can answer no token that lies between. If the frontier went there by
// steps, a client who read any other shard would get such a token, and a cut could then leave it refused until the heal.
//
// So the frontier stays where it is until every shard has received the past of every such copy, and then leaps.
// From then on the region needs nothing more from outside to answer any token that it has issued.
const (
	// strideEvery is how often a node says that the region is getting nearer to a leap.
	strideEvery = time.Second
	// strideTimeout outlasts a change of leader, and the wait before a copy starts.
	strideTimeout = 5 * time.Second
	// leapPatience ends the wait for a leap that gets no nearer although nothing is cut off or stopped. Two regions'
	// repairs may each need the other's frontier to move. The frontier then goes on by steps.
	leapPatience = 20 * time.Second
)

// LeapTo keeps the frontier from moving until it can include a past.
func (t *Tracker) LeapTo(past hlc.Vector) {
	t.leap = t.leap.Join(past.Without(t.region))
	for _, origin := range t.region.Others() {
		t.Need(origin, past[origin]) // a shard that has stopped here is not waited for
	}
}

// Leap returns the past that the frontier must reach in one move, or has reached.
func (t *Tracker) Leap() hlc.Vector { return t.leap }

// tickLeap notes whether the wait for a leap is getting nowhere.
func (t *Tracker) tickLeap() {
	if t.leap.Within(t.frontier) || t.Striding() || !t.peers.HearsEveryRegion() {
		t.hopefulAt = t.clock.Elapsed()
	} else if t.clock.Waited(t.hopefulAt) > leapPatience && t.forgone != t.leap {
		t.forgone, t.stale = t.leap, true
	}
}

// mayMoveTo reports whether a frontier leaves no shard between its two tables, or that is no longer waited for.
func (t *Tracker) mayMoveTo(frontier hlc.Vector) bool {
	return t.leap.Within(frontier) || t.leap == t.forgone
}

// AwaitAbsent says that a shard lacks some of the leap, and is waiting for another region's machines or for the strong log.
//
// That is a cut as far as this shard can tell, and the leap is kept as it is in a cut. To give it up would refuse clients who
// never left this region, for another's fault. Keeping it cannot wedge the cluster: no machine needs this frontier in order to come
// back, and once all have, leapPatience runs as usual. Nor can it make an answer wrong, since holding a frontier back is always safe.
func (t *Tracker) AwaitAbsent() {
	if t.absences == 0 || t.clock.Since(t.absentAt) >= strideEvery {
		t.hearAbsences(t.absences + 1)
	}
}

func (t *Tracker) hearAbsences(count uint64) {
	if count > t.absences {
		t.absences, t.absentAt, t.hopefulAt = count, t.clock.Elapsed(), t.clock.Elapsed()
	}
}

// Stride says that a shard has taken in a part of a copy, or of a stream that a leap needs.
func (t *Tracker) Stride() {
	if t.strides == 0 || t.clock.Since(t.strodeAt) >= strideEvery {
		t.hearStrides(t.strides + 1)
	}
}

func (t *Tracker) hearStrides(count uint64) {
	if count > t.strides {
		t.strides, t.strodeAt = count, t.clock.Elapsed()
	}
}

// Striding reports whether some shard of the region has lately made a Stride. The others may stand still
// for its sake, and must not be taken for stalled: they would lose their backlogs, and have to copy in their turn.
func (t *Tracker) Striding() bool { return t.strides > 0 && t.clock.Since(t.strodeAt) < strideTimeout }
