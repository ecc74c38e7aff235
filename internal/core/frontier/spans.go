package frontier

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

// A shard that holds a span can show its stream up to exactly the span's end, and to no time within it (see
// regional/spans.go). So the frontier moves by the closed times as usual, and also jumps to a time that every
// shard can reach in both streams. Nothing is held back for that, and no timer matters to safety.

// leapInStep is how long a region that could leap waits for the third, if both are draining one backlog.
// The spans of a longer cut take longer to arrive, so it also waits for one in inStepShare of the leap's length.
const leapInStep, inStepShare = 5 * time.Second, 10

// Ends is the latest few times to which spans let a shard leap, the latest first, and then zeros.
type Ends [4]hlc.Timestamp

// aim is the part of the news that is about spans.
type aim struct {
	// target is the time at which spans should end. The whole cluster shares it, so one merge serves both receivers.
	target hlc.Timestamp
	// relayed is the latest end of a span without which some shard of this region cannot go on.
	relayed hlc.Timestamp
}

// reach is what a shard's leader last said of its spans. A span can be discarded, so this is believed only briefly.
type reach struct {
	ends Ends
	at   time.Duration
}

// leaps is what a tracker knows of the region's spans.
type leaps struct {
	reaches []reach // for each shard
	// ready is a time that every shard can reach, or zero. It has been so since readyAt.
	ready   hlc.Timestamp
	readyAt time.Duration
}

// Target returns the time at which spans should end, or zero.
func (t *Tracker) Target() hlc.Timestamp { return t.aim.target }

// Aiming reports whether the frontier has yet to reach the target.
func (t *Tracker) Aiming() bool { return !t.both(t.aim.target).Within(t.Frontier()) }

// LeapFor returns how far the frontier must leap, by the time in which the spans were written, before it can include a past.
func (t *Tracker) LeapFor(past hlc.Vector) (length time.Duration) {
	for _, origin := range t.region.Others() {
		length = max(length, t.leapBetween(t.Frontier()[origin], past[origin]))
	}
	return length
}

// LeapAbroadFor is LeapFor in the nearer of the other regions, for this one's writes up to a time.
func (t *Tracker) LeapAbroadFor(through hlc.Timestamp) time.Duration {
	return t.leapBetween(t.abroad[t.region], through)
}

func (t *Tracker) leapBetween(reached, needed hlc.Timestamp) time.Duration {
	if reached == 0 || needed <= reached || t.aim.target <= reached {
		return 0
	}
	return t.aim.target.Sub(reached)
}

// AimAt raises the target. The cluster must be at version.Third.
func (t *Tracker) AimAt(target hlc.Timestamp) { t.joinAim(aim{target: target}) }

// NeedRelayed says that a shard can go on only by a span with this end. The cluster must be at version.Third.
func (t *Tracker) NeedRelayed(end hlc.Timestamp) { t.joinAim(aim{relayed: end}) }

// Relayed returns a past that every shard must receive, though it can reveal none of it, for such a shard's sake.
func (t *Tracker) Relayed() hlc.Vector { return t.both(t.aim.relayed) }

func (t *Tracker) joinAim(theirs aim) {
	t.aim = aim{max(t.aim.target, theirs.target), max(t.aim.relayed, theirs.relayed)}
	for region := range hlc.Region(hlc.Regions) {
		t.Want(region, max(t.aim.target, t.aim.relayed))
	}
}

// both returns the past that goes up to a time in both other regions' streams.
func (t *Tracker) both(through hlc.Timestamp) hlc.Vector {
	return hlc.Vector{through, through, through}.Without(t.region)
}

// NoteEnds takes those of a shard that this node holds. Only its leader names any.
func (t *Tracker) NoteEnds(shard topology.ShardID, ends Ends) {
	if ends != t.ends[shard] {
		t.shardsNews = true
	}
	if ends != (Ends{}) || t.ends[shard] != (Ends{}) {
		t.leaps.reaches[shard] = reach{ends, t.clock.Elapsed()}
	}
	t.ends[shard] = ends
}

// findLeap looks for the latest time that every shard can reach.
func (t *Tracker) findLeap() {
	var ready, refused hlc.Timestamp
	for shard := range t.leaps.reaches {
		one := &t.leaps.reaches[shard]
		if one.ends[0] != 0 && t.clock.Since(one.at) > flowTimeout {
			one.ends = Ends{}
		}
	}
	for shard := range t.leaps.reaches {
		for _, end := range t.leaps.reaches[shard].ends {
			switch {
			case end <= ready || end == refused:
			case t.allReach(end):
				ready = end
			default:
				refused = end
			}
		}
	}
	if ready != t.leaps.ready {
		t.leaps.ready = ready
		t.leaps.readyAt = t.clock.Elapsed()
	}
	if ready != 0 && !t.awaitsThird(ready) {
		next := t.frontier.Join(t.both(ready))
		if t.mayMoveTo(next) {
			t.frontier = next
		}
	}
}

// allReach reports whether every shard can reach a time.
// As in least, one that has stopped may be passed.
func (t *Tracker) allReach(end hlc.Timestamp) bool {
	for shard := range t.shards {
		if slices.Contains(t.leaps.reaches[shard].ends[:], end) {
			continue
		}
		for _, origin := range t.region.Others() {
			if t.allows(shard, origin) < end {
				return false
			}
		}
	}
	return true
}

// awaitsThird reports whether a leap should wait for the region that drains the same backlog, as in drain.go.
func (t *Tracker) awaitsThird(end hlc.Timestamp) bool {
	if !t.peers.HearsEveryRegion() {
		return false
	}
	for _, origin := range t.region.Others() {
		matched := t.drains[origin].matched
		patience := min(leapInStep+end.Sub(t.frontier[origin])/inStepShare, longestDrain)
		if matched < end && matched.Add(drainLag) >= t.frontier[origin] && t.clock.Since(t.leaps.readyAt) < patience {
			return true
		}
	}
	return false
}

// received returns what the region could show, whether or not it does.
func (t *Tracker) received() hlc.Vector {
	return t.complete.Join(t.frontier).Join(t.both(t.leaps.ready))
}

// encodeSpans ends a message, if there is anything to say of spans. It begins with a number that no shard has.
func (t *Tracker) encodeSpans(w *wire.Writer, withShards bool) {
	holdsAny := withShards && slices.ContainsFunc(t.held, func(shard topology.ShardID) bool {
		return t.ends[shard][0] != 0
	})
	if t.aim == (aim{}) && !holdsAny {
		return
	}
	w.Count(len(t.shards))
	w.Stamp(t.aim.target)
	w.Uint(uint64(t.aim.relayed))
	for _, shard := range t.held {
		if !holdsAny || t.ends[shard][0] == 0 {
			continue
		}
		w.Uint(uint64(shard))
		for _, end := range t.ends[shard] {
			w.Uint(uint64(end))
		}
	}
}

// receiveSpans reads what follows that number. From another region it takes only the target.
func (t *Tracker) receiveSpans(r *wire.Reader, near bool) error {
	theirs := aim{target: r.Stamp(), relayed: r.ShortStamp()}
	if !near {
		t.AimAt(theirs.target)
		return r.Err()
	}
	t.joinAim(theirs)
	for r.More() {
		shard := r.Uint()
		var ends Ends
		for index := range ends {
			ends[index] = r.ShortStamp()
		}
		if shard >= uint64(len(t.shards)) || r.Err() != nil {
			return wire.ErrMalformed
		}
		t.leaps.reaches[shard] = reach{ends, t.clock.Elapsed()}
	}
	return r.Err()
}
