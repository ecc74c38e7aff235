package disk

import (
	"bytes"
	"encoding/binary"
	"iter"
	"time"

	"github.com/quayside/tidemark/internal/storage/prefetch"
)

// Action is what a Change does.
type Action uint8

// The actions.
const (
	Put        Action = iota // store Value under Key
	Delete                   // remove Key
	DeleteSpan               // remove from Key up to, but not including, Value
)

// Change is one step of a Batch.
type Change struct {
	Action     Action
	Key, Value []byte
}

// Batch is a list of changes, packed in a few buffers. It copies what it is
// given. The zero value is an empty batch.
type Batch struct {
	// Patience is how long a store may take over the batch on purpose, so as not to disturb other work.
	Patience time.Duration

	pieces      []piece
	size, count int
	spared      int // the part of size that stems have kept out of memory
}

// piece is some packed changes. Their keys all begin with the stem, and are packed without it.
type piece struct{ stem, packed []byte }

// Put stores value under key.
func (b *Batch) Put(key, value []byte) { b.add(Put, nil, key, value) }

// Place is where a change is in its batch.
type Place struct{ piece, offset uint32 }

// PutPlaced is Put for a caller who will read the change back with At.
func (b *Batch) PutPlaced(key, value []byte) Place {
	b.Put(key, value)
	last := len(b.pieces) - 1
	return Place{uint32(last), uint32(len(b.pieces[last].packed) - changeHeaderSize - len(key) - len(value))}
}

// At returns the change at a place.
func (b *Batch) At(place Place) Change {
	change, _ := changeAt(b.pieces[place.piece].packed[place.offset:])
	return change
}

// Reserve gives an empty batch one buffer for changes of about this size.
func (b *Batch) Reserve(size int) { b.pieceFor(nil, size) }

// Delete removes key.
func (b *Batch) Delete(key []byte) { b.add(Delete, nil, key, nil) }

// PutUnder is Put for a key in two parts. Consecutive changes with the same stem keep one copy of it.
func (b *Batch) PutUnder(stem, rest, value []byte) { b.add(Put, stem, rest, value) }

// DeleteUnder is the same for Delete.
func (b *Batch) DeleteUnder(stem, rest []byte) { b.add(Delete, stem, rest, nil) }

// DeleteSpan removes every key in span.
func (b *Batch) DeleteSpan(span Span) { b.add(DeleteSpan, nil, span.Start, span.End) }

// Take moves all of other's changes to the end of the batch.
func (b *Batch) Take(other *Batch) {
	b.pieces, b.size, b.count = append(b.pieces, other.pieces...), b.size+other.size, b.count+other.count
	b.spared += other.spared
	*other = Batch{}
}

// Size returns about how many bytes the batch will write.
func (b *Batch) Size() int { return b.size }

// Memory returns about how many bytes the batch holds.
func (b *Batch) Memory() int { return b.size - b.spared }

const changeHeaderSize = 1 + 4 + 4

func (b *Batch) add(action Action, stem, key, value []byte) {
	size := changeHeaderSize + len(key) + len(value)
	packed := &b.pieceFor(stem, size).packed
	start := len(*packed)
	*packed = (*packed)[:start+size]
	change := (*packed)[start:]
	change[0] = byte(action)
	binary.LittleEndian.PutUint32(change[1:], uint32(len(key)))
	binary.LittleEndian.PutUint32(change[5:], uint32(len(value)))
	copy(change[changeHeaderSize:], key)
	copy(change[changeHeaderSize+len(key):], value)
	prefetch.Beyond(*packed)
	b.size, b.count, b.spared = b.size+len(stem)+size, b.count+1, b.spared+len(stem)
}

// pieceFor makes the last piece one that has this stem and so much room.
func (b *Batch) pieceFor(stem []byte, size int) *piece {
	var next piece
	if len(b.pieces) > 0 {
		last := &b.pieces[len(b.pieces)-1]
		if next = (piece{last.stem, last.packed[len(last.packed):]}); size <= cap(next.packed) && bytes.Equal(stem, last.stem) {
			return last
		}
	}
	if !bytes.Equal(stem, next.stem) {
		next.stem = bytes.Clone(stem)
		b.spared -= len(stem)
	}
	// A new buffer is cheaper than copying a full one into a larger.
	if size > cap(next.packed) {
		const largestBuffer = 128 << 10
		next.packed = make([]byte, 0, max(size, min(b.Memory(), largestBuffer)))
	}
	b.pieces = append(b.pieces, next)
	return &b.pieces[len(b.pieces)-1]
}

// Changes yields the changes in the order in which they were added. A key that has a stem is valid only until the next.
func (b *Batch) Changes() iter.Seq[Change] {
	return func(yield func(Change) bool) {
		var buffer []byte
		for _, next := range b.pieces {
			for rest := next.packed; len(rest) > 0; {
				change, size := changeAt(rest)
				if change.Key = joined(&buffer, next.stem, change.Key); !yield(change) {
					return
				}
				rest = rest[size:]
			}
		}
	}
}

// joined returns a whole key, in the buffer if it must be put together.
func joined(buffer *[]byte, stem, rest []byte) []byte {
	if len(stem) == 0 {
		return rest
	}
	*buffer = append(append((*buffer)[:0], stem...), rest...)
	return *buffer
}

func changeAt(packed []byte) (change Change, size int) {
	keyEnd := changeHeaderSize + int(binary.LittleEndian.Uint32(packed[1:]))
	size = keyEnd + int(binary.LittleEndian.Uint32(packed[5:]))
	return Change{Action(packed[0]), packed[changeHeaderSize:keyEnd:keyEnd], packed[keyEnd:size:size]}, size
}
