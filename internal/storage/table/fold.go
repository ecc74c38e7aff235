package table

import (
	"slices"
	"sync/atomic"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/invariant"
	"github.com/quayside/tidemark/internal/storage/span"
)

// Layer is a span that lies over a table. A key's state is its row merged with its entries in all the layers.
//
// The table folds those into the row before it gives the key to anybody, and marks the key in the cache. So no caller
// can tell whether a key had been folded, and replicas may do it at different times. A key that loses its mark is
// folded again, which changes nothing so long as no cell is dropped while there are layers.
type Layer struct {
	Rows *span.Rows
	// Horizon is zero, or else the table has had every write up to it, and may have dropped the tombstones of some.
	Horizon hlc.Timestamp
	// Passed counts the blocks, from the first, all of whose keys the table's owner has asked for.
	Passed int
	// Cancels is the table's, as of when the layer was added. Replicas fold a key at different times, and must get the same rows.
	Cancels bool

	// mark is the least that a key bears once it has been folded from this layer.
	mark uint64
}

// folding is a table's layers.
type folding struct {
	layers []*Layer
	// coming is those that the log's next entry will add. They only decide what is fetched.
	coming []*Layer
	// lastMark is what a key bears once it has been folded from all of them.
	lastMark uint64
	shared   atomic.Pointer[layerSet] // nil if there are none

	// Reused from one key to the next.
	fragments []span.Fragment
	decoded   cell.Delta
	parts     []cell.Part
}

// layerSet is what any goroutine may know of the layers. Their spans are whole, so none of it changes.
type layerSet []sharedLayer

type sharedLayer struct {
	rows *span.Rows
	mark uint64
}

// mayAddTo reports whether a key must be folded before it is used. One that is in no span needs no mark.
func (s *layerSet) mayAddTo(key []byte, mark uint64) bool {
	if s == nil {
		return false
	}
	for _, layer := range *s {
		if mark < layer.mark && layer.rows.MayHold(key) {
			return true
		}
	}
	return false
}

// SetLayers replaces the table's layers. One may be left out only once all its blocks have been passed.
// A TryRead that began before a layer was added may lack that layer.
func (t *Table) SetLayers(layers []*Layer) {
	f := &t.folding
	earlier := f.layers
	f.layers = layers
	f.coming = nil
	f.fragments = nil
	f.decoded = cell.Delta{}
	f.parts = nil
	if len(layers) == 0 {
		f.shared.Store(nil)
		return
	}
	f.lastMark++
	var set layerSet
	for _, layer := range layers {
		if !slices.Contains(earlier, layer) {
			layer.mark = f.lastMark
		}
		set = append(set, sharedLayer{layer.Rows, layer.mark})
	}
	f.shared.Store(&set)
}

// find returns the block in which a key's entry would begin, if by its mark that may have yet to be folded.
func (l *Layer) find(key []byte, mark uint64) (block int, pending bool) {
	if mark >= l.mark {
		return 0, false
	}
	block, mayHold := l.Rows.Find(key)
	return block, mayHold && block >= l.Passed
}

func (t *Table) unfolded(record *Record) bool {
	return t.folding.shared.Load().mayAddTo(record.key, record.mark)
}

// pending reports whether any layer may have more for a key, and whether finding out would wait for the disk.
func (t *Table) pending(key []byte, mark uint64) (pending, onDisk bool) {
	for _, layer := range t.folding.layers {
		block, found := layer.find(key, mark)
		pending = pending || found
		onDisk = onDisk || (found && !layer.Rows.InMemoryFor(key, block))
	}
	return pending, onDisk
}

// fold merges a key's entries from all layers in one change, since a write in one may depend on a write in another.
func (t *Table) fold(record *Record) {
	f := &t.folding
	f.parts = f.parts[:0]
	var vector hlc.Vector
	uncancelling := 0 // of the parts, which are the first
	for _, layer := range f.layers {
		block, pending := layer.find(record.key, record.mark)
		if !pending {
			continue
		}
		if !layer.Rows.InMemoryFor(record.key, block) {
			t.cache.waits++
		}
		f.fragments = layer.Rows.AppendCells(f.fragments[:0], record.key, block)
		for _, fragment := range f.fragments {
			written, err := fragment.DecodeCells(&f.decoded)
			invariant.Check(32, err == nil, "a stored span does not decode")
			vector = vector.Join(written)
			if len(f.decoded.Parts) > 1 && record.mayStoreAny(f.decoded.Parts) { // each would otherwise be a search of the disk
				record.loadIfSmall()
			}
			f.parts = layer.appendUncollected(f.parts, f.decoded.Parts, record)
		}
		if !layer.Cancels {
			uncancelling = len(f.parts)
		}
	}
	later := !vector.Within(record.vector)
	if later && len(f.parts) == 0 && record.empty() {
		// A key with no cells has no row for a vector, and to save one would raise Collected at a time that is in no log.
		// So the key stays unmarked, and a write takes the vector from here. Otherwise only a second fold would add it.
		record.vector = record.vector.Join(vector)
		record.handled = 0
		return
	}
	if later || len(f.parts) > 0 {
		if uncancelling > 0 {
			record.merge(f.parts[:uncancelling], vector, false)
		}
		record.merge(f.parts[uncancelling:], vector, uncancelling < len(f.parts))
	}
	if t.unfolded(record) { // a change is marked as it is saved
		record.mark = f.lastMark
		record.store()
	}
	record.handled = 0 // Effort must not depend on when a key was folded
}

// appendUncollected leaves out the writes up to the horizon, which could otherwise come back from a deletion.
func (l *Layer) appendUncollected(kept, parts []cell.Part, record *Record) []cell.Part {
	if l.Horizon == 0 {
		return append(kept, parts...)
	}
	record.LookAheadTo(parts)
	for _, part := range parts {
		part.Cell = part.Cell.WithoutCollected(record.Cell(part.Name), l.Horizon)
		if !part.Cell.IsZero() {
			kept = append(kept, part)
		}
	}
	return kept
}

// tryFold folds a key whose head is known, unless that would probably wait for the disk.
func (t *Table) tryFold(record *Record) (folded bool) {
	pending, onDisk := t.pending(record.key, record.mark)
	if onDisk || (pending && t.foldLacksElements(record)) {
		return false
	}
	t.fold(record)
	return true
}

// foldLacksElements reports whether folding a small collection would probably read its elements from the disk.
func (t *Table) foldLacksElements(record *Record) bool {
	if !record.lacksElements() {
		return false
	}
	f := &t.folding
	for _, layer := range f.layers {
		block, pending := layer.find(record.key, record.mark)
		if !pending {
			continue
		}
		if !layer.Rows.AtHand(record.key, block) {
			return true
		}
		f.fragments = layer.Rows.AppendCells(f.fragments[:0], record.key, block)
		for _, fragment := range f.fragments {
			if _, err := fragment.DecodeCells(&f.decoded); err != nil || record.mayStoreAny(f.decoded.Parts) {
				return true
			}
		}
	}
	return false
}

// mayReadDisk reports whether any block that has yet to be passed is not kept in memory.
func (f *folding) mayReadDisk() bool {
	for _, layer := range f.layers {
		kept, _ := layer.Rows.Kept()
		if layer.Passed+kept < layer.Rows.Len() {
			return true
		}
	}
	return false
}
