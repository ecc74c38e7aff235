package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/topology"
)

// Entries that a strong log's follower is sent after they have been committed are a backlog, for which no commit waits. So they
// go as bulk, and so does whatever follows while any wait, since Raft takes appends only in order.

// backlogAppend is the last such append to one follower that had entries.
type backlogAppend struct {
	to, index uint64
	shipment  peers.Shipment
	// dropped means that there was no room for it, so that the follower could take none of those that come after.
	dropped bool
}

// sendAppend sends Raft's append to a follower abroad, unless that would be of no use. Raft mends the loss.
func (g *Group) sendAppend(to topology.NodeID, message *raftpb.Message) {
	l, entries, encode := &g.member.leading, message.GetEntries(), envelope{message, g.reached(message)}.encode
	waits := g.Peers.BulkWaits(to, g.config.Address)
	backlog := len(entries) > 0 && entries[0].GetIndex() <= g.member.progress.commit
	last, next := l.backlogAppends[to], backlogAppend{to: message.GetTo(), index: message.GetIndex()}
	switch {
	case !backlog && !waits:
		g.send(to, raftMessage, encode)
	case last.dropped && waits:
	case len(entries) == 0:
		g.sendBulk(to, raftMessage, encode)
	case last.to == next.to && last.index == next.index && !g.Peers.Passed(last.shipment):
		// Raft repeats a probe at every heartbeat.
	default:
		if next.dropped = g.Peers.HasMuchBulk(to); !next.dropped {
			next.shipment = g.sendBulk(to, raftMessage, encode)
		}
		if l.backlogAppends == nil {
			l.backlogAppends = map[topology.NodeID]backlogAppend{}
		}
		l.backlogAppends[to] = next
	}
}
