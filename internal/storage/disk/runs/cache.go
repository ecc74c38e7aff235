package runs

import (
	"math/bits"
	"sync"
)

// mostCachedBlockBytes takes in any block that has no large row.
const mostCachedBlockBytes = 8 << 10

// blockCache keeps the content of blocks that were lately read. The core has its own cache of keys, so this one is for
// what comes back to the same block: a wide collection, or a scan that goes in short steps.
//
// Each block has one slot that it may be in. Content is copied both ways, so a miss makes no garbage.
type blockCache []cachedBlock

type cachedBlock struct {
	mutex   sync.Mutex
	file    uint64
	block   int
	content []byte
}

func newBlockCache(bytes int) blockCache { return make(blockCache, max(1, bytes/mostCachedBlockBytes)) }

func (c blockCache) slot(file uint64, block int) *cachedBlock {
	const goldenRatio = 0x9e3779b97f4a7c15
	number, _ := bits.Mul64(file+uint64(block)*goldenRatio, uint64(len(c)))
	return &c[number]
}

// get copies a block into room, if it is cached.
func (c blockCache) get(file uint64, block int, room *[]byte) (found bool) {
	slot := c.slot(file, block)
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	found = slot.file == file && slot.block == block && len(slot.content) > 0
	if found {
		*room = append((*room)[:0], slot.content...)
	}
	return found
}

func (c blockCache) put(file uint64, block int, content []byte) {
	if len(content) > mostCachedBlockBytes {
		return
	}
	slot := c.slot(file, block)
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if cap(slot.content) < len(content) {
		slot.content = make([]byte, 0, max(mostCachedBlockBytes/2, 1<<bits.Len(uint(len(content)-1))))
	}
	slot.file = file
	slot.block = block
	slot.content = append(slot.content[:0], content...)
}
