package backlog

import (
	"bytes"
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

const (
	// aheadChunks is how many are read ahead at once, which shares the cost of finding the first.
	aheadChunks = 16
	// cachedChunks lets one region trail another by a stream's window. Past it, the least recently used go.
	cachedChunks = 8 * aheadChunks
	// A chunk is as large as its largest record, so both are bounded by bytes too. But each reader keeps
	// its chunk and the next, however large, or it would read them again at every tick.
	aheadBytes, cachedBytes, leastCached = aheadChunks * chunkBytes, cachedChunks * chunkBytes, 2 * mostReaders
	// mostReaders is how many places are read ahead of. Further readers wait for the disk.
	mostReaders = 4
)

// cache is chunks that have been read back from disk. Their rows never change.
type cache struct {
	chunks  []*chunk        // the most recently used last
	readers []hlc.Timestamp // the ends of chunks that have just been reached, and the places at which readers wait
	loading bool
}

func (c *cache) find(after hlc.Timestamp) (index int) {
	for index = len(c.chunks) - 1; index >= 0; index-- {
		if cached := c.chunks[index]; cached.after <= after && after < cached.last {
			break
		}
	}
	return index
}

func (c *cache) add(loaded []*chunk) {
	for _, next := range loaded {
		if c.find(next.after) < 0 {
			c.chunks = append(c.chunks, next)
		}
	}
	kept, size := 0, 0
	for _, cached := range slices.Backward(c.chunks) {
		if size += len(cached.packed); kept == cachedChunks || kept >= leastCached && size > cachedBytes {
			break
		}
		kept++
	}
	c.chunks = slices.Delete(c.chunks, 0, len(c.chunks)-kept)
}

func (c *cache) noteReader(after hlc.Timestamp) {
	c.readers = append(c.readers[max(0, len(c.readers)-mostReaders+1):], after)
}

func (c *cache) forget(through hlc.Timestamp) {
	c.chunks = slices.DeleteFunc(c.chunks, func(cached *chunk) bool { return cached.last <= through })
}

// storedAfter is chunkAfter for a chunk that is on disk.
func (q *Queue) storedAfter(after hlc.Timestamp) *chunk {
	c := &q.cache
	if c.find(after) < 0 {
		c.add(q.load(after, 1))
	}
	index := c.find(after)
	found := c.chunks[index]
	c.chunks = append(slices.Delete(c.chunks, index, index+1), found)
	if !found.read {
		found.read = true
		c.noteReader(found.last)
	}
	return found
}

// load reads only the store, so it may run in the background.
func (q *Queue) load(after hlc.Timestamp, count int) (loaded []*chunk) {
	size := 0
	q.space.Scan(disk.Span{Start: q.rowKey(after + 1), End: q.space.Span().End}, disk.Ascending, func(_, row []byte) bool {
		next := &chunk{packed: bytes.Clone(row)}
		r := wire.NewReader(next.packed)
		for next.after, next.bytesBefore = r.Stamp(), r.Uint(); r.More(); {
			stamp, content := r.Stamp(), r.Blob()
			end := len(next.packed) - r.Remaining()
			next.last, next.records = stamp, append(next.records, record{stamp, uint32(end - len(content)), uint32(end)})
		}
		r.Must()
		loaded, size = append(loaded, next), size+len(row)
		return len(loaded) < count && size < aheadBytes
	})
	return loaded
}

// Fetching reports whether reading about size bytes after a time would wait for the disk, while a read ahead is under way.
// It also does if the reader starts at a new place, which the next ReadAhead then fetches.
// A reader that then tries again later cannot be kept out for good, so long as it does so before each ReadAhead.
func (q *Queue) Fetching(after hlc.Timestamp, size int) bool {
	c := &q.cache
	after = max(after, q.trimmed)
	if after < q.older && c.find(after) < 0 {
		if !slices.Contains(c.readers, after) {
			c.noteReader(after)
		}
		return true
	}
	for c.loading && size > 0 && after < q.older {
		index := c.find(after)
		if index < 0 {
			return true
		}
		after, size = c.chunks[index].last, size-len(c.chunks[index].packed)
	}
	return false
}

// ReadAhead starts to fetch what the queue's readers will want next, so that they
// need not hold up the core. It only saves time.
func (q *Queue) ReadAhead(store disk.Store) {
	for c := &q.cache; !c.loading && len(c.readers) > 0; c.readers = c.readers[1:] {
		after, ahead, size := max(c.readers[0], q.trimmed), 0, 0
		for index := c.find(after); index >= 0 && ahead < aheadChunks; index = c.find(after) {
			after, ahead, size = c.chunks[index].last, ahead+1, size+len(c.chunks[index].packed)
		}
		if ahead == aheadChunks || size >= aheadBytes || after >= q.older {
			continue
		}
		var loaded []*chunk
		c.loading = true
		store.ReadLater(func() { loaded = q.load(after, aheadChunks) }, func() {
			c.loading = false
			c.add(loaded)
			c.forget(q.trimmed)
		})
	}
}
