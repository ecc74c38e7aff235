// Package topology owns the shard map: which nodes exist, and which of them
// hold each shard. A map also carries the keys that sign tokens.
// Maps are numbered, and two with one number are the same.
package topology

import (
	"cmp"
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/prefixes"
	"github.com/quayside/tidemark/internal/model/slot"
)

// CopiesPerRegion is how many nodes of a region hold a shard, if it was founded with that many.
const CopiesPerRegion = 3

// MostNodes bounds a map's nodes, removed ones included.
const MostNodes = 4096

// NodeID is a node's index in Map.Nodes. It is never given to another.
type NodeID uint16

// Nobody stands for an unknown node.
const Nobody = NodeID(0xffff)

// State is what the operator wants of a node.
type State string

// A node that is not Active is given nothing to hold.
const (
	Active   State = ""
	Draining State = "draining"
	// Dismissed is Draining, and then to be Removed. It is used from version 6.
	Dismissed State = "dismissed"
	Removed   State = "removed"
)

// Drains reports whether a node is a member that is to hold nothing.
func (s State) Drains() bool { return s == Draining || s == Dismissed }

// Node describes one machine.
type Node struct {
	Name          string     `json:"name"`
	Region        hlc.Region `json:"region"`
	Rack          string     `json:"rack,omitempty"`
	ClientAddress string     `json:"client_address"`
	PeerAddress   string     `json:"peer_address"`
	State         State      `json:"state,omitempty"`
	// Dead means that the node's region has not heard from it for a long time.
	Dead bool `json:"dead,omitempty"`
}

// Usable reports whether the node should hold shards.
func (n Node) Usable() bool { return n.State == Active && !n.Dead }

// ShardID is a shard's index in Map.Shards.
type ShardID uint16

// Shard is a range of slots and the nodes that hold it.
type Shard struct {
	// Rosters lists the nodes that should hold it in each region, the preferred leader first.
	Rosters [hlc.Regions][]NodeID `json:"rosters"`
	// Leaving lists others that may still have a vote, or the only copy of a write.
	Leaving []NodeID `json:"leaving,omitempty"`
	// Since is the version of the map that last changed who these are.
	Since uint64 `json:"since,omitempty"`
}

// Map is the layout of a cluster. Only a Clone may be changed.
type Map struct {
	Version uint64 `json:"version,omitempty"`
	// Recoveries has the terms of the recoveries, of the log that agrees on the map, which may
	// have lost entries and which this map comes after. The latest is first, and the oldest are forgotten.
	Recoveries []uint64 `json:"recoveries,omitempty"`
	// Renumbered means that the map differs from the founding one only in its version.
	Renumbered bool                `json:"renumbered,omitempty"`
	Regions    [hlc.Regions]string `json:"regions"`
	// Home is where strong leaders prefer to be. The region between the other
	// two gives every client the shortest path to a majority.
	Home   hlc.Region `json:"home"`
	Nodes  []Node     `json:"nodes"`
	Shards []Shard    `json:"shards"`

	ShardReleases []ShardRelease `json:"releases,omitempty"`
	TokenKeys     TokenKeys      `json:"token_keys,omitzero"`
	Gate          Gate           `json:"gate,omitzero"`
	// Feed is the keys whose changes are recorded, in sorted order. Each regional leader passes it on to its log.
	Feed prefixes.Set `json:"feed,omitempty"`
}

// AsFounded reports whether nothing in the map has been changed since the cluster was founded.
func (m *Map) AsFounded() bool { return m.Version == 0 || m.Renumbered }

// Knows reports whether a map comes after the latest recovery that another does. If not, it is older, or of a history that was given up.
func (m *Map) Knows(other *Map) bool {
	return len(other.Recoveries) == 0 || slices.Contains(m.Recoveries, other.Recoveries[0])
}

// New spreads shards evenly over nodes. Every region needs at least one node.
// A shardCount of zero picks one to suit the cluster's size.
func New(regions [hlc.Regions]string, home hlc.Region, nodes []Node, shardCount int) *Map {
	m := &Map{Regions: regions, Home: home, Nodes: nodes}
	if shardCount == 0 {
		const shardsLedPerNode = 2
		shardCount = shardsLedPerNode * len(nodes) / hlc.Regions
	}
	m.Shards = make([]Shard, shardCount)
	for region := range hlc.Region(hlc.Regions) {
		// Holders are neighbours on a ring, so a node shares shards with few
		// others and two failures seldom meet in one shard.
		ring := m.ring(region)
		for index := range m.Shards {
			roster := make([]NodeID, min(CopiesPerRegion, len(ring)))
			for place := range roster {
				roster[place] = ring[(index+place)%len(ring)]
			}
			m.Shards[index].Rosters[region] = roster
		}
	}
	return m
}

