package arena

import (
	"iter"
	"sync"
	"unsafe"

	"github.com/quayside/tidemark/internal/storage/prefetch"
)

// index finds places by hash, at the price of one cache miss. It is in many
// parts, so that growing one is brief and threads seldom want the same one.
type index [256]part

// part is a hash table with linear probing.
type part struct {
	mutex sync.Mutex
	slots []slot // a power of two of them
	used  int
	_     [24]byte // to fill a line of the processor's cache
}

// slot is a place, under enough of its hash to say where it belongs. Zero is empty.
type slot uint64

func slotOf(hashed uint64, where place) slot {
	return slot(hashed>>placeBits<<placeBits | uint64(where+1))
}

func (s slot) tag() int     { return int(s >> placeBits) }
func (s slot) place() place { return place(s&(1<<placeBits-1)) - 1 }

// lock returns the mutex that it has locked.
func (x *index) lock(hashed uint64) *sync.Mutex {
	mutex := &x[byte(hashed)].mutex
	mutex.Lock()
	return mutex
}

// expect prefetches the slot where the search for a hash starts.
func (x *index) expect(hashed uint64) {
	if slots := x[byte(hashed)].slots; len(slots) > 0 {
		prefetch.Line(&slots[slot(hashed).tag()&(len(slots)-1)])
	}
}

// candidates yields the places that may be for a hash.
func (x *index) candidates(hashed uint64) iter.Seq[place] {
	return func(yield func(place) bool) {
		slots, tag := x[byte(hashed)].slots, slot(hashed).tag()
		for at, mask := tag, len(slots)-1; mask > 0 && slots[at&mask] != 0; at++ {
			if found := slots[at&mask]; found.tag() == tag && !yield(found.place()) {
				return
			}
		}
	}
}

func (x *index) add(hashed uint64, where place, supply func(size int) []byte) {
	p := &x[byte(hashed)]
	if p.used++; p.used*4 > len(p.slots)*3 {
		old := p.slots
		p.slots = newSlots(max(4, 2*len(old)), supply)
		for _, kept := range old {
			if kept != 0 {
				p.insert(kept)
			}
		}
	}
	p.insert(slotOf(hashed, where))
}

// newSlots takes a large index from the arena's own memory, which is quicker to read at
// random. That is never given back, so what the index outgrows wastes as much again.
func newSlots(count int, supply func(size int) []byte) []slot {
	const leastSupplied, mostSupplied, slotBytes = 4 << 10, 16 << 10, 8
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
	p, removed := &x[byte(hashed)], slotOf(hashed, where)
	gap, mask := removed.tag(), len(p.slots)-1
	for p.slots[gap&mask] != removed {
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
