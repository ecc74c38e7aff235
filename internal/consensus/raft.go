package consensus

import (
	"fmt"
	"io"
	"log"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quayside/tidemark/internal/raftlog"
	"github.com/quayside/tidemark/internal/topology"
	"github.com/quayside/tidemark/internal/wire"
)

const (
	// quorumCheckBeats is how often a leader checks that a majority still answers.
	quorumCheckBeats = 6
	// A leader stops sending to a follower with this much unacknowledged.
	mostInFlightMessages = 2048
	mostInFlightBytes    = 16 << 20
	// A follower ignores further entries while this many writes wait for its disk,
	// or one has waited this long. Each message that it takes meanwhile, even a
	// repeated one, keeps a whole frame in memory.
	mostQueuedWrites = 4096
	longestWrite     = time.Second
	// It also does while it is behind in applying and holds this much, since entries stay in memory until then.
	mostCachedBytes = 8 << 20
)

// The first byte of an ordinary entry. Raft's own are empty.
const (
	commandsEntry byte = iota + 1
	foundingEntry
	placedEntry
	pieceEntry
	lastPieceEntry
)

// startRaft lets the member's ID speak, once its log is durable.
func (g *Group) startRaft(term, commit uint64) {
	m := g.member
	m.raft, m.unapplied, m.leader, m.term, m.rejoin.starting = nil, nil, topology.Nobody, term, true
	g.writes.after(func() {
		if g.member == m {
			g.runRaft(&raftpb.HardState{Term: &term, Vote: &m.election.vote, Commit: &commit})
		}
	})
}

func (g *Group) runRaft(state *raftpb.HardState) {
	m := g.member
	node, err := raft.NewRawNode(&raft.Config{
		ID:      m.id,
		Storage: storage{g.log, g, state},
		Applied: g.applied.Index,
		// Only leaders are ticked. Followers' timers are in leadership.go, where
		// their randomness comes from the seed.
		HeartbeatTick:             1,
		ElectionTick:              quorumCheckBeats,
		PreVote:                   true,
		CheckQuorum:               true,
		StepDownOnRemoval:         true,
		DisableProposalForwarding: true,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             uint64(g.ChunkBytes),
		MaxCommittedSizePerReady:  uint64(16 * g.ChunkBytes),
		MaxInflightMsgs:           mostInFlightMessages,
		MaxInflightBytes:          mostInFlightBytes,
		Logger:                    &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		panic(fmt.Sprintf("consensus: starting Raft: %v", err))
	}
	m.raft, m.rejoin.starting, m.progress.commit, g.dirty = node, false, state.GetCommit(), true
	m.election.hear(g.Clock.Elapsed())
	g.reconfiguredAt = g.log.Last().Index
	g.memento = memento{id: m.id, term: m.term, since: m.rejoin.since, stored: g.log.Last(), commit: m.progress.commit}
	g.saveMemento()
}

// storage is the log as Raft wants it.
type storage struct {
	*raftlog.Log
	group *Group
	state *raftpb.HardState
}

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.state, proto.CloneOf(s.group.voters), nil
}

// Snapshot has no data: MsgSnap only tells the follower to come and get some.
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	applied := s.group.applied
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Term: &applied.Term, Index: &applied.Index}}, nil
}

// step gives Raft a message. Raft refuses only what comes from a stranger.
func (g *Group) step(message *raftpb.Message) {
	_ = g.member.raft.Step(message)
	g.dirty = true
}

func (g *Group) onRaft(from topology.NodeID, e envelope) {
	m, message := g.member, e.message
	if m.raft == nil || message.GetTo() != m.id || len(message.Entries) > 0 && g.backedUp() {
		return
	}
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if message.GetTerm() >= m.term {
			m.election.hear(g.Clock.Elapsed())
			g.aimAt(e.reached)
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		g.noteApplied(from, e.reached)
	case raftpb.MsgSnap:
		if message.GetTerm() >= m.term {
			g.onSnapshotOffer(from, message)
		}
		return
	}
	g.witness(message)
	g.step(message)
}

func (g *Group) backedUp() bool {
	return g.writes.backedUp(g.Clock.Elapsed()) || g.Applying() && g.log.CachedBytes() > mostCachedBytes
}

func (g *Group) sendRaft(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgSnap {
		message.LogTerm, message.Index = new(g.log.Base().Term), new(g.log.Base().Index)
	}
	if message.GetTo() == g.member.id {
		g.witness(message)
		g.step(message)
	} else if to := machineOf(message.GetTo()); to != g.self && to != topology.Nobody && !g.repeatsAcknowledgement(message) && !g.witnessedAlready(message) {
		g.witness(message)
		g.send(to, raftMessage, envelope{message, g.reached(message)}.encode)
	}
}

func (g *Group) reached(message *raftpb.Message) uint64 {
	if kind := message.GetType(); kind == raftpb.MsgAppResp || kind == raftpb.MsgHeartbeatResp {
		return g.applied.Index
	}
	return g.member.progress.commit
}

// acknowledgement is the latest that a follower has sent.
type acknowledgement struct {
	term, index uint64
	sentAt      time.Duration
}

// repeatsAcknowledgement spots the reply that Raft makes to each notice of a
// commit. It is worth sending only if the original may have been lost.
func (g *Group) repeatsAcknowledgement(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgAppResp || message.GetReject() {
		return false
	}
	last := &g.member.acknowledged
	if message.GetTerm() == last.term && message.GetIndex() <= last.index && g.Clock.Since(last.sentAt) < g.config.Heartbeat*2 {
		return true
	}
	*last = acknowledgement{message.GetTerm(), message.GetIndex(), g.Clock.Elapsed()}
	return false
}

