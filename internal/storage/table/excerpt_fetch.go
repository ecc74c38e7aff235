package table

import (
	"slices"
	"strings"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// Only a command knows which rows of a large collection it needs. So it is first tried on a record that avoids the disk
// and notes what it misses. That is fetched into an excerpt, and the command is tried again.

// A scan does not say how far it will go. So its first fetch is short, and each next is 1<<growthBits times as long.
const (
	firstRunRows, firstRunBytes = 64, 64 << 10
	growthBits                  = 4
	// MostRounds of fetches are enough to cross the largest key.
	MostRounds = 4
)

// mostMissedNames bounds the searches that one fetch makes.
const mostMissedNames = 1024

// misses is what one use of a record has needed from the disk: some rows by name, and its first scan.
type misses struct {
	names []string
	scan  missedScan
}

type missedScan struct {
	start, end string
	order      disk.Order
	whole      bool // it is sure to go on to the end
}

func (m *misses) noteName(name string) {
	if m != nil && len(m.names) < mostMissedNames {
		m.names = append(m.names, strings.Clone(name))
	}
}

func (m *misses) noteScan(start, end string, order disk.Order) {
	if m != nil && m.scan.end == "" {
		m.scan = missedScan{start: strings.Clone(start), end: strings.Clone(end), order: order}
	}
}

// excerptID tells fetches apart well enough that a command which is tried again joins its own.
type excerptID struct {
	key, firstName string
	names          int
	scan           missedScan
}

type excerptFetch struct {
	excerptID
	rows                []element
	mostRows, mostBytes int
	waiting             []func()

	scanned run
	size    int
}

// inPart reports whether a collection is too large to cache whole, and has rows that are only on disk.
func (r *Record) inPart() bool { return r.knownFrom != "" && !r.small() }

// HasTail reports whether a key is a large collection of which Fetch would bring little more.
func (t *Table) HasTail(key []byte) bool {
	record, _ := t.cached(key, getting)
	long := len(record.elements) >= tailElements || record.elementBytes >= tailBytes
	return long && record.inPart() && record.knownFrom < afterLastName
}

// AvoidDisk has a large collection behave as if it were from Peek, and note what it misses for FetchMissed.
// It reports false, and does nothing, for any other record.
func (r *Record) AvoidDisk() bool {
	if !r.inPart() {
		return false
	}
	r.peeking = true
	r.misses = &r.table.cache.misses
	*r.misses = misses{}
	return true
}

// ExpectMissed is FetchMissed for a record from Expect or ExpectForeseen.
func (r *Record) ExpectMissed(store disk.Store) {
	r.table.Charge(len(r.misses.names), r.handled)
	gathered := r.table.awaiting
	if gathered == nil {
		r.FetchMissed(store, 0, func() {})
		return
	}
	started := r.FetchMissed(store, 0, gathered.done)
	if started {
		gathered.fetches++
	}
}

// FetchMissed reads what the record has missed since AvoidDisk, and then calls done from a later event. Round counts
// the earlier fetches for the same command. It reports false if there is nothing to fetch, or no room for it.
func (r *Record) FetchMissed(store disk.Store, round int, done func()) (started bool) {
	t := r.table
	if len(r.misses.names) == 0 && r.misses.scan.end == "" {
		return false
	}
	f := r.planFetch(round)
	if begun := t.excerptFetches[f.excerptID]; begun != nil {
		begun.waiting = append(begun.waiting, done)
		return true
	}
	room := f.mostBytes + bulkyElement + min(r.bulkyBytes, command.MaxValueBytes) // it ends with a whole row
	if t.cache.excerptRoom+room > t.cache.excerptBudget() {
		return false
	}
	f.waiting = append(f.waiting, done)
	t.startExcerpt(store, f, room)
	return true
}

func (r *Record) planFetch(round int) *excerptFetch {
	f := &excerptFetch{excerptID: excerptID{key: string(r.key), names: len(r.misses.names), scan: r.misses.scan}}
	for _, name := range r.misses.names {
		f.rows = append(f.rows, element{name: name})
	}
	if f.names > 0 {
		f.firstName = f.rows[0].name
	}
	f.mostRows = firstRunRows << (growthBits * round)
	f.mostBytes = min(firstRunBytes<<(growthBits*round), r.effortToScan(), r.table.cache.excerptBudget()/2)
	if f.scan.whole {
		f.mostRows = 2 * r.elementCount // the disk may have some that have since been dropped
		f.mostBytes = r.effortToScan()
		if f.scan.end > scoreRows {
			f.mostRows, f.mostBytes = 2*f.mostRows, 2*f.mostBytes
		}
	}
	f.mostBytes += f.names * rowEffort
	return f
}

func (t *Table) startExcerpt(store disk.Store, f *excerptFetch, room int) {
	if t.excerptFetches == nil {
		t.excerptFetches = map[excerptID]*excerptFetch{}
	}
	t.excerptFetches[f.excerptID] = f
	t.cache.excerptRoom += room
	t.cache.fetched++
	durable := t.durable
	read := func() { f.read(t.space) }
	finish := func() {
		t.cache.excerptRoom -= room
		delete(t.excerptFetches, f.excerptID)
		if t.durable == durable && t.open() {
			t.keepExcerpt(f.key, f.rows, f.scanned, f.size)
		}
		for _, done := range f.waiting {
			done()
		}
	}
	if f.names >= manyNames || (f.scan.end != "" && f.mostRows > mostWholeElements) {
		disk.ScanLater(store, read, finish)
	} else {
		store.ReadLater(read, finish)
	}
}

// read runs in the background.
func (f *excerptFetch) read(space disk.Space) {
	key := []byte(f.key)
	count := 0
	for ; count < len(f.rows) && f.size < f.mostBytes; count++ {
		named := &f.rows[count]
		named.row, _ = space.Get(appendRowKey(nil, space, key, named.name))
		f.size += elementOverhead + named.size()
	}
	f.rows = f.rows[:count]
	if f.scan.end != "" && f.size < f.mostBytes {
		f.readRun(space, key)
	}
	f.size += recordOverhead + len(key) + len(f.scanned.start) + len(f.scanned.end)
}

func (f *excerptFetch) readRun(space disk.Space, key []byte) {
	found := run{start: f.scan.start, end: f.scan.end}
	scanStored(space, key, found.start, found.end, f.scan.order, func(stored element) bool {
		found.rows = append(found.rows, stored)
		f.size += elementOverhead + stored.size()
		switch {
		case len(found.rows) < f.mostRows && f.size < f.mostBytes:
			return true
		case f.scan.order == disk.Ascending:
			found.end = stored.name + "\x00"
		default:
			found.start = stored.name
		}
		return false
	})
	if f.scan.order == disk.Descending {
		slices.Reverse(found.rows)
	}
	f.scanned = found
}
