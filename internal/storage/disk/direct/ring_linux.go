package direct

import (
	"runtime"
	"sync"
)

// ringDepth is the most reads that a ring has under way. A disk's queue is usually as long, so submitting seldom waits.
const ringDepth = 256

// ring is a queue that any goroutines share. Each parks until its read has ended.
type ring struct {
	*queue
	slots [ringDepth]slot
	free  chan *slot

	mutex sync.Mutex
	// queued waits for its first reader to submit it, and spare is an empty list to take its place.
	queued, spare []*control
}

type slot struct {
	request
	ended chan int64
}

func newRing() (*ring, error) {
	q, err := newQueue(ringDepth)
	if err != nil {
		return nil, err
	}
	r := &ring{queue: q, free: make(chan *slot, ringDepth)}
	for index := range r.slots {
		r.slots[index].control = control{tag: uint64(index), flags: signalAtEnd, signalTo: q.signal}
		r.slots[index].ended = make(chan int64, 1)
		r.free <- &r.slots[index]
	}
	go q.watch(func() { q.collect(r.wake) })
	return r, nil
}

func (r *ring) wake(tag uint64, result int64) { r.slots[tag].ended <- result }

func (r *ring) read(file uintptr, into []byte, offset int64) (int, error) {
	own := <-r.free
	own.aim(file, into, offset)
	if first := r.add(&own.control); first {
		runtime.Gosched() // so that the readers which are ready to run share the call
		r.submitQueued()
		r.collect(r.wake) // the poller is seldom asked while every core is busy
	}
	result := <-own.ended
	own.into = nil
	r.free <- own
	return outcome(result, file, into, offset)
}

func (r *ring) add(next *control) (first bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queued = append(r.queued, next)
	return len(r.queued) == 1
}

func (r *ring) submitQueued() {
	r.mutex.Lock()
	batch := r.queued
	r.queued, r.spare = r.spare, nil
	r.mutex.Unlock()
	r.submit(batch, r.wake)
	r.mutex.Lock()
	r.spare = batch[:0]
	r.mutex.Unlock()
}
