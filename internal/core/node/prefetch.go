package node

import (
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/storage/arena"
)

// Hint says that TryRead will soon be asked for a key of a shard. Any goroutine may call it at any time.
func (n *Node) Hint(shard topology.ShardID, key []byte) arena.Hint {
	held := n.Replica(shard)
	if held == nil {
		return arena.Hint{}
	}
	return held.Regional().Hint(key)
}
