package consensus

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

func machineOf(id uint64) topology.NodeID { return recovery.MachineOf(id) }

func votersOf(state *raftpb.ConfState) recovery.Voters {
	return recovery.Voters{Incoming: state.Voters, Outgoing: state.VotersOutgoing}
}

// voterOn returns a machine's voter as of the latest entry applied, or zero.
func (g *Group) voterOn(machine topology.NodeID) uint64 {
	return recovery.VoterOn(g.voters.Voters, machine)
}

func (g *Group) majorityOfVoters(agrees func(id uint64) bool) bool {
	return votersOf(g.voters).Quorum(agrees)
}

// changesVoters reports whether an entry changes who must have the later ones.
func changesVoters(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryConfChangeV2 || len(entry.Data) > 0 && entry.Data[0] == recoveryEntry || changesInSync(entry)
}

// findChanges looks through the entries that the last process left unapplied.
func (g *Group) findChanges() {
	g.changes = nil
	if entries := g.entriesAfter(g.applied.Index); len(entries) > 0 {
		g.noteChanges(entries)
	}
}

func (g *Group) entriesAfter(index uint64) []*raftpb.Entry {
	entries, _ := g.log.Entries(index+1, g.log.Last().Index+1, math.MaxUint64) // there are none if the log has lost its state
	return entries
}

// noteChanges is shown entries as they replace those from the first one's index on.
func (g *Group) noteChanges(entries []*raftpb.Entry) {
	g.changes = slices.DeleteFunc(g.changes, func(old *raftpb.Entry) bool { return old.GetIndex() >= entries[0].GetIndex() })
	for _, entry := range entries {
		if changesVoters(entry) {
			g.changes = append(g.changes, entry)
		}
	}
}

// loggedVoters returns the configuration that applying the whole log would give.
func (g *Group) loggedVoters() recovery.Voters {
	voters := votersOf(g.voters)
	for _, entry := range g.changes {
		voters = afterChange(voters, entry)
	}
	return voters
}

// filled is Filled in the member's answer.
func (g *Group) filled() (vacant uint64) {
	voters := votersOf(g.voters)
	for _, entry := range g.changes {
		vacant = 0
		if index := slices.IndexFunc(voters.Outgoing, recovery.IsVacant); index >= 0 && entry.GetType() == raftpb.EntryConfChangeV2 {
			vacant = voters.Outgoing[index]
		}
		voters = afterChange(voters, entry)
	}
	return vacant
}

// loggedHistory returns the history that applying the whole log would give.
func (g *Group) loggedHistory() recovery.History {
	voters, history := votersOf(g.voters), g.history
	for _, entry := range g.changes {
		if voters = afterChange(voters, entry); entry.GetType() == raftpb.EntryConfChangeV2 {
			history = historyAfter(history, decodeSwap(entry.Data), voters)
		} else if changesInSync(entry) {
			history.InSync = inSyncOf(entry)
		} else {
			_, _, history = decodeRecovery(wire.NewReader(entry.Data[1:]))
		}
	}
	return history
}

// historyAfter amends a history for a change that leaves these voters. The change's context lists its newcomers' lives,
// and then their hosts, but for one from data folder 10.
func historyAfter(history recovery.History, change *raftpb.ConfChangeV2, voters recovery.Voters) recovery.History {
	if len(change.Changes) == 0 { // the end of a joint change
		return history
	}
	context := wire.NewReader(change.Context)
	lives := recovery.DecodeIDs(context)
	var hosts recovery.Hosts
	if context.More() {
		hosts = recovery.DecodeHosts(context)
	}
	return history.Swapping(lives, hosts, voters)
}

// confStateAfter gives what Raft would, for a member that does not run it yet.
func confStateAfter(state *raftpb.ConfState, entry *raftpb.Entry) *raftpb.ConfState {
	voters := afterChange(votersOf(state), entry)
	incoming := slices.Compact(slices.Sorted(slices.Values(voters.Incoming)))
	return &raftpb.ConfState{Voters: incoming, VotersOutgoing: voters.Outgoing, AutoLeave: new(len(voters.Outgoing) > 0)}
}

func afterChange(voters recovery.Voters, entry *raftpb.Entry) recovery.Voters {
	if changesInSync(entry) {
		return voters
	}
	if entry.GetType() != raftpb.EntryConfChangeV2 {
		return recovery.DecodeVoters(wire.NewReader(entry.Data[1:]))
	}
	changes := decodeSwap(entry.Data).Changes
	if len(changes) == 0 { // the end of a joint change
		return recovery.Voters{Incoming: voters.Incoming}
	}
	joint := recovery.Voters{Incoming: slices.Clone(voters.Incoming), Outgoing: voters.Incoming}
	for _, change := range changes {
		if change.GetType() == raftpb.ConfChangeAddNode {
			joint.Incoming = append(joint.Incoming, change.GetNodeId())
		} else {
			joint.Incoming = slices.DeleteFunc(joint.Incoming, func(id uint64) bool { return id == change.GetNodeId() })
		}
	}
	return joint
}
