package cell

import "unsafe"

// The most that a room keeps. Work that needs more takes the rest from the heap.
const (
	mostRoomTallies = 64
	mostRoomBytes   = 8 << 10
)

// Room is storage for the cells of one piece of work, which the next one reuses.
// Fresh memory is never in the processor's cache, and costs a write more than its logic does.
//
// The zero Room, and a nil one, take everything from the heap.
type Room struct {
	tallies reusable[tally]
	bytes   reusable[byte]
}

// Reset ends the life of all that the room has given out.
func (room *Room) Reset() {
	room.tallies.reset(mostRoomTallies)
	room.bytes.reset(mostRoomBytes)
}

// Size returns about how much memory the room keeps.
func (room *Room) Size() int { return len(room.bytes.all) + tallyBytes*len(room.tallies.all) }

// Bytes returns an empty slice that can hold size bytes.
func (room *Room) Bytes(size int) []byte {
	if room == nil {
		return make([]byte, 0, size)
	}
	return room.bytes.take(size)
}

// Text returns a copy of some bytes.
func (room *Room) Text(bytes []byte) string {
	if room == nil || len(bytes) == 0 {
		return string(bytes)
	}
	copied := append(room.bytes.take(len(bytes)), bytes...)
	return unsafe.String(&copied[0], len(copied))
}

func (room *Room) takeTallies(count int) []tally {
	if room == nil {
		return make([]tally, 0, count)
	}
	return room.tallies.take(count)
}

// reusable grows only when it is reset, so one that is used once costs nothing.
type reusable[T any] struct {
	all    []T
	wanted int
}

func (r *reusable[T]) take(count int) []T {
	if r.wanted += count; r.wanted > len(r.all) {
		return make([]T, 0, count)
	}
	return r.all[r.wanted-count : r.wanted-count : r.wanted]
}

func (r *reusable[T]) reset(most int) {
	if r.wanted > len(r.all) && len(r.all) < most {
		r.all = make([]T, min(2*r.wanted, most))
	}
	r.wanted = 0
}
