package runs

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/direct"
)

// partBytes is the least that is read and sent at once, short of a file's end. A part is whole blocks, so that it can be checked.
const partBytes = 256 << 10

// InFiles implements disk.FileView.
func (v *view) InFiles() bool { return string(v.swept) == catalogStart }

// ScanFiles implements disk.FileView. No table may lie partly within the span.
func (v *view) ScanFiles(prefix []byte, span disk.Span, from []byte, visit func(name, value []byte) bool) {
	tables := slices.DeleteFunc(slices.Clone(v.tables), func(t *table) bool {
		_, overlaps := t.namesIn(span)
		return !overlaps
	})
	for _, next := range filesByNumber(tables) {
		if !v.scanFile(next, from, visit) {
			return
		}
	}
	if name, amongLoose := disk.FileRow(from).Loose(); amongLoose {
		span.Start = slices.Concat(prefix, name)
	}
	loose := func(key, value []byte) bool { return visit(disk.LooseRow(key[len(prefix):]), value) }
	if disk.FileRow(from).Ends() || v.scanRest(span, disk.Ascending, loose) {
		visit(disk.TablesRow(), v.encodeTables(prefix, tables))
	}
}

type tableFile struct {
	*file
	table []byte
}

func filesByNumber(tables []*table) (files []tableFile) {
	for _, each := range tables {
		for f := range each.files() {
			files = append(files, tableFile{f, each.Start})
		}
	}
	slices.SortFunc(files, func(a, b tableFile) int { return cmp.Compare(a.number, b.number) })
	return files
}

// scanFile reports whether visit wants more. It checks all that it gives, so that damage is laid to this store, and never spreads.
func (v *view) scanFile(f tableFile, from []byte, visit func(name, value []byte) bool) bool {
	description := disk.PartRow(f.number, disk.DescriptionOffset)
	if bytes.Compare(description, from) < 0 {
		return true
	}
	offset := int64(0)
	if number, start, is := disk.FileRow(from).Part(); is && number == f.number {
		offset = int64(min(start, uint64(f.size)))
	}
	for part := &v.sending; offset < f.size; offset = part.offset + int64(len(part.content)) {
		if err := part.read(f.file, offset); err != nil {
			v.fail(TableError{f.table, f.blame(err)})
		}
		if !visit(disk.PartRow(f.number, uint64(part.offset)), part.content) {
			return false
		}
	}
	var summary wire.Writer
	f.encode(&summary)
	return visit(description, summary.Bytes)
}

// filePart is the latest that a view has read. The one that ends a page is the first of the next.
type filePart struct {
	file    *file
	offset  int64
	content []byte
	buffer  []byte
}

// read takes the part that starts with the block which has some byte. The last part also has all that follows the rows.
func (p *filePart) read(f *file, offset int64) error {
	if p.file == f && p.offset == offset {
		return nil
	}
	p.file = nil
	index, err := f.loaded()
	if err != nil {
		return err
	}
	var walker rowReader
	first := index.blockAt(min(offset, f.rowBytes-1), &walker)
	last := index.blockAt(min(offset+partBytes, f.rowBytes)-1, &walker)
	blocks := index.appendOffsets(nil, first, last+1, &walker)
	start, end := blocks[0], blocks[len(blocks)-1]
	if end == f.rowBytes {
		end = f.size
	}
	if size := int(end-start) + bufferSlack; len(p.buffer) < size {
		p.buffer = direct.Buffer(max(size, 2*partBytes))
	}
	content, err := f.read(p.buffer, start, int(end-start))
	for at := 0; err == nil && at+1 < len(blocks); at++ {
		err = place{f.salt, blocks[at]}.check(content[blocks[at]-start : blocks[at+1]-start])
	}
	if err == nil && end == f.size {
		_, _, err = f.parseEnd(content[f.rowBytes-start:])
	}
	if err == nil {
		p.file, p.offset, p.content = f, start, content
	}
	return err
}

// encodeTables begins with the age of their garbage. No purge ends while a view has files from before it, so that is as good as when this one was made.
func (v *view) encodeTables(prefix []byte, tables []*table) []byte {
	var age time.Duration
	if v.garbage != nil {
		age = max(0, v.garbage.GarbageAge())
	}
	var w wire.Writer
	w.Uint(uint64(age))
	for _, each := range tables {
		var runs wire.Writer
		encodeRuns(&runs, each.runs)
		w.Blob(each.Start[len(prefix):])
		w.Blob(runs.Bytes)
	}
	return w.Bytes
}
