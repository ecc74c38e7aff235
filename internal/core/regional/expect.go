package regional

import (
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// Touch implements consensus.Machine.
func (m *Machine) Touch(encoded []byte) {
	switch r := wire.NewReader(encoded); r.Byte() {
	case writeCommand:
		_, key := peekWrite(*r)
		m.data.table.Touch(key)
	case chainCommand:
		for r.More() {
			m.Touch(r.Blob())
		}
	case publishCommand:
		decodeBasis(r)
		m.data.table.Touch(cell.KeyOf(r))
	}
}

// Touched implements consensus.Machine.
func (m *Machine) Touched() { m.data.table.Touched() }

// Expected is as in consensus.Config.
func (m *Machine) Expected() (keys *table.Table, number uint64) {
	return m.data.table, m.data.tableNumber
}

// peekWrite reads no more of a write than decodeWrite must to find its id and key.
func peekWrite(r wire.Reader) (id, key []byte) {
	r.Fixed()
	if r.Bool() {
		r.Vector()
	}
	return r.Blob(), command.KeyOf(&r)
}

// expectWrite starts to fetch a local write's key, its id, and the rows that it needs of a large collection.
func (m *Machine) expectWrite(store disk.Store, r *wire.Reader) {
	if id, key := peekWrite(*r); len(id) == 0 && !m.data.table.MayReadDiskFor(key) {
		return
	}
	c := &m.expected
	_, dependencies, id := decodeWrite(r, c)
	m.expectReveals(store, dependencies)
	m.expectedAttempt.DecodeNames(r, id, c)
	for _, name := range m.expectedAttempt.Names() {
		m.expectedID = append(append(m.expectedID[:0], byte(m.region)), name...) // as in scoped
		m.data.ledger.Expect(store, c.Key, m.expectedID)
	}
	large := m.data.table.Expect(store, c.Key)
	if large != nil && r.Err() == nil && c.CheckVersion(m.version) == nil {
		evaluate.Rehearse(large, c)
		large.ExpectMissed(store)
	}
}

// foreseeBatch starts to fetch the keys of a batch. They are revealed too much later for the processor's cache, but
// not for the node's, unless they wait behind a backlog. They would then be evicted first, and so be read twice.
func (m *Machine) foreseeBatch(store disk.Store, batch Batch) {
	keys, position := m.data.table, &m.streams.positions[batch.Origin]
	if hidden := position.Number - position.RevealedNumber; hidden > uint64(max(keys.RoomAhead(), mostRevealedInEntry)) {
		return
	}
	for records := wire.NewReader(batch.Records); records.More() && keys.Foresees(); {
		record := wire.NewReader(records.Blob())
		decodeStreamed(record)
		eachKey(*record, func(key []byte) bool {
			keys.Foresee(store, key)
			return true
		})
	}
}

// expectDelta is expectParts for an encoded delta.
func expectDelta(store disk.Store, large *table.Record, encoded wire.Reader) {
	if large == nil {
		return
	}
	if !large.MissesAllOf(cell.PartsIn(encoded)) {
		var delta cell.Delta
		delta.Decode(&encoded)
		large.RehearseMerge(delta.Parts)
	}
	large.ExpectMissed(store)
}

// expectParts starts to fetch the rows that some parts will meet. Large is what the table's Expect returned.
func expectParts(store disk.Store, large *table.Record, parts []cell.Part) {
	if large == nil {
		return
	}
	large.RehearseMerge(parts)
	large.ExpectMissed(store)
}
