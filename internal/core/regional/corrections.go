package regional

import (
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// A merge can show that a key needs correcting (evaluate/corrections.go). It cannot write itself, since the log may be in no state to
// take a write. So each replica notes the key, and the leader proposes the write. To lose a note only keeps writes too long.

// mostCorrectionBytes bounds the notes that have yet to be taken.
const mostCorrectionBytes = 256 << 10

func (d *data) noteCorrection(key []byte, splits []cell.Part) {
	if len(d.corrections.Bytes) == 0 {
		d.corrections.Byte(correctCommand)
	}
	if len(d.corrections.Bytes) < mostCorrectionBytes {
		cell.Delta{Key: key, Parts: splits}.Encode(&d.corrections)
	}
}

// TakeCorrections returns the command for all that has been noted since it was last called, or nil. It may be applied more than once.
func (d *data) TakeCorrections() (encoded []byte) {
	encoded, d.corrections.Bytes = d.corrections.Bytes, nil
	return encoded
}

func (m *Machine) expectCorrections(store disk.Store, r *wire.Reader) {
	for r.More() && m.data.table.MayExpect() {
		start := *r
		expectDelta(store, m.data.table.Expect(store, cell.KeyOf(&start)), *r)
		new(cell.Delta).Decode(r)
	}
}

// applyCorrect is deferred if its entry has no room for all of the keys.
func (m *Machine) applyCorrect(r *wire.Reader) {
	var noted cell.Delta
	for r.More() && m.admit(0, hlc.Vector{}) {
		noted.Decode(r)
		record := m.Record(noted.Key)
		author := m.streams.author(record.Vector())
		if parts := evaluate.Correct(record, noted.Parts, author); len(parts) > 0 {
			m.commit(record, cell.Delta{Key: noted.Key, Parts: parts}, receipt{}, author.Stamp, hlc.Vector{})
			m.outcome.Keys++
		}
		m.data.effort.Add(record)
	}
}
