package span

import (
	"bytes"

	"github.com/quayside/tidemark/internal/model/wire"
)

// InMemoryFor reports whether AppendCells would not wait for the disk, if it were called at once.
func (r *Rows) InMemoryFor(key []byte, block int) bool {
	_, lacks := r.firstLacked(key, block, r.inMemory)
	return !lacks
}

// HeldFor is InMemoryFor for a later call. It does not count on the blocks that other keys' lookups may push out.
func (r *Rows) HeldFor(key []byte, block int) bool {
	_, lacks := r.firstLacked(key, block, r.held)
	return !lacks
}

// firstLacked returns the first block that AppendCells would look at, and that contentOf does not give.
func (r *Rows) firstLacked(key []byte, block int, contentOf func(block int) []byte) (first int, lacks bool) {
	for ; block < r.Len(); block++ {
		content := contentOf(block)
		if content == nil {
			return block, true
		}
		if !bytes.Equal(r.lastKeys[block], key) || !endsWithCellsOf(content, key) {
			break
		}
	}
	return 0, false
}

// endsWithCellsOf reports whether the next block may have more of a key's cells.
func endsWithCellsOf(block, key []byte) bool {
	var last Fragment
	for fragments := wire.NewReader(block); fragments.More(); {
		last = NextFragment(fragments)
	}
	return len(last.Cells) > 0 && bytes.Equal(last.Key, key)
}

// Lookup reads one key's blocks outside the core. It only saves time.
type Lookup struct {
	rows       *Rows
	key        []byte
	first, end int // the disk has the blocks before end
	mostBytes  int // of the blocks that may stay
	blocks     [][]byte
}

// BeginLookup takes the block that Find returned. It returns nil if the key's blocks are all held. It keeps the key.
func (r *Rows) BeginLookup(key []byte, block int) *Lookup {
	first, lacks := r.firstLacked(key, block, r.held)
	if !lacks {
		return nil
	}
	return &Lookup{rows: r, key: key, first: first, end: r.durable(), mostBytes: mostFetchedBytes}
}

// BeginEarlyLookup is BeginLookup for a span that is about to lie over its table. Many keys' blocks then stay together.
func (r *Rows) BeginEarlyLookup(key []byte, block int) *Lookup {
	lookup := r.BeginLookup(key, block)
	if lookup != nil {
		lookup.mostBytes = mostEarlyBytes
	}
	return lookup
}

// Read runs in the background, and returns the size of what it has read.
func (l *Lookup) Read() (size int) {
	for block := l.first; block < l.end; block++ {
		content, found := l.rows.space.Get(l.rows.rowKey(blockRows, block))
		if !found { // the span has been deleted
			break
		}
		l.blocks = append(l.blocks, content)
		size += len(content)
		if !endsWithCellsOf(content, l.key) {
			break
		}
	}
	return size
}

// Finish leaves all that was read in memory, at least until another block is read.
func (l *Lookup) Finish() { l.rows.addFetched(l.mostBytes, l.first, l.blocks...) }
