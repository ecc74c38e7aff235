package node

import (
	"time"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// gate can keep writes from a store for a moment, so that they share one sync.
// To their writers it is only a slower disk, and their limits bound what it holds.
type gate struct {
	disk.Store
	closed    bool
	held      []heldWrite
	writes    int // ever taken
	flushedAt time.Duration
}

type heldWrite struct {
	batch *disk.Batch
	done  func()
}

// Write implements disk.Store.
func (g *gate) Write(batch *disk.Batch, done func()) {
	g.writes++
	if g.closed || g.holding() {
		g.held = append(g.held, heldWrite{batch, done})
		return
	}
	g.Store.Write(batch, done)
}

func (g *gate) holding() bool { return len(g.held) > 0 }

// flush passes on all that is held, in order.
func (g *gate) flush(now time.Duration) {
	g.flushedAt = now
	for _, write := range g.held {
		g.Store.Write(write.batch, write.done)
	}
	clear(g.held)
	g.held = g.held[:0]
}
