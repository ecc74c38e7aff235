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
)

// detour is a receiver's view of the way that one stream takes.
type detour struct {
	// inStepAt is zero after this region or the origin has been away, and after a leap. A stream is then late on a sound link too, and a relay would only fill another.
	inStepAt, until time.Duration
}

func (e *Exchange) tickDetour(origin hlc.Region) {
	d, third := &e.detours[origin], e.region.Third(origin)
	thirdLacks := e.remotes[origin].streams[origin].last.Sub(e.remotes[third].streams[origin].last)
	switch now := e.Clock.Elapsed(); {
	case !e.heard(third) || e.Frontier.Aiming():
		*d = detour{}
	case thirdLacks > 2*lateAfter:
		d.inStepAt = 0
	case e.lagBehind(third, origin) <= inStepWithin:
		d.inStepAt = now
	case d.inStepAt != 0 && now-d.inStepAt > lateAfter && !e.takesDetour(origin) && e.lagBehind(third, third) <= inStepWithin:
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
