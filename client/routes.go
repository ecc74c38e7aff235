package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sort"
	"time"

	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/slot"
)

// Routes are refreshed this often when all is well, and no faster than this when it is not.
const refreshInterval, leastRefreshInterval = 2 * time.Second, 100 * time.Millisecond

// refreshTimeout is how long some nodes are asked for routes, before others are. It allows for a node that is silent.
const refreshTimeout = silenceLimit + dialTimeout

// routes says which nodes of the region hold each slot. It is not changed once
// built. Stale routes cost time but never correctness, since any node takes any key.
type routes struct {
	shards []shard // in slot order
	nodes  []*node
}

type shard struct {
	lastSlot int
	holders  []*node // the leader first
}

// seedRoutes is good only for asking for the real ones.
func seedRoutes(addresses []string) *routes {
	seeds := new(routes)
	for _, address := range addresses {
		seeds.nodes = append(seeds.nodes, &node{address: address})
	}
	return seeds
}

// candidates lists the nodes that could take a request, best first.
func (r *routes) candidates(request *request) []*node {
	if request.level == "" {
		nodes := cmp.Or(request.among, r).nodes
		start := rand.N(len(nodes))
		return slices.Concat(nodes[start:], nodes[:start])
	}
	return r.shardOf(request.key()).holders
}

func (r *routes) shardOf(key string) *shard {
	wanted := slot.Of([]byte(key))
	return &r.shards[sort.Search(len(r.shards)-1, func(index int) bool { return r.shards[index].lastSlot >= wanted })]
}

// next builds routes from a reply to CLUSTER SHARDS, keeping what is known of each node.
func (r *routes) next(reply resp.Value, seeds *routes) (*routes, error) {
	next := new(routes)
	for _, entry := range reply.Elements {
		holders := valueNamed(entry, "nodes").Elements
		if len(holders) == 0 {
			break
		}
		s := shard{lastSlot: int(element(valueNamed(entry, "slots"), 1).Integer)}
		for _, holder := range holders {
			host := string(valueNamed(holder, "endpoint").Bytes)
			address := net.JoinHostPort(host, decimal(valueNamed(holder, "port").Integer))
			n := next.find(address)
			if n == nil {
				n = cmp.Or(r.find(address), seeds.find(address), &node{address: address})
				next.nodes = append(next.nodes, n)
			}
			s.holders = append(s.holders, n)
		}
		next.shards = append(next.shards, s)
	}
	if len(next.shards) == 0 || len(next.shards) != len(reply.Elements) {
		return nil, ErrInvalid.saying("the node's reply to CLUSTER SHARDS is malformed")
	}
	return next, nil
}

// valueNamed looks in an array of names and values. It returns the zero Value for a name that is not there.
func valueNamed(pairs resp.Value, name string) resp.Value {
	for index := 0; index < len(pairs.Elements); index += 2 {
		if string(pairs.Elements[index].Bytes) == name {
			return element(pairs, index+1)
		}
	}
	return resp.Value{}
}

func (r *routes) find(address string) *node {
	if index := slices.IndexFunc(r.nodes, func(n *node) bool { return n.address == address }); index >= 0 {
		return r.nodes[index]
	}
	return nil
}

// refresh replaces the routes with those that one of some nodes gives.
func (c *Client) refresh(ctx context.Context, among *routes) error {
	reply, err := c.execute(ctx, request{among: among, words: []string{"CLUSTER", "SHARDS"}})
	if err != nil {
		return err
	}
	next, err := c.routes.Load().next(reply, c.seeds)
	if err == nil {
		c.routes.Store(next)
	}
	return err
}

// suspectRoutes asks for an early refresh, as trouble often means that a leader is changing.
func (c *Client) suspectRoutes() {
	select {
	case c.stale <- struct{}{}:
	default:
	}
}

func (c *Client) keepRoutesFresh() {
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-c.stale:
		case <-time.After(refreshInterval):
		}
		// The seeds come second, since one may be a machine that has left, and has old routes.
		// If both fail, the old routes are the best that there is.
		for _, among := range []*routes{c.routes.Load(), c.seeds} {
			ctx, cancel := context.WithTimeout(c.ctx, refreshTimeout)
			err := c.refresh(ctx, among)
			if cancel(); err == nil {
				break
			}
		}
		select {
		case <-c.ctx.Done():
		case <-time.After(leastRefreshInterval):
		}
	}
}
