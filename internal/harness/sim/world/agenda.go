package world

import "time"

type event struct {
	at       time.Duration
	sequence uint64 // breaks ties, first come first served
	action   func()
}

func (e *event) before(other *event) bool {
	return e.at < other.at || e.at == other.at && e.sequence < other.sequence
}

// agenda is a binary heap of what is yet to happen. It does not use
// container/heap, which would allocate for every event.
type agenda struct {
	events []event
	added  uint64
}

func (a *agenda) add(at time.Duration, action func()) {
	a.added++
	added := event{at, a.added, action}
	hole := len(a.events)
	a.events = append(a.events, added)
	for parent := (hole - 1) / 2; hole > 0 && added.before(&a.events[parent]); parent = (hole - 1) / 2 {
		a.events[hole], hole = a.events[parent], parent
	}
	a.events[hole] = added
}

// take removes the earliest event.
func (a *agenda) take() event {
	size := len(a.events) - 1
	first, last := a.events[0], a.events[size]
	hole := 0
	for child := 1; child < size; child = 2*hole + 1 {
		if child+1 < size && a.events[child+1].before(&a.events[child]) {
			child++
		}
		if last.before(&a.events[child]) {
			break
		}
		a.events[hole], hole = a.events[child], child
	}
	a.events[hole] = last
	a.events = a.events[:size]
	return first
}
