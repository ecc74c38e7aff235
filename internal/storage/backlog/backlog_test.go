package backlog_test

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/backlog"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
)

type record struct {
	stamp   hlc.Timestamp
	content []byte
}

// model is a queue that is all in memory.
type model struct {
	records       []record
	trimmed, last hlc.Timestamp
}

func (m *model) after(stamp hlc.Timestamp) []record {
	return slices.DeleteFunc(slices.Clone(m.records), func(r record) bool { return r.stamp <= stamp })
}

func (m *model) trim(through hlc.Timestamp) {
	kept := m.after(through)
	if gone := len(m.records) - len(kept); gone > 0 {
		m.trimmed = m.records[gone-1].stamp
	}
	m.records = kept
}

func (m *model) size() (size uint64) {
	for _, r := range m.records {
		size += uint64(len(r.content))
	}
	return size
}

func TestQueueBehavesAsASliceDoes(t *testing.T) {
	for seed := range uint64(30) {
		random, store := rand.New(rand.NewPCG(seed, 0)), memory.New()
		space := disk.Space{Reader: store, Prefix: []byte("q")}
		queue := backlog.New(space)
		var current, saved model
		var header wire.Writer
		checkpoint := func() {
			batch := new(disk.Batch)
			header, saved = wire.Writer{}, model{current.after(0), current.trimmed, current.last}
			queue.Checkpoint(batch, &header)
			store.Write(batch, nil)
		}
		checkpoint()
		for step := range 1000 {
			somewhere := current.trimmed + hlc.Timestamp(random.Uint64N(uint64(current.last-current.trimmed)+3))
			switch choice := random.IntN(200); {
			case choice < 160:
				current.last += 1 + hlc.Timestamp(random.IntN(3))
				content := bytes.Repeat([]byte{byte(step)}, random.IntN(1<<random.IntN(17)))
				current.records = append(current.records, record{current.last, content})
				queue.Append(current.last, content)
			case choice < 188:
				checkpoint()
			case choice < 194:
				current.trim(somewhere)
				queue.Trim(somewhere)
			case choice < 195:
				current = model{trimmed: max(current.last, somewhere), last: max(current.last, somewhere)}
				queue.SkipTo(somewhere)
			default:
				current, queue = model{saved.after(0), saved.trimmed, saved.last}, backlog.New(space)
				queue.Restore(wire.NewReader(header.Bytes))
			}

			if queue.ReadAhead(store); random.IntN(10) == 0 {
				store.Sync(store.Unsynced())
			}
			var got []record
			want, most := current.after(somewhere/2*2), 1+random.IntN(20)
			queue.Read(somewhere/2*2, func(stamp hlc.Timestamp, content []byte) bool {
				got = append(got, record{stamp, content})
				return len(got) < most
			})
			same := func(a, b record) bool { return a.stamp == b.stamp && bytes.Equal(a.content, b.content) }
			if !slices.EqualFunc(got, want[:min(len(want), most)], same) ||
				queue.Size() != current.size() || queue.Trimmed() != current.trimmed || queue.Last() != current.last {
				t.Fatalf("seed %d, step %d: read %d of %d records; %d bytes in (%d, %d], want %d in (%d, %d]", seed, step, len(got), len(want),
					queue.Size(), queue.Trimmed(), queue.Last(), current.size(), current.trimmed, current.last)
			}
		}
		queue.Trim(queue.Last())
		if checkpoint(); store.Size() != 0 {
			t.Errorf("seed %d: an empty queue has %d bytes on disk", seed, store.Size())
		}
	}
}

// counted counts searches of the disk.
type counted struct {
	disk.Reader
	scans int
}

func (c *counted) Scan(span disk.Span, order disk.Order, visit func(key, value []byte) bool) {
	c.scans++
	c.Reader.Scan(span, order, visit)
}

func TestTwoReadersOfALongQueueWaitForTheDiskOnlyAtFirst(t *testing.T) {
	const records, apart = 2000, 1000
	store := memory.New()
	reader := &counted{Reader: store}
	queue := backlog.New(disk.Space{Reader: reader, Prefix: []byte("q")})
	for stamp := range hlc.Timestamp(records) {
		queue.Append(stamp+1, make([]byte, 10<<10))
	}
	for range 2 { // the second drops the chunks from memory
		batch := new(disk.Batch)
		queue.Checkpoint(batch, new(wire.Writer))
		store.Write(batch, nil)
	}
	waits := 0
	for place := range hlc.Timestamp(records - apart) {
		before := reader.scans
		queue.Read(place+apart, func(hlc.Timestamp, []byte) bool { return false })
		queue.Trim(place + 1)
		waits += reader.scans - before
		queue.ReadAhead(store)
		store.Sync(store.Unsynced())
	}
	if waits > 3 {
		t.Errorf("the readers waited %d times", waits)
	}
}

func TestTrimmingALongQueueReadsOneChunk(t *testing.T) {
	const records, size = 2000, 10 << 10
	store := memory.New()
	reader := &counted{Reader: store}
	queue := backlog.New(disk.Space{Reader: reader, Prefix: []byte("q")})
	for stamp := range hlc.Timestamp(records) {
		queue.Append(stamp+1, make([]byte, size))
	}
	for range 2 { // the second drops the chunks from memory
		batch := new(disk.Batch)
		queue.Checkpoint(batch, new(wire.Writer))
		store.Write(batch, nil)
	}
	if queue.Trim(records - 10); reader.scans > 1 || queue.Size() != 10*size {
		t.Errorf("the disk was searched %d times, and %d bytes are left", reader.scans, queue.Size())
	}
}

// A long cut can leave any number of large writes on disk, and a drain reads them all.
func TestReadingLargeRecordsKeepsFewInMemory(t *testing.T) {
	const records, size = 100, 2 << 20
	store := memory.New()
	store.ShowOnlyDurable()
	space := disk.Space{Reader: store, Prefix: []byte("q")}
	written, batch := backlog.New(space), new(disk.Batch)
	for stamp := range hlc.Timestamp(records) {
		written.Append(stamp+1, make([]byte, size))
	}
	var header wire.Writer
	written.Checkpoint(batch, &header)
	store.Write(batch, nil)
	store.Sync(1)
	liveHeap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}

	queue, before := backlog.New(space), liveHeap()
	queue.Restore(wire.NewReader(header.Bytes))
	for after := range hlc.Timestamp(records) {
		queue.Read(after, func(hlc.Timestamp, []byte) bool { return false })
		queue.ReadAhead(store)
		store.Sync(store.Unsynced())
	}
	if grown := liveHeap() - before; grown > 10*size {
		t.Errorf("the queue holds %d MiB", grown>>20)
	}
	runtime.KeepAlive([]any{queue, written, batch})
}
