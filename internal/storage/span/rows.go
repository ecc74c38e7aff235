package span

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/quayside/tidemark/internal/model/invariant"
	"github.com/quayside/tidemark/internal/model/keyed"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/bloom"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// The parts of a span's space. Rows of both are named by a block's number.
const (
	blockRows = 'b'
	indexRows = 'i' // the last keys of the blocks of one Append
)

const (
	// mostFetchedBytes bounds the blocks that are kept after a lookup. They need last only until their key is folded.
	mostFetchedBytes = 1 << 20
	// mostEarlyBytes is that bound before the span lies over its table, when no key can be folded yet.
	// It has room for the keys of one entry.
	mostEarlyBytes = 16 << 20
	// aheadBytes is how much is read at a time for a reader that goes through the blocks in order.
	aheadBytes = 512 << 10
)

// Rows is one span's blocks in a store. It is part of a replicated state machine: new blocks are in memory until a
// checkpoint has saved them. After that each block's last key is, a filter of all the keys, and as many of the blocks
// as there was room to keep.
type Rows struct {
	space    disk.Space
	hashKey  keyed.Key
	lastKeys [][]byte
	filter   *bloom.Filter // nil after a restore, when any key may be here

	changes disk.Batch
	recent  [][]byte // the last blocks, which the disk may lack

	kept      map[int][]byte // from their arrival until Release
	keptBytes int

	fetched      map[int][]byte
	fetchOrder   []int // oldest first
	fetchedBytes int

	ahead     [][]byte // the blocks from aheadFrom on
	aheadFrom int
	reading   bool
	awaiting  []func() // for the end of that
}

// New returns an empty span that will live in space.
func New(space disk.Space, hashKey keyed.Key) *Rows {
	return &Rows{
		space: space, hashKey: hashKey, filter: new(bloom.Filter), kept: map[int][]byte{}, fetched: map[int][]byte{},
	}
}

// Open returns the span that checkpoints have left in space.
func Open(space disk.Space) *Rows {
	r := &Rows{space: space, kept: map[int][]byte{}, fetched: map[int][]byte{}}
	space.Scan(space.Sub(indexRows).Span(), disk.Ascending, func(_, row []byte) bool {
		r.addIndexRow(bytes.Clone(row))
		return true
	})
	return r
}

func (r *Rows) addIndexRow(row []byte) {
	for keys := wire.NewReader(row); keys.More(); keys.Must() {
		r.lastKeys = append(r.lastKeys, keys.Blob())
	}
}

func (r *Rows) rowKey(part byte, block int) []byte {
	return r.space.Key(binary.BigEndian.AppendUint32([]byte{part}, uint32(block)))
}

// Len returns how many blocks there are.
func (r *Rows) Len() int { return len(r.lastKeys) }

// LastKey returns that of a block.
func (r *Rows) LastKey(block int) []byte { return r.lastKeys[block] }

// Append adds copies of the next blocks. It keeps up to spareBytes of them in memory even once they have been saved.
func (r *Rows) Append(blocks [][]byte, spareBytes int) {
	if len(blocks) == 0 {
		return
	}
	var index wire.Writer
	for offset, block := range blocks {
		var key []byte
		for fragments := wire.NewReader(block); fragments.More(); fragments.Must() {
			key = NextFragment(fragments).Key
			if r.filter != nil {
				r.filter.Add(r.hashKey.Hash(key))
			}
		}
		index.Blob(key)
		place := r.changes.PutPlaced(r.rowKey(blockRows, r.Len()+offset), block)
		copied := r.changes.At(place).Value // which no store changes
		r.recent = append(r.recent, copied)
		if len(block) <= spareBytes {
			r.kept[r.Len()+offset] = copied
			r.keptBytes += len(block)
			spareBytes -= len(block)
		}
	}
	r.changes.Put(r.rowKey(indexRows, r.Len()), index.Bytes)
	r.addIndexRow(index.Bytes)
}

// Release lets go of a block, if Append kept it.
func (r *Rows) Release(block int) {
	r.keptBytes -= len(r.kept[block])
	delete(r.kept, block)
}

// Kept returns the number and size of the blocks that await Release.
func (r *Rows) Kept() (count, size int) { return len(r.kept), r.keptBytes }

// Unsaved returns the size of what has been appended since the last checkpoint.
func (r *Rows) Unsaved() int { return r.changes.Size() }

// Checkpoint adds every change to batch. Call saved once that is durable, and before the next checkpoint.
func (r *Rows) Checkpoint(batch *disk.Batch) (saved func()) {
	batch.Take(&r.changes)
	count := len(r.recent)
	return func() { r.recent = slices.Delete(r.recent, 0, count) }
}

// durable returns how many blocks the disk is sure to have.
func (r *Rows) durable() int { return r.Len() - len(r.recent) }

// MayHold reports false only if the span has no entry for a key. Any goroutine may call it, after the last Append.
func (r *Rows) MayHold(key []byte) bool {
	return r.filter == nil || r.filter.MayHold(r.hashKey.Hash(key))
}

// Find returns the block in which a key's entry would begin, unless the span is sure to have none.
func (r *Rows) Find(key []byte) (block int, mayHold bool) {
	if !r.MayHold(key) {
		return 0, false
	}
	block, _ = slices.BinarySearchFunc(r.lastKeys, key, Compare)
	return block, block < r.Len()
}

