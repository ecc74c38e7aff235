package logstore

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// mostCommitBytes ends a commit, so that a long queue is acknowledged in steps. A single batch is never split.
const mostCommitBytes = 4 << 20

type write struct {
	batch *disk.Batch
	done  func()
	// moved is set if the batch only writes live rows again. It says where each of them was read.
	moved []row
}

// queue has a mutex of its own, so that Write never waits for the index.
type queue struct {
	mutex   sync.Mutex
	changed sync.Cond
	writes  []write
	closed  bool
	bytes   atomic.Int64 // of these writes, and of those being committed
}

func (q *queue) add(next write) {
	q.bytes.Add(int64(next.batch.Size()))
	q.mutex.Lock()
	q.writes = append(q.writes, next)
	q.mutex.Unlock()
	q.changed.Signal()
}

func (q *queue) close() {
	q.mutex.Lock()
	q.closed = true
	q.mutex.Unlock()
	q.changed.Signal()
}

// await returns the size of the first batch, or false once the queue is closed and empty.
func (q *queue) await() (size int, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.writes) == 0 {
		if q.closed {
			return 0, false
		}
		q.changed.Wait()
	}
	return q.writes[0].batch.Size(), true
}

// take removes the first write, and as many more as fit with it in so much of a segment.
func (q *queue) take(into []write, room int) []write {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	size := commitHeaderBytes + q.writes[0].batch.Size()
	count := 1
	for ; count < len(q.writes); count++ {
		size += q.writes[count].batch.Size()
		if framedBytes(size) > room {
			break
		}
	}
	into = append(into, q.writes[:count]...)
	q.writes = slices.Delete(q.writes, 0, count)
	return into
}

// committer is the goroutine that commits. Only it changes the index, nextCommit and a segment's usedBytes.
type committer struct {
	*Store
	newest   *segment  // the last of the ring, if there is one
	appender *appender // for newest, once it has been written to

	punctuality punctuality

	// These are kept only for their memory.
	writes           []write
	callbacks        []func()
	payload, sectors []byte
}

func (c *committer) run() {
	defer c.closeAppender()
	c.mutex.Lock()
	if len(c.ring) > 0 {
		c.newest = c.ring[len(c.ring)-1]
	}
	c.mutex.Unlock()
	for {
		size, found := c.queue.await()
		if !found {
			return
		}
		c.committing.Store(true)
		began := time.Now()
		needed := framedBytes(commitHeaderBytes + size)
		for size > 0 && (c.room() < needed || c.condemned(c.newest)) {
			c.advance(needed)
		}
		c.writes = c.queue.take(c.writes[:0], min(c.room(), mostCommitBytes))
		c.encode()
		if len(c.payload) > commitHeaderBytes {
			c.commit()
			c.commits.Add(1)
			took := time.Since(began)
			c.commitTime.Add(int64(took))
			if c.punctuality.late(took) {
				c.late.Add(1)
			}
		}
		c.committing.Store(false)
		c.acknowledge()
	}
}

// room is none after a torn end. If that were overwritten, a second tear could leave a mixture of two commits.
func (c *committer) room() int {
	if c.newest == nil || c.newest.torn {
		return 0
	}
	return c.newest.size - c.newest.usedBytes
}

// advance goes on to the next segment, and waits for one if need be.
func (c *committer) advance(needed int) {
	c.closeAppender()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.neededBytes = needed
	for len(c.ready) == 0 {
		c.wakeKeeper.send()
		c.madeReady.Wait()
	}
	c.newest = c.ready[0]
	c.newest.firstCommit = c.nextCommit
	c.ready = slices.Delete(c.ready, 0, 1)
	c.ring = append(c.ring, c.newest)
	c.wakeKeeper.send()
	c.wakeMover.send()
}

func (c *committer) closeAppender() {
	if c.appender != nil {
		_ = c.appender.file.Close() // all that it wrote is durable
		c.appender = nil
	}
}

// encode puts moved rows first, so that any other change to them in the same commit prevails.
func (c *committer) encode() {
	add := appendChange
	if c.worthCompressing() {
		add = appendCompressed
	}
	c.payload = byteOrder.AppendUint64(c.payload[:0], c.nextCommit)
	for _, next := range c.writes {
		if next.moved != nil {
			c.encodeMoved(next, add)
		}
	}
	for _, next := range c.writes {
		if next.moved != nil {
			continue
		}
		for change := range next.batch.Changes() {
			c.payload = add(c.payload, change)
		}
	}
}

// worthCompressing is false for a commit that is padded to one block either way.
func (c *committer) worthCompressing() bool {
	size := commitHeaderBytes
	for _, next := range c.writes {
		size += next.batch.Size()
	}
	return c.compressing.Load() && framedBytes(size) > blockBytes
}

// encodeMoved leaves out the rows that have been replaced or deleted since they were read.
func (c *committer) encodeMoved(move write, add func(payload []byte, change disk.Change) []byte) {
	rest := move.moved
	for change := range move.batch.Changes() {
		c.mutex.Lock()
		current, _ := c.index.rows.Get(rest[0])
		c.mutex.Unlock()
		if current == rest[0] {
			c.payload = add(c.payload, change)
		}
		rest = rest[1:]
	}
}

func (c *committer) commit() {
	size := framedBytes(len(c.payload))
	if size > c.room() {
		panic("logstore: a commit is larger than its batches said")
	}
	if size > len(c.sectors) {
		c.sectors = aligned(max(size, min(2*size, mostCommitBytes)))
	}
	c.newest.frame(c.sectors[:size], c.payload, c.newest.usedBytes)
	var err error
	if c.appender == nil {
		c.appender, err = c.folder.openAppender(c.newest.segmentID)
	}
	if err == nil {
		err = c.appender.writeDurably(c.sectors[:size], c.newest.usedBytes)
	}
	if err != nil {
		c.fail(err)
	}
	c.mutex.Lock()
	c.index.apply(c.newest, c.payload)
	c.nextCommit++
	c.mutex.Unlock()
	c.wakeMarker.send()
	if size > mostCommitBytes {
		c.payload = nil
		c.sectors = nil
	}
}

func (c *committer) acknowledge() {
	for _, next := range c.writes {
		c.queue.bytes.Add(-int64(next.batch.Size()))
		if next.moved != nil {
			next.done() // the store's own
		} else if next.done != nil {
			c.callbacks = append(c.callbacks, next.done)
		}
	}
	if len(c.callbacks) > 0 {
		c.options.Complete(c.callbacks)
	}
	clear(c.writes)
	clear(c.callbacks)
	c.callbacks = c.callbacks[:0]
}
