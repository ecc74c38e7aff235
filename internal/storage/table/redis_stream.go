package table

import (
	"encoding/binary"
	"math"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// This file lets a reader of a Redis stream skip what it does not want: a follower the entries that it has had, and anybody
// the tombstones that trimming has left.

// Origins is how many logs can add to a Redis stream.
const Origins = uint64(cell.Strong) + 1

// An entry's position is its id as one number: its write's timestamp times Origins, plus its origin.
const positionsPerMillisecond = 1000 * Origins

// PositionOf returns an entry's position. It comes from the name, since a restore gives the cell another stamp.
func PositionOf(name string) uint64 {
	var id [16]byte
	copy(id[:], name[len(Entries):])
	milliseconds := min(binary.BigEndian.Uint64(id[:]), math.MaxInt64/positionsPerMillisecond)
	sequence := min(binary.BigEndian.Uint64(id[8:]), positionsPerMillisecond-1)
	return milliseconds*positionsPerMillisecond + sequence
}

// NameAt returns the name of the entry at a position.
func NameAt(position uint64) string {
	name := append(make([]byte, 0, 32), Entries...)
	name = binary.BigEndian.AppendUint64(name, position/positionsPerMillisecond)
	return string(binary.BigEndian.AppendUint64(name, position%positionsPerMillisecond))
}

// Trail says where one origin's entries are in a Redis stream.
type Trail struct {
	// Latest is the position of its last entry, which may have been removed since. It is zero if there was none.
	Latest uint64
	// It has no entry between these two, which are the ends of its latest long silence.
	silentAfter, resumedAt uint64
	// overtaken counts the entries that others have added since its last, up to longSilence.
	overtaken uint8
}

// longSilence is how many of the others' entries a follower may have to pass over, to find an origin's next.
const longSilence = tailElements / 2

// NextAfter returns the least position at which the origin may have a later entry.
func (t Trail) NextAfter(position uint64) uint64 {
	if position >= t.silentAfter {
		return max(position+1, t.resumedAt)
	}
	return position + 1
}

func (t *Trail) add(position uint64) {
	switch {
	case position > t.Latest && (t.Latest == 0 || t.overtaken == longSilence):
		t.silentAfter = t.Latest
		t.resumedAt = position
	case t.silentAfter < position && position < t.resumedAt: // as in a restore, which keeps no order
		t.resumedAt = position
	}
	t.Latest = max(t.Latest, position)
	t.overtaken = 0
}

// Trails is indexed by origin.
type Trails [Origins]Trail

func (t *Trails) add(position uint64) {
	for origin := range t {
		if uint64(origin) == position%Origins {
			t[origin].add(position)
		} else if t[origin].Latest != 0 {
			t[origin].overtaken = min(t[origin].overtaken+1, longSilence)
		}
	}
}

func (t *Trails) encode(w *wire.Writer) {
	for _, trail := range t {
		w.Uint(trail.Latest)
		if trail.Latest != 0 {
			w.Uint(trail.Latest - trail.resumedAt)
			w.Uint(trail.silentAfter)
			w.Byte(trail.overtaken)
		}
	}
}

func (t *Trails) decode(r *wire.Reader) {
	for origin := range t {
		trail := &t[origin]
		trail.Latest = r.Uint()
		if trail.Latest != 0 {
			trail.resumedAt = trail.Latest - r.Uint()
			trail.silentAfter = r.Uint()
			trail.overtaken = r.Byte()
		}
	}
}

// Restored says where a Redis stream's restored entries are. They keep their old ids, so they can come behind any other
// entry. But each has the stamp and origin of the write that restored it, which is later than all of them.
type Restored struct {
	// Last is the greatest of their positions, and Written the greatest of their writes'. Both are zero if there are none.
	Last, Written uint64
}

// WrittenAt returns the position of the write that made an entry's cell. Only for a restored entry is it not its own.
func WrittenAt(entry cell.Cell) uint64 { return uint64(entry.Stamp())*Origins + uint64(entry.Origin()) }

func (s Restored) encode(w *wire.Writer) {
	w.Uint(s.Last)
	w.Uint(s.Written)
}

// trailsState says how a head has come by its trails.
type trailsState uint8

const (
	// trailsUnknown is for a Redis stream that began before version.Third, or is not in a region's table.
	trailsUnknown trailsState = iota
	// trailsCached were found by a reader. Replicas do that at different times, so these stay out of the row.
	trailsCached
	// trailsStored have been kept since the Redis stream's first entry, and end its row.
	trailsStored
)

// redisStreamIndex is a head's knowledge of its entries.
type redisStreamIndex struct {
	state  trailsState
	trails Trails
	// restored is kept from version.Fourth on, beside stored trails.
	restored Restored
	// No live entry has a position before liveFrom. It is only cached, and zero until a scan has raised it.
	liveFrom uint64
}

func (x *redisStreamIndex) encode(w *wire.Writer) {
	if x.state == trailsStored {
		x.trails.encode(w)
	}
	if x.restored != (Restored{}) {
		x.restored.encode(w)
	}
}

func (x *redisStreamIndex) decode(r *wire.Reader) {
	if r.More() {
		x.state = trailsStored
		x.trails.decode(r)
	}
	if r.More() {
		x.restored = Restored{r.Uint(), r.Uint()}
	}
}

func (x *redisStreamIndex) pack(w *wire.Writer) {
	w.Byte(byte(x.state))
	w.Uint(x.liveFrom)
	if x.state != trailsUnknown {
		x.trails.encode(w)
		x.restored.encode(w)
	}
}

func (x *redisStreamIndex) unpack(r *wire.Reader) {
	x.state = trailsState(r.Byte())
	x.liveFrom = r.Uint()
	if x.state != trailsUnknown {
		x.trails.decode(r)
		x.restored = Restored{r.Uint(), r.Uint()}
	}
}

// IndexRedisStreams has the table store the trails of the Redis streams that begin while its log's version allows that.
func (t *Table) IndexRedisStreams(logVersion *version.Number) { t.logVersion = logVersion }

func (h *head) hasHadEntries() bool { return h.elementCount > 0 && h.latestEntry > 0 }

// indexEntry notes a new entry, before it is counted. One that comes as a tombstone is on the trail too: a follower
// who has had later entries here must not get it from a region that has yet to hear of its removal.
func (r *Record) indexEntry(name string, entry cell.Cell) {
	x, position := &r.redisStream, PositionOf(name)
	if !r.hasHadEntries() && r.table.logVersion != nil && *r.table.logVersion >= version.Third {
		*x = redisStreamIndex{state: trailsStored, liveFrom: position}
	}
	if entry.Live() {
		x.liveFrom = min(x.liveFrom, position)
	}
	if x.state != trailsUnknown {
		x.trails.add(position)
	}
	notesRestores := x.state == trailsStored && r.table.logVersion != nil && *r.table.logVersion >= version.Fourth
	if notesRestores && entry.Live() && WrittenAt(entry) > position {
		x.restored = Restored{max(x.restored.Last, position), max(x.restored.Written, WrittenAt(entry))}
	}
}

// beyondTrail reports whether an entry is later than all that the Redis stream has had from its origin, tombstones included.
// Those of a backlog are, though they fall among the other origins'. Entries of rank zero may be on no trail.
func (h *head) beyondTrail(name string) bool {
	if h.redisStream.state != trailsStored || entryRank(name) == 0 {
		return false
	}
	position := PositionOf(name)
	return position > h.redisStream.trails[position%Origins].Latest
}

// Restored returns where the Redis stream's restored entries are.
func (r *Record) Restored() Restored { return r.redisStream.restored }

// KnowsTrails reports whether Trails would return without a scan of the whole Redis stream.
func (r *Record) KnowsTrails() bool { return r.redisStream.state != trailsUnknown || !r.hasEntries() }

// Trails returns where each origin's entries are.
func (r *Record) Trails() *Trails {
	if r.KnowsTrails() {
		return &r.redisStream.trails
	}
	var found Trails
	start, end := Names(keytype.RedisStream)
	r.scan(start, end, disk.Ascending, func(entry cell.Part) bool {
		r.scanned++
		found.add(PositionOf(entry.Name))
		return true
	})
	if !r.missed {
		r.redisStream.state = trailsCached
		r.redisStream.trails = found
		r.keepIndex()
	}
	return &r.redisStream.trails
}

// keepIndex caches what a scan has found out, unless the record is a copy from TryRead.
func (r *Record) keepIndex() {
	if r.table != nil {
		r.store()
	}
}

// ScanEntries is Scan for a Redis stream's live entries. Only those that it visits count as Effort.
func (r *Record) ScanEntries(start, end string, order disk.Order, visit func(cell.Part) bool) {
	if !r.hasEntries() {
		return
	}
	floor := NameAt(r.redisStream.liveFrom)
	var lowest uint64
	finished, tombstones := true, 0
	r.scanShown(max(start, floor), max(end, floor), order, func(entry cell.Part) bool {
		r.scanned++
		if !entry.Cell.Live() || (r.hidden > 0 && !entry.Cell.Shows(&r.cover.From)) {
			tombstones++
			return true
		}
		if lowest == 0 || order == disk.Descending {
			lowest = PositionOf(entry.Name)
		}
		r.handled += rowEffort + entry.Cell.Size()
		finished = visit(entry)
		return finished
	})
	if lowest == 0 && tombstones > 0 {
		lowest = PositionOf(end) // the live entries are all beyond what it has looked at
	}
	noneLower := start <= floor && (order == disk.Ascending || finished)
	if noneLower && !r.missed && (tombstones > 0 || r.redisStream.liveFrom == 0) && lowest > r.redisStream.liveFrom {
		r.redisStream.liveFrom = lowest
		r.keepIndex()
	}
}

// Scanned returns how many elements Trails, ScanEntries and ScanScores have looked at, since the table
// was asked for the record.
func (r *Record) Scanned() int { return r.scanned }

// CachedFrom counts the cached elements from a position on, and reports whether the disk has no others.
func (r *Record) CachedFrom(position uint64) (count int, all bool) {
	start := NameAt(max(position, r.redisStream.liveFrom))
	index, _ := r.search(start)
	return len(r.elements) - index + len(r.newcomers), start >= r.knownFrom
}

// ShareBefore guesses what part of the live entries come before a name, as if they were evenly spread in time.
// It is not sure of anything until a scan has found the first of them.
func (r *Record) ShareBefore(name string) (share float64, foundFirst bool) {
	first, end := r.redisStream.liveFrom, (r.latestEntry+1)*positionsPerMillisecond
	if first == 0 || end <= first {
		return 1, false
	}
	position := min(max(PositionOf(name), first), end)
	return float64(position-first) / float64(end-first), true
}
