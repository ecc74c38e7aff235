package table

import (
	"math"
	"slices"

	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// mostFetches bounds a table's reads in the background. Past it, readers go to the disk themselves.
const mostFetches = 1024

// Besides those, a table may have mostLookedAhead for its log. Of the foreseen ones, a node has mostForeseenAtOnce
// under way, and as many that have come due. A request's fetch finds no more ahead of it in the store.
const mostLookedAhead, mostForeseenAtOnce = 8192, 64

// What a fetch has read waits for the core, so each is given room before it starts. The rest wait their turn. One user
// may have mostFetchingBytes, the next half as much, and all together twice. A fetch that finds its room too small
// keeps nothing, and goes again with as much as it needs.
const mostFetchingBytes, usualFetchBytes = 64 << 20, 96 << 10

const roomPerTypical = 8

// A fetch that a checkpoint overtakes brings nothing. It goes again this often, or the core would read the key itself.
const mostOvertaken = 2

type pendingFetch struct {
	table      *Table
	store      disk.Store
	key        string
	entriesToo bool
	room       int
	overtaken  int      // times that a checkpoint became durable while it was being read
	ahead      bool     // it counts in the table's lookedAhead
	queuedIn   *fetcher // until it starts
	waiting    []func()
}

// turn says whose a fetch is. Those of keys that are known to be light have a turn of their own,
// as if they were another user's, so as not to wait behind the rest. So have the foreseen ones that have come due:
// a log waits for those, and its clients with it.
type turn struct {
	user                 string
	light, foreseen, due bool
}

// precedes reports whether a fetch that is queued in another turn should move to this one.
func (t turn) precedes(other turn) bool {
	return other.foreseen && (!t.foreseen || t.due && !other.due)
}

// fetcher is the fetches of one turn, for as long as there are any.
type fetcher struct {
	turn
	unstarted     []*pendingFetch // oldest first; each table bounds its own
	started       int
	fetchingBytes int // the room given to those that have started
	// typical is the size of what they have lately found. The next take roomPerTypical times as much room,
	// so that a flood of the largest values leaves some of the disk's readers free for other users.
	typical int
}

// FetchForWrite is FetchFor without a Redis stream's entries, none of which a new one needs.
func (t *Table) FetchForWrite(store disk.Store, user string, key []byte, done func()) {
	t.fetch(store, user, key, false, done)
}

// FetchFor is Fetch in a user's turn.
func (t *Table) FetchFor(store disk.Store, user string, key []byte, done func()) {
	t.fetch(store, user, key, true, done)
}

// Fetch reads a key into the cache, with whatever its layers have on disk, without holding up the core. It then calls
// done. It only saves time: the key may be evicted again, or not be kept at all.
func (t *Table) Fetch(store disk.Store, key []byte, done func()) { t.FetchFor(store, "", key, done) }

// Prefetch starts to fetch a light key for a request that will come soon. It leaves room for those that have come.
func (t *Table) Prefetch(store disk.Store, user string, key []byte, forRead bool) {
	if len(t.fetches)-t.lookedAhead >= mostFetches/2 || !t.LoadsLittle(key) {
		return
	}
	if (forRead && !t.Cached(key)) || !t.Knows(key) {
		t.fetch(store, user, key, forRead, func() {})
	}
}

// Cached reports whether a Fetch would bring nothing that is needed to compare a key with another copy.
func (t *Table) Cached(key []byte) bool {
	if t.awaitsBlocks(key) {
		return false
	}
	record, cached := t.cached(key, getting)
	if !cached {
		return !t.mayStore(key)
	}
	return !record.lacksElements()
}

// Known returns a key's head if that is cached, and else an empty record. It is good only for judging the key's size.
func (t *Table) Known(key []byte) *Record {
	record, found := t.working, false
	record.head = head{}
	record.mark = 0
	record.elements = record.elements[:0]
	record.knownFrom = ""
	if record.packed, found = t.cache.packed.Get(t.owner, key, record.packed[:0]); found {
		record.unpackStub(wire.NewReader(record.packed))
	} else if large := t.large[string(key)]; large != nil {
		record = large
	}
	record.sizeOnly = true
	return record
}

// Knows reports whether Known would give a key's true size.
func (t *Table) Knows(key []byte) bool {
	if t.awaitsBlocks(key) {
		return false
	}
	if !t.mayStore(key) || t.large[string(key)] != nil {
		return true
	}
	var found bool
	t.working.packed, found = t.cache.packed.Get(t.owner, key, t.working.packed[:0])
	return found
}

// lacksElements reports whether a collection that is worth having whole is not.
func (r *Record) lacksElements() bool { return r.knownFrom != "" && r.small() }

// Fetching reports whether a key is on its way from the disk.
func (t *Table) Fetching(key []byte) bool { return t.fetches[string(key)] != nil }

func (t *Table) fetch(store disk.Store, user string, key []byte, entriesToo bool, done func()) {
	if !t.join(store, turn{user: user, light: t.LoadsLittle(key)}, key, entriesToo, done) {
		done()
	}
}

// join adds done, unless it is nil, to the fetch of a key. If there is none it queues one, or reports false
// if the table already has the most that it may.
func (t *Table) join(store disk.Store, whose turn, key []byte, entriesToo bool, done func()) bool {
	f := t.fetches[string(key)]
	ahead := whose.foreseen || t.awaiting != nil
	switch {
	case f == nil && !t.mayFetchMore(whose):
		return false
	case f == nil:
		mayCome, _ := t.folding.mayComeFor(key)
		entriesToo = entriesToo || mayCome || t.folding.shared.Load().mayAddTo(key, 0) // as in lacksForWrite
		f = &pendingFetch{table: t, store: store, key: string(key), entriesToo: entriesToo, room: usualFetchBytes}
		if ahead {
			f.ahead = true
			t.lookedAhead++
		}
		t.fetches[f.key] = f
		t.cache.queue(f, whose)
	case f.queuedIn != nil && whose.precedes(f.queuedIn.turn):
		t.cache.queue(f, whose)
	}
	if done != nil {
		f.waiting = append(f.waiting, done)
	}
	t.cache.startFetches()
	return true
}

// mayFetchMore keeps half of a log's fetches for the entry that waits. A backlog is received faster than its keys can be
// read, and what is only foreseen would otherwise leave that entry none.
func (t *Table) mayFetchMore(whose turn) bool {
	switch {
	case t.awaiting != nil:
		return t.lookedAhead < mostLookedAhead
	case whose.foreseen:
		return t.lookedAhead < mostLookedAhead/2
	}
	return len(t.fetches)-t.lookedAhead < mostFetches
}

func (c *Cache) queue(f *pendingFetch, whose turn) {
	index := slices.IndexFunc(c.fetchers, func(own *fetcher) bool { return own.turn == whose })
	if index < 0 {
		index = len(c.fetchers)
		c.fetchers = append(c.fetchers, &fetcher{turn: whose})
	}
	f.queuedIn = c.fetchers[index]
	f.queuedIn.unstarted = append(f.queuedIn.unstarted, f)
}

// queueFirst is queue for a fetch that has already waited its turn.
func (c *Cache) queueFirst(f *pendingFetch, whose turn) {
	c.queue(f, whose)
	unstarted := f.queuedIn.unstarted
	copy(unstarted[1:], unstarted)
	unstarted[0] = f
}

func (c *Cache) startFetches() {
	for _, own := range c.fetchers {
		for len(own.unstarted) > 0 && c.hasRoomFor(own) {
			next := own.unstarted[0]
			own.unstarted[0] = nil
			own.unstarted = own.unstarted[1:]
			if next.queuedIn == own { // or else a request has needed it sooner
				next.start(own)
			}
		}
	}
	c.fetchers = slices.DeleteFunc(c.fetchers, func(own *fetcher) bool { return len(own.unstarted)+own.started == 0 })
}

func (c *Cache) hasRoomFor(own *fetcher) bool {
	if own.foreseen && own.started >= mostForeseenAtOnce {
		return false
	}
	return own.fetchingBytes+c.fetchingBytes < 2*mostFetchingBytes
}

func (f *pendingFetch) start(own *fetcher) {
	t, c := f.table, f.table.cache
	f.queuedIn = nil
	f.room = max(f.room, roomPerTypical*own.typical)
	own.started++
	own.fetchingBytes += f.room
	c.fetchingBytes += f.room
	c.fetched++
	fetched, size, durable := &Record{key: []byte(f.key)}, 0, t.durable
	lookups := t.folding.beginLookups(fetched.key)
	later := disk.SearchLater
	if len(lookups) > 0 { // which read the store by themselves
		later = disk.SearchApart
	}
	later(f.store, t.space.Reader, func(reader disk.Reader) {
		size = fetched.read(disk.Space{Reader: reader, Prefix: t.space.Prefix}, f.entriesToo)
		for _, lookup := range lookups {
			size += lookup.Read()
		}
		if size > f.room {
			fetched = nil
			lookups = nil
		}
	}, func() {
		const smoothing = 8
		own.started--
		if own.foreseen {
			c.foreseen++
		}
		own.fetchingBytes -= f.room
		c.fetchingBytes -= f.room
		own.typical += (size - own.typical) / smoothing
		defer c.startFetches()
		if fetched == nil && t.open() {
			f.room = size
			c.queue(f, own.turn)
			return
		}
		if t.durable != durable && t.open() && f.overtaken < mostOvertaken {
			f.overtaken++
			c.queueFirst(f, own.turn)
			return
		}
		// The cache keeps every change until a checkpoint is durable. So if none
		// has become so, whatever the disk lacked or has since got is cached.
		if t.durable == durable && t.open() {
			t.searches.note(&fetched.head)
			t.adopt(fetched)
			t.finishLookups(fetched.key, lookups)
		}
		delete(t.fetches, f.key)
		if f.ahead {
			t.lookedAhead--
		}
		for _, done := range f.waiting {
			done()
		}
	})
}

// read runs in the background.
func (r *Record) read(space disk.Space, entriesToo bool) (size int) {
	size, whole := r.readSmall(space, entriesToo, math.MaxInt)
	if !whole {
		r.elements, r.knownFrom = readElements(space, r.key, &r.head)
		for _, read := range r.elements {
			size += elementOverhead + read.size()
		}
	}
	return size
}

// readSmall reports whether it has got all that is wanted of a key. It stops at the head of a collection that is not worth
// having whole, and may stop anywhere in a key of more than mostBytes.
func (r *Record) readSmall(space disk.Space, entriesToo bool, mostBytes int) (size int, whole bool) {
	end := appendRowKey(r.room.Bytes(len(space.Prefix)+len(r.key)+3), space, r.key, afterLastName)
	start := slices.Clip(end[:len(end)-len(afterLastName)])
	whole, lacking := true, 0
	small := disk.ScanFamily(space.Reader, disk.Span{Start: start, End: end}, mostBytes, func(rowKey, row []byte) bool {
		if whole = whole && size+len(row) <= mostBytes; !whole {
			return false
		}
		row = append(r.room.Bytes(len(row)), row...)
		if len(rowKey) > len(start) {
			read := element{name: r.room.Text(rowKey[len(start):]), row: row}
			r.elements = append(r.elements, read)
			size += elementOverhead + read.size()
			lacking--
			return lacking > 0
		}
		r.loadHead(row, true)
		size = r.value.Size()
		if r.elementCount > 0 && (entriesToo || !r.hasEntries()) {
			whole = r.small() && r.liveBytes <= mostBytes
			if whole {
				lacking = r.rowCount()
				r.elements, r.knownFrom = slices.Grow(r.elements, lacking), ""
			}
		}
		return lacking > 0
	})
	return size, whole && small
}

// adopt reports whether the key has become a large record, which keeps the memory of what was fetched.
func (t *Table) adopt(fetched *Record) (large bool) {
	record, cached := t.cached(fetched.key, getting)
	if !cached {
		record.head = fetched.head
		record.loadHead(nil, false)
	}
	if record.knownFrom > fetched.knownFrom {
		if record.adopt(fetched.elements, fetched.knownFrom); record.tiny() {
			t.turnover.fetched++
		}
	}
	record.store()
	return record.memory != 0
}
