package table

import (
	"bytes"
	"slices"

	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// mostFetches bounds a table's reads in the background. Past it, readers go to the disk themselves.
const mostFetches = 1024

// What a fetch has read waits for the core, so each is given room before it starts. The rest wait their turn. One user
// may have mostFetchingBytes, the next half as much, and all together twice. A fetch that finds its room too small
// keeps nothing, and goes again with as much as it needs.
const mostFetchingBytes, usualFetchBytes = 64 << 20, 96 << 10

const roomPerTypical = 8

type pendingFetch struct {
	table      *Table
	store      disk.Store
	key        string
	threadsToo bool
	room       int
}

// fetcher is one user's fetches, for as long as there are any. Those of keys that are known
// to be light have a fetcher of their own, as if they were another user's, so as not to wait behind the rest.
type fetcher struct {
	user          string
	light         bool
	unstarted     []pendingFetch // oldest first; mostFetches bounds each table's
	fetchingBytes int            // the room given to those that have started
	// typical is the size of what they have lately found. The next take roomPerTypical times as much room,
	// so that a flood of the largest values leaves some of the disk's readers free for other users.
	typical int
}

// FetchForWrite is FetchFor without a thread's entries, none of which a new one needs.
func (t *Table) FetchForWrite(store disk.Store, user string, key []byte, done func()) {
	t.fetch(store, user, key, false, done)
}

// FetchFor is Fetch in a user's turn.
func (t *Table) FetchFor(store disk.Store, user string, key []byte, done func()) {
	t.fetch(store, user, key, true, done)
}

// Fetch reads a key into the cache without holding up the core, and then calls
// done. It only saves time: the key may be evicted again, or not be kept at all.
func (t *Table) Fetch(store disk.Store, key []byte, done func()) { t.FetchFor(store, "", key, done) }

// Cached reports whether a Fetch would bring nothing that is needed to compare a key with another copy.
func (t *Table) Cached(key []byte) bool {
	record, cached := t.cached(key, t.cache.packed.Get)
	if !cached {
		return !t.mayStore(key)
	}
	return !record.lacksElements()
}

// Known returns a key's head if that is cached, and else an empty record. It is good only for judging the key's size.
func (t *Table) Known(key []byte) *Record {
	record, found := t.working, false
	record.head = head{}
	if record.packed, found = t.cache.packed.Get(t.owner, key, record.packed[:0]); found {
		record.unpackStub(wire.NewReader(record.packed))
	} else if large := t.large[string(key)]; large != nil {
		return large
	}
	return record
}

// Knows reports whether Known would give a key's true size.
func (t *Table) Knows(key []byte) bool {
	if !t.mayStore(key) || t.large[string(key)] != nil {
		return true
	}
	var found bool
	t.working.packed, found = t.cache.packed.Get(t.owner, key, t.working.packed[:0])
	return found
}

// lacksElements reports whether a collection that is worth having whole is not.
func (r *Record) lacksElements() bool { return r.knownFrom != "" && r.small() }

// Strained reports whether the table has lately had to wait for the disk often enough to make it worth looking ahead.
func (t *Table) Strained() bool { return t.strainedUntil > t.begun }

func (t *Table) noteWait() {
	const often = 64 // in one checkpoint's time
	if t.waits++; t.waits > often {
		t.strainedUntil = t.begun + 2
	}
}

// Expect starts to fetch what a write to a key is likely to need.
func (t *Table) Expect(store disk.Store, key []byte) {
	if !t.Strained() {
		t.Touch(key)
		return
	}
	record, cached := t.cached(key, t.cache.packed.Get)
	lacksHead := !cached && t.mayStore(key)
	lacksFields := record.lacksElements() && !record.hasEntries() // a thread's new entry needs none of the old
	if lacksHead || lacksFields {
		t.noteWait()
		t.fetch(store, "", key, false, func() {})
	}
}

func (t *Table) fetch(store disk.Store, user string, key []byte, threadsToo bool, done func()) {
	name := string(key)
	waiting := t.fetches[name]
	if waiting == nil && len(t.fetches) >= mostFetches {
		done()
		return
	}
	if t.fetches[name] = append(waiting, done); waiting == nil {
		own := t.cache.fetcherFor(user, t.LoadsLittle(key))
		own.unstarted = append(own.unstarted, pendingFetch{t, store, name, threadsToo, usualFetchBytes})
		t.cache.startFetches()
	}
}

func (c *Cache) fetcherFor(user string, light bool) *fetcher {
	for _, own := range c.fetchers {
		if own.user == user && own.light == light {
			return own
		}
	}
	own := &fetcher{user: user, light: light}
	c.fetchers = append(c.fetchers, own)
	return own
}

func (c *Cache) startFetches() {
	for _, own := range c.fetchers {
		for len(own.unstarted) > 0 && own.fetchingBytes+c.fetchingBytes < 2*mostFetchingBytes {
			next := own.unstarted[0]
			own.unstarted[0], own.unstarted = pendingFetch{}, own.unstarted[1:]
			next.start(own)
		}
	}
	c.fetchers = slices.DeleteFunc(c.fetchers, func(own *fetcher) bool { return len(own.unstarted) == 0 && own.fetchingBytes == 0 })
}

func (f pendingFetch) start(own *fetcher) {
	t, c := f.table, f.table.cache
	f.room = max(f.room, roomPerTypical*own.typical)
	own.fetchingBytes, c.fetchingBytes = own.fetchingBytes+f.room, c.fetchingBytes+f.room
	fetched, size, durable := &Record{key: []byte(f.key)}, 0, t.durable
	f.store.ReadLater(func() {
		if size = fetched.read(t.space, f.threadsToo); size > f.room {
			fetched = nil
		}
	}, func() {
		const smoothing = 8
		own.fetchingBytes, c.fetchingBytes = own.fetchingBytes-f.room, c.fetchingBytes-f.room
		own.typical += (size - own.typical) / smoothing
		defer c.startFetches()
		open := c.tables[t.owner] == t
		if fetched == nil && open {
			f.room = size
			own.unstarted = append(own.unstarted, f)
			return
		}
		// The cache keeps every change until a checkpoint is durable. So if none
		// has become so, whatever the disk lacked or has since got is cached.
		if t.durable == durable && open {
			t.adopt(fetched)
		}
		waiting := t.fetches[f.key]
		delete(t.fetches, f.key)
		for _, done := range waiting {
			done()
		}
	})
}

// read runs in the background.
func (r *Record) read(space disk.Space, threadsToo bool) (size int) {
	if r.loadHead(space.Get(appendRowKey(nil, space, r.key, ""))); r.elementCount > 0 && (threadsToo || !r.hasEntries()) {
		r.elements, r.knownFrom = readElements(space, r.key, &r.head)
	}
	for _, read := range r.elements {
		size += elementOverhead + read.size()
	}
	return size + r.value.Size()
}

func (t *Table) adopt(fetched *Record) {
	record, cached := t.cached(fetched.key, t.cache.packed.Get)
	if !cached {
		record.head = fetched.head
		record.loadHead(nil, false)
	}
	if record.knownFrom > fetched.knownFrom {
		record.adopt(fetched.elements, fetched.knownFrom)
	}
	record.store()
}

func firstRow(space disk.Space) (rowKey []byte) {
	space.Scan(space.Span(), disk.Ascending, func(first, _ []byte) bool {
		rowKey = bytes.Clone(first)
		return false
	})
	return rowKey
}

// roomy reports whether Warm should go on. Large records never fill the arena, so they are counted apart.
func (c *Cache) roomy() bool { return c.packed.Roomy() && c.warmedLarge <= 4*c.largeBudget }

// Warm reads a few more keys into the arena, while there is room. A scan costs
// a tenth of what looking the same keys up would, so a node that has restarted
// is soon as fast as it was. The lists of heavy keys come first, and need no room.
func (c *Cache) Warm() (worked bool) {
	if c.readList() {
		return true
	}
	if len(c.cold) == 0 || c.counting || !c.roomy() {
		return false
	}
	const rowsAtOnce, bytesAtOnce = 512, 1 << 20 // no more than one Trim can evict
	table, rows, size, largeBefore := c.cold[0], 0, 0, c.largeSize
	var current *Record
	finish := func() {
		if current != nil {
			table.adopt(current)
		}
		current = nil
	}
	span := disk.Span{Start: table.coldFrom, End: table.space.Span().End}
	table.coldFrom = nil
	table.space.Scan(span, disk.Ascending, func(rowKey, row []byte) bool {
		key, name := splitRowName(rowKey[len(table.space.Prefix):])
		if rows++; (rows > rowsAtOnce || size > bytesAtOnce) && (name == "" || current == nil) {
			table.coldFrom = bytes.Clone(rowKey)
			return false
		}
		if size += len(row); name == "" {
			finish()
			current = &Record{key: bytes.Clone(key)}
			if current.head.load(bytes.Clone(row)); !current.small() {
				current.knownFrom = afterLastName
				finish()
			}
		} else if current != nil {
			current.elements = append(current.elements, element{name: name, row: bytes.Clone(row)})
		}
		return true
	})
	if finish(); table.coldFrom == nil {
		c.cold = c.cold[1:]
	}
	c.warmedLarge += max(0, c.largeSize-largeBefore)
	return true
}
