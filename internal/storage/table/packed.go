package table

import (
	"slices"
	"unsafe"

	"github.com/quayside/tidemark/internal/model/wire"
)

// A packed record is a stub, which is the checkpoint that saves it, its mark and its head,
// and then any cached elements: all their sizes, and all their names and rows.
// So a stub can stand alone, and finding an element reads none of the others.

func (r *Record) packStub(w *wire.Writer, encodedHead []byte) {
	w.Uint(uint64(r.savedBy))
	w.Uint(r.mark)
	if len(encodedHead) > 0 {
		w.Raw(encodedHead)
	} else {
		r.head.encode(w)
	}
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

func (r *Record) pack(w *wire.Writer, encodedHead []byte) {
	if r.packStub(w, encodedHead); len(r.elements) == 0 {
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

// access is one of the arena's ways to copy an entry out.
type access bool

const getting, reading access = false, true

// unpack makes r a key's record from the arena, or an empty one, reusing its storage.
func (r *Record) unpack(t *Table, how access, key []byte) (found bool) {
	if how == reading {
		r.packed, found = t.cache.packed.Read(t.owner, key, r.packed[:0])
	} else {
		r.packed, found = t.cache.packed.Get(t.owner, key, r.packed[:0])
	}
	r.room.Reset()
	r.key = append(r.key[:0], key...)
	r.elements = r.elements[:0]
	r.contents = contents{}
	if !found {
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
