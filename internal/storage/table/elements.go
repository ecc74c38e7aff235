package table

import (
	"bytes"
	"slices"
	"strings"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// A collection up to this size is cached whole. Of a larger one only the
// unsaved elements and the tail are, since Redis streams are read from the end.
const (
	mostWholeElements         = 1024
	mostWholeHashBytes        = 1 << 20
	mostWholeRedisStreamBytes = 32 << 10
	tailElements              = 64
	tailBytes                 = 64 << 10
)

// The bounds of all element names, and those of score rows.
const firstName, afterLastName = Entries, "{"

// element is a cached cell, as it is stored. An empty row hides one that is about to be deleted.
type element struct {
	name    string
	row     []byte
	savedBy checkpoint
}

func (e element) size() int { return len(e.name) + len(e.row) }

func encodeElement(room *cell.Room, encoded *cell.Cell) []byte {
	if encoded.IsZero() {
		return nil
	}
	w := wire.Writer{Bytes: room.Bytes(encoded.Size() + ElementFraming)}
	encoded.Encode(&w)
	return w.Bytes
}

func decodeElement(row []byte) (decoded cell.Cell) {
	if len(row) > 0 {
		decodeElementInto(&decoded, row)
	}
	return decoded
}

func decodeElementInto(decoded *cell.Cell, row []byte) {
	r := wire.NewReader(row)
	cell.DecodeInto(nil, decoded, r)
	r.Must()
}

// rowCount is how many rows follow the head: one for each element, and one more for each score.
func (h *head) rowCount() int { return h.elementCount + int(h.live[keytype.SortedSet]) }

func (h *head) small() bool {
	return h.rowCount() <= mostWholeElements && h.liveBytes+h.hiddenBytes <= mostWholeHashBytes &&
		(!h.hasEntries() || h.liveBytes <= mostWholeRedisStreamBytes)
}

func (r *Record) search(name string) (index int, found bool) {
	r.searched, found = searchNear(r.elements, r.searched, name)
	return r.searched, found
}

// searchNear starts where the last search ended, since a write looks at one element
// several times, and a wide one goes through them in order.
func searchNear(elements []element, last int, name string) (index int, found bool) {
	for index = last; index < min(last+2, len(elements)); index++ {
		if order := compareToName(elements[index], name); order == 0 || order > 0 && (index == 0 || elements[index-1].name < name) {
			return index, order == 0
		}
	}
	if len(elements) == 0 || elements[len(elements)-1].name < name {
		return len(elements), false
	}
	return slices.BinarySearchFunc(elements, name, compareToName)
}

// inMemory returns a cached element, or nil.
func (r *Record) inMemory(name string) *element {
	if index, cached := r.search(name); cached {
		return &r.elements[index]
	}
	if index, cached := slices.BinarySearchFunc(r.newcomers, name, compareToName); cached {
		return &r.newcomers[index]
	}
	return nil
}

func compareToName(e element, name string) int { return strings.Compare(e.name, name) }

// inOrder sorts elements, and keeps one of each name.
func inOrder(elements []element) []element {
	slices.SortFunc(elements, func(a, b element) int { return strings.Compare(a.name, b.name) })
	return slices.CompactFunc(elements, func(a, b element) bool { return a.name == b.name })
}

// settle moves the newcomers among the other elements.
func (r *Record) settle() {
	r.weaveIn(r.newcomers)
	r.newcomers = nil
}

// weaveIn adds elements that are in order, and moves each of the others at most once.
func (r *Record) weaveIn(added []element) {
	unmoved := len(r.elements)
	r.elements = append(r.elements, added...)
	for before, next := range slices.Backward(added) {
		index, _ := searchNear(r.elements[:unmoved], unmoved, next.name)
		copy(r.elements[index+before+1:], r.elements[index:unmoved])
		r.elements[index+before], unmoved = next, index
	}
}

// stored reads the row of an element that is not in memory.
func (r *Record) stored(name string) (row []byte) {
	if !r.mayStore(name) {
		return nil
	}
	if !r.peeking {
		if row, found := r.table.cache.ahead.find(r, name); found {
			return row
		}
	}
	row, known := r.excerpt().find(name)
	if known {
		return row
	}
	r.misses.noteName(name)
	if r.mayWait() {
		row, _ = r.table.space.Get(r.table.keyOf(r.key, name))
	}
	return row
}

// mayStore reports whether an element that is not in memory may be on disk.
func (r *Record) mayStore(name string) bool {
	return name < r.knownFrom && entryRank(name) <= r.latestEntry && !r.beyondTrail(name)
}

// mayStoreAny reports whether only the disk can tell what some parts would meet.
func (r *Record) mayStoreAny(parts []cell.Part) bool {
	return slices.ContainsFunc(parts, func(part cell.Part) bool {
		return part.Name != "" && r.mayStore(part.Name) && r.inMemory(part.Name) == nil
	})
}

// mayWait reports whether the record may use the disk, and notes a miss if not.
func (r *Record) mayWait() bool {
	if r.missed = r.peeking; !r.peeking {
		r.table.cache.waits++
		r.table.dropped = r.table.dropped || r.small() // a larger one is no sign that the cache is full
	}
	return !r.peeking
}

// makeRoom caches the elements of a wide write with one sort. Inserting each in
// its place would take time that grows with the square of their number.
func (r *Record) makeRoom(parts []cell.Part) (grew bool) {
	if len(parts) < manyNames {
		return false
	}
	r.LookAheadTo(parts)
	if slices.ContainsFunc(parts, func(part cell.Part) bool { return strings.HasPrefix(part.Name, SortedMembers) }) {
		r.rescored = make([]rescoredRow, 0, len(parts))
	}
	added := make([]element, 0, len(parts))
	for _, part := range parts {
		if part.Name != "" && !part.Cell.IsZero() && r.inMemory(part.Name) == nil {
			added = append(added, element{name: strings.Clone(part.Name), row: r.stored(part.Name)})
		}
	}
	r.addElements(added)
	return len(added) > 0
}

// addElements caches those of some stored elements that are not cached already.
func (r *Record) addElements(stored []element) {
	stored = slices.DeleteFunc(inOrder(stored), func(e element) bool { return r.inMemory(e.name) != nil })
	for _, added := range stored {
		r.elementBytes += added.size()
	}
	r.weaveIn(stored)
}

// putElement never moves more than mostWholeElements for one element. A client chooses the
// names, and could otherwise have each of them move all the rest.
//
// It copies a name that it keeps. That may be from another record's Scan, and so change when that one's table is next used.
func (r *Record) putElement(written element) {
	r.elementBytes += written.size()
	if old := r.inMemory(written.name); old != nil {
		r.elementBytes -= old.size()
		old.row, old.savedBy = written.row, written.savedBy
		return
	}
	written.name = r.room.Text([]byte(written.name))
	if index, _ := r.search(written.name); len(r.elements)-index <= mostWholeElements {
		r.elements = slices.Insert(r.elements, index, written)
		return
	}
	index, _ := slices.BinarySearchFunc(r.newcomers, written.name, compareToName)
	if r.newcomers = slices.Insert(r.newcomers, index, written); len(r.newcomers) == mostWholeElements {
		r.settle()
	}
}

// shed releases the saved elements that are not worth keeping.
func (r *Record) shed() {
	r.settle()
	if r.shedAt = r.table.durable; !r.small() {
		start, size := len(r.elements), 0
		for ; start > 0 && len(r.elements)-start < tailElements && size < tailBytes; start-- {
			size += r.elements[start-1].size()
		}
		if start > 0 {
			r.knownFrom = max(r.knownFrom, strings.Clone(r.elements[start].name))
		}
	}
	keepAll := r.small()
	if keepAll && !r.hasEmptyRow() { // as after nearly every write
		return
	}
	r.elements = slices.DeleteFunc(r.elements, func(e element) bool {
		release := e.savedBy <= r.shedAt && (len(e.row) == 0 || !keepAll && e.name < r.knownFrom)
		if release {
			r.elementBytes -= e.size()
		}
		return release
	})
}

func (r *Record) hasEmptyRow() bool {
	for index := range r.elements {
		if len(r.elements[index].row) == 0 {
			return true
		}
	}
	return false
}

// Scan visits the elements, tombstones included, whose names are from start up
// to but not including end, until visit returns false. It must not change the record.
// Names, like cells, are only lent: whoever keeps one after the table is next asked for a key must copy it.
func (r *Record) Scan(start, end string, order disk.Order, visit func(cell.Part) bool) {
	r.handled += r.effortToScan()
	r.scan(start, end, order, visit)
	r.noteWholeMiss()
}

func (r *Record) noteWholeMiss() {
	if r.misses != nil && r.missed {
		r.misses.scan.whole = true
	}
}

// ScanValues is an ascending Scan of the live elements' values, which it need not decode. It reports false, and
// does nothing, unless all the elements are cached and shown, and no Tally is to count them.
func (r *Record) ScanValues(start, end string, visit func(name string, value []byte)) (scanned bool) {
	if r.knownFrom != "" || len(r.newcomers) > 0 || r.hidden > 0 || r.tally() != nil {
		return false
	}
	r.handled += r.effortToScan()
	cached := r.cachedBetween(start, end, disk.Ascending).rest
	for index := range cached {
		next := &cached[index]
		if value, plain := cell.PlainValue(next.row); plain {
			visit(next.name, value)
		} else if decoded := decodeElement(next.row); decoded.Live() {
			visit(next.name, decoded.Value())
		}
	}
	return true
}

// scan is Scan for a caller that counts its own effort.
func (r *Record) scan(start, end string, order disk.Order, visit func(cell.Part) bool) {
	if tally := r.tally(); tally != nil {
		tally.charge(r, r.scanRows, start, end, order, visit)
	} else {
		r.scanRows(start, end, order, visit)
	}
}

// scanRows is only for scan, and for a Tally.
func (r *Record) scanRows(start, end string, order disk.Order, visit func(cell.Part) bool) {
	if start < r.knownFrom {
		r.loadIfSmall()
	}
	known := min(max(start, r.knownFrom), end)
	if order == disk.Ascending {
		_ = r.scanUnknown(start, known, order, visit) && r.scanCached(known, end, order, visit)
	} else {
		_ = r.scanCached(known, end, order, visit) && r.scanUnknown(start, known, order, visit)
	}
}

// scanCached reports whether visit wants more.
func (r *Record) scanCached(start, end string, order disk.Order, visit func(cell.Part) bool) bool {
	cached := r.cachedBetween(start, end, order)
	return cached.finish(visit)
}

// loadIfSmall reads in one pass what the cache lacks of a collection that is worth having whole.
func (r *Record) loadIfSmall() {
	if r.lacksElements() && r.mayWait() {
		r.adopt(readElements(r.table.space, r.key, &r.head))
		r.store()
	}
}

// scanUnknown lays what is cached over what is stored, and reports whether visit wants more.
func (r *Record) scanUnknown(start, end string, order disk.Order, visit func(cell.Part) bool) bool {
	if start >= end {
		return true
	}
	cached, more := r.cachedBetween(start, end, order), true
	complete := r.scanDisk(start, end, order, func(stored element) bool {
		for more && cached.reaches(stored.name) {
			next := cached.pop()
			if more = next.offer(visit); next.name == stored.name {
				return more
			}
		}
		more = more && stored.offer(visit)
		return more
	})
	return complete && more && cached.finish(visit)
}

func (e *element) offer(visit func(cell.Part) bool) bool {
	if len(e.row) == 0 {
		return true
	}
	part := cell.Part{Name: e.name}
	decodeElementInto(&part.Cell, e.row)
	return visit(part)
}

func scanStored(space disk.Space, key []byte, start, end string, order disk.Order, visit func(element) bool) {
	span := disk.Span{Start: appendRowKey(nil, space, key, start), End: appendRowKey(nil, space, key, end)}
	nameStart := len(span.Start) - len(start)
	space.Scan(span, order, func(rowKey, row []byte) bool {
		return visit(element{name: string(rowKey[nameStart:]), row: bytes.Clone(row)})
	})
}

// readElements reads what is worth caching of a key's elements: all those from the name that it returns.
func readElements(space disk.Space, key []byte, h *head) (elements []element, from string) {
	size, order := 0, disk.Ascending // which a store does faster
	if !h.small() {
		order = disk.Descending
	}
	scanStored(space, key, firstName, afterLastName, order, func(stored element) bool {
		if elements, size = append(elements, stored), size+stored.size(); !h.small() && (len(elements) == tailElements || size >= tailBytes) {
			from = stored.name
		}
		return from == ""
	})
	return elements, from
}

func (r *Record) adopt(stored []element, from string) {
	before := r.elementBytes
	if r.addElements(stored); r.savedBy > r.table.begun {
		r.table.pinned += r.elementBytes - before
	}
	r.knownFrom = min(r.knownFrom, from)
}

func (r *Record) allElements() []cell.Part {
	parts := make([]cell.Part, 0, r.elementCount)
	r.Scan(firstName, scoreRows, disk.Ascending, func(part cell.Part) bool {
		parts = append(parts, part)
		return true
	})
	return parts
}

// cursor walks cached elements in either direction.
type cursor struct {
	// The next element is in rest. Others is a second list, since to settle the newcomers could move every element.
	rest, others []element
	order        disk.Order
}

func (r *Record) cachedBetween(start, end string, order disk.Order) cursor {
	low, _ := r.search(start)
	high, _ := r.search(end)
	c := cursor{rest: r.elements[low:max(low, high)], order: order}
	if len(r.newcomers) > 0 {
		low, _ = slices.BinarySearchFunc(r.newcomers, start, compareToName)
		high, _ = slices.BinarySearchFunc(r.newcomers, end, compareToName)
		c.others = r.newcomers[low:max(low, high)]
		c.chooseList()
	}
	return c
}

// chooseList makes rest the list that has the next element.
func (c *cursor) chooseList() {
	if len(c.others) == 0 {
		return
	}
	rival := &c.others[0]
	if c.order == disk.Descending {
		rival = &c.others[len(c.others)-1]
	}
	if !c.reaches(rival.name) {
		c.rest, c.others = c.others, c.rest
	}
}

// reaches reports whether the next element comes no later in the walk than name.
func (c *cursor) reaches(name string) bool {
	if len(c.rest) == 0 {
		return false
	}
	if c.order == disk.Ascending {
		return c.rest[0].name <= name
	}
	return c.rest[len(c.rest)-1].name >= name
}

func (c *cursor) pop() (next *element) {
	if last := len(c.rest) - 1; c.order == disk.Ascending {
		next, c.rest = &c.rest[0], c.rest[1:]
	} else {
		next, c.rest = &c.rest[last], c.rest[:last]
	}
	c.chooseList()
	return next
}

// finish visits the rest, and reports whether visit wants more.
func (c *cursor) finish(visit func(cell.Part) bool) bool {
	for len(c.rest) > 0 {
		if !c.pop().offer(visit) {
			return false
		}
	}
	return true
}
