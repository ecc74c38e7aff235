package disk

import (
	"encoding/binary"
	"slices"
)

// A store that keeps rows in files which never change can be copied as those files. That costs both ends a fraction of the
// work, and a file that has come whole is still good after either has restarted.
//
// Such a copy is a scan like any other, so that the same pages carry it. Its rows have these names, in this order:
//
//	FileForm, a file's id, an offset    a part of that file, and last of all its description
//	looseRow, a name                    a row that is in no file
//	tablesRow                           how the files make up tables
//
// The receiver hands the first and last kind to its own store, in ordinary batches.
const (
	FileForm byte = 0xf0 + iota
	looseRow
	tablesRow
)

// HeldFiles follows the prefix of a space that is being copied into. Each whole file is kept under that and its id until
// the copy ends, so deleting those keys deletes it. The store's Layout must take each for a table.
const HeldFiles = 'f'

// FileIDBytes is the size of a file's id.
const FileIDBytes = 8

// FileOrders begins the keys by which a batch carries such rows. They are never stored.
const FileOrders = "\xff\xff\xff\xfe"

// FileView is a view of such a store.
type FileView interface {
	View
	// InFiles reports whether the store can send files and take them.
	InFiles() bool
	// ScanFiles visits the rows of a copy of a span, from a name on. All the span's keys begin with prefix, which the copy leaves out.
	// A view serves one such scan at a time.
	ScanFiles(prefix []byte, span Span, from []byte, visit func(name, value []byte) bool)
}

// InFiles returns a view as a FileView, if its store can send files and take them.
func InFiles(view View) (FileView, bool) {
	if narrow, is := view.(narrowView); is {
		view = narrow.View
	}
	files, is := view.(FileView)
	return files, is && files.InFiles()
}

// FileRow is the name of a row in such a copy.
type FileRow []byte

// PartRow names a part of a file.
func PartRow(file uint64, offset uint64) FileRow {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{FileForm}, file), offset)
}

// DescriptionOffset is where a file's description comes among its parts.
const DescriptionOffset = 1<<64 - 1

// LooseRow names a row that is in no file.
func LooseRow(name []byte) FileRow { return slices.Concat([]byte{looseRow}, name) }

// TablesRow names the last row.
func TablesRow() FileRow { return FileRow{tablesRow} }

// Part is the reverse of PartRow.
func (r FileRow) Part() (file, offset uint64, is bool) {
	if len(r) != 1+FileIDBytes+8 || r[0] != FileForm {
		return 0, 0, false
	}
	return binary.BigEndian.Uint64(r[1:]), binary.BigEndian.Uint64(r[1+FileIDBytes:]), true
}

// Loose is the reverse of LooseRow.
func (r FileRow) Loose() (name []byte, is bool) {
	if len(r) == 0 || r[0] != looseRow {
		return nil, false
	}
	return r[1:], true
}

// Ends reports whether it is the last row.
func (r FileRow) Ends() bool { return len(r) == 1 && r[0] == tablesRow }

// PutFileRow hands a store a part or the last row, for the space with a prefix. Copy is random, and the same for all of one
// copy's rows. Its next batch must wait until this one is durable.
//
// The last row makes the files the space's tables, together with the rest of its batch. If any is missing or unsound, that
// batch deletes the whole space instead.
func (b *Batch) PutFileRow(copy uint64, prefix []byte, name FileRow, value []byte) {
	key := binary.BigEndian.AppendUint64([]byte(FileOrders), copy)
	key = append(key, byte(len(prefix)))
	b.Put(slices.Concat(key, prefix, name), value)
}

// SplitFileOrder is for the store, and reads a key that PutFileRow made.
func SplitFileOrder(key []byte) (copy uint64, prefix []byte, name FileRow) {
	key = key[len(FileOrders):]
	end := 8 + 1 + int(key[8])
	return binary.BigEndian.Uint64(key), key[8+1 : end], key[end:]
}
