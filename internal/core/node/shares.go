package node

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/core/throttle"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
)

// A node has one limit on the weight of its requests in progress. Requests that cannot finish close no throttle, since
// that goes by answers. So that they cannot shut the node, each shard, level and user may hold only so many times what
// is still free. Whatever some of them hold, there is then room for the next.
const (
	// Each log of a shard gets a third of the limit, since it is the likeliest to stop.
	freePerShardWeight = 2
	// Strong requests get two thirds, and a weaker level or a user seven eighths.
	strongPerFreeWeight, usualPerFreeWeight = 2, 7
)

// shares is what a lane's requests in progress weigh.
type shares struct {
	byShard []shardShare
	byLevel [command.Strong + 1]int
	byUser  throttle.Tally
	// awaitingTokens is the weight of those that wait for the frontier.
	awaitingTokens int
	// patient has the calls with long timeouts whose callers may leave, and some that have been answered.
	patient  []*replica.Call
	lookedAt time.Duration
}

// shardShare counts a shard's two logs apart, since either may stop while the other works.
type shardShare struct{ weaker, strong int }

func (s *shardShare) at(level command.Level) *int {
	if level == command.Strong {
		return &s.strong
	}
	return &s.weaker
}

func newShares(shards int) shares {
	return shares{byShard: make([]shardShare, shards), byUser: throttle.Tally{}}
}

func (s *shares) add(shard topology.ShardID, request *command.Request, weight int) {
	*s.byShard[shard].at(request.Level) += weight
	s.byLevel[request.Level] += weight
	s.byUser.Add(request.User, weight)
}

// hasRoomFor reports whether the node may take on one more request. Each lane answers for its part of a level's or a user's share.
func (n *Node) hasRoomFor(shard topology.ShardID, request *command.Request) bool {
	free, lanes := n.limits.Requests-n.load()-weight(request), len(n.Lanes())
	perFree := usualPerFreeWeight
	if request.Level == command.Strong {
		perFree = strongPerFreeWeight
	}
	switch s := &n.shares; {
	case n.load() == 0:
		return true
	case free < 0, s.byLevel[request.Level]*lanes > perFree*free, s.byUser[request.User]*lanes > usualPerFreeWeight*free:
		return false
	}
	return len(n.shares.byShard) == 1 || *n.shares.byShard[shard].at(request.Level)*freePerShardWeight <= free
}

// mayAwaitToken gives the calls that wait for the frontier half of what the others leave, and counts one more if that allows it.
// In a cut, tokens from the far side must leave room for the clients who stayed. The count ends with the wait.
// Until then a call takes nothing from its shard's share, which is smaller, and which those clients need.
func (n *Node) mayAwaitToken(c *replica.Call) (endWait func(), allowed bool) {
	s, counted := &n.shares, weight(c.Request)
	if (s.awaitingTokens+counted)*len(n.Lanes()) > n.limits.Requests-n.load() {
		return nil, false
	}
	ofShard := s.byShard[n.Cluster.ShardOf(c.Key)].at(c.Level)
	s.awaitingTokens += counted
	*ofShard -= counted
	endWait = func() {
		s.awaitingTokens -= counted
		*ofShard += counted
		counted = 0
	}
	done := c.Done
	c.Done = func(response command.Response) {
		endWait()
		done(response)
	}
	return endWait, true
}

// tickAbandoned takes a long timeout away from a call whose client has hung up. It keeps the usual one, since a client
// that has closed only its sending half looks the same, and a write that was sent just before a hang-up is meant to run.
func (n *Node) tickAbandoned() {
	const every = 100 * time.Millisecond
	s, now := &n.shares, n.Clock.Elapsed()
	if len(s.patient) == 0 || now-s.lookedAt < every {
		return
	}
	s.lookedAt = now
	s.patient = slices.DeleteFunc(s.patient, func(c *replica.Call) bool {
		if c.Answered || now-c.BeganAt < throttle.UsualTimeout || !c.Abandoned() {
			return c.Answered
		}
		n.Counters["requests ended for want of a caller"]++
		c.Deadline = min(c.Deadline, now)
		return true
	})
}
