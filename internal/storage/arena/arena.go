// Package arena is a cache of byte strings that costs the garbage collector
// nothing: a queue of large segments, and an index that holds no pointers.
//
// An entry is rewritten in place if it fits, and otherwise appended. To make
// room the oldest segment is emptied: its live entries move to the newest,
// except that when space is short those with no credit are evicted (credit.go).
//
// One goroutine changes an arena, and any number may Read it meanwhile. Each
// entry is guarded by the mutex of its part of the index, so they seldom meet.
// The one that makes all the changes needs no mutex to look.
package arena

import (
	"encoding/binary"
	"hash/maphash"
	"sync/atomic"
	"unsafe"

	"github.com/quayside/tidemark/internal/storage/prefetch"
)

// Owner tells apart the users of one arena, whose keys may be alike.
type Owner uint32

// Keeper decides what becomes of entries.
type Keeper interface {
	// Gone reports whether nobody wants an owner's entries any more.
	Gone(owner Owner) bool
	// Evict is offered an entry that has no credit. It returns how
	// much of the start of its content must stay, which may be all or nothing.
	Evict(owner Owner, key, content []byte) (keep int)
}

// An entry is this header, its key, its content and some room to grow.
const (
	// The first word has the entry's standing and the size of its key. It is only used atomically.
	ownerOffset       = 4
	contentSizeOffset = 8
	entrySizeOffset   = 12
	headerSize        = 16
	alignment         = 16
)

// SegmentBytes is the size of a large arena's segments. Emptying one must not hold up requests.
const SegmentBytes = 256 << 10

// Arena is a cache.
type Arena struct {
	budget, segmentSize int
	// seed is secret, so that nobody can choose keys that collide. It decides only where the index has an entry,
	// which no caller can tell, so it need not come from a simulation's seed.
	seed   maphash.Seed
	keeper Keeper
	supply func(size int) []byte
	member *member // nil unless it is in a pool

	queue    []uint32 // the numbers of the segments in use, oldest first
	free     []uint32
	vacant   []uint32 // those whose memory has gone to the pool
	live     int
	liveTiny int
	added    int // in this epoch
	epoch    atomic.Uint32
	// futile is how many bytes have lately been moved only because the keeper would not let them go.
	futile int

	filled []int // of each segment
	// expected is the hashes of entries whose slots in the index are on their way from memory.
	expected []uint64
	// latest spares a write, which gets, uses and puts one entry, two of its three searches.
	latest lookup

	index index
	// outside counts by their hashes the keys that have been moved out. Each part is under the mutex of the index's.
	outside [parts]map[uint64]int
	// segments has where each begins. Every search reads it, so it is a third the size of a list of slices.
	segments atomic.Pointer[[]*byte]
}

// lookup is the result of a search. Its entry is nil if there is none.
type lookup struct {
	hashed uint64
	entry  entry
	where  place
}

// place is a segment's number and an offset in it.
type place uint64

const (
	placesInSegment = SegmentBytes / alignment
	placeBits       = 36 // a terabyte
)

type entry []byte

func (e entry) number(offset int) int     { return int(binary.LittleEndian.Uint32(e[offset:])) }
func (e entry) owner() Owner              { return Owner(e.number(ownerOffset)) }
func (e entry) firstWord() *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Pointer(&e[0])) }
func (e entry) keyEnd() int               { return headerSize + int(e.firstWord().Load()>>keySizeShift) }
func (e entry) key() []byte               { return e[headerSize:e.keyEnd()] }
func (e entry) content() []byte           { return e[e.keyEnd():][:e.number(contentSizeOffset)] }

func (e entry) fill(content []byte) {
	binary.LittleEndian.PutUint32(e[contentSizeOffset:], uint32(len(content)))
	copy(e[e.keyEnd():], content)
}

// New returns an arena of about budget bytes. It gets zeroed memory from supply, and never gives it back.
func New(budget int, keeper Keeper, supply func(size int) []byte) *Arena {
	a := &Arena{budget: budget, seed: maphash.MakeSeed(), keeper: keeper, supply: supply}
	a.segmentSize = min(budget/8, SegmentBytes) / alignment * alignment
	a.segments.Store(new([]*byte))
	return a
}

// Roomy reports whether more can be added without evicting anything. Past this
// point, keeping everything would mean moving several bytes for each one freed.
func (a *Arena) Roomy() bool { return a.live < a.budget/6*5 }

// Largest returns the most bytes of key and content that an entry may have.
func (a *Arena) Largest() int { return a.segmentSize/2 - headerSize }

func (a *Arena) hash(owner Owner, key []byte) uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	return maphash.Bytes(a.seed, key) + uint64(owner)*goldenRatio
}

// from returns the rest of a segment.
func (a *Arena) from(where place) []byte {
	return unsafe.Slice((*a.segments.Load())[where/placesInSegment], a.segmentSize)[where%placesInSegment*alignment:]
}

func (a *Arena) at(where place) entry {
	rest := entry(a.from(where))
	return rest[:rest.number(entrySizeOffset)]
}

