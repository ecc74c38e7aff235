package node

import (
	"container/heap"
	"time"
)

// mostRingsPerFlush lets other requests in between those of a crowd that is woken together.
const mostRingsPerFlush = 64

// alarm rings once each time that it is set.
type alarm struct {
	ring  func()
	at    time.Duration
	index int // in the heap
	isSet bool
}

// alarms is a heap, with the earliest first.
type alarms []*alarm

func (h *alarms) set(a *alarm, at time.Duration) {
	a.at = at
	if a.isSet {
		heap.Fix(h, a.index)
	} else {
		heap.Push(h, a)
	}
}

// hasten brings an alarm forward, if it is set.
func (h *alarms) hasten(a *alarm, at time.Duration) {
	if a.isSet && at < a.at {
		h.set(a, at)
	}
}

// hastenAll needs no sorting, since no alarm passes another.
func (h alarms) hastenAll(at time.Duration) {
	for _, a := range h {
		a.at = min(a.at, at)
	}
}

func (h *alarms) clear(a *alarm) {
	if a.isSet {
		heap.Remove(h, a.index)
	}
}

// earlier returns a time, or that of the first alarm if it is sooner.
func (h alarms) earlier(next time.Duration) time.Duration {
	if len(h) == 0 {
		return next
	}
	return min(next, h[0].at)
}

func (h *alarms) ringSome(now time.Duration) {
	for rung := 0; rung < mostRingsPerFlush && len(*h) > 0 && (*h)[0].at <= now; rung++ {
		heap.Pop(h).(*alarm).ring()
	}
}

// The rest implements heap.Interface.

func (h alarms) Len() int { return len(h) }

func (h alarms) Less(i, j int) bool { return h[i].at < h[j].at }

func (h alarms) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index = i
	h[j].index = j
}

func (h *alarms) Push(item any) {
	a := item.(*alarm)
	a.index = len(*h)
	a.isSet = true
	*h = append(*h, a)
}

func (h *alarms) Pop() any {
	last := len(*h) - 1
	a := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	a.isSet = false
	return a
}
