package node

import (
	"slices"

	"github.com/quayside/tidemark/internal/command"
	"github.com/quayside/tidemark/internal/hlc"
	"github.com/quayside/tidemark/internal/replica"
	"github.com/quayside/tidemark/internal/topology"
)

// A region that restarts with no other in reach cannot know that its disks did not go back. What
// is in this file lets tokens guard their holders meanwhile, and matters at no other time.

// admitProvisional prepares a past that names writes made after such a restart.
func (n *Node) admitProvisional(request *command.Request) {
	switch latest := request.Past.Vector[n.region]; {
	case request.Level != command.Eventual:
		request.Past = n.anchorAbroad(request.Past)
	case request.Past.ProvisionalIn(n.region) && n.Frontier.NoWriteAt(latest) && n.knowsEveryShard():
		request.Past.Firm = latest // or what this request adds would hide that the write is lost
	}
}

// anchorAbroad raises other regions' provisional entries to the present, which only their
// present histories can close. The local entry goes up too: the past is then complete only
// where a log has reached that time, and so no restart will take it for a lost write.
func (n *Node) anchorAbroad(past command.Past) command.Past {
	present := n.Clock.Now() + 1
	for _, origin := range n.region.Others() {
		if past.ProvisionalIn(origin) {
			past = past.Anchor(origin, present)
			past.Vector[n.region], past.Complete = max(past.Vector[n.region], present), 0
			n.Frontier.Want(origin, present)
			n.Frontier.Want(n.region, present)
		}
	}
	return past
}

// believes reports whether to take a token's word that the region has all of a past. One from before
// a rollback would have some shards show writes that others lack, and strand whoever read them.
func (n *Node) believes(past hlc.Vector) (witnessed bool) {
	for _, held := range n.held {
		// With every machine up, the region can count for itself, shards that are not here included.
		if held.Serving() && held.Unconfirmed() && (!held.Received(past) || n.hearsWholeRegion()) {
			return false
		}
		witnessed = witnessed || held.Serving()
	}
	return witnessed
}

func (n *Node) hearsWholeRegion() bool {
	return !slices.ContainsFunc(n.Peers.Neighbours(), func(id topology.NodeID) bool { return n.Peers.Near(id) && !n.Peers.Alive(id) })
}

// forgot reports whether a request must see a local write that is in no shard's history, as far as
// this node has heard. If it is right, all the region's disks went back. The request must wait either way.
func (n *Node) forgot(held *replica.Replica, request *command.Request) bool {
	if !held.Unconfirmed() || request.Level == command.Eventual {
		return false
	}
	return n.Frontier.NoFirmWriteAt(request.Past.FirmIn(n.region)) || n.Frontier.NoWriteAt(request.Past.Vector[n.region])
}

func (n *Node) knowsEveryShard() bool {
	return len(n.held) == len(n.replicas) && !slices.ContainsFunc(n.held, func(held *replica.Replica) bool { return !held.Current() })
}
