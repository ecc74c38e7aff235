package regional

import (
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/invariant"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A bundle is the publication of several keys as one write (see package ties). Its record in the stream has a delta with
// no cells, and all of its keys follow the receipt. So it takes one byte to tell that an ordinary record is not a bundle.
// Whatever goes by the keys of a stream's records must take those too.

// Bundle is what the region lacked of some keys that must show together.
type Bundle struct {
	// Basis has a vector that also includes the region's copies of the keys that lacked nothing.
	Basis
	Deltas []cell.Delta
}

// Encode encodes the command that commits the bundle as a local write.
func (b Bundle) Encode() []byte {
	w := wire.Writer{Bytes: []byte{bundleCommand}}
	b.Basis.encode(&w)
	w.Count(len(b.Deltas))
	for _, delta := range b.Deltas {
		delta.Encode(&w)
	}
	return w.Bytes
}

func decodeBundle(r *wire.Reader) Bundle {
	b := Bundle{Basis: decodeBasis(r)}
	b.Deltas = make([]cell.Delta, r.Count())
	for index := range b.Deltas {
		b.Deltas[index].Decode(r)
	}
	return b
}

// applyBundle marks a key's orphans even if the agreed state has their receipts, which a bundle has no room for.
func (m *Machine) applyBundle(b Bundle) {
	if !m.admitPublication(b.Basis) {
		return
	}
	past, spare := b.Vector, command.MaxDeltaBytes
	for _, offered := range b.Deltas {
		spare -= len(offered.Key) + table.SizeOf(offered.Parts...)
	}
	var keys bundled
	for _, offered := range b.Deltas {
		record := m.Record(offered.Key)
		past = past.Join(record.Vector()) // what it no longer lacks came in another bundle
		if news, orphans := m.newsIn(record, offered, &spare); len(news.Parts) > 0 {
			keys = keys.with(news, orphans)
		}
		m.data.effort.Add(record)
	}
	if len(keys) > 0 {
		m.commitBundle(cell.Delta{Key: b.Deltas[0].Key}, keys, past)
	}
	for _, offered := range b.Deltas {
		record := m.Record(offered.Key)
		m.markIfDue(record, offered.Key, m.streams.clock.Add(-LeaseLength)) // as in applyPublish
		past = past.Join(record.Vector())
	}
	m.outcome.Vector = past
}

func (m *Machine) commitBundle(head cell.Delta, keys bundled, past hlc.Vector) {
	invariant.Check(8, m.repair.Serving(), "a shard that is not serving took a bundle")
	vector := m.streams.appendOwn(m.streams.author(past).Stamp, past, head, receipt{published: true, bundled: keys})
	for delta, orphans := range keys.deltas {
		record := m.Record(delta.Key)
		m.repair.mergeLocal(record, delta, vector)
		m.data.effort.Add(record)
		m.data.markAll(m.data.ledger, delta.Key, orphans)
	}
}

func (m *Machine) expectBundle(store disk.Store, b Bundle) {
	m.expectReveals(store, b.Vector)
	for _, delta := range b.Deltas {
		expectParts(store, m.data.table.Expect(store, delta.Key), delta.Parts)
	}
}

// bundledAfter returns the keys of a record that has been read as far as its first key, if it is a bundle.
func bundledAfter(r wire.Reader) bundled {
	if r.Byte() != 0 {
		return nil
	}
	return decodeReceipt(&r).bundled
}

// eachDelta visits the encoded deltas of a record that has been read as far as its own, until visit returns false.
// It reports whether that never did. Each may have other bytes behind it.
func eachDelta(r wire.Reader, visit func(delta wire.Reader) bool) bool {
	afterKey := r
	cell.KeyOf(&afterKey)
	keys := bundledAfter(afterKey)
	if len(keys) == 0 {
		return visit(r)
	}
	for delta := range keys.encoded {
		if !visit(*wire.NewReader(delta)) {
			return false
		}
	}
	return true
}

// eachKey is eachDelta for the keys alone.
func eachKey(r wire.Reader, visit func(key []byte) bool) bool {
	return eachDelta(r, func(delta wire.Reader) bool { return visit(cell.KeyOf(&delta)) })
}

// deltasIn decodes those of a whole record.
func deltasIn(record []byte) (deltas []cell.Delta) {
	eachDelta(*wire.NewReader(cellsIn(record)), func(encoded wire.Reader) bool {
		var delta cell.Delta
		delta.Decode(&encoded)
		encoded.Must()
		deltas = append(deltas, delta)
		return true
	})
	return deltas
}

// bundled is a bundle's keys. Each has its orphans, as in a receipt, and its delta, which is framed so that it can be passed over.
type bundled []byte

func (b bundled) with(delta cell.Delta, orphans cell.Origins) bundled {
	var cells wire.Writer
	delta.Encode(&cells)
	w := wire.Writer{Bytes: b}
	w.Byte(byte(orphans))
	w.Blob(cells.Bytes)
	return w.Bytes
}

// encoded visits each key's delta, still encoded.
func (b bundled) encoded(visit func(delta []byte, orphans cell.Origins) bool) {
	for r := wire.NewReader(b); r.More(); r.Must() {
		if orphans := cell.Origins(r.Byte()); !visit(r.Blob(), orphans) {
			return
		}
	}
}

// deltas visits each key's, which may be kept for as long as the record is.
func (b bundled) deltas(visit func(cell.Delta, cell.Origins) bool) {
	for encoded, orphans := range b.encoded {
		var delta cell.Delta
		delta.Decode(wire.NewReader(encoded))
		if !visit(delta, orphans) {
			return
		}
	}
}

func (b bundled) readable() bool {
	if len(b) == 0 {
		return true
	}
	var delta cell.Delta
	r := wire.NewReader(b)
	for r.More() && r.Err() == nil {
		r.Byte()
		cells := wire.NewReader(r.Blob())
		if delta.Decode(cells); cells.Err() != nil || cells.More() {
			return false
		}
	}
	return r.Err() == nil
}
