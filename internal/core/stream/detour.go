package stream

import (
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// A link that is too thin for its stream is worse than one that is cut, since its trickle passes for a supply. So a stream that falls
// behind the third region's copy, while that region's own arrives promptly, is asked for from there too.
const (
	// A stream is in step while it lacks no more than this much of the third region's copy. It is late if it has not been so for lateAfter.
	inStepWithin, lateAfter = 400 * time.Millisecond, 800 * time.Millisecond
	// detourLasts is how long it is until the direct link is tried alone again. Only that can show whether it has room.
	detourLasts = time.Minute
	clearFor    = 3 * time.Second
)

// detour is a receiver's view of the way that one stream takes.
type detour struct {
	// troubledAt is when the way by the third region was last behind too. In a heal a stream is late on a sound link, and a
	// relay would only fill another. So inStepAt is zero until that way has been clear for a while.
	clearAt, troubledAt, inStepAt, until time.Duration
}

func (e *Exchange) tickDetour(origin hlc.Region) {
	d, third := &e.detours[origin], e.region.Third(origin)
	toThird := e.remotes[origin].streams[origin].last.Sub(e.remotes[third].streams[origin].last)
	now, wayIsClear := e.Clock.Elapsed(), max(toThird, e.lagBehind(third, third)) <= inStepWithin
	if wayIsClear { // one look says little, since a stream's first write after a lull is far ahead of its last
		d.clearAt = now
	}
	switch {
	case !e.heard(third) || e.Frontier.Aiming() || now-d.clearAt > 2*lateAfter:
		*d = detour{troubledAt: now, clearAt: d.clearAt}
	case now-d.troubledAt < clearFor:
	case e.lagBehind(third, origin) <= inStepWithin:
		d.inStepAt = now
	case d.inStepAt != 0 && now-d.inStepAt > lateAfter && !e.takesDetour(origin) && wayIsClear:
		e.Counters["detours"]++
		d.until = now + detourLasts
	}
}

func (e *Exchange) takesDetour(origin hlc.Region) bool {
	return e.Clock.Elapsed() < e.detours[origin].until
}

// lagBehind returns how much of a stream another region has, that has not yet got here.
func (e *Exchange) lagBehind(holder, origin hlc.Region) time.Duration {
	arrived := max(e.intakes[origin].accepted, e.Machine.Position(origin).Closed)
	return e.remotes[holder].streams[origin].last.Sub(arrived)
}
