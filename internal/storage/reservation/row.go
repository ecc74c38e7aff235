package reservation

import (
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// State is what has become of an id. The numbers are stored.
type State uint8

// The states.
const (
	Absent State = iota // never reserved, released, or forgotten
	Held
	Confirmed
	InDoubt // it was held, and what became of it may have been in entries that the log has lost
)

// Row is one reservation. The zero Row is that of an absent id.
type Row struct {
	State  State
	Amount int64
	// Due is when a held row lapses, or any other is forgotten. It is by the Book's time for that state.
	Due hlc.Timestamp
	// MadeAt is the stamp of the write that reserved it.
	MadeAt hlc.Timestamp
}

// Append adds the row's encoding to buffer.
func (r Row) Append(buffer []byte) []byte {
	w := wire.Writer{Bytes: buffer}
	w.Byte(byte(r.State))
	w.Int(r.Amount)
	w.Uint(uint64(r.Due))
	w.Uint(uint64(r.MadeAt))
	return w.Bytes
}

// DecodeRow reads what Append wrote of a row that is not absent.
func DecodeRow(encoded []byte) (Row, error) {
	r := wire.NewReader(encoded)
	row := readRow(r)
	if row.State == Absent || row.State > InDoubt || row.Amount < 1 || r.More() {
		r.Fail()
	}
	return row, r.Err()
}

func readRow(r *wire.Reader) Row {
	return Row{State(r.Byte()), r.Int(), r.ShortStamp(), r.ShortStamp()}
}

func storedRow(encoded []byte, found bool) Row {
	if !found {
		return Row{}
	}
	r := wire.NewReader(encoded)
	defer r.Must()
	return readRow(r)
}

// AppendName adds the name of an id's row to buffer. No client's id is empty: that names the key's mark of doubt.
func AppendName(buffer, key, id []byte) []byte {
	w := wire.Writer{Bytes: buffer}
	w.Blob(key)
	w.Raw(id)
	return w.Bytes
}

// SplitName is the reverse of AppendName.
func SplitName(name []byte) (key, id []byte) {
	r := wire.NewReader(name)
	return r.Blob(), r.Rest()
}
