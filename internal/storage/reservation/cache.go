package reservation

import (
	"maps"

	"github.com/quayside/tidemark/internal/storage/disk"
)

const (
	// maxExpected bounds the rows that are fetched between two checkpoints. Past it, commands read the disk themselves.
	maxExpected = 1 << 18
	// maxReads may be under way at once, each of up to readRows.
	maxReads = 8
	readRows = 64
	// slotBytes is about what a slot takes in memory, beyond its name.
	slotBytes = 96
)

// slot is a row in memory. While it is in the cache, every change to the row goes through it.
type slot struct {
	name    string
	row     Row
	known   bool // or else row is still on its way from the disk
	unsaved bool
	waiting []func() // for the read to end
}

// rowCache has the rows that have been named since the checkpoint before the last. The disk is right about all others.
type rowCache struct {
	space disk.Space
	// current has those named since the last checkpoint.
	current, previous map[string]*slot
	unsaved           []*slot
	unsavedBytes      int

	unread []*slot // expected, and in no read yet
	reads  int
	// Inside Await, done is what each row that is not known yet must call, and awaited counts those.
	done    func()
	awaited int

	waits int
	name  []byte
}

// slotOf returns a row's slot, and whether it had none. The slot will outlast the next checkpoint.
func (c *rowCache) slotOf(key, id []byte) (found *slot, added bool) {
	c.name = AppendName(c.name[:0], key, id)
	found = c.current[string(c.name)]
	if found != nil {
		return found, false
	}
	found = c.previous[string(c.name)]
	added = found == nil
	if added {
		found = &slot{name: string(c.name)}
	}
	c.current[found.name] = found
	return found, added
}

// load returns a row's slot, and waits for the disk if it must.
func (c *rowCache) load(key, id []byte) *slot {
	found, _ := c.slotOf(key, id)
	if !found.known {
		c.waits++
		found.row = c.read(found.name)
		found.known = true
	}
	return found
}

// cached returns a row's slot if the row is in memory. Otherwise the disk is right about it.
func (c *rowCache) cached(name []byte) *slot {
	found := c.current[string(name)]
	if found == nil {
		found = c.previous[string(name)]
	}
	if found == nil || !found.known {
		return nil
	}
	return found
}

// peek is load for a read. It caches nothing, since only writes bring the checkpoints that empty the cache.
func (c *rowCache) peek(key, id []byte) Row {
	name := AppendName(nil, key, id)
	if found := c.cached(name); found != nil {
		return found.row
	}
	c.waits++
	return c.read(string(name))
}

// each visits every row once, in no order. Some that it visits may be absent.
func (c *rowCache) each(visit func(name []byte, row Row)) {
	c.space.Scan(c.space.Span(), disk.Ascending, func(rowKey, value []byte) bool {
		if name := rowKey[len(c.space.Prefix):]; c.cached(name) == nil {
			visit(name, storedRow(value, true))
		}
		return true
	})
	slots := maps.Clone(c.current)
	maps.Copy(slots, c.previous)
	for name, found := range slots {
		if found.known {
			visit([]byte(name), found.row)
		}
	}
}

// read uses only the store, so it may run in the background.
func (c *rowCache) read(name string) Row {
	return storedRow(c.space.Get(c.space.Key([]byte(name))))
}

func (c *rowCache) set(into *slot, row Row) {
	into.row = row
	if !into.unsaved {
		into.unsaved = true
		c.unsaved = append(c.unsaved, into)
		c.unsavedBytes += slotBytes + len(into.name)
	}
}

// checkpoint may forget the previous rows, since the checkpoint that wrote them is durable.
func (c *rowCache) checkpoint(batch *disk.Batch) {
	var key, value []byte
	for _, changed := range c.unsaved {
		changed.unsaved = false
		key = append(append(key[:0], c.space.Prefix...), changed.name...)
		if changed.row.State == Absent {
			batch.Delete(key)
			continue
		}
		value = changed.row.Append(value[:0])
		batch.Put(key, value)
	}
	c.unsaved = nil
	c.unsavedBytes = 0
	c.previous = c.current
	c.current = map[string]*slot{}
}

// Expect starts to fetch what a command on an id will need. It only saves time.
func (b *Book) Expect(store disk.Store, key, id []byte) {
	b.rows.expect(key, id)
	if b.anyMarked {
		b.rows.expect(key, nil)
	}
	b.rows.startReads(store)
	if !b.withoutTotals {
		b.totals.expect(key, nil)
		b.totals.startReads(store)
	}
}

func (c *rowCache) expect(key, id []byte) {
	if len(c.current) >= maxExpected {
		return
	}
	found, added := c.slotOf(key, id)
	if added {
		c.unread = append(c.unread, found)
	}
	if c.done != nil && !found.known {
		found.waiting = append(found.waiting, c.done)
		c.awaited++
	}
}

// Partial reports whether Await is worth calling.
func (b *Book) Partial() bool {
	return b.held.count > 0 || b.kept.count > 0 || b.rows.reads > 0 || b.totals.reads > 0
}

// Await returns how many of the rows that expect names are on their way from the disk.
// It calls done as each comes, from a later event.
func (b *Book) Await(expect, done func()) (fetches int) {
	b.rows.done, b.totals.done = done, done
	b.rows.awaited, b.totals.awaited = 0, 0
	expect()
	b.rows.done, b.totals.done = nil, nil
	return b.rows.awaited + b.totals.awaited
}

func (c *rowCache) startReads(store disk.Store) {
	for c.reads < maxReads && len(c.unread) > 0 {
		wanted := c.unread[:min(len(c.unread), readRows)]
		c.unread = c.unread[len(wanted):]
		c.reads++
		rows := make([]Row, len(wanted))
		store.ReadLater(func() {
			for index, next := range wanted {
				rows[index] = c.read(next.name)
			}
		}, func() {
			c.reads--
			c.adopt(wanted, rows)
			c.startReads(store)
		})
	}
}

// adopt leaves alone a row that a command has loaded meanwhile, and may have changed.
func (c *rowCache) adopt(wanted []*slot, rows []Row) {
	for index, next := range wanted {
		if !next.known {
			next.row = rows[index]
			next.known = true
		}
		for _, done := range next.waiting {
			done()
		}
		next.waiting = nil
	}
}
