package table

import (
	"encoding/binary"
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
		r.redisStream.pack(w)
	}
}

func (r *Record) unpackStub(reader *wire.Reader) {
	r.savedBy = checkpoint(reader.Uint())
	r.mark = reader.Uint()
	r.head.decode(&r.room, reader)
	if r.hasHadEntries() {
		r.redisStream.unpack(reader)
	}
}

func (r *Record) pack(w *wire.Writer, encodedHead []byte) {
	if r.packStub(w, encodedHead); len(r.elements) == 0 {
		return
	}
	w.String(r.knownFrom)
	w.Count(len(r.elements))
	w.Count(r.elementBytes)
	sizesAt := len(w.Bytes)
	w.Bytes = slices.Grow(w.Bytes, sizesBytes*len(r.elements)+r.elementBytes)[:sizesAt+sizesBytes*len(r.elements)]
	// Most elements are still side by side where they were unpacked, and are copied together.
	from, to := 0, 0
	for index := range r.elements {
		cached := &r.elements[index]
		binary.LittleEndian.PutUint32(w.Bytes[sizesAt+sizesBytes*index:], uint32(len(cached.name)<<rowSizeBits|len(cached.row)))
		offset, unchanged := cached.offsetIn(r.packed)
		if !unchanged || offset != to {
			w.Raw(r.packed[from:to])
			from, to = offset, offset
		}
		if unchanged {
			to += cached.size()
		} else {
			w.Bytes = append(append(w.Bytes, cached.name...), cached.row...)
		}
	}
	w.Raw(r.packed[from:to])
}

// The sizes of an element's name and row share a word. No entry of the arena, and no name, is too large for that.
const sizesBytes, rowSizeBits = 4, 18

// offsetIn returns where an element is in a packed record, if its name and row are both still the ones there.
func (e *element) offsetIn(packed []byte) (offset int, found bool) {
	distance := uintptr(unsafe.Pointer(unsafe.StringData(e.name))) - uintptr(unsafe.Pointer(unsafe.SliceData(packed)))
	if distance >= uintptr(len(packed)) || len(e.row) == 0 {
		return 0, false
	}
	rowAt := int(distance) + len(e.name)
	if rowAt >= len(packed) || &packed[rowAt] != &e.row[0] {
		return 0, false
	}
	return int(distance), true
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
	r.reset()
	r.key = append(r.key[:0], key...)
	if found {
		r.decodePacked()
	}
	return found
}

// reset empties a record, and keeps its storage.
func (r *Record) reset() {
	r.room.Reset()
	r.elements = r.elements[:0]
	r.contents = contents{}
}

func (r *Record) decodePacked() {
	reader := wire.NewReader(r.packed)
	if r.unpackStub(reader); !reader.More() {
		r.loadHead(nil, false)
		reader.Must()
		return
	}
	r.knownFrom = text(reader.Blob())
	count := reader.Count()
	r.elements, r.elementBytes = slices.Grow(r.elements, count+1)[:count], reader.Count()
	sizes, rest := reader.Take(sizesBytes*count), reader.Take(r.elementBytes)
	reader.Must()
	for index := range r.elements {
		word := binary.LittleEndian.Uint32(sizes[sizesBytes*index:])
		nameEnd := word >> rowSizeBits
		end := nameEnd + word%(1<<rowSizeBits)
		cached := &r.elements[index]
		cached.name = text(rest[:nameEnd])
		cached.row = rest[nameEnd:end:end]
		cached.savedBy = r.savedBy
		rest = rest[end:]
	}
}

// text views bytes that do not change while their record is in use.
func text(bytes []byte) string { return unsafe.String(unsafe.SliceData(bytes), len(bytes)) }
