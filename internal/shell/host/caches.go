package host

import (
	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/storage/disk/pebblestore"
)

const (
	// fixedBytes is what a busy node needs besides its caches: Go's heap, its stores' buffers, and its program.
	fixedBytes = 1 << 30
	// leastCacheBytes is the least that either cache is given, however short memory is.
	leastCacheBytes = 32 << 20
)

// cacheBudget is the memory for whole keys, and for the state store's blocks, indexes and filters.
// Each cache takes its memory only as it fills.
type cacheBudget struct{ keyBytes, blockBytes int }

// shareMemory gives keys two fifths of the spare memory, unless keyBytes says otherwise, and blocks half as much.
// The rest is for bursts, and the kernel uses it for the store's files meanwhile.
func shareMemory(memoryBytes, keyBytes int) cacheBudget {
	spareBytes := memoryBytes - fixedBytes
	if keyBytes == 0 {
		keyBytes = max(leastCacheBytes, spareBytes/5*2)
	}
	return cacheBudget{keyBytes, max(leastCacheBytes, min(keyBytes, spareBytes-keyBytes)/2)}
}

// shareLocalMemory is for one of a local cluster's nodes, which share a machine with each other and with their user.
// Each has the usual caches. On a large machine its keys have more: what they would on its part of half the memory.
func shareLocalMemory(memoryBytes, nodes int) cacheBudget {
	alone := shareMemory(memoryBytes, 0)
	part := shareMemory(memoryBytes/2/nodes, 0)
	return cacheBudget{
		keyBytes:   max(part.keyBytes, min(alone.keyBytes, node.DefaultLimits().CacheBytes)),
		blockBytes: min(alone.blockBytes, pebblestore.DefaultCacheBytes),
	}
}

// usableMemory returns the machine's memory, or the limit of the process's container if that is less.
func usableMemory(machine, container memlimit.Provider) (int, error) {
	total, err := machine()
	limit, noLimit := container()
	if noLimit == nil && (err != nil || limit < total) {
		return int(limit), nil
	}
	return int(total), err
}

func (h *host) budgetCaches() {
	memoryBytes, err := usableMemory(memlimit.FromSystem, memlimit.FromCgroup)
	if err != nil {
		h.Logger.Warn("cannot tell how much memory there is, so the caches are small; set cache_mib", "error", err)
	}
	h.caches = shareMemory(memoryBytes, h.Config.CacheMiB<<20)
	if h.Identity != nil && h.Config.CacheMiB == 0 {
		h.caches = shareLocalMemory(memoryBytes, len(h.Identity.Map.Nodes))
	}
	h.Logger.Info("sized the caches",
		"memory_mib", memoryBytes>>20, "keys_mib", h.caches.keyBytes>>20, "blocks_mib", h.caches.blockBytes>>20)
}
