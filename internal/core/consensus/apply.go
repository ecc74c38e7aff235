package consensus

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/invariant"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

// applyCommitted applies entries, unless too much already waits for a checkpoint. It
// stops after about a chunk, or as many changes or reads from the disk as take that long, until time has moved on.
// A group that is catching up then does not keep the node from its requests and its other groups' heartbeats.
func (g *Group) applyCommitted() {
	const waitsInBudget = 128
	m, budget, whole := g.member, &g.budget, g.wholeBudget()
	defer g.noteReplaying()
	if budget.at != g.Clock.Elapsed() {
		if budget.at, budget.bytes = g.Clock.Elapsed(), whole; g.replaying {
			budget.bytes = max(whole/g.replayingGroups/max(1, g.ReplayDivisor), 1)
		}
	}
	for len(m.unapplied) > 0 && budget.bytes > 0 && !g.checkpointOverdue() {
		message := m.unapplied[0]
		for ; len(message.Entries) > 0 && budget.bytes > 0; message.Entries = message.Entries[1:] {
			if g.boundByInSyncSet() || g.awaitsKeys(message.Entries[0]) {
				g.log.Evict(g.applied.Index)
				g.maybeCheckpoint()
				return
			}
			waits, unsaved := g.config.Machine.Waits(), g.config.Machine.Unsaved()
			g.apply(message.Entries[0])
			changed := (g.config.Machine.Unsaved() - unsaved) / effortInBudget
			budget.bytes -= max(len(message.Entries[0].Data), changed) + (g.config.Machine.Waits()-waits)*whole/waitsInBudget
		}
		if len(message.Entries) == 0 {
			m.unapplied = slices.Delete(m.unapplied, 0, 1)
			for _, response := range message.Responses {
				g.step(response)
			}
		}
		g.log.Evict(g.applied.Index)
		g.maybeCheckpoint()
	}
}

// noteReplaying keeps the node's count of strong logs that are far behind, and of long replays. After a cut all of them are, and no
// request waits for their turns, so they share one budget. With one each they would hold up the clients who stayed.
func (g *Group) noteReplaying() {
	if g.replaying {
		g.replayingGroups--
	}
	// For some heartbeats after a cut, a log still counts as current.
	const manyEntries = 32
	returning := g.member.progress.commit > g.applied.Index+manyEntries && g.Peers.CatchingUp(g.self)
	farBehind := g.member.rejoin.replay.begun || (!g.regional() && (returning || !g.Current()))
	g.replaying = farBehind && g.Applying()
	if g.replaying {
		g.replayingGroups++
	}
}

// Replaying reports whether any strong log is far behind.
func (h *Host) Replaying() bool { return h.replayingGroups > 0 }

// budget is what a group may still apply at one reading of the clock.
type budget struct {
	at    time.Duration
	bytes int
}

// effortInBudget is how many bytes of rows that are changed or looked at count as one of an entry.
const effortInBudget = 16

func (g *Group) wholeBudget() int {
	const leastBudget = 4 << 10
	return max(g.ChunkBytes, leastBudget)
}

// Applying reports whether committed entries wait for a later Flush.
func (g *Group) Applying() bool { return len(g.member.unapplied) > 0 }

// moveTo comes before the entry at a point is applied.
func (g *Group) moveTo(next raftlog.Point) {
	if next.Term != g.applied.Term {
		g.submissions.resendBefore(next.Term)
		g.dropPieces()
	}
	g.applied = next
}

func (g *Group) apply(entry *raftpb.Entry) {
	invariant.Check(9, entry.GetIndex() == g.applied.Index+1, "an entry was skipped, or applied again")
	if g.OnApply != nil {
		g.OnApply(g.config.Address, g.applied, entry)
	}
	g.amidEntry = true
	defer func() { g.amidEntry = false }()
	g.moveTo(pointOf(entry))
	g.checkpoints.unsavedBytes += len(entry.Data)
	if changesVoters(entry) {
		g.changes = g.changes[1:]
	}
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		g.applySwap(entry)
		return
	}
	r := wire.NewReader(entry.Data)
	if !r.More() {
		return
	}
	if g.Leads() {
		g.member.leading.unappliedBytes -= len(entry.Data)
	}
	number, kind := openEntry(r)
	g.raiseVersion(number)
	switch kind {
	case recoveryEntry:
		g.applyRecovery(entry, r)
	case placedEntry:
		g.placedBy = max(g.placedBy, r.Uint())
	case inSyncEntry:
		g.history.InSync = inSyncOf(entry)
	case pieceEntry:
		g.applyPiece(r.Rest())
	case lastPieceEntry:
		g.applyLastPiece(r)
	case commandsEntry:
		g.beginApplying(r)
		g.applyCommands(r)
	default:
		g.noteRefusal(fmt.Errorf("there is no entry of kind %d", kind))
	}
	r.Must()
}

// progress tracks how far the machine is behind the leader.
type progress struct {
	commit    uint64 // as far as this member knows
	announced uint64 // commit, before the messages now being sent
	goal      uint64 // the leader's commit index at goalSetAt
	goalSetAt time.Duration
	caughtUp  bool
}

func (g *Group) aimAt(commit uint64) {
	g.checkProgress()
	if p := &g.member.progress; p.goal <= g.applied.Index {
		p.goal, p.goalSetAt = commit, g.Clock.Elapsed()
	}
}

func (g *Group) checkProgress() {
	m := g.member
	if m.leader == g.self {
		if m.progress.goal <= g.applied.Index {
			m.progress.goal, m.progress.goalSetAt = m.progress.commit, g.Clock.Elapsed()
		}
		m.progress.caughtUp = m.progress.caughtUp || g.Leads()
	} else if m.leader != topology.Nobody && m.progress.goal != 0 && m.progress.goal <= g.applied.Index && g.applied.Term == m.term {
		m.progress.caughtUp = true
	}
}

// AppliedByMajority returns, on a leader, how far it and enough followers for a commit have applied the log.
// Only followers that are heard count, so with none that is as far as the leader has.
func (g *Group) AppliedByMajority() uint64 {
	reached := make([]uint64, 0, 8)
	for follower, latest := range g.member.leading.applied {
		if g.Peers.Alive(follower) {
			reached = append(reached, latest.index)
		}
	}
	slices.Sort(reached)
	needed := min(g.config.Seats/2, len(reached)) // a move lengthens the roster, but adds no vote
	if needed == 0 {
		return g.applied.Index
	}
	return min(g.applied.Index, reached[len(reached)-needed])
}
