package disk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/quayside/tidemark/internal/storage/prefetch"
)

const rowsBetweenRests = 32

// Settle returns a batch's net effect: the spans that it deletes, in order and
// apart, and then the last change to each row that outlives them, in order.
// It calls mayRest after every few rows of work, and so do the rows as they are read. Keys are lent as by Changes.
func (b *Batch) Settle(mayRest func()) (spans []Span, rows iter.Seq[Change]) {
	changes := make([]located, 0, b.count)
	var deletions []located
	for piece, content := range b.pieces {
		mayRest()
		for offset := 0; offset < len(content.packed); {
			change, size := changeAt(content.packed[offset:])
			if at := (located{piece: uint32(piece), offset: uint32(offset)}); change.Action != DeleteSpan {
				changes = append(changes, at)
			} else if bytes.Compare(change.Key, change.Value) < 0 {
				deletions, spans = append(deletions, at), append(spans, Span{change.Key, change.Value})
			}
			offset += size
		}
	}
	b.sort(changes, make([]located, len(changes)), 0, mayRest)
	changes = slices.DeleteFunc(changes, func(at located) bool { return at.digits == replaced })
	return Unite(spans), func(yield func(Change) bool) {
		var own []byte
		for index, at := range changes {
			b.readAhead(changes, index)
			if index%rowsBetweenRests == rowsBetweenRests-1 {
				mayRest()
			}
			change := b.whole(at, &own)
			deleted := slices.ContainsFunc(deletions, func(deletion located) bool {
				span := b.change(deletion)
				return compareOrder(at, deletion) < 0 && bytes.Compare(span.Key, change.Key) <= 0 && bytes.Compare(change.Key, span.Value) < 0
			})
			if !deleted && !yield(change) {
				return
			}
		}
	}
}

// located is a change's place in a batch, with a few bytes of its key to sort by.
type located struct {
	digits        uint64
	piece, offset uint32
}

// replaced takes the place of the digits of a change that a later one to the same row undoes. No key gives it.
const replaced = math.MaxUint64

func compareOrder(a, b located) int {
	return cmp.Or(cmp.Compare(a.piece, b.piece), cmp.Compare(a.offset, b.offset))
}

// change leaves the stem out of the key.
func (b *Batch) change(at located) Change {
	change, _ := changeAt(b.pieces[at.piece].packed[at.offset:])
	return change
}

func (b *Batch) whole(at located, buffer *[]byte) Change {
	change := b.change(at)
	change.Key = joined(buffer, b.pieces[at.piece].stem, change.Key)
	return change
}

// sharedStem returns how many bytes the stems of some changes all begin with.
func (b *Batch) sharedStem(changes []located) int {
	if len(changes) == 0 {
		return 0
	}
	shared := b.pieces[changes[0].piece].stem
	for index := 1; index < len(changes) && len(shared) > 0; index++ {
		if piece := changes[index].piece; piece != changes[index-1].piece {
			for !bytes.HasPrefix(b.pieces[piece].stem, shared) {
				shared = shared[:len(shared)-1]
			}
		}
	}
	return len(shared)
}

// readAhead is for a walk through sorted changes, which are scattered over megabytes.
func (b *Batch) readAhead(changes []located, index int) {
	const distance = 8
	if index+distance < len(changes) {
		at := changes[index+distance]
		rest := b.pieces[at.piece].packed[at.offset:]
		prefetch.Bytes(rest[:min(len(rest), 2*prefetch.LineBytes)])
	}
}

// sort orders changes whose keys agree up to depth, and marks those that are replaced. It takes seven more bytes at a
// time, because keys share long prefixes and comparing them whole misses the cache.
func (b *Batch) sort(changes, room []located, depth int, mayRest func()) {
	depth = max(depth, b.sharedStem(changes))
	for index := range changes {
		b.readAhead(changes, index)
		if index%rowsBetweenRests == rowsBetweenRests-1 {
			mayRest()
		}
		changes[index].digits = b.pieces[changes[index].piece].digitsAt(int(changes[index].offset), depth)
	}
	sortByDigits(changes, room, mayRest)
	for len(changes) > 0 {
		alike := 1
		for alike < len(changes) && changes[alike].digits == changes[0].digits {
			alike++
		}
		if alike > 1 && byte(changes[0].digits) == step {
			b.sort(changes[:alike], room, depth+step, mayRest)
		} else {
			for index := range alike - 1 {
				changes[index].digits = replaced
			}
		}
		changes = changes[alike:]
	}
}

const step = 7

// digitsAt returns the next step bytes of a change's key, padded with zeros, and then how many of them it has.
func (p *piece) digitsAt(offset, depth int) uint64 {
	change := p.packed[offset:]
	keyEnd := changeHeaderSize + int(binary.LittleEndian.Uint32(change[1:]))
	from := changeHeaderSize + max(0, depth-len(p.stem))
	if depth >= len(p.stem) && from+8 <= len(change) { // one load, which may reach beyond the key
		count := min(keyEnd-from, step)
		return binary.BigEndian.Uint64(change[from:])&^(math.MaxUint64>>(8*count)) | uint64(count)
	}
	var digits [step + 1]byte
	ofStem := copy(digits[:step], p.stem[min(depth, len(p.stem)):])
	digits[step] = byte(ofStem + copy(digits[ofStem:step], change[from:keyEnd]))
	return binary.BigEndian.Uint64(digits[:])
}

// sortByDigits keeps the order of equals. It makes one pass for each byte in which any differ.
func sortByDigits(changes, room []located, mayRest func()) {
	const few = 64
	if len(changes) <= few {
		for index, next := range changes {
			for ; index > 0 && changes[index-1].digits > next.digits; index-- {
				changes[index] = changes[index-1]
			}
			changes[index] = next
		}
		return
	}
	var differing uint64
	for _, change := range changes {
		differing |= change.digits ^ changes[0].digits
	}
	from := changes
	to := room[:len(changes)]
	for shift := 0; shift < 64; shift += 8 {
		if byte(differing>>shift) == 0 {
			continue
		}
		mayRest()
		var starts [256]uint32
		for _, change := range from {
			starts[byte(change.digits>>shift)]++
		}
		total := uint32(0)
		for digit, count := range starts {
			starts[digit] = total
			total += count
		}
		for _, change := range from {
			digit := byte(change.digits >> shift)
			to[starts[digit]] = change
			starts[digit]++
		}
		from, to = to, from
	}
	copy(changes, from)
}

// Unite returns the same keys as spans, in order and apart.
func Unite(spans []Span) (united []Span) {
	slices.SortFunc(spans, func(a, b Span) int { return bytes.Compare(a.Start, b.Start) })
	for _, span := range spans {
		if last := len(united) - 1; last < 0 || bytes.Compare(united[last].End, span.Start) < 0 {
			united = append(united, span)
		} else if bytes.Compare(united[last].End, span.End) < 0 {
			united[last].End = span.End
		}
	}
	return united
}
