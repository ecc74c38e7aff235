package consensus

import "time"

// An unclean recovery that gives up a struck machine's copy cannot know what times that copy has closed, and new writes
// may be stamped within them. If the machine still runs, its copy would seem to cover their tokens. So a member relies
// on what it has closed only while it has standing, which is a lease.
//
// A linearizable read renews the lease, for StandingLasts from when it began. The read needs an answer from a majority
// of the voters, and so from one that must promise any such unclean recovery, or that is said to be powered off: a
// strike leaves out no majority that may be running. A promise takes a new ID, which ends such answers. The unclean
// recovery then waits until strikeWait after the last that there can have been. That rests on no clock's reading, but
// on no monotonic clock running a sixth slower than another. A token from after such a recovery also says
// so by its era, which a member checks with no clock at all (replica/standing.go).
const (
	StandingLasts = 5 * time.Second
	strikeWait    = 6 * time.Second
	renewEvery    = time.Second
)

type standing struct {
	until     time.Duration
	renewedIn time.Duration // the period of renewEvery in which the latest read began, counted from one
}

// StandingUntil returns the time before which the group cannot have been recovered uncleanly without this member's copy.
func (g *Group) StandingUntil() time.Duration { return g.member.standing.until }

// KeepStanding must be called at every tick for as long as standing is wanted.
func (g *Group) KeepStanding() {
	m, now := g.member, g.Clock.Elapsed()
	period := now/renewEvery + 1
	if m.raft == nil || m.standing.renewedIn == period {
		return
	}
	m.standing.renewedIn, g.dirty = period, true
	g.Read(now+StandingLasts, func(ok bool) {
		if ok {
			m.standing.until = max(m.standing.until, now+StandingLasts)
		}
	})
}