// drain carries out everything that Raft has ready.
func (g *Group) drain(applying bool) {
	m := g.member
	for {
		if applying {
			g.applyCommitted()
		}
		if !m.raft.HasReady() {
			// Only now does the log hold all that Raft does.
			if g.commitWitnessed(); !m.raft.HasReady() {
				break
			}
		}
		ready := m.raft.Ready()
		if !raft.IsEmptyHardState(ready.HardState) {
			m.progress.commit, m.election.vote = ready.HardState.GetCommit(), ready.HardState.GetVote()
		}
		if ready.SoftState != nil || !raft.IsEmptyHardState(ready.HardState) && ready.HardState.GetTerm() != m.term {
			g.noteLeader()
		}
		for _, message := range ready.Messages {
			switch message.GetTo() {
			case raft.LocalAppendThread:
				g.persist(message)
			case raft.LocalApplyThread:
				m.unapplied = append(m.unapplied, message)
			default:
				g.sendRaft(message)
			}
		}
		m.progress.announced = m.progress.commit
	}
	g.checkProgress()
	g.releaseReads()
}

// persist writes entries, and releases the acknowledgements that wait for them.
func (g *Group) persist(message *raftpb.Message) {
	if len(message.Entries) > 0 {
		g.appendToLog(message.Entries)
		g.expect(message.Entries)
	}
	m, node, last, commit := g.member, g.member.raft, g.log.Last(), g.member.progress.commit
	g.writes.after(func() {
		if g.member == m && m.raft == node {
			g.memento.stored, g.memento.commit = last, commit
			g.saveMemento()
			for _, response := range message.Responses {
				g.sendRaft(response)
			}
		}
	})
}

func (g *Group) appendToLog(entries []*raftpb.Entry) {
	g.member.appends++
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal || len(entry.Data) > 0 && entry.Data[0] == foundingEntry {
			g.reconfiguredAt = max(g.reconfiguredAt, entry.GetIndex())
		}
	}
	g.log.Append(entries, g.writes.start(g.Clock.Elapsed()))
}

// writeQueue runs actions once the log writes started before them are durable.
type writeQueue struct{ waiting []queuedWrite }

type queuedWrite struct {
	startedAt time.Duration
	actions   []func()
}

func (q *writeQueue) backedUp(now time.Duration) bool {
	return len(q.waiting) > mostQueuedWrites || len(q.waiting) > 0 && now-q.waiting[0].startedAt > longestWrite
}

// start notes a write, and returns what to call when it is durable.
func (q *writeQueue) start(now time.Duration) func() {
	q.waiting = append(q.waiting, queuedWrite{startedAt: now})
	return q.finish
}

func (q *writeQueue) finish() {
	actions := q.waiting[0].actions
	q.waiting = slices.Delete(q.waiting, 0, 1)
	for _, action := range actions {
		action()
	}
}

func (q *writeQueue) after(action func()) {
	if last := len(q.waiting) - 1; last < 0 {
		action()
	} else if len(q.waiting[last].actions) < mostQueuedWrites { // past that, they are repeats of one acknowledgement
		q.waiting[last].actions = append(q.waiting[last].actions, action)
	}
}

// applyCommitted applies entries, unless too much already waits for a checkpoint. It
// stops after about a chunk, or as many reads from the disk as take that long, until time has moved on.
// A group that is catching up then does not keep the node from its requests and its other groups' heartbeats.
func (g *Group) applyCommitted() {
	const leastShare, waitsInShare = 4 << 10, 128
	m, share, whole := g.member, &g.share, max(g.ChunkBytes, leastShare)
	if share.at != g.Clock.Elapsed() {
		share.at, share.bytes = g.Clock.Elapsed(), whole
	}
	for len(m.unapplied) > 0 && share.bytes > 0 && !g.checkpointOverdue() {
		message := m.unapplied[0]
		for ; len(message.Entries) > 0 && share.bytes > 0; message.Entries = message.Entries[1:] {
			waits := g.config.Machine.Waits()
			g.apply(message.Entries[0])
			share.bytes -= len(message.Entries[0].Data) + (g.config.Machine.Waits()-waits)*whole/waitsInShare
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

// share is what a group may still apply at one reading of the clock.
type share struct {
	at    time.Duration
	bytes int
}

// Applying reports whether committed entries wait for a later Flush.
func (g *Group) Applying() bool { return len(g.member.unapplied) > 0 }

func (g *Group) apply(entry *raftpb.Entry) {
	if entry.GetTerm() != g.applied.Term {
		g.submissions.resendBefore(entry.GetTerm())
		g.pieces = nil
	}
	g.applied = raftlog.Point{Term: entry.GetTerm(), Index: entry.GetIndex()}
	g.checkpoints.unsavedBytes += len(entry.Data)
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		g.applySwap(entry.Data)
		return
	}
	r := wire.NewReader(entry.Data)
	if !r.More() {
		return
	}
	if g.Leads() {
		g.member.leading.unappliedBytes -= len(entry.Data)
	}
	switch r.Byte() {
	case foundingEntry:
		g.applyFounding(r)
	case placedEntry:
		g.placedBy = max(g.placedBy, r.Uint())
	case pieceEntry:
		g.pieces = append(g.pieces, r.Rest())
	case lastPieceEntry:
		g.applyLastPiece(r)
	default:
		g.beginApplying(r)
		g.applyCommands(r)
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
	g.suspect = g.suspect && !m.progress.caughtUp
}
