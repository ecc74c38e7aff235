package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/model/wire"
)

func encodeRecovery(voters recovery.Voters, doubt recovery.Doubt, history recovery.History) []byte {
	entry := wire.Writer{Bytes: []byte{recoveryEntry}}
	voters.Encode(&entry)
	doubt.Encode(&entry)
	history.Encode(&entry)
	return entry.Bytes
}

func decodeRecovery(r *wire.Reader) (recovery.Voters, recovery.Doubt, recovery.History) {
	return recovery.DecodeVoters(r), recovery.DecodeDoubt(r), recovery.DecodeHistory(r)
}

// applyRecovery replaces all voters, whatever they were.
func (g *Group) applyRecovery(entry *raftpb.Entry, r *wire.Reader) {
	voters, doubt, history := decodeRecovery(r)
	m := g.member
	g.history = history
	if m.raft == nil {
		g.voters = confStateAfter(g.voters, entry)
		g.reportRecovery(doubt, history)
		return
	}
	leaveJoint := &raftpb.ConfChangeV2{}
	if len(g.voters.VotersOutgoing) > 0 {
		g.voters = m.raft.ApplyConfChange(leaveJoint)
	}
	m.raft.ApplyConfChange(&raftpb.ConfChangeV2{
		Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(),
		Changes:    replaceVoters(g.voters.Voters, voters.Incoming),
	})
	g.voters = m.raft.ApplyConfChange(leaveJoint)
	g.reportRecovery(doubt, history)
	if g.applied == m.rejoin.since {
		g.answerForeseenFetches()
		g.announce()
	}
}

func (g *Group) reportRecovery(doubt recovery.Doubt, history recovery.History) {
	g.config.Machine.Recovered(g.applied.Term, doubt)
	if !doubt.None() && history.UncleanTerm() == g.applied.Term {
		g.config.Machine.RecoveredUncleanly(g.applied.Term, doubt, history.Lives)
	}
}
