package table

import (
	"slices"
	"unsafe"

	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/arena"
)

// A packed record is a stub, which is the checkpoint that saves it, its mark and its head,
// and then any cached elements: all their sizes, and all their names and rows.
// So a stub can stand alone, and finding an element reads none of the others.

func (r *Record) packStub(w *wire.Writer) {
	w.Uint(uint64(r.savedBy))
	w.Uint(r.mark)
	r.head.encode(w)
	if r.hasHadEntries() {
		r.thread.pack(w)
	}
}

func (r *Record) unpackStub(reader *wire.Reader) {
	r.savedBy = checkpoint(reader.Uint())
	r.mark = reader.Uint()
	r.head.decode(&r.room, reader)
	if r.hasHadEntries() {
		r.thread.unpack(reader)
	}
}

func (r *Record) pack(w *wire.Writer) {
	if r.packStub(w); len(r.elements) == 0 {
		return
	}
	w.String(r.knownFrom)
	w.Count(len(r.elements))
	w.Count(r.elementBytes)
	for _, cached := range r.elements {
		w.Count(len(cached.name))
		w.Count(len(cached.row))
	}
	for _, cached := range r.elements {
		w.Bytes = append(append(w.Bytes, cached.name...), cached.row...)
	}
}

// getter is one of the arena's ways to copy an entry out.
type getter func(owner arena.Owner, key, buffer []byte) ([]byte, bool)

// unpack makes r a key's record from the arena, or an empty one, reusing its storage.
func (r *Record) unpack(get getter, owner arena.Owner, key []byte) (found bool) {
	r.room.Reset()
	*r = Record{key: append(r.key[:0], key...), elements: r.elements[:0], packed: r.packed[:0], room: r.room}
	if r.packed, found = get(owner, key, r.packed); !found {
		return false
	}
	reader := wire.NewReader(r.packed)
	if r.unpackStub(reader); !reader.More() {
		r.loadHead(nil, false)
		reader.Must()
		return true
	}
	r.knownFrom = text(reader.Blob())
	count := reader.Count()
	r.elements, r.elementBytes = slices.Grow(r.elements, count+1), reader.Count()
	rest := r.packed[len(r.packed)-r.elementBytes:]
	for range count {
		nameEnd := reader.Uint()
		end := nameEnd + reader.Uint()
		r.elements, rest = append(r.elements, element{text(rest[:nameEnd]), rest[nameEnd:end:end], r.savedBy}), rest[end:]
	}
	reader.Must()
	return true
}

// text views bytes that do not change while their record is in use.
func text(bytes []byte) string { return unsafe.String(unsafe.SliceData(bytes), len(bytes)) }
