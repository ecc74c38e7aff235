package changelog

import "github.com/quayside/tidemark/internal/model/wire"

// rowBytes is the size at which a row ends. A reader goes through a row from its start to find its place.
const rowBytes = 16 << 10

// row is a run of changes. Each is packed as its distance from the one before, or from zero, and then its key.
type row struct {
	last   Position
	packed []byte
}

func (r *row) add(at Position, key []byte) {
	w := wire.Writer{Bytes: r.packed}
	w.Uint(uint64(at - r.last))
	w.Blob(key)
	r.packed = w.Bytes
	r.last = at
}

func readRow(packed []byte, after Position, visit func(Position, []byte) bool) (finished bool) {
	var at Position
	for r := wire.NewReader(packed); r.More(); {
		at += Position(r.Uint())
		key := r.Blob()
		r.Must()
		if at > after && !visit(at, key) {
			return false
		}
	}
	return true
}

func sizeOf(rows []row) (size int) {
	for _, r := range rows {
		size += len(r.packed)
	}
	return size
}
