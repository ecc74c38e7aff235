package node

import (
	"fmt"
	"slices"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/topology"
)

// leftover is what the stores still hold of a shard that the map does not give this node.
type leftover struct {
	shard topology.ShardID
	logs  []*consensus.Leftover // by channel; none while the last writes of its replica are under way
}

func (s *leftover) open(host *consensus.Host, former [2]*consensus.Group) error {
	for channel, member := range former {
		log, err := consensus.OpenLeftover(host, peers.Address{Channel: peers.Channel(channel), Shard: s.shard}, member)
		if err != nil {
			return fmt.Errorf("shard %d: %w", s.shard, err)
		}
		s.logs = append(s.logs, log)
	}
	return nil
}

// findLeftovers is for the start. A shard may have moved away while the node was down, or a crash may have interrupted its erasure.
func (n *Node) findLeftovers() error {
	for shard := range n.shards {
		if !n.Cluster.Holds(n.self, shard) && n.Stores(shard) {
			found := &leftover{shard: shard}
			if err := found.open(n.Host.Host, [2]*consensus.Group{}); err != nil {
				return err
			}
			n.leftovers = append(n.leftovers, found)
		}
	}
	return nil
}

func (n *Node) keepAsLeftover(shard topology.ShardID, closed *replica.Replica, done func()) {
	kept := &leftover{shard: shard}
	n.leftovers = append(n.leftovers, kept)
	n.AfterWrites(func() {
		if err := kept.open(n.Host.Host, closed.Logs()); err != nil {
			panic(fmt.Sprintf("node: what this process has just written is in another format: %v", err))
		}
		done()
	})
}

func (n *Node) leftoverOf(shard topology.ShardID) *leftover {
	if index := slices.IndexFunc(n.leftovers, func(kept *leftover) bool { return kept.shard == shard }); index >= 0 {
		return n.leftovers[index]
	}
	return nil
}

// CopyOf says what this node has of a log, for one whose map has removed it. It is for the shard's lane.
func (n *Node) CopyOf(log peers.Address) recovery.Copy {
	switch kept := n.leftoverOf(log.Shard); {
	case log.Channel > peers.StrongLog || int(log.Shard) >= len(n.shared.replicas):
	case n.Replica(log.Shard) != nil:
		return n.Replica(log.Shard).Logs()[log.Channel].Copy()
	case kept != nil && len(kept.logs) > 0:
		return kept.logs[log.Channel].Copy()
	}
	return recovery.Copy{}
}

// dropLeftover leaves the stores as they are.
func (n *Node) dropLeftover(shard topology.ShardID) {
	if dropped := n.leftoverOf(shard); dropped != nil {
		for _, log := range dropped.logs {
			log.Close()
		}
		n.leftovers = slices.DeleteFunc(n.leftovers, func(kept *leftover) bool { return kept == dropped })
	}
}

// tickLeftovers erases a shard once the leaders of both its logs have let it go. No map can bring it back in the middle of that.
func (n *Node) tickLeftovers() {
	for _, kept := range slices.Clone(n.leftovers) {
		if len(kept.logs) == 0 {
			continue
		}
		regional, strong := kept.logs[peers.RegionalLog], kept.logs[peers.StrongLog]
		regional.Tick(n.roster(kept.shard))
		strong.Tick(n.Cluster.Holders(kept.shard))
		if regional.Dismissed() && strong.Dismissed() && regional.Erasable() && strong.Erasable() {
			n.shared.directory.BetweenMaps(func(done func()) {
				n.dropLeftover(kept.shard)
				n.Counters["replicas erased"]++
				n.Erase(kept.shard, done)
			})
		}
	}
}

// receiveWithoutReplica takes a message for a shard that this node does not hold.
func (n *Node) receiveWithoutReplica(from topology.NodeID, address peers.Address, body []byte) error {
	switch kept := n.leftoverOf(address.Shard); {
	case address.Channel > peers.StrongLog: // the sender has another map
	case kept != nil && len(kept.logs) > 0:
		return kept.logs[address.Channel].Receive(from, body)
	default:
		n.ReceiveAsOutsider(from, address, body, kept != nil)
	}
	return nil
}
