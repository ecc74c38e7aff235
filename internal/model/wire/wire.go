// Package wire owns the binary encoding of stored rows and peer messages.
//
// A Reader never panics and never allocates more than its input justifies:
// after the first fault it returns zeros, and Err reports it.
package wire

import (
	"encoding/binary"
	"errors"
	"math/bits"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// ErrMalformed means that bytes were not what their reader expected.
var ErrMalformed = errors.New("malformed data")

// Writer appends values to Bytes.
type Writer struct{ Bytes []byte }

// Byte writes one byte.
func (w *Writer) Byte(value byte) { w.Bytes = append(w.Bytes, value) }

// Bool writes a flag.
func (w *Writer) Bool(value bool) {
	if value {
		w.Byte(1)
	} else {
		w.Byte(0)
	}
}

// Uint writes a number that is usually small.
func (w *Writer) Uint(value uint64) {
	if value < 0x80 {
		w.Bytes = append(w.Bytes, byte(value))
	} else {
		w.longUint(value)
	}
}

func (w *Writer) longUint(value uint64) {
	if value < 1<<49 || value >= 1<<56 {
		for ; value >= 0x80; value >>= 7 {
			w.Byte(byte(value) | 0x80)
		}
		w.Byte(byte(value))
		return
	}
	// A timestamp takes eight bytes, which are quicker to spread all at once.
	word := value&0x000000000fffffff | value&0x00fffffff0000000<<4
	word = word&0x00003fff00003fff | word&0x0fffc0000fffc000<<2
	word = word&0x007f007f007f007f | word&0x3f803f803f803f80<<1
	w.Fixed(bits.ReverseBytes64(word | continuations>>8))
}

// continuations has the bit of each byte that says that a number goes on.
const continuations uint64 = 0x8080808080808080

// Int writes a signed number that is usually small.
func (w *Writer) Int(value int64) { w.Uint(uint64(value<<1 ^ value>>63)) }

// Count writes a length.
func (w *Writer) Count(count int) { w.Uint(uint64(count)) }

// Fixed writes a number that is usually large. Encoded numbers sort as the numbers do.
func (w *Writer) Fixed(value uint64) {
	// An append in place stores only the length, and so has no write barrier. One through AppendUint64 has.
	w.Bytes = append(w.Bytes, 0, 0, 0, 0, 0, 0, 0, 0)
	binary.BigEndian.PutUint64(w.Bytes[len(w.Bytes)-8:], value)
}

// Stamp writes a timestamp.
func (w *Writer) Stamp(stamp hlc.Timestamp) { w.Fixed(uint64(stamp)) }

// Vector writes a vector.
func (w *Writer) Vector(vector hlc.Vector) {
	const size = 8 * hlc.Regions
	w.Bytes = append(w.Bytes, make([]byte, size)...)
	room := (*[size]byte)(w.Bytes[len(w.Bytes)-size:])
	for region := range vector {
		binary.BigEndian.PutUint64(room[8*region:], uint64(vector[region]))
	}
}

// Blob writes bytes with their length.
func (w *Writer) Blob(blob []byte) {
	w.Count(len(blob))
	w.Raw(blob)
}

// String writes text as Blob does.
func (w *Writer) String(text string) {
	w.Count(len(text))
	w.Bytes = append(w.Bytes, text...)
}

// Raw writes bytes that are already encoded.
func (w *Writer) Raw(encoded []byte) { w.Bytes = append(w.Bytes, encoded...) }

// Reader reads what a Writer wrote. The slices that it returns alias its input.
type Reader struct {
	input []byte
	// at is how much has been read. Unlike a slice of the rest, it is stored with no write barrier.
	at     int
	failed bool
}

// NewReader returns a reader of encoded.
func NewReader(encoded []byte) *Reader { return &Reader{input: encoded} }

// Fail marks the input as malformed.
func (r *Reader) Fail() { *r = Reader{failed: true} }

// Err returns ErrMalformed if any read so far has failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Must panics if any read has failed. It is for data that this program wrote
// and a checksum has vouched for, where a fault is a bug.
func (r *Reader) Must() {
	if r.failed {
		panic("wire: stored data does not match its format")
	}
}

// More reports whether input remains.
func (r *Reader) More() bool { return r.at < len(r.input) }

// Take reads size bytes.
func (r *Reader) Take(size int) []byte {
	if size > r.Remaining() {
		r.Fail()
		return nil
	}
	r.at += size
	return r.input[r.at-size : r.at : r.at]
}

// Rest reads all that remains.
func (r *Reader) Rest() []byte { return r.Take(r.Remaining()) }

// Byte reads one byte.
func (r *Reader) Byte() byte {
	at := r.at
	if uint(at) >= uint(len(r.input)) {
		r.Fail()
		return 0
	}
	r.at++
	return r.input[at]
}

// Bool reads a flag.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Uint reads a number.
func (r *Reader) Uint() uint64 {
	rest := r.input[r.at:]
	if len(rest) > 0 && rest[0] < 0x80 {
		r.at++
		return uint64(rest[0])
	}
	if len(rest) >= 8 {
		// A timestamp takes eight bytes, which are quicker to gather all at once.
		word := binary.LittleEndian.Uint64(rest)
		if ends := ^word & continuations; ends != 0 {
			r.at += bits.TrailingZeros64(ends)/8 + 1
			word &= ends ^ (ends - 1)
			word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
			word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
			return word&0x000000000fffffff | word&0x0fffffff00000000>>4
		}
	}
	value, size := binary.Uvarint(rest)
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.at += size
	return value
}

// Int reads a signed number.
func (r *Reader) Int() int64 {
	zigzag := r.Uint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// Count reads the length of something that follows, at a byte or more an item.
func (r *Reader) Count() int {
	count := r.Uint()
	if count > uint64(r.Remaining()) {
		r.Fail()
		return 0
	}
	return int(count)
}

// Fixed reads what Writer.Fixed wrote.
func (r *Reader) Fixed() uint64 {
	rest := r.input[r.at:]
	if len(rest) < 8 {
		r.Fail()
		return 0
	}
	r.at += 8
	return binary.BigEndian.Uint64(rest)
}

// Stamp reads a timestamp. One beyond hlc.Max is malformed.
func (r *Reader) Stamp() hlc.Timestamp { return r.stampOf(r.Fixed()) }

// ShortStamp is Stamp for a timestamp that is often zero, and so was written by Writer.Uint.
func (r *Reader) ShortStamp() hlc.Timestamp { return r.stampOf(r.Uint()) }

func (r *Reader) stampOf(number uint64) hlc.Timestamp {
	if number > uint64(hlc.Max) {
		r.Fail()
		return 0
	}
	return hlc.Timestamp(number)
}

// Vector reads a vector.
func (r *Reader) Vector() (vector hlc.Vector) {
	r.VectorInto(&vector)
	return vector
}

// VectorInto is Vector for a hot path. Go returns an array through memory, and to copy it from there stalls the processor.
func (r *Reader) VectorInto(vector *hlc.Vector) {
	const size = 8 * hlc.Regions
	rest := r.input[r.at:]
	if len(rest) >= size {
		r.at += size
		vector[0] = hlc.Timestamp(binary.BigEndian.Uint64(rest))
		vector[1] = hlc.Timestamp(binary.BigEndian.Uint64(rest[8:]))
		vector[2] = hlc.Timestamp(binary.BigEndian.Uint64(rest[16:]))
	}
	if len(rest) < size || max(vector[0], vector[1], vector[2]) > hlc.Max {
		r.Fail()
		*vector = hlc.Vector{}
	}
}

// Region reads a region's number, written as a byte.
func (r *Reader) Region() hlc.Region {
	region := r.Byte()
	if region >= hlc.Regions {
		r.Fail()
		return 0
	}
	return hlc.Region(region)
}

// Blob reads bytes with their length.
func (r *Reader) Blob() []byte { return r.Take(r.Count()) }

// Remaining returns how many bytes are unread.
func (r *Reader) Remaining() int { return len(r.input) - r.at }

// Unread returns those bytes, and leaves them so.
func (r *Reader) Unread() []byte { return r.input[r.at:] }

// SkipUints passes over one or more numbers.
func (r *Reader) SkipUints(count int) {
	for index, next := range r.input[r.at:] {
		count -= int(^next >> 7)
		if count == 0 {
			r.at += index + 1
			return
		}
	}
	r.Fail()
}
