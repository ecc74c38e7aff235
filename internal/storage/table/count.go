package table

import (
	"encoding/binary"
	"slices"

	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// keyCount is how many of a table's keys exist. From version.Fifth it is saved with each checkpoint that changes it.
// A table that was stored without one is counted once, in the background.
type keyCount struct {
	row disk.Space // its prefix is the row's key
	// While keys is not known, it has only the changes since the table was opened.
	keys  int64
	known bool
	// checkpointed is keys as of the latest checkpoint, and stored says that the row has that.
	checkpointed int64
	stored       bool
	recount      *recount
}

// recount is a pass through the rows of one checkpoint.
type recount struct {
	view    disk.View
	from    string
	reading bool
	// uncounted is how many keys it has found, less those that keyCount had at that checkpoint.
	uncounted int64
}

// CountKeys has the table keep count, in a row that is to be copied and erased with it. It must come before any change.
func (t *Table) CountKeys(row disk.Space) {
	empty := t.coldFrom == nil
	t.count = keyCount{row: row, known: empty, stored: empty}
	if saved, found := row.Get(row.Prefix); found {
		keys, _ := binary.Varint(saved)
		t.count = keyCount{row: row, keys: keys, known: true, checkpointed: keys, stored: true}
	}
	if !t.count.known {
		t.cache.counting = append(t.cache.counting, t)
	}
}

// Keys returns how many keys exist. That is not known while the table is being counted, or has layers.
func (t *Table) Keys() (keys int64, known bool) {
	if !t.count.known || len(t.folding.layers) > 0 {
		return 0, false
	}
	return t.count.keys, true
}

// Exists reports whether the key shows a value or an element. It takes no account of a deadline that has yet to be acted on.
func (r *Record) Exists() bool {
	return !r.Gone() && (r.ShownValue().Live() || r.LiveElements() > 0)
}

// note follows each change to a key.
func (c *keyCount) note(existed, exists bool) {
	if exists && !existed {
		c.keys++
	} else if existed && !exists {
		c.keys--
	}
}

// savesCount is false while an earlier release could change the table, and leave the row as it was.
func (t *Table) savesCount() bool { return t.rules == nil || *t.rules >= version.Fifth }

func (t *Table) checkpointCount() {
	c := &t.count
	c.stored = c.stored && c.checkpointed == c.keys
	c.checkpointed = c.keys
	if !c.known || c.stored || !t.savesCount() {
		return
	}
	c.stored = true
	if c.keys == 0 { // what is left is soon collected, and quick to count
		t.changes.Delete(c.row.Prefix)
	} else {
		t.changes.Put(c.row.Prefix, binary.AppendVarint(nil, c.keys))
	}
}

// countSome takes one table at a time, since a view keeps the room of whatever is overwritten.
func (c *Cache) countSome(store disk.Store) {
	index := slices.IndexFunc(c.counting, func(t *Table) bool { return t.count.recount != nil })
	if index < 0 {
		// With a checkpoint on its way, there is no telling which of two a view would show.
		index = slices.IndexFunc(c.counting, func(t *Table) bool { return t.savesCount() && t.durable == t.begun })
	}
	if index >= 0 {
		c.counting[index].countPage(store)
	}
}

func (t *Table) countPage(store disk.Store) {
	if t.count.recount == nil {
		t.count.recount = &recount{view: disk.Narrow(store.Freeze(), t.space.Span()), uncounted: -t.count.checkpointed}
	}
	pass := t.count.recount
	rows := Stored{Space: disk.Space{Reader: pass.view, Prefix: t.space.Prefix}}
	pass.reading = true
	t.cache.warming = true
	disk.ScanLater(store, func() { pass.read(rows) }, func() {
		pass.reading = false
		t.cache.warming = false
		if !t.open() {
			pass.view.Close()
		} else if pass.from == "" {
			t.count.keys += pass.uncounted
			t.count.known = true
			t.stopCounting()
		}
	})
}

// read runs outside the core, and leaves from empty after the last key.
func (p *recount) read(rows Stored) {
	const pageBytes, leastKeyBytes = 1 << 20, 256
	from, size := p.from, 0
	p.from = ""
	rows.Keys(from, func(key []byte, record *Record) bool {
		if size >= pageBytes {
			p.from = Place(key, "")
			return false
		}
		size += leastKeyBytes + min(record.Size(), pageBytes/16)
		if record.Exists() {
			p.uncounted++
		}
		return true
	})
}

func (t *Table) stopCounting() {
	if pass := t.count.recount; pass != nil && !pass.reading {
		pass.view.Close()
	}
	t.count.recount = nil
	t.cache.counting = without(t.cache.counting, t)
}
