// Package once owns the replies remembered for ONCE ids.
//
// A ledger is part of a replicated state machine. It ages by the time that the
// log says has passed, which leaders measure on monotonic clocks, so no wall
// clock can make it forget early. A reply is kept for between one and two windows.
package once

import (
	"bytes"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/keyed"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// Ledger files replies in two generations, and forgets the older one whole.
type Ledger struct {
	space    disk.Space
	window   time.Duration
	hashKey  keyed.Key // for the filters, which only save time
	scoped   bool
	ownScope byte
	stamped  bool

	number            uint64        // of the current generation
	age               time.Duration // of the current generation
	current, previous generation

	unsaved, saving recent
	unsavedBytes    int
	rowKey          wire.Writer
	expired         bool // a generation awaits deletion
	reading         bool // part of a filter is on its way from the disk
	waits           int
	fetches         fetches
}

// New returns an empty ledger that will live in space.
func New(space disk.Space, window time.Duration, hashKey keyed.Key) *Ledger {
	l := &Ledger{space: space, window: window, hashKey: hashKey, number: 1}
	l.current.sieve = newSieve(0)
	l.previous.sieve = newSieve(0)
	return l
}

// Empty reports whether there is nothing left to forget.
func (l *Ledger) Empty() bool { return l.current.count == 0 && l.previous.count == 0 }

// Age lets time pass.
func (l *Ledger) Age(elapsed time.Duration) {
	if l.age += elapsed; l.age < l.window {
		return
	}
	l.expired = l.expired || l.previous.count > 0
	l.number++
	l.age = 0
	l.previous = l.current
	l.current = generation{sieve: newSieve(l.previous.sieve.ownCount)}
}

// Forget empties the ledger.
func (l *Ledger) Forget() {
	l.Age(l.window)
	l.Age(l.window)
}

// Recall returns the reply that an id first got on a key. The empty id has none.
func (l *Ledger) Recall(key, id []byte) (reply []byte, found bool) {
	if len(id) == 0 || !l.mayHaveKind(id) {
		return nil, false
	}
	traced := l.traceOf(l.keyOf(l.number, key, id), id)
	if reply, found = l.read(&l.current, l.number, traced, key, id); !found {
		reply, found = l.read(&l.previous, l.number-1, traced, key, id)
	}
	return reply, found
}

func (l *Ledger) read(from *generation, number uint64, traced trace, key, id []byte) (reply []byte, found bool) {
	if !from.mayHold(traced) {
		return nil, false
	}
	rowKey := l.keyOf(number, key, id)
	reply, found = l.findRecent(from, traced, rowKey)
	if found {
		return reply, true
	}
	row, fetched := l.fetches.rows[string(rowKey)]
	if fetched && !row.tooLarge {
		return bytes.Clone(row.reply), row.found
	}
	l.waits++
	return l.space.Get(rowKey)
}

func (l *Ledger) findRecent(from *generation, traced trace, rowKey []byte) (reply []byte, found bool) {
	// Even a filter that is still being read has all that came since the restore.
	if !from.sieve.mayHold(traced) {
		return nil, false
	}
	reply, found = l.unsaved.find(traced.hashed, rowKey)
	if found {
		return reply, true
	}
	return l.saving.find(traced.hashed, rowKey)
}

// Waits counts the ids that were looked for on disk.
func (l *Ledger) Waits() int { return l.waits }

// Remember records an id's reply, in place of any earlier one, unless the id is empty.
func (l *Ledger) Remember(key, id, reply []byte) { l.RememberAt(0, key, id, reply) }

// RememberAt is Remember for a write whose timestamp is known.
func (l *Ledger) RememberAt(written hlc.Timestamp, key, id, reply []byte) {
	if len(id) > 0 {
		rowKey := l.keyOf(l.number, key, id)
		traced := l.traceOf(rowKey, id)
		checksum := checksumOf(key)
		l.unsaved.add(traced.hashed, checksum, rowKey, reply)
		l.unsavedBytes += len(rowKey) + len(reply)
		l.current.count++
		l.current.sieve.add(traced, checksum)
		if q := &l.current.quoting; !q.any || (!q.copied && id[0] == Copied) {
			*q = q.join(l.quotingOf(id, reply, written))
		}
	}
}

// keyOf names a row, until it is next called.
func (l *Ledger) keyOf(number uint64, key, id []byte) []byte {
	w := &l.rowKey
	w.Bytes = append(w.Bytes[:0], l.space.Prefix...)
	w.Fixed(number)
	w.Blob(key)
	w.Raw(id)
	return w.Bytes
}

// Unsaved returns the size of what has been remembered since the last checkpoint.
func (l *Ledger) Unsaved() int { return l.unsavedBytes }

// Checkpoint adds every change to batch, and what Restore needs to header.
// Call saved once the batch is durable, and before the next checkpoint.
func (l *Ledger) Checkpoint(batch *disk.Batch, header *wire.Writer) (saved func()) {
	l.unsaved.share(batch)
	if l.expired {
		batch.DeleteSpan(disk.Span{Start: l.space.Prefix, End: l.keyOf(l.number-1, nil, nil)})
	}
	l.unsaved, l.unsavedBytes, l.saving, l.expired = nil, 0, l.unsaved, false
	l.Summarize(header)
	return func() {
		l.saving = nil
		l.fetches.noteDurable()
	}
}

// Summarize writes the header alone.
func (l *Ledger) Summarize(header *wire.Writer) {
	header.Uint(l.number)
	header.Int(int64(l.age))
	header.Uint(l.current.count)
	header.Uint(l.previous.count)
}

// Restore resumes from a checkpoint's header.
func (l *Ledger) Restore(header *wire.Reader) {
	l.number, l.age, l.current.count, l.previous.count = header.Uint(), time.Duration(header.Int()), header.Uint(), header.Uint()
	for age, g := range [...]*generation{&l.current, &l.previous} {
		if g.count > 0 {
			g.sieve, g.unread = newSieve(0), bytes.Clone(l.keyOf(l.number-uint64(age), nil, nil))
		}
	}
}
