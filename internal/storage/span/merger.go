package span

import (
	"slices"
	"strings"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Merger merges writes by key. It takes memory in proportion to the result, and may be used outside the core.
// The zero Merger is empty.
type Merger struct {
	entries map[string]*entry
	size    int

	// Reused from one call to the next.
	parts   []cell.Part
	room    cell.Room
	scratch wire.Writer
}

// entry keeps a key's cells encoded, which takes a fraction of the memory and has no pointers for the collector to
// follow. New cells are appended, and all are merged whenever they have doubled.
type entry struct {
	key         []byte
	vector      hlc.Vector
	cells       []byte // a name and a cell, repeated
	mergedBytes int    // the size of cells when they were last merged
	receipts    []byte
}

// leastToMerge spares small entries a merge at every second write.
const leastToMerge = 512

// entryOverhead is about what an entry costs besides its key, cells and receipts.
const entryOverhead = 160

// Size returns about how much memory the merger holds.
func (m *Merger) Size() int { return m.size }

// Add merges a write, and keeps its receipt unless that is empty. It keeps none of their memory.
func (m *Merger) Add(delta cell.Delta, vector hlc.Vector, receipt []byte) {
	if len(delta.Parts) == 0 && len(receipt) == 0 {
		return
	}
	e := m.entries[string(delta.Key)]
	if e == nil {
		if m.entries == nil {
			m.entries = map[string]*entry{}
		}
		e = &entry{key: slices.Clone(delta.Key)}
		m.entries[string(delta.Key)] = e
		m.size += entryOverhead + 2*len(delta.Key)
	}
	m.size -= len(e.cells) + len(e.receipts)
	m.addTo(e, delta, vector, receipt)
	m.size += len(e.cells) + len(e.receipts)
}

func (m *Merger) addTo(e *entry, delta cell.Delta, vector hlc.Vector, receipt []byte) {
	if len(receipt) > 0 {
		w := wire.Writer{Bytes: e.receipts}
		w.Blob(receipt)
		e.receipts = w.Bytes
	}
	if len(delta.Parts) == 0 { // such a write leaves its key's vector alone
		return
	}
	e.vector = e.vector.Join(vector)
	e.cells = appendParts(e.cells, delta.Parts)
	if len(e.cells) > max(leastToMerge, 2*e.mergedBytes) {
		m.scratch.Bytes = appendParts(m.scratch.Bytes[:0], m.merged(e))
		e.cells = append(e.cells[:0], m.scratch.Bytes...)
		e.mergedBytes = len(e.cells)
	}
}

func appendParts(buffer []byte, parts []cell.Part) []byte {
	w := wire.Writer{Bytes: buffer}
	for index := range parts {
		w.String(parts[index].Name)
		parts[index].Cell.Encode(&w)
	}
	return w.Bytes
}

// merged returns one part for each name in an entry, in order. They alias the entry, and are valid until the next call.
func (m *Merger) merged(e *entry) []cell.Part {
	m.room.Reset()
	m.parts = m.parts[:0]
	for r := wire.NewReader(e.cells); r.More(); r.Must() {
		m.parts = append(m.parts, cell.Part{Name: string(r.Blob())})
		cell.DecodeInto(&m.room, &m.parts[len(m.parts)-1].Cell, r)
	}
	slices.SortFunc(m.parts, func(a, b cell.Part) int { return strings.Compare(a.Name, b.Name) })
	merged := m.parts[:0]
	for _, part := range m.parts {
		last := len(merged) - 1
		if last >= 0 && merged[last].Name == part.Name {
			cell.MergeInto(&m.room, &merged[last].Cell, &part.Cell)
		} else {
			merged = append(merged, part)
		}
	}
	return merged
}

// Finish empties the merger into blocks of about blockBytes. It also returns the size of the widest key's cells.
func (m *Merger) Finish(blockBytes int) (blocks [][]byte, widestBytes int) {
	entries := make([]*entry, 0, len(m.entries))
	for _, e := range m.entries {
		entries = append(entries, e)
	}
	m.entries = nil
	m.size = 0
	slices.SortFunc(entries, func(a, b *entry) int { return Compare(a.key, b.key) })
	p := packer{blockBytes: blockBytes}
	for index, e := range entries {
		cellBytes := p.addEntry(e, m.merged(e))
		widestBytes = max(widestBytes, cellBytes)
		entries[index] = nil
	}
	p.endBlock()
	return p.blocks, widestBytes
}

// packer cuts entries into fragments, and packs those in blocks.
type packer struct {
	blockBytes   int
	blocks       [][]byte
	block, cells wire.Writer
}

func (p *packer) addEntry(e *entry, parts []cell.Part) (cellBytes int) {
	// Each fragment repeats the key, which must not outweigh the rest.
	mostBytes := max(p.blockBytes, len(e.key))
	receipts := e.receipts
	for len(parts) > 0 || len(receipts) > 0 {
		fragment := Fragment{Key: e.key}
		if len(parts) > 0 {
			count := partsWithin(parts, mostBytes)
			p.cells.Bytes = p.cells.Bytes[:0]
			p.cells.Vector(e.vector)
			cell.Delta{Parts: parts[:count]}.Encode(&p.cells)
			fragment.Cells = p.cells.Bytes
			parts = parts[count:]
			cellBytes += len(fragment.Cells)
		}
		if len(parts) == 0 {
			fragment.Receipts = receipts[:blobsWithin(receipts, mostBytes)]
			receipts = receipts[len(fragment.Receipts):]
		}
		fragment.encode(&p.block)
		if len(p.block.Bytes) >= p.blockBytes {
			p.endBlock()
		}
	}
	return cellBytes
}

func (p *packer) endBlock() {
	if len(p.block.Bytes) > 0 {
		p.blocks = append(p.blocks, slices.Clone(p.block.Bytes))
		p.block.Bytes = p.block.Bytes[:0]
	}
}

// partsWithin returns how many parts it takes to reach a size, or all of them.
func partsWithin(parts []cell.Part, mostBytes int) (count int) {
	const framingBytes = 16
	for size := 0; count < len(parts) && size < mostBytes; count++ {
		size += framingBytes + len(parts[count].Name) + parts[count].Cell.Size()
	}
	return count
}

// blobsWithin returns the size of as many whole blobs as it takes to reach a size, or of all of them.
func blobsWithin(blobs []byte, mostBytes int) (size int) {
	for r := wire.NewReader(blobs); r.More() && size < mostBytes; {
		r.Blob()
		size = len(blobs) - r.Remaining()
	}
	return size
}
