package table

import (
	"github.com/quayside/tidemark/internal/model/keyed"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/arena"
)

// What the cache charges a large record beyond the bytes of names and values.
const (
	recordOverhead  = 384
	elementOverhead = 64
)

// largeSlack is how far past their budget large records may go, before those that the disk has are no longer kept.
const largeSlack = 32 << 20

// Cache bounds the memory of all the tables on a node. Nearly all keys are
// packed into an arena. Those that do not fit, or would take too long to unpack
// for each use, are kept as large records.
//
// Past its budget each part drops what has not been used lately. Unsaved
// records cannot be dropped; checkpoints bound those.
type Cache struct {
	// OnChange, unless nil, is called as soon as TryRead can see a change to a key, which is in the middle
	// of an event. It stands for a reader on another goroutine, and so may call nothing but TryRead.
	OnChange func(key []byte)
	// OnShown, unless nil, is called at the same moments, but only for a region's tables. It must not use the cache.
	OnShown func(key []byte)
	// OnBorrow, unless nil, is told of each key that another member has lent, and whether the disk has the same. It is for the simulator.
	OnBorrow func(key []byte, same bool)

	secrets Secrets
	packed  *arena.Arena
	budget  int

	largeBudget, largeSize int
	large                  []*Record // oldest first
	// warmedLarge is how much Warm has read, since a table was last opened, that was too large for the arena.
	warmedLarge int

	fetchers      []*fetcher
	fetchingBytes int // of them all

	misses       misses // of the record that last avoided the disk
	excerptBytes int
	excerptRoom  int // given to the excerpts that are on their way

	tables    map[arena.Owner]*Table
	lastOwner arena.Owner
	cold      []*Table // those not yet read whole
	listing   []*Table // those whose lists of heavy keys are not
	counting  []*Table // those whose keys are not yet counted
	warming   bool     // a page of one of those is being read
	waits     int
	fetched   int
	foreseen  int
	loaded    int
	ahead     lookahead
	scratch   wire.Writer
}

// Secrets keys the hashes of what clients name, so that they cannot choose names that collide.
type Secrets struct {
	// Digest is for the digests in stored rows. It is the same on every node, for the life of the cluster.
	Digest keyed.Key
	// Memory is for the tables and filters in memory. Each process has its own.
	Memory keyed.Key
}

// NewCache returns a cache of about budget bytes. Its arena gets memory from
// supply, or from the heap if that is nil.
func NewCache(budget int, secrets Secrets, supply func(size int) []byte) *Cache {
	if supply == nil {
		supply = func(size int) []byte { return make([]byte, size) }
	}
	c := &Cache{secrets: secrets, budget: budget, largeBudget: budget / 16, tables: map[arena.Owner]*Table{}}
	c.packed = arena.New(budget-c.largeBudget, keeper(c.tables), supply)
	return c
}

// ShareWith lets the cache's packed keys have more or less than its budget, as those of a pool's other caches need. Call it first.
func (c *Cache) ShareWith(pool *arena.Pool) { pool.Join(c.packed) }

// SpanBytes returns how much memory one shard's spans may keep until they are folded. A shard has two tables, so all
// shards together add three quarters to the budget.
func (c *Cache) SpanBytes() int { return c.budget / 2 * 3 / max(2, len(c.tables)) }

// Loaded counts the bytes of values that the core has itself read from the disk.
func (c *Cache) Loaded() int { return c.loaded }

// Waits counts the times that the core has waited for a table to be read.
func (c *Cache) Waits() int { return c.waits }

// Fetched counts the keys that have been read in the background.
func (c *Cache) Fetched() int { return c.fetched }

// Foreseen counts the fetches that have ended, of those that all tables' logs queue and that go a few at a time.
func (c *Cache) Foreseen() int { return c.foreseen }

// MemoryKey returns the key of the process's tables and filters in memory.
func (c *Cache) MemoryKey() keyed.Key { return c.secrets.Memory }

// hash is for the filters of evicted keys. It may be called outside the core.
func (c *Cache) hash(key []byte) uint64 { return c.secrets.Memory.Hash(key) }

func (c *Cache) register(table *Table) {
	c.lastOwner++
	table.owner, c.tables[c.lastOwner] = c.lastOwner, table
	if table.coldFrom = firstRow(table.space); table.coldFrom != nil {
		c.cold, c.warmedLarge = append(c.cold, table), 0
	}
}