func (a *Arena) find(hashed uint64, owner Owner, key []byte) (found entry, where place) {
	for found := range a.index.candidates(hashed) {
		a.fetch(found)
		if e := a.at(found.place()); e.owner() == owner && string(e.key()) == string(key) {
			return e, found.place()
		}
	}
	return nil, 0
}

// fetch starts to bring an entry into the processor's cache.
func (a *Arena) fetch(found slot) {
	rest := a.from(found.place())
	prefetch.Bytes(rest[:min(len(rest), found.earlyBytes())])
}

// Presence is what a search finds.
type Presence uint8

// A key is Outside from MoveOut to Forget, unless it has an entry again. So, very seldom, is one with the same hash.
const (
	Absent Presence = iota
	Held
	Outside
)

// Read appends an entry's content to buffer, and counts as a Use.
func (a *Arena) Read(owner Owner, key, buffer []byte) (content []byte, found bool) {
	content, presence := a.Search(owner, key, buffer)
	return content, presence == Held
}

// Search is Read for a caller that must know why there is no entry.
func (a *Arena) Search(owner Owner, key, buffer []byte) (content []byte, presence Presence) {
	hashed := a.hash(owner, key)
	mutex := a.index.lock(hashed)
	if e, _ := a.find(hashed, owner, key); e != nil {
		buffer, presence = append(buffer, e.content()...), Held
		a.reward(e)
	} else if a.outside[byte(hashed)][hashed] > 0 {
		presence = Outside
	}
	mutex.Unlock()
	return buffer, presence
}

// Get is Read without the Use, and only for the goroutine that changes the arena.
func (a *Arena) Get(owner Owner, key, buffer []byte) (content []byte, found bool) {
	if e := a.look(owner, key).entry; e != nil {
		return append(buffer, e.content()...), true
	}
	return buffer, false
}

// Lend is Get without the copy, and gives nil if there is no entry. The content is valid until the arena next changes.
func (a *Arena) Lend(owner Owner, key []byte) (content []byte) {
	if e := a.look(owner, key).entry; e != nil {
		return e.content()
	}
	return nil
}

// look is find for the goroutine that changes the arena. The result is valid until the next call.
func (a *Arena) look(owner Owner, key []byte) *lookup {
	latest := &a.latest
	if e := latest.entry; e == nil || e.owner() != owner || string(e.key()) != string(key) {
		latest.hashed = a.hash(owner, key)
		latest.entry, latest.where = a.find(latest.hashed, owner, key)
	}
	return latest
}

// Expect starts to bring an entry into the processor's cache, without waiting. That takes
// two trips to memory: this starts the one to the index, and Advance the one to the entry.
func (a *Arena) Expect(owner Owner, key []byte) {
	const mostExpected = 128
	if len(a.expected) < mostExpected {
		hashed := a.hash(owner, key)
		a.index.expect(hashed)
		a.expected = append(a.expected, hashed)
	}
}

// Advance goes on with all that is expected.
func (a *Arena) Advance() {
	for _, hashed := range a.expected {
		prefetch.Line(&a.index.mutexes[byte(hashed)])
		for found := range a.index.candidates(hashed) {
			a.fetch(found)
		}
	}
	a.expected = a.expected[:0]
}

// MoveOut removes a key's entry, if there is one, because its owner now keeps the content elsewhere.
func (a *Arena) MoveOut(owner Owner, key []byte) {
	hashed := a.hash(owner, key)
	defer a.index.lock(hashed).Unlock()
	if e, where := a.find(hashed, owner, key); e != nil {
		a.kill(hashed, e, where)
	}
	if a.outside[byte(hashed)] == nil {
		a.outside[byte(hashed)] = map[uint64]int{}
	}
	a.outside[byte(hashed)][hashed]++
}

// Forget ends one MoveOut.
func (a *Arena) Forget(owner Owner, key []byte) {
	hashed := a.hash(owner, key)
	defer a.index.lock(hashed).Unlock()
	counts := a.outside[byte(hashed)]
	if counts[hashed]--; counts[hashed] == 0 {
		delete(counts, hashed)
	}
}

func (a *Arena) kill(hashed uint64, e entry, where place) {
	e.setStanding(standing{credit: dead})
	a.latest.entry = nil
	a.count(e, -1)
	a.index.remove(hashed, where)
}

// Put adds or replaces an entry, which must be no larger than Largest.
func (a *Arena) Put(owner Owner, key, content []byte) {
	found := a.look(owner, key)
	hashed, standing, room := found.hashed, a.newcomer(), 0
	defer a.index.lock(hashed).Unlock()
	if old := found.entry; old != nil {
		if size := old.keyEnd() + len(content); size <= len(old) && size > len(old)/2 {
			old.fill(content)
			return
		}
		// What has grown will probably grow again, and each move shortens the lap of all the rest.
		standing, room = old.standing(), min(len(content)/8, a.Largest()-len(key)-len(content))
		a.kill(hashed, old, found.where)
	}
	a.add(hashed, owner, key, content, standing, room)
	a.futile = max(0, a.futile-futilePerAdded*(headerSize+len(key)+len(content)))
}