// AppendCells appends a key's fragments that have cells, given the block that Find returned. It may wait for the disk.
func (r *Rows) AppendCells(found []Fragment, key []byte, block int) []Fragment {
	for ; block < r.Len(); block++ {
		for fragments := wire.NewReader(r.Block(block)); fragments.More(); {
			fragment := NextFragment(fragments)
			order := Compare(fragment.Key, key)
			if order > 0 || (order == 0 && len(fragment.Cells) == 0) {
				return found
			}
			if order == 0 {
				found = append(found, fragment)
			}
		}
	}
	return found
}

// AtHand reports whether AppendCells would look at only a few blocks, all of which are in memory.
func (r *Rows) AtHand(key []byte, block int) bool {
	const few = 8
	for end := block + few; block < end && r.InMemory(block); block++ {
		if block == r.Len()-1 || Compare(r.lastKeys[block], key) > 0 {
			return true
		}
	}
	return false
}

// inMemory returns a block, or nil if only the disk has it.
func (r *Rows) inMemory(block int) []byte {
	if content := r.held(block); content != nil {
		return content
	}
	return r.fetched[block]
}

// held is inMemory without the blocks that were read for single keys.
func (r *Rows) held(block int) []byte {
	if content := r.kept[block]; content != nil {
		return content
	}
	if block >= r.durable() {
		return r.recent[block-r.durable()]
	}
	if block >= r.aheadFrom && block < r.aheadFrom+len(r.ahead) {
		return r.ahead[block-r.aheadFrom]
	}
	return nil
}

// InMemory reports whether Block would not wait for the disk.
func (r *Rows) InMemory(block int) bool { return r.inMemory(block) != nil }

// Block returns a block, which never changes.
func (r *Rows) Block(block int) []byte {
	content := r.inMemory(block)
	if content == nil {
		var found bool
		content, found = r.space.Get(r.rowKey(blockRows, block))
		invariant.Check(32, found, "a block of a span is not on the disk")
		r.addFetched(mostFetchedBytes, block, content)
	}
	return content
}

// addFetched keeps some consecutive blocks. It makes room first, so that they do not push out one another.
// It drops only about twice their size, since those that were read early may be about to be used.
func (r *Rows) addFetched(mostBytes, first int, blocks ...[]byte) {
	least := r.fetchedBytes
	for _, content := range blocks {
		least -= 2 * len(content)
	}
	for r.fetchedBytes > max(mostBytes, least) {
		oldest := r.fetchOrder[0]
		r.fetchOrder = r.fetchOrder[1:]
		r.fetchedBytes -= len(r.fetched[oldest])
		delete(r.fetched, oldest)
	}
	for offset, content := range blocks {
		if block := first + offset; r.fetched[block] == nil {
			r.fetched[block] = content
			r.fetchOrder = append(r.fetchOrder, block)
			r.fetchedBytes += len(content)
		}
	}
}

// ReadLater calls done, in a later event, with about mostBytes of the blocks from one on. There is at least one,
// unless the span ends there or has been deleted.
func (r *Rows) ReadLater(store disk.Store, from, mostBytes int, done func(blocks [][]byte)) {
	var blocks [][]byte
	size := 0
	for block := from; block >= r.durable() && block < r.Len() && size < mostBytes; block++ {
		blocks = append(blocks, r.inMemory(block))
		size += len(r.inMemory(block))
	}
	durable := r.durable()
	store.ReadLater(func() {
		if from >= durable {
			return
		}
		stored := disk.Span{Start: r.rowKey(blockRows, from), End: r.rowKey(blockRows, durable)}
		r.space.Scan(stored, disk.Ascending, func(_, row []byte) bool {
			blocks = append(blocks, bytes.Clone(row))
			size += len(row)
			return size < mostBytes
		})
	}, func() { done(blocks) })
}

// ReadAhead lets go of the blocks before one, and starts to fetch those that follow it. It only saves time.
func (r *Rows) ReadAhead(store disk.Store, from int) {
	r.ahead = slices.Delete(r.ahead, 0, min(len(r.ahead), from-r.aheadFrom))
	r.aheadFrom = from
	if from == r.Len() && r.fetchedBytes > 0 {
		clear(r.fetched)
		r.fetchOrder = nil
		r.fetchedBytes = 0
	}
	next := from + len(r.ahead)
	if r.reading || next >= r.durable() {
		return
	}
	size := 0
	for _, block := range r.ahead {
		size += len(block)
	}
	for ; size < aheadBytes && r.kept[next] != nil; next++ {
		r.ahead = append(r.ahead, r.kept[next])
		size += len(r.kept[next])
	}
	if size >= aheadBytes || next >= r.durable() {
		return
	}
	r.reading = true
	r.ReadLater(store, next, aheadBytes, func(blocks [][]byte) {
		r.reading = false
		passed := r.aheadFrom + len(r.ahead) - next
		r.ahead = append(r.ahead, blocks[min(passed, len(blocks)):]...)
		awaiting := r.awaiting
		r.awaiting = nil
		for _, done := range awaiting {
			done()
		}
	})
}

// AwaitAhead reports whether ReadAhead has a read under way, and if so calls done when that ends.
func (r *Rows) AwaitAhead(done func()) (reading bool) {
	if r.reading {
		r.awaiting = append(r.awaiting, done)
	}
	return r.reading
}
