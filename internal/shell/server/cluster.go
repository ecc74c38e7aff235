package server

import (
	"crypto/sha1"
	"fmt"
	"net"
	"slices"
	"strconv"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/slot"
	"github.com/quayside/tidemark/internal/model/topology"
)

// cluster shows this node's region as if it were a Redis Cluster, with each
// shard's regional leader as its primary. It is only advice: any node takes
// any key, so no client is ever redirected.
func (c *connection) cluster(arguments [][]byte) ([]byte, *command.Error) {
	config := &c.server.config
	switch subcommand, count := keyword(arguments[0]), len(arguments); {
	case subcommand == "SLOTS" && count == 1:
		return c.clusterSlots(), nil
	case subcommand == "SHARDS" && count == 1:
		return c.clusterShards(), nil
	case subcommand == "KEYSLOT" && count == 2:
		return resp.AppendInteger(nil, int64(slot.Of(arguments[1]))), nil
	case subcommand == "MYID" && count == 1:
		return resp.AppendBulkString(nil, c.endpoint(config.Self).id), nil
	case subcommand == "INFO" && count == 1:
		nodes := len(config.Map().NodesIn(config.Map().Nodes[config.Self].Region))
		return resp.AppendBulk(nil, fmt.Appendf(nil,
			"cluster_state:ok\r\ncluster_slots_assigned:%d\r\ncluster_known_nodes:%d\r\n", slot.Count, nodes)), nil
	}
	return nil, unknownSubcommand("CLUSTER", arguments[0], "SLOTS, SHARDS, KEYSLOT, MYID and INFO")
}

// endpoint is a node as Redis Cluster describes one.
type endpoint struct {
	id, host string
	port     int64
}

func (c *connection) endpoint(id topology.NodeID) endpoint {
	node := c.server.config.Map().Nodes[id]
	host, portText, _ := net.SplitHostPort(node.ClientAddress)
	port, _ := strconv.ParseInt(portText, 10, 64)
	// Clients expect an id of forty hexadecimal digits.
	return endpoint{fmt.Sprintf("%x", sha1.Sum([]byte(node.Name))), host, port}
}

// holders lists a shard's nodes in this region, the leader first if it is known.
func (c *connection) holders(shard topology.ShardID) []endpoint {
	config := &c.server.config
	roster := config.Map().HoldersIn(shard, config.Map().Nodes[config.Self].Region)
	leader := config.Backend.Locate(shard).RegionalLeader
	var holders []endpoint
	for _, id := range roster {
		place := len(holders)
		if config.Map().Name(id) == leader {
			place = 0
		}
		holders = slices.Insert(holders, place, c.endpoint(id))
	}
	return holders
}

func (c *connection) appendSlotRange(dst []byte, shard topology.ShardID) []byte {
	first, last := c.server.config.Map().Slots(shard)
	return resp.AppendInteger(resp.AppendInteger(dst, int64(first)), int64(last))
}

func (c *connection) clusterSlots() []byte {
	count := len(c.server.config.Map().Shards)
	reply := resp.AppendArray(nil, count)
	for shard := range topology.ShardID(count) {
		holders := c.holders(shard)
		reply = c.appendSlotRange(resp.AppendArray(reply, 2+len(holders)), shard)
		for _, holder := range holders {
			reply = appendStrings(resp.AppendArray(reply, 3), holder.host)
			reply = appendStrings(resp.AppendInteger(reply, holder.port), holder.id)
		}
	}
	return reply
}

func (c *connection) clusterShards() []byte {
	count := len(c.server.config.Map().Shards)
	reply := resp.AppendArray(nil, count)
	for shard := range topology.ShardID(count) {
		holders := c.holders(shard)
		reply = appendStrings(c.appendMap(reply, 2), "slots")
		reply = c.appendSlotRange(resp.AppendArray(reply, 2), shard)
		reply = resp.AppendArray(appendStrings(reply, "nodes"), len(holders))
		role := "master"
		for _, holder := range holders {
			reply = appendStrings(c.appendMap(reply, 7), "id", holder.id, "endpoint", holder.host, "ip", holder.host)
			reply = resp.AppendInteger(appendStrings(reply, "port"), holder.port)
			reply = resp.AppendInteger(appendStrings(reply, "replication-offset"), 0)
			reply = appendStrings(reply, "role", role, "health", "online")
			role = "replica"
		}
	}
	return reply
}
