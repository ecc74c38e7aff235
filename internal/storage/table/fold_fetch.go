package table

import (
	"slices"

	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/span"
)

// This file brings the layers' blocks from the disk before a fold needs them. It only saves time.

// awaitsBlocks reports whether folding a key would wait for a layer's blocks.
func (t *Table) awaitsBlocks(key []byte) bool {
	if !t.folding.mayReadDisk() {
		return false
	}
	_, onDisk := t.pending(key, t.Known(key).mark)
	return onDisk
}

// mayLackBlocks is awaitsBlocks for a fold that comes in a later event.
func (f *folding) mayLackBlocks(key []byte, mark uint64) bool {
	return f.mayReadDisk() && slices.ContainsFunc(f.layers, func(layer *Layer) bool {
		block, pending := layer.find(key, mark)
		return pending && !layer.Rows.HeldFor(key, block)
	})
}

// ExpectLayers names those that will be added before the keys that the present Await sends for are used.
func (t *Table) ExpectLayers(coming []*Layer) { t.folding.coming = coming }

// mayComeFor reports whether a coming layer may have more for a key, and whether finding out would wait for the disk.
func (f *folding) mayComeFor(key []byte) (mayCome, onDisk bool) {
	for _, layer := range f.coming {
		block, mayHold := layer.Rows.Find(key)
		mayCome = mayCome || mayHold
		onDisk = onDisk || (mayHold && !layer.Rows.InMemoryFor(key, block))
	}
	return mayCome, onDisk
}

// beginLookups returns the reads that a fetch must make besides that of the key's rows. The key's mark is no help,
// since the cache may lose it meanwhile.
func (f *folding) beginLookups(key []byte) (lookups []*span.Lookup) {
	for _, layer := range f.layers {
		block, pending := layer.find(key, 0)
		if !pending {
			continue
		}
		if lookup := layer.Rows.BeginLookup(key, block); lookup != nil {
			lookups = append(lookups, lookup)
		}
	}
	for _, layer := range f.coming {
		block, mayHold := layer.Rows.Find(key)
		if !mayHold {
			continue
		}
		if lookup := layer.Rows.BeginEarlyLookup(key, block); lookup != nil {
			lookups = append(lookups, lookup)
		}
	}
	return lookups
}

// finishLookups folds a key that has just been fetched. Its blocks would not stay in memory until it is used.
func (t *Table) finishLookups(key []byte, lookups []*span.Lookup) {
	for _, lookup := range lookups {
		lookup.Finish()
	}
	if len(lookups) > 0 {
		t.Peek(key)
	}
}

// NextBlock returns the first of a layer's blocks that has not been passed. It may wait for the disk.
func (t *Table) NextBlock(layer *Layer) []byte {
	if !layer.Rows.InMemory(layer.Passed) {
		t.cache.waits++
	}
	return layer.Rows.Block(layer.Passed)
}

// ExpectAhead has the present Await wait for the blocks that follow those which a layer's owner has passed.
func (t *Table) ExpectAhead(store disk.Store, layer *Layer) {
	layer.Rows.ReadAhead(store, layer.Passed)
	if layer.Rows.AwaitAhead(t.awaiting.done) {
		t.awaiting.fetches++
	}
}
