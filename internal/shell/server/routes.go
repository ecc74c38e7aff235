package server

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/slot"
	"github.com/quayside/tidemark/internal/model/topology"
)

// This file decides where cluster clients should send each key. Any node takes any key, so that is only advice.

// routes is this node's advice at one moment.
type routes struct {
	layout  *topology.Map
	nodes   []topology.NodeID // of this region
	serving []topology.NodeID // those of them that clients should use, of which there is at least one
	leaders []topology.NodeID // by shard; nil if they are not known, or do not matter
}

// routes may wait for the core.
func (s *Server) routes() routes {
	if elsewhere := s.config.Backend.Elsewhere(); len(elsewhere) > 0 {
		return s.routesTo(elsewhere)
	}
	view := s.config.Backend.RegionView()
	r := s.routesTo(nil)
	// Any holder can serve, so a node that leads every shard is not given every client.
	if !r.layout.SharesLeader(r.layout.Nodes[s.config.Self].Region) {
		r.leaders = view.Leaders
	}
	for _, id := range r.nodes {
		if !slices.Contains(view.Lost, id) {
			r.serving = append(r.serving, id)
		}
	}
	if len(r.serving) == 0 { // this node has just been removed, and has lost the rest
		r.serving = append(r.serving, s.config.Self)
	}
	return r
}

func (s *Server) routesTo(serving []topology.NodeID) routes {
	layout := s.config.Map()
	return routes{layout: layout, nodes: layout.NodesIn(layout.Nodes[s.config.Self].Region), serving: serving}
}

func (r routes) serves(id topology.NodeID) bool { return slices.Contains(r.serving, id) }

func (r routes) holders(shard topology.ShardID) []topology.NodeID {
	return r.layout.HoldersIn(shard, r.layout.Nodes[r.serving[0]].Region)
}

// primary returns the node to send a shard's keys to. Clients need one for every shard, even
// if it has no leader. If no holder serves, another node at least refuses at once.
func (r routes) primary(shard topology.ShardID) topology.NodeID {
	if r.leaders != nil && r.serves(r.leaders[shard]) {
		return r.leaders[shard]
	}
	holders := r.holders(shard)
	if r.serves(holders[0]) {
		return holders[0]
	}
	heirs := slices.DeleteFunc(slices.Sorted(slices.Values(holders)), func(id topology.NodeID) bool { return !r.serves(id) })
	if len(heirs) == 0 {
		return r.serving[int(shard)%len(r.serving)]
	}
	// A node's shards mostly have the same roster, so the next holder would otherwise get all of its clients.
	turn := 0
	for earlier := range shard {
		if r.holders(earlier)[0] == holders[0] {
			turn++
		}
	}
	return heirs[(len(heirs)-1+turn)%len(heirs)] // the last first, as the least likely to lead
}

// ranked returns a shard's primary and then its other holders, with those that do not serve last.
func (r routes) ranked(shard topology.ShardID) []topology.NodeID {
	ranked := []topology.NodeID{r.primary(shard)}
	for _, serving := range [...]bool{true, false} {
		for _, id := range r.holders(shard) {
			if id != ranked[0] && r.serves(id) == serving {
				ranked = append(ranked, id)
			}
		}
	}
	return ranked
}

// insteadOf returns the nodes to name in a MOVED that replaces an error, or nil if the error stands. No other reply
// makes every cluster client look for new routes.
//
// Clients send the command again by themselves, so only an error that means "not applied" may be replaced.
func (s *Server) insteadOf(c *call) []topology.NodeID {
	err := c.response.Error
	if err.Class != command.NoQuorum && err.Class != command.Behind && err.Class != command.Overloaded {
		return nil
	}
	if elsewhere := s.config.Backend.Elsewhere(); len(elsewhere) > 0 {
		return elsewhere
	}
	// A slow node still serves, so a client that may have no other is left in peace.
	if c.followsMoved && s.config.Quicker != nil {
		return s.config.Quicker()
	}
	return nil
}

// redirect returns the MOVED that sends a request to one of some nodes.
func (s *Server) redirect(request *command.Request, elsewhere []topology.NodeID) *command.Error {
	key := request.Key
	if request.Several {
		key = request.Arguments[0]
	}
	return s.routesTo(elsewhere).redirect(command.Moved, key)
}

func (r routes) redirect(class command.Class, key []byte) *command.Error {
	target := r.endpoint(r.primary(r.layout.ShardOf(key)))
	return command.Errorf(class, "%d %s:%d", slot.Of(key), target.host, target.port)
}
