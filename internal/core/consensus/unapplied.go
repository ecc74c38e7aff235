package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/model/wire"
)

// Foresee shows an outlook, in order, every command that will be applied ahead of one that is submitted and proposed now.
// It reports false if this member could not propose at once, or if much is waiting.
func (g *Group) Foresee(outlook Outlook) (whole bool) {
	const mostEntries = 16
	l, first, last := &g.member.leading, g.applied.Index+1, g.log.Last().Index
	if !g.Leads() || !g.mayPropose() || len(g.changes) > 0 || last >= first+mostEntries {
		return false
	}
	if l.unappliedBytes+l.inboxBytes > mostEntries*g.ChunkBytes || g.log.Evicted(first) {
		return false
	}
	whole = true
	each := func(_, command []byte) { whole = whole && !g.needsPieces(command) && outlook.Apply(command) == nil }
	for index := first; index <= last; index++ {
		entries, err := g.log.Entries(index, index+1, 0)
		if err != nil || entries[0].GetType() != raftpb.EntryNormal {
			return false
		}
		r := wire.NewReader(entries[0].Data)
		if _, kind := openEntry(r); kind != commandsEntry {
			return false
		}
		_, _ = r.Uint(), r.Blob() // as beginEntry wrote them
		eachCommand(r.Rest(), each)
	}
	for _, waiting := range l.inbox {
		eachCommand(waiting.packed, each)
	}
	for _, unsent := range g.submissions.unsent {
		each(nil, unsent.command)
	}
	return whole
}
