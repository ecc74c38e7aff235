package table

import (
	"bytes"
	"slices"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// BuildKeyFilter takes over from Warm when the arena is full. It reads on in the background, and counts the
// keys that it finds as evicted. Until a table has been read whole, a new key may cost a search of the disk.
//
// Checkpoints may come between its pages: a key written since the table was opened is cached or evicted already.
func (c *Cache) BuildKeyFilter(store disk.Store) (working bool) {
	if len(c.cold) == 0 || c.counting || c.roomy() {
		return c.counting
	}
	index := slices.IndexFunc(c.cold, (*Table).Strained)
	if index < 0 {
		return false
	}
	table := c.cold[index]
	from := table.coldFrom
	var keys []eviction
	var next []byte
	c.counting = true
	store.ReadLater(func() { keys, next = c.readKeys(table.space, from) }, func() {
		c.counting = false
		for _, key := range keys {
			table.note(key)
		}
		if table.coldFrom = next; next == nil {
			c.cold = slices.DeleteFunc(c.cold, func(cold *Table) bool { return cold == table })
		}
	})
	return true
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