// ring orders a region's nodes by taking one from each rack in turn.
func (m *Map) ring(region hlc.Region) []NodeID {
	ring, turn, taken := m.NodesIn(region), map[NodeID]int{}, map[string]int{}
	for _, id := range ring {
		turn[id] = taken[m.Nodes[id].Rack]
		taken[m.Nodes[id].Rack]++
	}
	slices.SortFunc(ring, func(a, b NodeID) int {
		return cmp.Or(cmp.Compare(turn[a], turn[b]), cmp.Compare(m.Nodes[a].Rack, m.Nodes[b].Rack))
	})
	return ring
}

// Clone returns a copy that shares nothing.
func (m *Map) Clone() *Map {
	cloned := *m
	cloned.Nodes, cloned.Shards = slices.Clone(m.Nodes), slices.Clone(m.Shards)
	cloned.ShardReleases = slices.Clone(m.ShardReleases)
	cloned.Feed = slices.Clone(m.Feed)
	cloned.Recoveries = slices.Clone(m.Recoveries)
	cloned.TokenKeys.Accepted = slices.Clone(m.TokenKeys.Accepted)
	for index := range cloned.Shards {
		shard := &cloned.Shards[index]
		shard.Leaving = slices.Clone(shard.Leaving)
		for region, roster := range shard.Rosters {
			shard.Rosters[region] = slices.Clone(roster)
		}
	}
	return &cloned
}

// WellFormed reports whether every number in a map refers to something in it.
func (m *Map) WellFormed() bool {
	if m == nil || m.Home >= hlc.Regions || len(m.Shards) == 0 || len(m.Nodes) > MostNodes || m.Gate.Active > m.Gate.Floor ||
		slices.ContainsFunc(m.Nodes, func(node Node) bool { return node.Region >= hlc.Regions }) {
		return false
	}
	for index, shard := range m.Shards {
		if slices.ContainsFunc(shard.Rosters[:], func(roster []NodeID) bool { return len(roster) == 0 }) ||
			int(slices.Max(m.Holders(ShardID(index)))) >= len(m.Nodes) {
			return false
		}
	}
	return true
}

// NodesIn lists a region's nodes, but for those removed.
func (m *Map) NodesIn(region hlc.Region) []NodeID {
	var ids []NodeID
	for id, node := range m.Nodes {
		if node.Region == region && node.State != Removed {
			ids = append(ids, NodeID(id))
		}
	}
	return ids
}

// Find returns the node with this name, or Nobody.
func (m *Map) Find(name string) NodeID {
	return NodeID(slices.IndexFunc(m.Nodes, func(node Node) bool { return node.Name == name }))
}

// Name returns a node's name, or "" for one that the map does not have.
func (m *Map) Name(id NodeID) string {
	if int(id) >= len(m.Nodes) {
		return ""
	}
	return m.Nodes[id].Name
}

// ShardOf returns the shard that holds key, among count of them.
func ShardOf(key []byte, count int) ShardID { return ShardID(slot.Of(key) * count / slot.Count) }

// ShardOf returns the shard that holds key.
func (m *Map) ShardOf(key []byte) ShardID { return ShardOf(key, len(m.Shards)) }

// Slots returns the first and last slot of a shard.
func (m *Map) Slots(shard ShardID) (first, last int) {
	start := func(shard int) int { return (shard*slot.Count + len(m.Shards) - 1) / len(m.Shards) }
	return start(int(shard)), start(int(shard)+1) - 1
}

// Holders lists a shard's nodes in every region: the home region's first, and those leaving last.
func (m *Map) Holders(shard ShardID) []NodeID { return m.Shards[shard].holders(m.Home) }

func (s *Shard) holders(home hlc.Region) []NodeID {
	others := home.Others()
	return slices.Concat(s.Rosters[home], s.Rosters[others[0]], s.Rosters[others[1]], s.Leaving)
}

// HoldersIn lists those of a shard's Holders that are in one region. The result must not be changed.
func (m *Map) HoldersIn(shard ShardID, region hlc.Region) []NodeID {
	holders := slices.Clip(m.Shards[shard].Rosters[region])
	for _, id := range m.Shards[shard].Leaving {
		if m.Nodes[id].Region == region {
			holders = append(holders, id)
		}
	}
	return holders
}

// Copies returns how many nodes of a node's region should hold each shard. It is fixed at founding.
func (m *Map) Copies(id NodeID) int { return len(m.Shards[0].Rosters[m.Nodes[id].Region]) }

// Holds reports whether a node is among a shard's Holders.
func (m *Map) Holds(id NodeID, shard ShardID) bool {
	return slices.Contains(m.HoldersIn(shard, m.Nodes[id].Region), id)
}

// Held lists the shards that a node holds.
func (m *Map) Held(id NodeID) (shards []ShardID) {
	for shard := range ShardID(len(m.Shards)) {
		if m.Holds(id, shard) {
			shards = append(shards, shard)
		}
	}
	return shards
}
