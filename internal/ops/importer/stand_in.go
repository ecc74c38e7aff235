package importer

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

// standInTime is how long a stand-in is kept. To go back to a node that still lags costs one timeout.
const standInTime = 30 * time.Second

// standIn takes a region's reads away from a node that refuses them. The routes go on naming one that lags,
// but any node can read any key. A nil standIn never names one.
type standIn struct {
	nodes *redis.ClusterClient

	mutex sync.Mutex
	node  *redis.Client
	until time.Time
	turn  int
}

// current returns the node that takes all reads, or nil if they follow the routes.
func (s *standIn) current() *redis.Client {
	if s == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Now().After(s.until) {
		s.node = nil
	}
	return s.node
}

// replace moves on to the next node, unless another read has already given up on what current gave this one.
func (s *standIn) replace(ctx context.Context, failed *redis.Client) {
	if s == nil {
		return
	}
	var all []*redis.Client
	_ = s.nodes.ForEachShard(ctx, func(_ context.Context, node *redis.Client) error { // with no routes, there is nobody to try
		s.mutex.Lock()
		defer s.mutex.Unlock()
		all = append(all, node)
		return nil
	})
	slices.SortFunc(all, func(a, b *redis.Client) int { return cmp.Compare(a.Options().Addr, b.Options().Addr) })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.node == failed && len(all) > 0 {
		s.turn++
		s.node, s.until = all[s.turn%len(all)], time.Now().Add(standInTime)
	}
}
