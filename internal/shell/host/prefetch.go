package host

import (
	"github.com/quayside/tidemark/internal/shell/server"
	"github.com/quayside/tidemark/internal/storage/arena"
)

// Prefetch implements server.Backend. A key takes two trips to memory, and all the keys make each trip together.
func (h *host) Prefetch(keys [][]byte) {
	layout := h.layout.Load()
	hints := make([]arena.Hint, 0, server.KeysPrefetched)
	for _, key := range keys {
		shard := layout.ShardOf(key)
		hints = append(hints, h.core.Hint(shard, key))
	}
	for _, hint := range hints {
		hint.Follow()
	}
}
