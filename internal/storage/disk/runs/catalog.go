package runs

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// The catalog's rows in Pebble.
const (
	catalogStart = "\xff\xff\xff"
	// formatRow has the format's number, and how far the conversion has come. It is durable before any file is made.
	formatRow = catalogStart + "runs/a"
	// fileRows, with a file's number, has its summary.
	fileRows = catalogStart + "runs/f"
	// tableRows, with a table's prefix, has its runs.
	tableRows = catalogStart + "runs/t"

	format = 1
)

func belowCatalog(span disk.Span) disk.Span {
	if string(span.End) > catalogStart {
		span.End = []byte(catalogStart)
	}
	return span
}

func fileRow(number uint64) []byte { return binary.BigEndian.AppendUint64([]byte(fileRows), number) }

func tableRow(prefix []byte) []byte { return append([]byte(tableRows), prefix...) }

// Used reports whether a store has begun to keep its tables in runs. It must then be read only through this package.
func Used(pebble disk.Reader) bool {
	_, found := pebble.Get([]byte(formatRow))
	return found
}

func encodeRuns(w *wire.Writer, runs []run) {
	// A bound that is the file's own is left empty.
	bound := func(own, ofFile []byte) {
		if bytes.Equal(own, ofFile) {
			own = nil
		}
		w.Blob(own)
	}
	w.Count(len(runs))
	for _, each := range runs {
		w.Byte(byte(each.tier))
		w.Count(each.inputs)
		w.Count(len(each.pieces))
		for _, part := range each.pieces {
			w.Fixed(part.file.number)
			bound(part.from, part.file.first)
			bound(part.to, part.file.end)
		}
	}
}

func decodeRuns(encoded []byte, files map[uint64]*file) ([]run, error) {
	r := wire.NewReader(bytes.Clone(encoded))
	bound := func(ofFile []byte) []byte {
		if own := r.Blob(); len(own) > 0 {
			return own
		}
		return ofFile
	}
	runs := make([]run, r.Count())
	lastInput := -1
	for position := range runs {
		next := run{tier: int(r.Byte()), inputs: r.Count()}
		if next.inputs > 0 {
			if position <= lastInput || position+next.inputs >= len(runs) {
				r.Fail()
			}
			lastInput = position + next.inputs
		}
		var end []byte
		for range r.Count() {
			f := files[r.Fixed()]
			if f == nil {
				return nil, damaged("the catalog names a file that it does not describe")
			}
			part := piece{names{bound(f.first), bound(f.end)}, f}
			if part.empty() || bytes.Compare(part.from, end) < 0 {
				r.Fail()
			}
			end = part.to
			next.pieces = append(next.pieces, part)
		}
		runs[position] = next
	}
	if r.Err() != nil || r.More() || endOf(runs) == nil {
		return nil, damaged("a table's row in the catalog is malformed")
	}
	return runs, nil
}

// load reads the catalog into a version, which it leaves with one user. It reads no file.
func (v *version) load(pebble disk.Reader, into *folder) (err error) {
	v.users.Store(1)
	header, found := pebble.Get([]byte(formatRow))
	if !found {
		return nil
	}
	if len(header) == 0 || header[0] != format {
		return disk.ErrFormat
	}
	v.swept = header[1:]
	pebble.Scan(disk.Prefixed([]byte(fileRows)), disk.Ascending, func(key, value []byte) bool {
		var described summary
		described, err = decodeSummary(value)
		if err == nil && len(key) != len(fileRows)+8 {
			err = damaged("a file's number is malformed")
		} else if err == nil {
			into.add(binary.BigEndian.Uint64(key[len(fileRows):]), described)
		}
		return err == nil
	})
	if err != nil {
		return err
	}
	pebble.Scan(disk.Prefixed([]byte(tableRows)), disk.Ascending, func(key, value []byte) bool {
		prefix := bytes.Clone(key[len(tableRows):])
		if len(prefix) == 0 || v.layout.Table(prefix) != len(prefix) {
			err = damaged(fmt.Sprintf("the catalog has %q, which is no table", prefix))
			return false
		}
		loaded := &table{Span: disk.Prefixed(prefix)}
		loaded.runs, err = decodeRuns(value, into.whole)
		loaded.hold()
		v.tables = append(v.tables, loaded)
		return err == nil
	})
	for _, each := range into.all() {
		if each.users.Add(-1) == 0 && err == nil {
			err = damaged("the catalog describes a file that no table has")
		}
	}
	return err
}

// edit makes the next version, and adds to a batch the rows that record it.
type edit struct {
	*version
	batch *disk.Batch
	// lineages is the store's count, from which a table takes a new one.
	lineages *uint64
}

// table returns the one with a prefix, or else an empty one that is not in the version.
func (e *edit) table(prefix []byte) *table {
	if position, found := findTable(e.tables, prefix); found {
		return e.tables[position]
	}
	return &table{Span: disk.Prefixed(prefix), lineage: e.newLineage()}
}

func (e *edit) newLineage() uint64 {
	*e.lineages++
	return *e.lineages
}

// replace gives a table other runs. One with no rows left is dropped.
func (e *edit) replace(old *table, runs []run, lineage uint64) {
	position, existed := findTable(e.tables, old.Start)
	if existed {
		e.tables = slices.Delete(e.tables, position, position+1)
	}
	next := &table{Span: old.Span, runs: runs, lineage: lineage}
	before, after := old.files(), next.files()
	for gone := range before {
		if _, kept := after[gone]; !kept {
			e.batch.Delete(fileRow(gone.number))
		}
	}
	for added := range after {
		if _, known := before[added]; !known {
			var row wire.Writer
			added.encode(&row)
			e.batch.Put(fileRow(added.number), row.Bytes)
		}
	}
	if len(after) == 0 {
		e.batch.Delete(tableRow(old.Start))
		return
	}
	var row wire.Writer
	encodeRuns(&row, runs)
	e.batch.Put(tableRow(old.Start), row.Bytes)
	e.tables = slices.Insert(e.tables, position, next)
}

func (e *edit) deleteSpan(span disk.Span) {
	for _, each := range slices.Clone(e.tables) {
		gone, overlaps := each.namesIn(span)
		if !overlaps {
			continue
		}
		runs := slices.Clone(each.runs)
		for position := range runs {
			runs[position] = runs[position].without(gone)
		}
		e.replace(each, runs, e.newLineage())
	}
}

func (e *edit) sweepTo(key []byte) {
	e.swept = key
	e.batch.Put([]byte(formatRow), append([]byte{format}, key...))
}