func (a *Arena) add(hashed uint64, owner Owner, key, content []byte, standing standing, room int) {
	e, where := a.allocate((headerSize + len(key) + len(content) + room + alignment - 1) / alignment * alignment)
	*(*uint32)(unsafe.Pointer(&e[0])) = standing.with(len(key)) // no reader can find it yet
	binary.LittleEndian.PutUint32(e[ownerOffset:], uint32(owner))
	binary.LittleEndian.PutUint32(e[entrySizeOffset:], uint32(len(e)))
	copy(e[headerSize:], key)
	e.fill(content)
	a.count(e, 1)
	a.index.add(hashed, where, len(e), a.supply)
}

func (a *Arena) allocate(size int) (entry, place) {
	if len(a.queue) == 0 || a.filled[a.queue[len(a.queue)-1]]+size > a.segmentSize {
		a.queue = append(a.queue, a.takeFree())
	}
	newest := a.queue[len(a.queue)-1]
	where := placeOf(newest, a.filled[newest])
	a.filled[newest] += size
	rest := a.from(where)
	prefetch.Beyond(rest[:size])
	return rest[:size], where
}

// takeFree returns the number of an empty segment.
func (a *Arena) takeFree() (number uint32) {
	if len(a.free) == 0 {
		a.addSegment(&a.supply(a.segmentSize)[0])
	}
	number, a.free = a.free[len(a.free)-1], a.free[:len(a.free)-1]
	return number
}

func (a *Arena) addSegment(memory *byte) {
	if len(a.vacant) == 0 {
		a.vacant, a.filled = append(a.vacant, uint32(len(a.filled))), append(a.filled, 0)
		a.segments.Store(new(append(*a.segments.Load(), nil)))
	}
	number := a.vacant[len(a.vacant)-1]
	(*a.segments.Load())[number] = memory // no reader looks there until the index has an entry in it
	a.vacant, a.free = a.vacant[:len(a.vacant)-1], append(a.free, number)
}

func (a *Arena) giveUpSegment() (memory *byte) {
	number := a.takeFree()
	a.vacant = append(a.vacant, number)
	return (*a.segments.Load())[number]
}

func placeOf(segment uint32, offset int) place {
	return place(segment)*placesInSegment + place(offset/alignment)
}

// While the keeper lets hardly anything go, a lap costs much and frees little, and takes the few entries that are still
// to be used. So this many bytes are moved in vain for each that is added, at most. The arena then outgrows
// what the keeper holds by a quarter. With no additions, a segment is tried again every futileTrims calls of Trim.
const futilePerAdded, futileTrims = 4, 64

// Trim frees space, a little at a time unless the arena is far over its budget.
func (a *Arena) Trim() {
	const slackSegments = 8
	if a.member != nil {
		a.rebalance()
	}
	excess := func() int { return len(a.queue)*a.segmentSize - min(a.budget, 2*a.live+slackSegments*a.segmentSize) }
	a.futile = max(0, a.futile-a.segmentSize/futileTrims)
	worthwhile := func() bool { return len(a.queue) > 1 && a.futile < a.segmentSize }
	if excess() > 0 && worthwhile() {
		a.emptyOldest()
	}
	for rounds := min(len(a.queue), 64); rounds > 1 && excess() > a.budget/16 && worthwhile(); rounds-- {
		a.emptyOldest()
	}
}

func (a *Arena) emptyOldest() {
	if a.member != nil && !a.Roomy() {
		a.member.noteShortage()
	}
	oldest := a.queue[0]
	for offset := 0; offset < a.filled[oldest]; {
		e := a.at(placeOf(oldest, offset))
		a.index.expect(a.hash(e.owner(), e.key()))
		offset += len(e)
	}
	for offset := 0; offset < a.filled[oldest]; {
		offset += a.vacate(placeOf(oldest, offset))
	}
	a.filled[oldest] = 0 // no reader can get to it now
	a.queue, a.free = a.queue[1:], append(a.free, oldest)
}

// vacate moves or evicts one entry, and returns its size.
func (a *Arena) vacate(where place) int {
	e := a.at(where)
	owner, key, content := e.owner(), e.key(), e.content()
	hashed := a.hash(owner, key)
	defer a.index.lock(hashed).Unlock()
	standing := e.standing()
	if standing.credit == dead {
		return len(e)
	}
	switch {
	case a.keeper.Gone(owner):
		content = nil
	case a.Roomy() || a.spares(e):
	case standing.credit > 0:
		standing.credit = a.aged(standing.credit)
	default:
		if keep := a.keeper.Evict(owner, key, content); keep < len(content) {
			content, standing.credit = content[:keep], useCredit // a stub costs little to keep
		} else {
			a.futile += len(e)
		}
	}
	if a.kill(hashed, e, where); len(content) > 0 {
		a.add(hashed, owner, key, content, standing, 0)
	}
	return len(e)
}
