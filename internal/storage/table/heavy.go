package table

import (
	"bytes"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// heavyList names the keys whose values have more than lightBytes. It is stored apart from their rows, and changes in the same checkpoints.
// So a table that has just been opened can tell a light key from a heavy one without reading either. It serves only to price requests.
type heavyList struct {
	space disk.Space
	// unreadFrom is the first of its rows that is not yet in the table's filter of heavy keys, or nil.
	unreadFrom []byte
}

// OpenListed is Open for a table that keeps such a list, in a space that is to be copied and erased with its own.
func OpenListed(space, list disk.Space, cache *Cache) *Table {
	t := Open(space, cache)
	t.list = &heavyList{space: list, unreadFrom: firstRow(list)}
	if t.list.unreadFrom != nil {
		cache.listing = append(cache.listing, t)
	}
	return t
}

// relist must be called whenever a key's value changes.
func (t *Table) relist(key []byte, oldBytes, newBytes int) {
	switch was, is := oldBytes > lightBytes, newBytes > lightBytes; {
	case t.list == nil || was == is:
	case is:
		t.changes.Put(t.list.space.Key(key), []byte{1})
	default:
		t.changes.Delete(t.list.space.Key(key))
	}
}

// mayBeHeavy reports whether a key that is not cached may have a large value. One that has got it since
// the table was opened has been evicted since, and so is in the filter whatever the stored list says.
func (t *Table) mayBeHeavy(key []byte) bool {
	switch {
	case t.heavy.MayHold(t.cache.hash(key)):
		return true
	case t.list == nil:
		return t.unread(key)
	case t.list.unreadFrom == nil || !t.unread(key):
		return false
	}
	_, listed := t.list.space.Get(t.list.space.Key(key))
	return listed
}

// readList puts a few more listed keys in their table's filter, after which none needs to be looked up.
func (t *Table) readList(store disk.Store) {
	from := t.list.unreadFrom
	var hashes []uint64
	var next []byte
	t.readPage(store, func() { hashes, next = t.cache.readListed(t.list.space, from) }, func() {
		for _, hashed := range hashes {
			if !t.heavy.MayHold(hashed) {
				t.heavy.Add(hashed)
			}
		}
		t.list.unreadFrom = next
		if next == nil {
			t.cache.listing = without(t.cache.listing, t)
		}
	})
}

// readListed reads a page of a list. Next is nil after the last.
func (c *Cache) readListed(list disk.Space, from []byte) (hashes []uint64, next []byte) {
	const rowsAtOnce = 512
	list.Scan(disk.Span{Start: from, End: list.Span().End}, disk.Ascending, func(rowKey, _ []byte) bool {
		if len(hashes) == rowsAtOnce {
			next = bytes.Clone(rowKey)
			return false
		}
		hashes = append(hashes, c.hash(rowKey[len(list.Prefix):]))
		return true
	})
	return hashes, next
}
