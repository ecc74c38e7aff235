package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
)

// leftoverFetch copies the log of a machine outside the roster, when a census has found that to be the best.
type leftoverFetch struct {
	// taking is the leftover that this member is copying, if it is, and taken the end of the latest entries that came from there.
	taking  *topology.NodeID
	taken   raftlog.Point
	fetchAt time.Duration
}

// take has this member exchange its log for a better one, as if it had been given that machine's disk.
func (f *leftoverFetch) take(g *Group, from topology.NodeID, theirs recovery.History) {
	if g.member.raft != nil {
		g.takeNewID()
		return
	}
	if !g.mayGiveUpLog(theirs) {
		return
	}
	f.taking = &from
	if g.Clock.Elapsed() >= f.fetchAt && !g.sitsOut() {
		f.ask(g)
	}
}

func (f *leftoverFetch) ask(g *Group) {
	f.fetchAt = g.Clock.Elapsed() + 3*g.config.Heartbeat
	g.send(*f.taking, leftoverFetchMessage, fetch{id: g.member.id, held: [...]raftlog.Point{g.applied, f.taken, g.log.Last()}}.encode)
}

func (f *leftoverFetch) onEntries(g *Group, from topology.NodeID, w welcome) {
	m := g.member
	if w.id != m.id || f.taking == nil || *f.taking != from || m.raft != nil || m.rejoin.starting || g.download != nil || !g.log.Last().Before(w.target) {
		return
	}
	// What is said of this machine's own disk, by a memento or an operator, does not hold for another's log.
	g.proof.forfeit()
	g.proof.disk = recovery.Behind
	if !g.reaches(w.base) {
		if g.startDownload(from, 0) {
			g.download.early, g.download.ofLeftover = true, true
		}
		return
	}
	if fresh := slices.IndexFunc(w.entries, func(entry *raftpb.Entry) bool { return !g.log.Holds(pointOf(entry)) }); fresh >= 0 {
		g.appendToLog(w.entries[fresh:])
	}
	if count := len(w.entries); count > 0 {
		f.taken = pointOf(w.entries[count-1])
	}
	if g.log.Last() != w.target {
		f.ask(g)
		return
	}
	g.logger.Warn("took the log of a machine that the shard map does not give it to, since that was the best", "from", g.Peers.Name(from))
	g.Counters["leftover logs taken"]++
}