func (c *Cache) forget(table *Table) {
	table.posted.Store(nil) // first, since the cache is about to lose changes that the disk lacks
	for _, record := range table.large {
		c.release(record)
	}
	table.dropExcerpts()
	table.stopCounting()
	c.cold = without(c.cold, table)
	c.listing = without(c.listing, table)
	delete(c.tables, table.owner)
}

// store puts a record's present state in the cache.
func (r *Record) store() { r.storeEncoded(nil) }

// storeEncoded is store for a caller that may have encoded the head already.
func (r *Record) storeEncoded(encodedHead []byte) {
	r.inherit() // TryRead cannot look at the table, and so takes the vector as it is stored
	r.noteWidth()
	c := r.table.cache
	if len(r.elements) > 0 && r.shedAt != r.table.durable {
		r.shed()
	}
	if c.pack(r, encodedHead) {
		c.release(r)
		return
	}
	// Trim runs only between events, and one event may read any number of keys.
	if r.memory == 0 && r.savedBy <= r.table.durable && c.largeSize > c.largeBudget+largeSlack {
		r.table.noteEvicted(r.key, &r.head) // whatever the arena has of it is still right
		return
	}
	if r.memory == 0 {
		c.packed.MoveOut(r.table.owner, r.key)
		r.table.large[string(r.key)], c.large = r, append(c.large, r)
		if r.table.working == r {
			r.table.working = new(Record)
		}
	}
	size := recordOverhead + len(r.key) + len(r.packed) + r.room.Size() + r.value.Size() + r.elementBytes + elementOverhead*(len(r.elements)+len(r.newcomers))
	c.largeSize, r.memory = c.largeSize+size-r.memory, size
}

// pack puts a record in the arena, if it belongs there.
func (c *Cache) pack(r *Record, encodedHead []byte) bool {
	room := c.packed.Largest() - len(r.key)
	if r.unwieldy() || r.value.Size()+r.elementBytes > room {
		return false
	}
	c.scratch.Bytes = c.scratch.Bytes[:0]
	if r.pack(&c.scratch, encodedHead); len(c.scratch.Bytes) > room {
		return false
	}
	c.packed.Put(r.table.owner, r.key, c.scratch.Bytes)
	return true
}

// unwieldy reports whether a record has too many elements to unpack for each use.
// A long Redis stream has more than its tail only while it is being written to often.
func (r *Record) unwieldy() bool {
	if len(r.elements) > mostWholeElements || len(r.newcomers) > 0 {
		return true
	}
	return len(r.elements) > 2*tailElements && !r.small()
}

// release stops keeping a record as a large one, if it was.
func (c *Cache) release(r *Record) {
	if r.memory != 0 {
		c.largeSize, r.memory = c.largeSize-r.memory, 0
		delete(r.table.large, string(r.key))
		c.packed.Forget(r.table.owner, r.key)
	}
}

// Trim moves towards the budget, by a bounded amount of work. It gives each
// large record a second chance if it was used since it last had one.
func (c *Cache) Trim() {
	const mostVisits = 32
	c.ahead = lookahead{}
	for range min(len(c.large), mostVisits) {
		oldest := c.large[0]
		if oldest.memory != 0 && c.largeSize <= c.largeBudget && len(c.large) <= c.largeSize/recordOverhead {
			break
		}
		switch c.large[0], c.large = nil, c.large[1:]; {
		case oldest.memory == 0:
		case oldest.used || oldest.savedBy > oldest.table.durable || c.largeSize <= c.largeBudget:
			oldest.used, c.large = false, append(c.large, oldest)
		default:
			c.evict(oldest)
		}
	}
	c.packed.Trim()
}

// evict keeps as much of a large record as the arena will take: its tail, its head or nothing.
func (c *Cache) evict(r *Record) {
	c.release(r)
	if r.shed(); c.pack(r, nil) {
		return
	}
	if r.elements, r.elementBytes = nil, 0; !c.pack(r, nil) {
		r.table.noteEvicted(r.key, &r.head)
	}
}

// keeper implements arena.Keeper.
type keeper map[arena.Owner]*Table

func (k keeper) Gone(owner arena.Owner) bool { return k[owner] == nil }

// Evict takes a collection's elements before its head, which is all that most writes need.
func (k keeper) Evict(owner arena.Owner, key, content []byte) (keep int) {
	var record Record
	table, reader := k[owner], wire.NewReader(content)
	switch record.unpackStub(reader); {
	case record.savedBy > table.durable || table.keepsDue(key, content):
		return len(content)
	case reader.More():
		table.dropped = true
		return len(content) - reader.Remaining()
	case !record.empty():
		table.noteEvicted(key, &record.head)
	}
	return 0
}
