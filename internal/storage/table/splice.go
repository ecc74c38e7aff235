package table

import (
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Splice merges an encoded plain cell into a key without unpacking that, if the key is cached, folded and has no elements, and
// cell.Splice can do it. The table and effort then end as after Record, Merge and Effort.Add, and the key is live.
// Otherwise it changes nothing and reports false.
func (t *Table) Splice(key []byte, written *wire.Reader, vector *hlc.Vector, effort *Effort) (merged bool) {
	c := t.cache
	packed := c.packed.Lend(t.owner, key)
	if packed == nil {
		return false
	}
	stub := wire.NewReader(packed)
	stub.SkipUints(1) // as in packStub
	if mark := stub.Uint(); t.folding.shared.Load().mayAddTo(key, mark) {
		return false
	}
	var joined hlc.Vector
	stub.VectorInto(&joined)
	held := stub.Unread()
	var splice cell.Splice
	if !splice.Find(stub, written) || stub.Uint() != 0 || stub.More() { // elements, or their tombstones
		return false
	}
	joined.Raise(vector)

	w := &c.scratch
	w.Bytes = w.Bytes[:0]
	w.Uint(uint64(t.begun + 1))
	w.Uint(t.folding.lastMark)
	rowAt := len(w.Bytes)
	for _, stamp := range &joined {
		w.Stamp(stamp)
	}
	w.Raw(held[:splice.From])
	w.Raw(splice.With)
	w.Raw(held[splice.To:])
	if len(key)+len(w.Bytes) > c.packed.Largest() {
		return false
	}

	c.packed.Use(t.owner, key)
	c.packed.Put(t.owner, key, w.Bytes)
	t.relist(key, splice.OldSize, splice.NewSize)
	postponed := t.late.postpone(key, "", splice.NewSize)
	if !postponed {
		t.write(key, "", w.Bytes[rowAt:])
	}
	t.announce(key)
	effort.add(key, max(0, splice.OldSize-splice.NewSize), splice.NewSize)
	return true
}
