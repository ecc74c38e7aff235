package server

import (
	"crypto/sha1"
	"fmt"
	"net"
	"strconv"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/slot"
	"github.com/quayside/tidemark/internal/model/topology"
)

// cluster shows this node's region as if it were a Redis Cluster, with the primaries that routes.go chooses.
func (c *connection) cluster(arguments [][]byte) ([]byte, *command.Error) {
	s := c.server
	switch subcommand, count := keyword(arguments[0]), len(arguments); {
	case subcommand == "SLOTS" && count == 1:
		if refusal := c.checkLevelTravels(); refusal != nil {
			return nil, refusal
		}
		return clusterSlots(c.routesToTell()), nil
	case subcommand == "SHARDS" && count == 1:
		return c.clusterShards(s.routes()), nil
	case subcommand == "NODES" && count == 1:
		r := s.routes()
		c.listing = listing{routes: &r, command: c.commands}
		return resp.AppendBulk(nil, clusterNodes(r, s.config.Self)), nil
	case subcommand == "INFO" && count == 1:
		return resp.AppendBulk(nil, clusterInfo(s.routes(), s.config.Self)), nil
	case subcommand == "KEYSLOT" && count == 2:
		return resp.AppendInteger(nil, int64(slot.Of(arguments[1]))), nil
	case subcommand == "MYID" && count == 1:
		return resp.AppendBulkString(nil, clusterID(s.config.Map().Name(s.config.Self))), nil
	}
	return nil, unknownSubcommand("CLUSTER", arguments[0], "SLOTS, SHARDS, NODES, KEYSLOT, MYID and INFO")
}

// readOnly changes nothing in how requests are served. But only cluster clients send it, and they can follow MOVED.
func (c *connection) readOnly([][]byte) ([]byte, *command.Error) {
	c.followsMoved = true
	return replyOK, nil
}

// endpoint is a node as Redis Cluster describes one. It never puts an IPv6 host in brackets.
type endpoint struct {
	id, host string
	port     int64
}

func (r routes) endpoint(id topology.NodeID) endpoint {
	node := r.layout.Nodes[id]
	host, portText, _ := net.SplitHostPort(node.ClientAddress)
	port, _ := strconv.ParseInt(portText, 10, 64)
	return endpoint{clusterID(node.Name), host, port}
}

// clusterID returns the forty hexadecimal digits that clients expect.
func clusterID(name string) string { return fmt.Sprintf("%x", sha1.Sum([]byte(name))) }

func (r routes) appendSlotRange(dst []byte, shard topology.ShardID) []byte {
	first, last := r.layout.Slots(shard)
	return resp.AppendInteger(resp.AppendInteger(dst, int64(first)), int64(last))
}

// clusterSlots lists no replicas. Each is the primary of other shards, which in Redis no replica
// is, and clients of this reply keep one role for each node. node-redis fails on seeing both.
func clusterSlots(r routes) []byte {
	count := len(r.layout.Shards)
	reply := resp.AppendArray(nil, count)
	for shard := range topology.ShardID(count) {
		primary := r.endpoint(r.primary(shard))
		reply = r.appendSlotRange(resp.AppendArray(reply, 3), shard)
		reply = appendStrings(resp.AppendArray(reply, 3), primary.host)
		reply = appendStrings(resp.AppendInteger(reply, primary.port), primary.id)
	}
	return reply
}

func (c *connection) clusterShards(r routes) []byte {
	count := len(r.layout.Shards)
	reply := resp.AppendArray(nil, count)
	for shard := range topology.ShardID(count) {
		ranked := r.ranked(shard)
		reply = appendStrings(c.appendMap(reply, 2), "slots")
		reply = r.appendSlotRange(resp.AppendArray(reply, 2), shard)
		reply = resp.AppendArray(appendStrings(reply, "nodes"), len(ranked))
		role := "master"
		for _, id := range ranked {
			node := r.endpoint(id)
			health := "online"
			if !r.serves(id) {
				health = "fail"
			}
			reply = appendStrings(c.appendMap(reply, 7), "id", node.id, "endpoint", node.host, "ip", node.host)
			reply = resp.AppendInteger(appendStrings(reply, "port"), node.port)
			reply = resp.AppendInteger(appendStrings(reply, "replication-offset"), 0)
			reply = appendStrings(reply, "role", role, "health", health)
			role = "replica"
		}
	}
	return reply
}

// slotsByPrimary returns the ranges of each node that has any, as CLUSTER NODES writes them.
func (r routes) slotsByPrimary() map[topology.NodeID][]byte {
	ranges := make(map[topology.NodeID][]byte)
	for shard := range topology.ShardID(len(r.layout.Shards)) {
		first, last := r.layout.Slots(shard)
		primary := r.primary(shard)
		ranges[primary] = fmt.Appendf(ranges[primary], " %d-%d", first, last)
	}
	return ranges
}

// clusterNodes gives every node as a primary, of no slots if need be. There is no cluster bus, so its port is zero.
func clusterNodes(r routes, self topology.NodeID) (text []byte) {
	ranges := r.slotsByPrimary()
	for _, id := range r.nodes {
		flags := "master"
		link := "connected"
		if id == self {
			flags = "myself,master"
		}
		if !r.serves(id) {
			flags += ",fail"
			link = "disconnected"
		}
		node := r.endpoint(id)
		text = fmt.Appendf(text, "%s %s:%d@0 %s - 0 0 %d %s%s\n",
			node.id, node.host, node.port, flags, id, link, ranges[id])
	}
	return text
}

func clusterInfo(r routes, self topology.NodeID) []byte {
	state := "ok"
	if !r.serves(self) {
		state = "fail"
	}
	return fmt.Appendf(nil,
		"cluster_state:%s\r\ncluster_slots_assigned:%d\r\ncluster_known_nodes:%d\r\ncluster_size:%d\r\n",
		state, slot.Count, len(r.nodes), len(r.slotsByPrimary()))
}
