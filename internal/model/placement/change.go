package placement

import (
	"errors"
	"fmt"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
)

// Change edits a copy of the map, or says why it may not. Making one twice does no harm.
type Change func(*topology.Map) error

// Add brings in a node, or takes back one that is draining or removed.
func Add(added topology.Node) Change {
	return func(layout *topology.Map) error {
		if added.Region >= hlc.Regions || added.Name == "" || !added.Usable() {
			return errors.New("the node's description is incomplete")
		}
		for _, other := range layout.Nodes {
			if other.Name != added.Name && other.State != topology.Removed && (other.PeerAddress == added.PeerAddress || other.ClientAddress == added.ClientAddress) {
				return fmt.Errorf("%s has an address that is %s's; remove that node first, or use other ports", added.Name, other.Name)
			}
		}
		switch id := layout.Find(added.Name); {
		case id == topology.Nobody && len(layout.Nodes) == topology.MostNodes:
			return fmt.Errorf("the cluster has had %d nodes, which is the limit; use a removed node's name", topology.MostNodes)
		case id == topology.Nobody:
			layout.Nodes = append(layout.Nodes, added)
		case layout.Nodes[id].Region != added.Region:
			return fmt.Errorf("the name %s belongs to region %s; choose another", added.Name, layout.Regions[layout.Nodes[id].Region])
		default:
			layout.Nodes[id] = added
		}
		return nil
	}
}

// Drain has a node's replicas moved to others. One that was dismissed then stays a member.
func Drain(name string) Change {
	return onNode(name, func(layout *topology.Map, id topology.NodeID) error {
		node, others := &layout.Nodes[id], 0
		for _, other := range layout.NodesIn(node.Region) {
			if other != id && layout.Nodes[other].Usable() {
				others++
			}
		}
		switch {
		case node.State == topology.Removed:
		case node.State.Drains():
			node.State = topology.Draining
		case len(layout.Shards[0].Rosters[node.Region]) < topology.CopiesPerRegion:
			return fmt.Errorf("%s was founded with fewer than %d nodes, so its shards cannot move; restore a backup into a larger cluster", layout.Regions[node.Region], topology.CopiesPerRegion)
		case others < topology.CopiesPerRegion:
			return fmt.Errorf("without %s its region would have %d usable nodes, and needs %d; add one first", name, others, topology.CopiesPerRegion)
		default:
			node.State = topology.Draining
		}
		return nil
	})
}

// Dismiss is Drain, after which the cluster removes the node by itself.
func Dismiss(name string) Change {
	return onNode(name, func(layout *topology.Map, id topology.NodeID) error {
		if layout.Gate.Active < version.Sixth {
			return errors.New("a removal cannot be left to the cluster until version 6 is active")
		}
		err := Drain(name)(layout)
		if node := &layout.Nodes[id]; node.State.Drains() {
			node.State = topology.Dismissed
		}
		return err
	})
}

// Remove takes out a node that has been drained.
func Remove(name string) Change {
	return onNode(name, func(layout *topology.Map, id topology.NodeID) error {
		if layout.Nodes[id].State == topology.Active || len(layout.Held(id)) > 0 {
			return fmt.Errorf("%s has not been drained", name)
		}
		layout.Nodes[id].State, layout.Nodes[id].Dead = topology.Removed, false
		return nil
	})
}

func onNode(name string, change func(*topology.Map, topology.NodeID) error) Change {
	return func(layout *topology.Map) error {
		if id := layout.Find(name); id != topology.Nobody {
			return change(layout, id)
		}
		return fmt.Errorf("there is no node called %.64q", name)
	}
}
