package runs

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/direct"
)

// partBytes is what is read and written at once. The part that ends a page is read again for the next.
const partBytes = 128 << 10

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
		visit(disk.TablesRow(), encodeTables(prefix, tables))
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

// scanFile reports whether visit wants more. It checks every block before it gives the description, so that damage
// is laid to this store, and never spreads.
func (v *view) scanFile(f tableFile, from []byte, visit func(name, value []byte) bool) bool {
	description := disk.PartRow(f.number, disk.DescriptionOffset)
	if bytes.Compare(description, from) < 0 {
		return true
	}
	start := int64(0)
	if number, offset, is := disk.FileRow(from).Part(); is && number == f.number {
		start = int64(min(offset, uint64(f.size)))
	}
	buffer := direct.Buffer(partBytes + bufferSlack)
	for offset := start; offset < f.size; offset += partBytes {
		content, err := f.read(buffer, offset, int(min(partBytes, f.size-offset)))
		if err != nil {
			v.fail(TableError{f.table, f.blame(err)})
		}
		if !visit(disk.PartRow(f.number, uint64(offset)), content) {
			return false
		}
	}
	err := f.verify(func(int) error { return nil })
	if err != nil {
		v.fail(TableError{f.table, f.blame(err)})
	}
	var summary wire.Writer
	f.encode(&summary)
	return visit(description, summary.Bytes)
}

func encodeTables(prefix []byte, tables []*table) []byte {
	var w wire.Writer
	for _, each := range tables {
		var runs wire.Writer
		encodeRuns(&runs, each.runs)
		w.Blob(each.Start[len(prefix):])
		w.Blob(runs.Bytes)
	}
	return w.Bytes
}
