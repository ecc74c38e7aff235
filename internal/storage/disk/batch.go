package disk

import (
	"encoding/binary"
	"iter"
	"time"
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

	pieces      [][]byte
	size, count int
}

// Put stores value under key.
func (b *Batch) Put(key, value []byte) { b.add(Put, key, value) }

// Place is where a change is in its batch.
type Place struct{ piece, offset uint32 }

// PutPlaced is Put for a caller who will read the change back with At.
func (b *Batch) PutPlaced(key, value []byte) Place {
	b.Put(key, value)
	last := len(b.pieces) - 1
	return Place{uint32(last), uint32(len(b.pieces[last]) - changeHeaderSize - len(key) - len(value))}
}

// At returns the change at a place.
func (b *Batch) At(place Place) Change {
	change, _ := changeAt(b.pieces[place.piece][place.offset:])
	return change
}

// Overwrite changes the value that was put at a place, if the key is that one and the size is the same.
// It returns what a Put would have added to Size, or zero if it did nothing.
func (b *Batch) Overwrite(place Place, key, value []byte) (size int) {
	old := b.At(place)
	if old.Action != Put || len(old.Value) != len(value) || string(old.Key) != string(key) {
		return 0
	}
	return changeHeaderSize + len(key) + copy(old.Value, value)
}

// Delete removes key.
func (b *Batch) Delete(key []byte) { b.add(Delete, key, nil) }

// DeleteSpan removes every key in span.
func (b *Batch) DeleteSpan(span Span) { b.add(DeleteSpan, span.Start, span.End) }

// Take moves all of other's changes to the end of the batch.
func (b *Batch) Take(other *Batch) {
	b.pieces, b.size, b.count = append(b.pieces, other.pieces...), b.size+other.size, b.count+other.count
	*other = Batch{}
}

// Size returns about how many bytes the batch will write.
func (b *Batch) Size() int { return b.size }

const changeHeaderSize = 1 + 4 + 4

func (b *Batch) add(action Action, key, value []byte) {
	size := changeHeaderSize + len(key) + len(value)
	// A new piece is cheaper than copying a full one into a larger.
	if last := len(b.pieces) - 1; last < 0 || len(b.pieces[last])+size > cap(b.pieces[last]) {
		const largestPiece = 128 << 10
		b.pieces = append(b.pieces, make([]byte, 0, max(size, min(b.size, largestPiece))))
	}
	piece := &b.pieces[len(b.pieces)-1]
	*piece = append(*piece, byte(action))
	*piece = binary.LittleEndian.AppendUint32(*piece, uint32(len(key)))
	*piece = binary.LittleEndian.AppendUint32(*piece, uint32(len(value)))
	*piece = append(append(*piece, key...), value...)
	b.size, b.count = b.size+size, b.count+1
}

// Changes yields the changes in the order in which they were added.
func (b *Batch) Changes() iter.Seq[Change] {
	return func(yield func(Change) bool) {
		for _, rest := range b.pieces {
			for len(rest) > 0 {
				change, size := changeAt(rest)
				if !yield(change) {
					return
				}
				rest = rest[size:]
			}
		}
	}
}

func changeAt(packed []byte) (change Change, size int) {
	keyEnd := changeHeaderSize + int(binary.LittleEndian.Uint32(packed[1:]))
	size = keyEnd + int(binary.LittleEndian.Uint32(packed[5:]))
	return Change{Action(packed[0]), packed[changeHeaderSize:keyEnd:keyEnd], packed[keyEnd:size:size]}, size
}
