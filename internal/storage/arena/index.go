package arena

import (
	"iter"
	"sync"
	"unsafe"

	"github.com/quayside/tidemark/internal/storage/prefetch"
)

// index finds places by hash, at the price of one cache miss. It is in many
// parts, so that growing one is brief and threads seldom want the same one.
type index struct {
	parts [parts]part
	// Every read takes a mutex from the other processors' caches, so each has a line to itself.
	mutexes [parts]struct {
		sync.Mutex
		_ [prefetch.LineBytes - 8]byte
	}
}

const parts = 256

// part is a hash table with linear probing.
type part struct {
	slots []slot // a power of two of them
	used  int
}

// slot is a place and a rough size, under enough of its hash to say where it belongs. Zero is empty.
type slot uint64

const sizeBits, sizeUnit = 3, 2 * prefetch.LineBytes

func tagOf(hashed uint64) int { return int(hashed >> (placeBits + sizeBits)) }

func slotOf(hashed uint64, where place, size int) slot {
	units := min((size-1)/sizeUnit, 1<<sizeBits-1)
	return (slot(tagOf(hashed))<<sizeBits|slot(units))<<placeBits | slot(where+1)
}

// earlyBytes is how much of the entry to ask memory for at once. Its own size would come only with its first line.
func (s slot) earlyBytes() int { return (int(s>>placeBits)%(1<<sizeBits) + 1) * sizeUnit }

func (s slot) tag() int     { return tagOf(uint64(s)) }
func (s slot) place() place { return place(s&(1<<placeBits-1)) - 1 }

// lock returns the mutex that it has locked.
func (x *index) lock(hashed uint64) *sync.Mutex {
	mutex := &x.mutexes[byte(hashed)].Mutex
	mutex.Lock()
	return mutex
}

// expect prefetches the slot where the search for a hash starts.
func (x *index) expect(hashed uint64) {
	if slots := x.parts[byte(hashed)].slots; len(slots) > 0 {
		prefetch.Line(&slots[tagOf(hashed)&(len(slots)-1)])
	}
}

// candidates yields the slots that may be for a hash.
func (x *index) candidates(hashed uint64) iter.Seq[slot] {
	return func(yield func(slot) bool) {
		slots, tag := x.parts[byte(hashed)].slots, tagOf(hashed)
		for at, mask := tag, len(slots)-1; mask > 0 && slots[at&mask] != 0; at++ {
			if found := slots[at&mask]; found.tag() == tag && !yield(found) {
				return
			}
		}
	}
}

func (x *index) add(hashed uint64, where place, size int, supply func(size int) []byte) {
	p := &x.parts[byte(hashed)]
	if p.used++; p.used*4 > len(p.slots)*3 {
		old := p.slots
		p.slots = newSlots(max(4, 2*len(old)), supply)
		for _, kept := range old {
			if kept != 0 {
				p.insert(kept)
			}
		}
	}
	p.insert(slotOf(hashed, where, size))
}

// newSlots takes a large index from the arena's own memory, which is quicker to read at
// random. That is never given back, so what the index outgrows wastes as much again.
func newSlots(count int, supply func(size int) []byte) []slot {
	const leastSupplied, mostSupplied, slotBytes = 1 << 10, 16 << 10, 8
	if count < leastSupplied || count > mostSupplied {
		return make([]slot, count)
	}
	return unsafe.Slice((*slot)(unsafe.Pointer(&supply(count * slotBytes)[0])), count)
}

func (p *part) insert(added slot) {
	at, mask := added.tag(), len(p.slots)-1
	for p.slots[at&mask] != 0 {
		at++
	}
	p.slots[at&mask] = added
}

// remove closes the gap that it leaves, so that no search stops short.
func (x *index) remove(hashed uint64, where place) {
	p := &x.parts[byte(hashed)]
	gap, mask := tagOf(hashed), len(p.slots)-1
	for p.slots[gap&mask].place() != where {
		gap++
	}
	for at := gap + 1; p.slots[at&mask] != 0; at++ {
		if later := p.slots[at&mask]; (at-later.tag())&mask >= at-gap {
			p.slots[gap&mask], gap = later, at
		}
	}
	p.slots[gap&mask] = 0
	p.used--
}
