package reservation

import (
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Note says what one command did to a key's rows, so that a log which has lost the command can do it again.
type Note struct {
	// Stamp is the command's, and Previous that of the count's last strong increment before it.
	Stamp, Previous hlc.Timestamp
	IDs             [][]byte

	rows []Row
	// These are the book's two times, as the command ran.
	now, agedTo hlc.Timestamp
}

// AppendNote adds to buffer the note of a command that has just changed some rows.
func (b *Book) AppendNote(buffer, key []byte, ids [][]byte, stamp, previous hlc.Timestamp) []byte {
	w := wire.Writer{Bytes: buffer}
	for _, time := range [...]hlc.Timestamp{stamp, previous, b.held.now, b.AgedTo} {
		w.Stamp(time)
	}
	for _, id := range ids {
		w.Blob(id)
		w.Bytes = b.Get(key, id).Append(w.Bytes)
	}
	return w.Bytes
}

// DecodeNote reads what AppendNote wrote.
func DecodeNote(encoded []byte) (Note, error) {
	r := wire.NewReader(encoded)
	note := Note{Stamp: r.Stamp(), Previous: r.Stamp(), now: r.Stamp(), agedTo: r.Stamp()}
	for r.More() {
		note.IDs = append(note.IDs, r.Blob())
		note.rows = append(note.rows, readRow(r))
	}
	return note, r.Err()
}

// Replay changes a key's rows as a note's command did. The book's own time went back with the log,
// so a held row loses only as much as the cluster's time is known to have gone on.
func (b *Book) Replay(key []byte, note Note) {
	for index, row := range note.rows {
		if row.State == Confirmed {
			b.Keep(key, note.IDs[index], row, Confirmed)
			continue
		}
		if row.State == Held {
			left := row.Due.Sub(note.now)
			if note.agedTo != 0 && b.AgedTo > note.agedTo {
				left -= b.AgedTo.Sub(note.agedTo)
			}
			row.Due = b.held.now.Add(max(0, left))
		}
		b.Put(key, note.IDs[index], row)
	}
}
