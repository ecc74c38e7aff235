package span

import (
	"slices"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// To wake a reader, and then the core, costs more than to read a block. So a span has only a few reads under way,
// and the blocks that are wanted meanwhile go together in the next.
const maxFetchGroups, maxBlocksInGroup = 2, 32

type blockFetch struct {
	block   int
	content []byte
	done    func()
}

// Fetch reads a block that is not in memory without holding up the core, and then calls done. It only saves time.
// The caller bounds how many wait.
func (r *Rows) Fetch(store disk.Store, block int, done func()) {
	r.wanted = append(r.wanted, blockFetch{block: block, done: done})
	r.startFetches(store)
}

func (r *Rows) startFetches(store disk.Store) {
	if len(r.wanted) == 0 || r.fetchGroups == maxFetchGroups {
		return
	}
	group := slices.Clone(r.wanted[:min(len(r.wanted), maxBlocksInGroup)])
	r.wanted = slices.Delete(r.wanted, 0, len(group))
	r.fetchGroups++
	store.ReadLater(func() { r.readGroup(group) }, func() { r.finishGroup(store, group) })
}

// readGroup runs in the background.
func (r *Rows) readGroup(group []blockFetch) {
	for index := range group {
		group[index].content, _ = r.space.Get(r.rowKey(blockRows, group[index].block))
	}
}

func (r *Rows) finishGroup(store disk.Store, group []blockFetch) {
	r.fetchGroups--
	r.startFetches(store)
	for _, fetch := range group {
		if len(fetch.content) > 0 { // or else the span has been deleted
			r.keep(fetch.block, fetch.content)
		}
		fetch.done()
	}
}
