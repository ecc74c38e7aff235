package consensus

import (
	"fmt"
	"io"
	"log"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
)

const (
	// quorumCheckBeats is how often a leader checks that a majority still answers.
	quorumCheckBeats = 6
	// A leader stops sending to a follower with this much unacknowledged. A regional log's round trips are short.
	mostInFlightMessages                         = 2048
	mostInFlightBytes, mostRegionalInFlightBytes = 16 << 20, 4 << 20
	// A follower ignores further entries while this many writes wait for its disk,
	// or one has waited this long. Each message that it takes meanwhile, even a
	// repeated one, keeps a whole frame in memory.
	mostQueuedWrites = 4096
	// longestWrite lets a slow disk that works finish the sync under way and then the write's own. Entries
	// that were turned away meanwhile would have to be sent again, and cost their commit a third sync.
	longestWrite = 3 * time.Second
	// Entries stay in memory until they are applied. A follower that holds this much of them acknowledges no more, so
	// its leader stops after one window. If it ignored them, the leader would read and send that window for every chunk taken.
	mostCachedBytes = 8 << 20
)

// The first byte of an ordinary entry. Raft's own are empty.
const (
	commandsEntry byte = iota + 1
	recoveryEntry
	placedEntry
	pieceEntry
	lastPieceEntry
	// versionedEntry is followed by a version, and then by one of the others (version.go).
	versionedEntry
	// inSyncEntry is only read (in_sync.go).
	inSyncEntry
)

// startRaft lets the member's ID speak, once its log is durable.
func (g *Group) startRaft(term, commit uint64) {
	m := g.member
	m.rejoin.replay = fetchedReplay{}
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
		MaxInflightBytes:          uint64(g.window()),
		Logger:                    &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		panic(fmt.Sprintf("consensus: starting Raft: %v", err))
	}
	m.raft, m.rejoin.starting, m.progress.commit, g.dirty = node, false, state.GetCommit(), true
	m.election.hear(g.Clock.Elapsed())
	g.register.noteRaftStarted()
	// The log now has all that the machine's earlier IDs can have acknowledged, or else records the doubt that it has.
	g.proof.disk, g.upToDate, g.keptAside = recovery.Proven, true, false
	if len(g.log.PromisedWith()) > 0 {
		g.log.Promise(g.log.Promised(), 0, nil, nil)
	}
	clear(g.proof.memento.promisedWith[:])
	g.proof.noteStored(g.log.Last())
	g.noteLostLog(0)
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
	if m.raft == nil || message.GetTo() != m.id || len(message.Entries) > 0 && (g.backedUp() || g.sitsOut()) {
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
	case raftpb.MsgTimeoutNow: // Raft campaigns by itself, and the timer must leave it time to
		m.election.postpone(g.Clock.Elapsed())
	case raftpb.MsgPreVote, raftpb.MsgVote:
		g.deferTo(from, message)
		g.hearChallenger()
	case raftpb.MsgPreVoteResp:
		// To go on from a pre-vote that was already on its way would split the vote. A refusal may bring a later term.
		if m.election.deferred && !message.GetReject() {
			return
		}
	case raftpb.MsgSnap:
		if message.GetTerm() >= m.term {
			g.onSnapshotOffer(from, message)
		}
		return
	}
	g.shareAcknowledgement(message)
	g.step(message)
}

func (g *Group) window() int {
	if g.regional() {
		return mostRegionalInFlightBytes
	}
	return mostInFlightBytes
}

// backedUp bounds what a follower holds, however many leaders send it a window each.
func (g *Group) backedUp() bool {
	return g.writes.backedUp(g.Clock.Elapsed()) || g.holdsUnapplied(mostCachedBytes+2*g.window())
}

func (g *Group) holdsUnapplied(bytes int) bool { return g.Applying() && g.log.CachedBytes() > bytes }

// withholds reports whether a message would only invite more entries. Raft asks for it again at every heartbeat.
func (g *Group) withholds(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgAppResp && !message.GetReject() && g.holdsUnapplied(mostCachedBytes)
}

func (g *Group) sendRaft(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgSnap {
		message.LogTerm, message.Index = new(g.log.Base().Term), new(g.log.Base().Index)
	}
	if message.GetTo() == g.member.id {
		g.shareAcknowledgement(message)
		g.step(message)
		return
	}
	// A member whose disk has hung, that is fetching a snapshot, or that has no room to catch up, can help to commit nothing. If it went
	// on answering heartbeats, a leader that needs it would think that it still has a majority.
	to := machineOf(message.GetTo())
	if to == g.self || to == topology.Nobody || recovery.IsVacant(message.GetTo()) || g.Peers.Hung(g.self) || g.copying() || g.stranded {
		return
	}
	// Two voters that have been cut off together may have been struck, and whatever they committed would be lost.
	if g.Peers.CastAway() || g.withholds(message) {
		return
	}
	if g.repeatsAcknowledgement(message) || g.commitIsEvident(message) {
		return
	}
	if g.shareAcknowledgement(message); message.GetType() == raftpb.MsgApp && !g.Peers.Near(to) {
		g.sendAppend(to, message)
	} else {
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
			if g.commitAsFollower(); !m.raft.HasReady() {
				break
			}
		}
		ready, vote := m.raft.Ready(), m.election.vote
		if !raft.IsEmptyHardState(ready.HardState) {
			m.progress.commit, m.election.vote = ready.HardState.GetCommit(), ready.HardState.GetVote()
		}
		if ready.SoftState != nil || !raft.IsEmptyHardState(ready.HardState) && ready.HardState.GetTerm() != m.term {
			g.noteLeader()
		}
		if cast := m.election.vote; cast != vote && cast != raft.None && (cast != m.id || m.election.campaigns == 0) {
			g.awaitCandidate()
		}
		if len(ready.Entries) > 0 {
			g.expectNew(ready.Entries)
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
	g.finishReads()
}

// persist writes entries, and releases the acknowledgements that wait for them.
func (g *Group) persist(message *raftpb.Message) {
	if len(message.Entries) > 0 {
		g.appendToLog(message.Entries)
	}
	m, node, last := g.member, g.member.raft, g.log.Last()
	g.writes.after(func() {
		if g.member == m && m.raft == node {
			g.proof.noteStored(last)
			for _, response := range message.Responses {
				g.sendRaft(response)
			}
		}
	})
}

func (g *Group) appendToLog(entries []*raftpb.Entry) {
	g.member.appends++
	g.noteChanges(entries)
	g.asidesAtChange = g.Asides()
	g.proof.noteWritten(pointOf(entries[len(entries)-1]))
	g.log.Append(entries, g.writes.start(g.Clock.Elapsed()))
	g.noteWhenDurable()
}

// noteWhenDurable must follow each write that moves the log's end.
func (g *Group) noteWhenDurable() {
	m, last := g.member, g.log.Last()
	g.writes.after(func() {
		g.durable = last
		// The entries are about to be acknowledged, so an answer that left them out must get no promise.
		if m.understated {
			m.understated = false
			m.appends++
		}
	})
}
