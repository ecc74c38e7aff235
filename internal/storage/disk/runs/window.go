package runs

import (
	"errors"
	"sync"

	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/direct"
)

const (
	smallWindowBytes, largeWindowBytes = 16 << 10, 256 << 10
	// A reader takes windowGrowth times as many blocks at each read, up to mostWindowBlocks.
	windowGrowth, mostWindowBlocks = 4, 64
	// A reader uses the cache for this many blocks. A longer scan would only sweep it.
	mostCachedBlocks = 32
)

var errLargeBlock = errors.New("the rows are larger than the reader wants")

var (
	smallWindows = sync.Pool{New: func() any { return new(direct.Buffer(smallWindowBytes + bufferSlack)) }}
	largeWindows = sync.Pool{New: func() any { return new(direct.Buffer(largeWindowBytes + bufferSlack)) }}
)

// window reads some of a file's blocks in turn, in either direction, and further ahead the longer it goes on.
type window struct {
	file  *file
	index *index
	order disk.Order
	// The blocks from low up to high are yet to be given.
	low, high int
	ahead     int // blocks for the next read
	cacheable int // blocks that may still use the cache
	// These are as in query.
	mostBytes int
	task      *direct.Task

	first   int     // the number of the first block in content
	offsets []int64 // where each of those starts, and the last ends
	content []byte
	buffer  *[]byte
	room    []byte    // for a block that comes from the cache, or was compressed
	walker  rowReader // for the index
}

// reset is for a new reader, which may then go through several files.
func (w *window) reset(order disk.Order, use access) {
	w.order = order
	w.low, w.high = 0, 0
	w.ahead, w.cacheable = 1, 0
	switch use {
	case browsing:
		w.cacheable = mostCachedBlocks
	case sweeping:
		w.ahead = mostWindowBlocks
	}
}

// cover chooses the blocks from low up to high.
func (w *window) cover(f *file, index *index, low, high int) {
	w.file, w.index = f, index
	w.low, w.high = low, high
	w.offsets = w.offsets[:0]
	if high-low <= windowGrowth {
		w.ahead = max(w.ahead, high-low)
	}
}

func (w *window) more() bool { return w.low < w.high }

// next returns the rows of the next block, which are valid until it is called again.
func (w *window) next() (rows []byte, err error) {
	number := w.low
	if w.order == disk.Descending {
		number = w.high - 1
	}
	rows, err = w.block(number)
	if w.order == disk.Descending {
		w.high--
	} else {
		w.low++
	}
	return rows, err
}

func (w *window) block(number int) ([]byte, error) {
	cache, cacheable := w.file.folder.blocks, w.cacheable > 0
	w.cacheable--
	if number < w.first || number+1 >= w.first+len(w.offsets) {
		if cacheable && cache.get(w.file.number, number, &w.room) {
			return w.room, nil
		}
		if err := w.fill(); err != nil {
			return nil, err
		}
	}
	base, start, end := w.offsets[0], w.offsets[number-w.first], w.offsets[number-w.first+1]
	rows, err := place{w.file.salt, start}.unseal(w.content[start-base:end-base], &w.room)
	if err == nil && cacheable {
		cache.put(w.file.number, number, rows)
	}
	return rows, err
}

// fill reads the next block and some that follow it.
func (w *window) fill() (err error) {
	count := min(w.ahead, w.high-w.low)
	w.ahead = min(w.ahead*windowGrowth, mostWindowBlocks)
	w.first = w.low
	if w.order == disk.Descending {
		w.first = w.high - count
	}
	w.offsets = w.index.appendOffsets(w.offsets[:0], w.first, w.first+count, &w.walker)
	for len(w.offsets) > 2 && w.size() > largeWindowBytes {
		if w.order == disk.Descending {
			w.offsets = w.offsets[1:]
			w.first++
		} else {
			w.offsets = w.offsets[:len(w.offsets)-1]
		}
	}
	if w.mostBytes > 0 && w.size() > w.mostBytes {
		return errLargeBlock
	}
	w.reserve(w.size())
	w.content, err = w.file.readIn(w.task, *w.buffer, w.offsets[0], w.size())
	return err
}

func (w *window) size() int { return int(w.offsets[len(w.offsets)-1] - w.offsets[0]) }

func (w *window) reserve(size int) {
	if w.buffer != nil && len(*w.buffer) >= size+bufferSlack {
		return
	}
	w.returnBuffer()
	switch {
	case size <= smallWindowBytes:
		w.buffer = smallWindows.Get().(*[]byte)
	case size <= largeWindowBytes:
		w.buffer = largeWindows.Get().(*[]byte)
	default:
		w.buffer = new(direct.Buffer(size + bufferSlack))
	}
}

func (w *window) returnBuffer() {
	if w.buffer == nil {
		return
	}
	switch len(*w.buffer) - bufferSlack {
	case smallWindowBytes:
		smallWindows.Put(w.buffer)
	case largeWindowBytes:
		largeWindows.Put(w.buffer)
	}
	w.buffer = nil
}

// release lets go of all that is large, or that would keep a file in memory.
func (w *window) release() {
	w.returnBuffer()
	w.file, w.index, w.content = nil, nil, nil
	w.walker.rest, w.walker.value = nil, nil
	if cap(w.room) > smallWindowBytes {
		w.room = nil
	}
}
