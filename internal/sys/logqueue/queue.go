// Package logqueue stands between a process and the destination of its log, which may be closed, stalled or full.
// Writing a line never waits and never fails. Lines that cannot be delivered are dropped and counted.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// mostWaitingBytes bounds the lines that wait for a slow destination. The line that crosses it is kept.
	mostWaitingBytes = 1 << 20
	// patience is the age at which a line is no longer worth delaying an exit for.
	patience = time.Second
)

// Queue is an io.Writer that takes one line at each call. It is safe for concurrent use.
type Queue struct {
	output  io.Writer
	dropped atomic.Uint64

	mutex    sync.Mutex
	waiting  []line // the first is being written, by the one goroutine that runs while there are any
	bytes    int
	onResume func(dropped uint64)
	reported uint64
	torn     bool // the destination took only a part of the last line
}

type line struct {
	text   []byte
	queued time.Time
}

// New returns a queue in front of output.
func New(output io.Writer) *Queue { return &Queue{output: output} }

// OnResume sets what is called when the destination has caught up after lines were dropped. It may write to the queue.
func (q *Queue) OnResume(report func(dropped uint64)) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.onResume = report
}

// Dropped counts the lines that were not delivered.
func (q *Queue) Dropped() uint64 { return q.dropped.Load() }

// Write queues a copy of a line, or drops it.
func (q *Queue) Write(text []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.bytes >= mostWaitingBytes {
		q.dropped.Add(1)
		return len(text), nil
	}
	q.waiting = append(q.waiting, line{bytes.Clone(text), time.Now()})
	q.bytes += len(text)
	if len(q.waiting) == 1 {
		go q.deliver(q.waiting[0].text)
	}
	return len(text), nil
}

func (q *Queue) deliver(text []byte) {
	for more := true; more; text, more = q.advance() {
		if q.write(text) {
			q.reportDropped()
		} else {
			q.dropped.Add(1)
		}
	}
}

// write keeps a line from running on from one that a full disk cut short.
func (q *Queue) write(text []byte) (delivered bool) {
	if q.torn {
		text = append([]byte{'\n'}, text...)
	}
	count, err := q.output.Write(text)
	if count > 0 {
		q.torn = err != nil && text[count-1] != '\n'
	}
	return err == nil
}

// reportDropped waits for the last line in the queue, so that its own line finds room.
func (q *Queue) reportDropped() {
	q.mutex.Lock()
	unreported := q.dropped.Load() - q.reported
	report := q.onResume
	due := len(q.waiting) == 1 && unreported > 0 && report != nil
	if due {
		q.reported += unreported
	}
	q.mutex.Unlock()
	if due {
		report(unreported)
	}
}

func (q *Queue) advance() (next []byte, more bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.bytes -= len(q.waiting[0].text)
	q.waiting[0] = line{}
	q.waiting = q.waiting[1:]
	if len(q.waiting) == 0 {
		return nil, false
	}
	return q.waiting[0].text, true
}

// Flush is for just before the process ends. It waits for the queued lines, but not at all
// for a destination that has already stalled, and for a second at most.
func (q *Queue) Flush() {
	began := time.Now()
	for q.worthWaiting() && time.Since(began) < patience {
		time.Sleep(time.Millisecond)
	}
}

func (q *Queue) worthWaiting() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.waiting) > 0 && time.Since(q.waiting[0].queued) < patience
}
