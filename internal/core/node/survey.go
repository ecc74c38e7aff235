package node

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
)

// A survey does without a shard that has stopped (server/survey.go). One that merely works out of this node's hearing
// may have shown more than any other, so silence counts only where it is everybody's.

// errLastHolder passes between nodes, and is known by its text.
var errLastHolder = command.Errorf(command.NoQuorum, "only one replica of this key in the region is left; retry, or run tidemark status")

// serveSurvey gives command.ErrShardStopped only if no holder of the shard may be working unheard.
func (n *Node) serveSurvey(request *command.Request, done func(command.Response)) {
	shard := n.Cluster.ShardOf(request.Key)
	n.serveSince(n.Clock.Elapsed(), request, func(response command.Response) {
		if refusal := response.Error; refusal == command.ErrShardStopped || refusal != nil && refusal.Message == errLastHolder.Message {
			response.Error = command.ErrShardStopped
			if slices.ContainsFunc(n.roster(shard), n.mayWorkUnheard) {
				response.Error = errNoReplica
			}
		}
		done(response)
	})
}

func (n *Node) mayWorkUnheard(id topology.NodeID) bool {
	return !n.hears(id) && !n.Peers.GoneForAll(id)
}

// isLastHolder reports whether this node's replica has lacked a majority for well over a failover.
// One that led goes on being named as the leader, so no breaker opens for it.
func (n *Node) isLastHolder(shard topology.ShardID) bool {
	held, roster := n.member(shard), n.roster(shard)
	lately := func(id topology.NodeID) bool {
		return id != n.self && (n.hears(id) || n.Peers.WaitedFor(id) < 2*failoverTime)
	}
	return held != nil && !held.IsLoneVoter() && len(roster) > 1 && !slices.ContainsFunc(roster, lately)
}
