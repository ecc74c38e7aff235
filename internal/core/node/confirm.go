package node

import (
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/replica"
)

// wantedConfirmation is the latest ticket for which all the node's logs of one kind should have a confirmation, and by when.
type wantedConfirmation struct{ ticket, deadline atomic.Uint64 }

// confirmAll readies every shard for the reads that came along with a call. They run
// one after another, and would otherwise wait for a round trip in each shard.
func (n *Node) confirmAll(c *replica.Call) {
	if c.InRun {
		n.confirmEverywhere(peers.StrongLog, c)
	}
	n.confirmEverywhere(peers.RegionalLog, c)
}

func (n *Node) confirmEverywhere(log peers.Channel, c *replica.Call) {
	n.confirmHeld(log, c.Ticket, c.Deadline)
	if wanted := &n.shared.confirmAll[log]; c.Ticket > wanted.ticket.Load() {
		wanted.deadline.Store(uint64(c.Deadline))
		raise(&wanted.ticket, c.Ticket)
		n.wakeOthers()
	}
}

// confirmForOthers does this lane's part of another's confirmAll.
func (n *Node) confirmForOthers() {
	for log := range n.confirmedFor {
		wanted := &n.shared.confirmAll[log]
		if ticket := wanted.ticket.Load(); ticket != n.confirmedFor[log] {
			n.confirmedFor[log] = ticket
			n.confirmHeld(peers.Channel(log), ticket, time.Duration(wanted.deadline.Load()))
		}
	}
}

func (n *Node) confirmHeld(log peers.Channel, ticket uint64, deadline time.Duration) {
	for _, held := range n.held {
		if log == peers.StrongLog {
			held.WantStrongConfirmation(ticket, deadline)
		} else {
			held.WantConfirmation(ticket, deadline)
		}
	}
}
