package table

import (
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// Work that goes through all of a large collection is too costly to try beforehand. It says so instead, and the
// whole collection is fetched in one pass.

// wideEffort is the size from which a collection would hold up the core for some milliseconds, even if the store's own cache had it.
const wideEffort = 2 << 20

// noteWidth keeps the list of wide keys. Most of their rows are on disk however roomy the cache is, so a log looks ahead for them
// when it need not for any other key. A Redis stream is left out, since to look ahead would double the cost of each new entry.
func (r *Record) noteWidth() {
	switch t := r.table; {
	case r.effortToScan() >= wideEffort && !r.hasEntries():
		if !t.wide[string(r.key)] {
			t.wide[string(r.key)] = true
		}
	case len(t.wide) > 0:
		delete(t.wide, string(r.key))
	}
}

// HasWideKeys reports whether a log should look ahead, even if the table is not Partial.
func (t *Table) HasWideKeys() bool { return len(t.wide) > 0 }

// MayReadDiskFor is MayReadDisk for a write to one key.
func (t *Table) MayReadDiskFor(key []byte) bool { return t.MayReadDisk() || t.wide[string(key)] }

// Avoiding returns a key's record after AvoidDisk, or nil unless the key is a large collection whose head is cached.
func (t *Table) Avoiding(key []byte) *Record {
	record, cached := t.cached(key, getting)
	if !cached || !record.inPart() || t.unfolded(record) {
		return nil
	}
	record.AvoidDisk()
	return record
}

// MissElements has a record that avoids the disk miss all of its elements, unless they have been fetched.
func (r *Record) MissElements() { r.missUpTo(scoreRows) }

// MissRows is MissElements for the rows of its scores too.
func (r *Record) MissRows() {
	if r.Live(keytype.SortedSet) == 0 {
		r.MissElements()
	} else {
		r.missUpTo(afterLastName)
	}
}

// missUpTo goes past what is cached, since less of that may be left when the rows come.
func (r *Record) missUpTo(end string) {
	if r.excerpt().hasUpTo(end) || r.misses.scan.whole && r.misses.scan.start == firstName && r.misses.scan.end >= end {
		return
	}
	r.missed = true
	*r.misses = misses{scan: missedScan{start: firstName, end: end, order: disk.Ascending, whole: true}}
}

func (e *excerpt) hasUpTo(end string) bool {
	if e == nil {
		return false
	}
	for _, held := range e.runs {
		if held.start == firstName && held.end >= end {
			return true
		}
	}
	return false
}

// MissesAllOf is for a record that avoids the disk, and a merge of so many parts. It reports true, after MissElements, if
// they are too many to look for one by one.
func (r *Record) MissesAllOf(parts int) bool {
	if parts > mostMissedNames {
		r.MissElements()
	}
	return parts > mostMissedNames
}

// RehearseMerge has a record that avoids the disk miss what a merge of some parts will need.
func (r *Record) RehearseMerge(parts []cell.Part) {
	if r.MissesAllOf(len(parts)) {
		return
	}
	for _, part := range parts {
		if part.Name != "" {
			r.Cell(part.Name)
		} else if part.Cell.Leased() && r.recountsUnder(new(r.value.Merge(part.Cell)).Cover()) {
			r.MissElements()
			return
		}
	}
}
