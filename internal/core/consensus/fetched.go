package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
)

// A newcomer usually fetches all that it lacks, and applies it once it runs Raft. But entries stay in memory until they are
// applied, and it may lack an hour's. So past some size it applies them as they come, and fetches only as fast as that goes.
// They are committed, so each step leaves its disk as a snapshot of its source once would have.

// replayPatience is how long a replay trusts its target, and how long it may stand still before a snapshot is worth trying.
const replayPatience = 5 * time.Second

// fetchedReplay is the state of that.
type fetchedReplay struct {
	begun bool
	// paused means that the next page is to be fetched from source once the log has been applied until an index.
	paused           bool
	until            uint64
	source           topology.NodeID
	movedAt, aimedAt time.Duration
}

// lively reports whether a page has lately come, or is not wanted yet.
func (r *fetchedReplay) lively(now time.Duration) bool {
	return r.begun && (r.paused || now-r.movedAt < replayPatience)
}

// appliedBeforeFetch returns how far the log must be applied before more is fetched. A member that is needed gets its vote as soon as it can.
func (g *Group) appliedBeforeFetch() uint64 {
	fetched := g.member.rejoin.fetched
	if !g.reaches(fetched) {
		return 0
	}
	if g.spared() {
		return g.log.Within(fetched.Index, g.LogBytes/8)
	}
	return g.log.Within(fetched.Index, 2*g.LogBytes)
}

// fetchNext follows a page that has brought something new.
func (g *Group) fetchNext(from topology.NodeID) {
	r := &g.member.rejoin.replay
	r.source = from
	r.movedAt = g.Clock.Elapsed()
	r.until = g.appliedBeforeFetch()
	r.paused = g.applied.Index < r.until
	if !r.paused {
		g.fetch(from)
	} else if !r.begun {
		r.begun = true
		g.logger.Info("applying the log as it is fetched", "from", g.Peers.Name(from), "index", g.applied.Index)
		g.Counters["long replays"]++
	}
}

// replayFetched is what a Flush does for a member that does not run Raft.
func (g *Group) replayFetched() {
	m := g.member
	r := &m.rejoin.replay
	if !r.begun || m.rejoin.starting {
		return
	}
	if g.download != nil || g.sitsOut() || !g.reaches(m.rejoin.fetched) {
		*r = fetchedReplay{}
		m.unapplied = nil
		g.noteReplaying()
		return
	}
	g.queueFetched()
	g.applyCommitted()
	g.queueFetched()
	if r.paused && g.applied.Index >= r.until {
		g.fetchNext(r.source)
	}
}

// queueFetched does Raft's part. The state must never be ahead of the log on the disk.
func (g *Group) queueFetched() {
	m := g.member
	if g.Applying() {
		queued := m.unapplied[0].Entries
		if queued[0].GetIndex() == g.applied.Index+1 && g.log.Holds(pointOf(queued[len(queued)-1])) {
			return
		}
		m.unapplied = nil // another history's entries have taken their place
	}
	last := min(m.rejoin.fetched.Index, g.durable.Index)
	if last <= g.applied.Index || !g.log.Holds(g.durable) {
		return
	}
	entries, _ := g.log.Entries(g.applied.Index+1, last+1, uint64(16*g.ChunkBytes)) // the log holds both ends
	m.unapplied = []*raftpb.Message{{Entries: entries}}
	m.progress.commit = last
}

// renewTarget keeps a long replay from joining at a point that the leader's log has long since dropped.
func (g *Group) renewTarget() {
	r := &g.member.rejoin
	if r.replay.begun && g.Clock.Since(r.replay.aimedAt) > replayPatience {
		r.replay.aimedAt = g.Clock.Elapsed()
		r.firstTarget = raftlog.Point{}
	}
}
