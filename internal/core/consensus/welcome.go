package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
)

// This file is the third step of a rejoin: the newcomer fetches the log, a page at a time, and each page is a welcome.

// longestPageWait bounds the extra time that a page is given because the one before was slow.
const longestPageWait = time.Second

func (g *Group) fetch(from topology.NodeID) {
	m := g.member
	m.rejoin.fetchAt = g.Clock.Elapsed() + 3*g.config.Heartbeat + min(m.rejoin.pageTook, longestPageWait)
	g.send(from, fetchMessage, fetch{id: m.id, held: [...]raftlog.Point{g.applied, m.rejoin.fetched, g.log.Last()}}.encode)
}

// onFetch sends a newcomer committed entries, from the latest point that both logs are known to hold.
func (g *Group) onFetch(from topology.NodeID, f fetch) {
	if g.member.raft == nil || !votersOf(g.voters).Lists(f.id) {
		return
	}
	w := g.welcomeFor(f, g.applied)
	switch archived, found := g.archivedFor(f); {
	case found:
		w.base = archived
		g.welcomeFromDisk(from, w, func(done func([]*raftpb.Entry)) { g.archive.readLater(archived, done) })
	case w.base.Index < w.target.Index && g.log.Evicted(w.base.Index+1):
		g.welcomeFromDisk(from, w, func(done func([]*raftpb.Entry)) {
			g.log.EntriesLater(w.base.Index+1, w.target.Index+1, g.snapshots.PageBytes, done)
		})
	default:
		g.send(from, welcomeMessage, g.entriesFor(f, g.applied).encode)
	}
}

// archivedFor returns the latest point of a newcomer's that the archive continues, unless the log has one.
func (g *Group) archivedFor(f fetch) (base raftlog.Point, found bool) {
	if g.archive == nil || slices.ContainsFunc(f.held[:], g.log.Holds) {
		return base, false
	}
	for _, offered := range f.held {
		if offered.Index > base.Index && g.archive.continues(offered) {
			base = offered
		}
	}
	return base, base.Index > 0
}

// welcomeFromDisk reads a welcome's entries in the background, one page at a time for each machine. A newcomer lacks
// all that was written while it was away, and if the core read that, its clients and its heartbeats would wait.
func (g *Group) welcomeFromDisk(to topology.NodeID, w welcome, read func(done func([]*raftpb.Entry))) {
	m := g.member
	if slices.Contains(m.readingFor, to) {
		return
	}
	m.readingFor = append(m.readingFor, to)
	read(func(entries []*raftpb.Entry) {
		m.readingFor = slices.DeleteFunc(m.readingFor, func(machine topology.NodeID) bool { return machine == to })
		if w.entries = entries; g.member == m && !g.closed && len(entries) > 0 {
			g.send(to, welcomeMessage, w.encode)
		}
	})
}

// welcomeFor has no entries yet.
func (g *Group) welcomeFor(f fetch, target raftlog.Point) welcome {
	w := welcome{id: f.id, term: g.member.term, target: target, base: g.log.Base()}
	for _, offered := range f.held {
		if offered.Index > w.base.Index && g.log.Holds(offered) {
			w.base = offered
		}
	}
	return w
}

func (g *Group) entriesFor(f fetch, target raftlog.Point) welcome {
	w := g.welcomeFor(f, target)
	if w.base.Index < w.target.Index {
		w.entries, _ = g.log.Entries(w.base.Index+1, w.target.Index+1, uint64(16*g.ChunkBytes)) // the log holds both ends
	}
	return w
}

func (g *Group) onWelcome(from topology.NodeID, w welcome) {
	m := g.member
	if a := m.rejoin.answers[from]; w.id == a.ID && a.Votes() {
		g.onComparison(a, w)
		return
	}
	if w.id != m.id || m.raft != nil || m.rejoin.starting || g.copying() || g.sitsOut() {
		return
	}
	had := m.rejoin.fetched
	if !g.reaches(w.target) {
		if !g.reaches(w.base) {
			// A replay passes the base of a page that comes twice, and another member may have a shorter archive.
			if !m.rejoin.replay.lively(g.Clock.Elapsed()) {
				g.startDownload(from, w.term)
			}
			return
		}
		fresh := slices.IndexFunc(w.entries, func(entry *raftpb.Entry) bool { return !g.log.Holds(pointOf(entry)) })
		if fresh >= 0 {
			g.appendToLog(w.entries[fresh:])
		}
		if count := len(w.entries); count > 0 && (fresh >= 0 || w.entries[count-1].GetIndex() > had.Index || !g.log.Holds(had)) {
			m.rejoin.fetched = pointOf(w.entries[count-1])
		}
	}
	g.renewTarget()
	// Any target for this ID will do. To chase the latest would never end while over a page is written in each round trip.
	if first := &m.rejoin.firstTarget; first.Index == 0 || first.Index < g.applied.Index {
		*first = w.target
	} else if !g.reaches(w.target) {
		w.target = *first
	}
	if !g.reaches(w.target) {
		// A page that was asked for twice comes twice. If both copies asked for the next, so would every later page.
		if m.rejoin.fetched != had {
			m.rejoin.notePage(g.Clock.Elapsed())
			g.fetchNext(from)
		}
		return
	}
	g.logger.Info("rejoined", "index", w.target.Index)
	g.Counters["rejoins"]++
	m.rejoin.since = w.target
	g.startRaft(w.term, w.target.Index)
}

func (r *rejoin) notePage(now time.Duration) {
	if r.pagedAt != 0 {
		r.pageTook = now - r.pagedAt
	}
	r.pagedAt = now
}

// reaches reports whether the log leads from the machine's state to point.
func (g *Group) reaches(point raftlog.Point) bool {
	return point.Index >= g.applied.Index && g.log.Holds(point) && !g.damage.lostState
}
