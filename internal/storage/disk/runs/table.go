package runs

import (
	"bytes"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// names is those from one up to, but not including, another. If to is nil there is no end.
type names struct{ from, to []byte }

func only(name []byte) names { return names{name, append(slices.Clip(name), 0)} }

func (n names) empty() bool { return n.to != nil && bytes.Compare(n.from, n.to) >= 0 }

func (n names) within(other names) names {
	if bytes.Compare(other.from, n.from) > 0 {
		n.from = other.from
	}
	if n.to == nil || (other.to != nil && bytes.Compare(other.to, n.to) < 0) {
		n.to = other.to
	}
	return n
}

// piece is the rows of a file that still count. It is all of them, until a merge has taken the first, or a range has been deleted or weeded.
type piece struct {
	names
	file *file
}

func wholePiece(f *file) piece { return piece{names{f.first, f.end}, f} }

// baseTier is the tier of a run that has had all of its table merged into it.
const baseTier = 255

// run is sorted rows, with at most one of each name.
type run struct {
	pieces []piece // in order, and apart
	// tier counts the merges that its rows have been through, or is baseTier.
	tier int
	// inputs is zero unless the run is still being made, by a merge of so many runs right above it.
	// Each step of that adds a piece to this run, and takes the same names from those.
	inputs int
	// purges is the store's count when a base was begun. It is not stored.
	purges uint64
}

func (r run) overlapping(wanted names) []piece {
	pieces := r.pieces
	pieces = pieces[sort.Search(len(pieces), func(at int) bool { return bytes.Compare(pieces[at].to, wanted.from) > 0 }):]
	if wanted.to == nil {
		return pieces
	}
	count := 0
	if len(pieces) > 1 && bytes.Compare(pieces[1].from, wanted.to) < 0 {
		count = sort.Search(len(pieces), func(at int) bool { return bytes.Compare(pieces[at].from, wanted.to) >= 0 })
	} else if len(pieces) > 0 && bytes.Compare(pieces[0].from, wanted.to) < 0 {
		count = 1
	}
	return pieces[:count]
}

// without keeps no part of gone's memory.
func (r run) without(gone names) run {
	var kept []piece
	for _, each := range r.pieces {
		if each.within(gone).empty() {
			kept = append(kept, each)
			continue
		}
		if bytes.Compare(each.from, gone.from) < 0 {
			kept = append(kept, piece{names{each.from, bytes.Clone(gone.from)}, each.file})
		}
		if gone.to != nil && bytes.Compare(gone.to, each.to) < 0 {
			kept = append(kept, piece{names{bytes.Clone(gone.to), each.to}, each.file})
		}
	}
	r.pieces = kept
	return r
}

// followedBy adds pieces that come after all of the run's.
func (r run) followedBy(later ...piece) run {
	if len(later) > 0 && len(r.pieces) > 0 && bytes.Compare(r.pieces[len(r.pieces)-1].to, later[0].from) > 0 {
		panic("runs: the pieces of a run overlap")
	}
	r.pieces = slices.Concat(r.pieces, later)
	return r
}

// files gives each once, though one with holes has several pieces.
func (r run) files(yield func(*file) bool) {
	for position, part := range r.pieces {
		earlier := position - 1
		for earlier >= 0 && r.pieces[earlier].file != part.file && bytes.Compare(r.pieces[earlier].to, part.file.first) > 0 {
			earlier--
		}
		if (earlier < 0 || r.pieces[earlier].file != part.file) && !yield(part.file) {
			return
		}
	}
}

func (r run) fileCount() (count int) {
	for range r.files {
		count++
	}
	return count
}

// bytesOf counts the whole of each file.
func bytesOf(runs ...run) (total int64) {
	for _, each := range runs {
		for f := range each.files {
			total += f.size
		}
	}
	return total
}

// endOf returns the first name after all of some runs', or nil if they are empty.
func endOf(runs []run) (end []byte) {
	for _, each := range runs {
		if last := len(each.pieces) - 1; last >= 0 && bytes.Compare(each.pieces[last].to, end) > 0 {
			end = each.pieces[last].to
		}
	}
	return end
}

// table is one moment of the rows that share a prefix. It never changes once it is in a version.
type table struct {
	disk.Span       // of its keys. Start is the prefix.
	runs      []run // from the oldest
	// lineage changes with anything that would spoil a merge's step which was begun before: a deleted span, or a run that
	// is put below the others. New runs on top, and pieces at a run's end, leave it. It is not stored.
	lineage uint64
	users   atomic.Int32 // versions, and steps
}

// namesIn returns the table's part of a span.
func (t *table) namesIn(span disk.Span) (part names, overlaps bool) {
	if bytes.Compare(span.Start, t.End) >= 0 || bytes.Compare(span.End, t.Start) <= 0 {
		return names{}, false
	}
	if bytes.HasPrefix(span.Start, t.Start) {
		part.from = span.Start[len(t.Start):]
	}
	if bytes.HasPrefix(span.End, t.Start) {
		part.to = span.End[len(t.Start):]
	}
	return part, !part.empty()
}

func (t *table) files() map[*file]struct{} {
	files := map[*file]struct{}{}
	if t != nil {
		t.eachPiece(func(each piece) { files[each.file] = struct{}{} })
	}
	return files
}

// purges is the store's count when the table's last finished merge into a base was begun.
func (t *table) purges() uint64 {
	if t.runs[0].inputs > 0 {
		return t.runs[1].purges
	}
	return t.runs[0].purges
}

func (t *table) holes() (count int) {
	for _, each := range t.runs {
		count += len(each.pieces) - each.fileCount()
	}
	return count
}

func (t *table) eachPiece(visit func(piece)) {
	for _, each := range t.runs {
		for _, part := range each.pieces {
			visit(part)
		}
	}
}

// hold is for a caller that has made the table, or that holds it already by way of a version.
func (t *table) hold() {
	if t.users.Add(1) == 1 {
		t.eachPiece(func(each piece) { each.file.users.Add(1) })
	}
}

func (t *table) release() {
	if t.users.Add(-1) == 0 {
		t.eachPiece(func(each piece) { each.file.release() })
	}
}

// search returns the newest row of a name in some runs. The value is the caller's.
func search(runs []run, name []byte, family *familyHash) (newest row, found bool, err error) {
	asked := query{names: only(name), family: family}
	for position := len(runs) - 1; position >= 0 && !found && err == nil; position-- {
		pieces := runs[position].overlapping(asked.names)
		if len(pieces) == 0 || !pieces[0].file.mayHold(family) {
			continue
		}
		rows := newCursor(pieces, asked)
		found = rows.next()
		if found {
			newest = row{name, bytes.Clone(rows.value), rows.deleted}
		}
		err = rows.err
		rows.close()
	}
	return newest, found, err
}
