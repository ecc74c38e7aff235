package table

import (
	"bytes"
	"slices"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// Warm reads on, in the background and a page at a time, in the tables that have not been read whole.
// It reports whether a page is on its way. What it reads is bounded by memory, however large the tables are:
//
//   - the lists of heavy keys;
//   - keys, while the cache has room for them. A scan costs a tenth of what looking the same keys up would,
//     so a node that has restarted is soon as fast as it was;
//   - then only their names, for as long as that spares searches.
//
// Checkpoints may come between pages: a key written since its table was opened is cached or evicted already.
func (c *Cache) Warm(store disk.Store) (working bool) {
	switch {
	case c.warming:
	case len(c.listing) > 0:
		c.listing[0].readList(store)
	case len(c.cold) == 0:
	case c.roomy():
		c.cold[0].warm(store)
	default:
		index := slices.IndexFunc(c.cold, (*Table).needsNames)
		if index >= 0 {
			c.cold[index].learnNames(store)
		}
	}
	if !c.warming {
		c.countSome(store)
	}
	return c.warming
}

// roomy reports whether to go on caching keys. Large records never fill the arena, so they are counted apart.
func (c *Cache) roomy() bool { return c.packed.Roomy() && c.warmedLarge <= 4*c.largeBudget }

// readPage skips done if the table has been closed meanwhile.
func (t *Table) readPage(store disk.Store, read, done func()) {
	t.cache.warming = true
	disk.ScanLater(store, read, func() {
		t.cache.warming = false
		if t.open() {
			done()
		}
	})
}

func (t *Table) open() bool { return t.cache.tables[t.owner] == t }

// passTo notes that the rows before next have been read, or all if it is nil.
func (t *Table) passTo(next []byte) {
	t.coldFrom = next
	if next == nil {
		t.cache.cold = without(t.cache.cold, t)
	}
}

func without(tables []*Table, gone *Table) []*Table {
	return slices.DeleteFunc(tables, func(each *Table) bool { return each == gone })
}

func firstRow(space disk.Space) (rowKey []byte) {
	space.Scan(space.Span(), disk.Ascending, func(first, _ []byte) bool {
		rowKey = bytes.Clone(first)
		return false
	})
	return rowKey
}

func (t *Table) warm(store disk.Store) {
	from := t.coldFrom
	durable := t.durable
	var records []*Record
	var next []byte
	t.readPage(store, func() { records, next = readRecords(t.space, from) }, func() {
		largeBefore := t.cache.largeSize
		for _, record := range records {
			if t.durable == durable { // as for a fetch
				t.adopt(record)
			} else {
				t.noteEvicted(record.key, &record.head)
			}
		}
		t.cache.warmedLarge += max(0, t.cache.largeSize-largeBefore)
		t.passTo(next)
	})
}

// readRecords reads a page, which never ends inside a collection that is cached whole. Next is nil after the last.
func readRecords(space disk.Space, from []byte) (records []*Record, next []byte) {
	const rowsAtOnce, bytesAtOnce = 1024, 1 << 20 // no more than one Trim can evict
	var rows, size int
	var filling *Record
	space.Scan(disk.Span{Start: from, End: space.Span().End}, disk.Ascending, func(rowKey, row []byte) bool {
		key, name := splitRowName(rowKey[len(space.Prefix):])
		if (rows >= rowsAtOnce || size > bytesAtOnce) && (name == "" || filling == nil) {
			next = bytes.Clone(rowKey)
			return false
		}
		rows++
		size += len(row)
		if name == "" {
			filling = &Record{key: bytes.Clone(key)}
			filling.head.load(bytes.Clone(row))
			records = append(records, filling)
			if !filling.small() {
				filling.knownFrom = afterLastName
				filling = nil
			}
		} else if filling != nil {
			filling.elements = append(filling.elements, element{name: name, row: bytes.Clone(row)})
		}
		return true
	})
	return records, next
}

// searchTally counts a table's latest few thousand searches for a key, and those that found none.
type searchTally struct{ all, absent int }

func (s *searchTally) note(found *head) {
	const remembered = 1 << 12
	s.all++
	if found.empty() {
		s.absent++
	}
	if s.all == remembered {
		s.all /= 2
		s.absent /= 2
	}
}

// needsNames reports whether knowing the rest of a table's keys would spare many searches.
// It spares only those for keys that do not exist, and only until the filter is full.
func (t *Table) needsNames() bool {
	const often, leastShare = 64, 4
	return t.searches.absent > often && leastShare*t.searches.absent > t.searches.all && !t.evicted.Full()
}

// learnNames counts a page of keys as evicted.
func (t *Table) learnNames(store disk.Store) {
	from := t.coldFrom
	var keys []eviction
	var next []byte
	t.readPage(store, func() { keys, next = t.cache.readKeys(t.space, from) }, func() {
		for _, key := range keys {
			t.note(key)
		}
		t.passTo(next)
	})
}

// readKeys reads a page, which ends before a key's head so that Warm can go on from there. Next is nil after the last.
func (c *Cache) readKeys(space disk.Space, from []byte) (keys []eviction, next []byte) {
	const pageBytes, rowOverhead = 2 << 20, 256
	size := 0
	space.Scan(disk.Span{Start: from, End: space.Span().End}, disk.Ascending, func(rowKey, row []byte) bool {
		if key, name := splitRowName(rowKey[len(space.Prefix):]); name == "" {
			if size >= pageBytes {
				next = bytes.Clone(rowKey)
				return false
			}
			keys = append(keys, c.evictionOf(key, len(row)))
		}
		size += rowOverhead + len(row)
		return true
	})
	return keys, next
}
