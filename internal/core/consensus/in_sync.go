package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/model/wire"
)

// This release makes no in-sync set (recovery.InSync), but the release of version.Fifth could be told to. Its logs are read, and
// its nodes may still be running. Such a node goes on alone in the belief that nobody has shown an entry that it lacks.
// So while a log ends with a set, a member of this release shows nothing, and leaves the set to a recovery to end.
// See journal/in-sync-sets.md.

func changesInSync(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && len(entry.Data) > 0 && entry.Data[0] == inSyncEntry
}

// inSyncOf reads such an entry. One that begins a set cannot know its own place in the log, and leaves that out.
func inSyncOf(entry *raftpb.Entry) recovery.InSync {
	set := recovery.DecodeInSync(wire.NewReader(entry.Data[1:]))
	if len(set.Members) > 0 && set.Since.Index == 0 {
		set.Since = pointOf(entry)
	}
	return set
}

// boundByInSyncSet reports whether the member must apply no entry, end no read and change no voter.
// What it fetches before it runs Raft has been applied elsewhere.
func (g *Group) boundByInSyncSet() bool {
	set := g.history.InSync
	if len(g.changes) > 0 {
		set = g.loggedHistory().InSync
	}
	return len(set.Members) > 0 && g.member.raft != nil
}

// tickInSyncSet has a leader that is so bound give up its vote. An earlier release's leader then ends the set as it swaps
// the voters, or a recovery does, which the register orders against any member's going on alone.
func (g *Group) tickInSyncSet() {
	if !g.boundByInSyncSet() {
		return
	}
	if m := g.member; !m.warnedOfSet {
		m.warnedOfSet = true
		g.logger.Warn("serving nothing of this shard while an earlier release keeps an in-sync set; restart its nodes without TIDEMARK_IN_SYNC_SETS")
	}
	if g.member.leader == g.self {
		g.takeNewID()
	}
}
