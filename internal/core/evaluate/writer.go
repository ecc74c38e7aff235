package evaluate

import (
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/storage/reservation"
	"github.com/quayside/tidemark/internal/storage/table"
)

var replyTooWide = errorReply(command.Invalid,
	"concurrent writes have made this key too large to clear at once; remove some of its fields first")

// Writer gathers the cells of one write at a time.
type Writer struct {
	// Reservations is nil outside the strong log.
	Reservations *reservation.Book

	record *table.Record
	by     cell.Author
	parts  []cell.Part
}

// Write evaluates a command that writes. It returns the cells to merge into the record,
// none if a condition failed or the reply is a RESP error. The next Write reuses their list.
func (w *Writer) Write(record *table.Record, c *command.Command, by cell.Author) (parts []cell.Part, reply []byte) {
	if !c.Operation.Accepts(TypeOf(record)) {
		return nil, replyWrongType
	}
	const mostReused = 64
	clear(w.parts)
	if cap(w.parts) > mostReused {
		w.parts = nil
	}
	*w = Writer{Reservations: w.Reservations, record: record, by: by, parts: w.parts[:0]}
	reply = writes[c.Operation].apply(w, c)
	if table.SizeOf(w.parts...) > command.MaxDeltaBytes {
		return nil, replyTooWide
	}
	return w.parts, reply
}

func (w *Writer) put(name string, written cell.Cell) {
	w.parts = append(w.parts, cell.Part{Name: name, Cell: written})
}

func (w *Writer) retract(part cell.Part) { w.put(part.Name, part.Cell.Retract()) }

// keepOnly retracts whatever the key holds that is not of one type.
func (w *Writer) keepOnly(kept keytype.Type) {
	if plain := w.record.Cell(""); kept != keytype.Value && plain.Live() {
		w.retract(cell.Part{Cell: plain})
	}
	for _, collection := range keytype.Collections {
		if collection != kept && w.record.Live(collection) > 0 {
			scanLive(w.record, collection, w.retract)
		}
	}
}
