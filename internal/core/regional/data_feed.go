package regional

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/prefixes"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/changelog"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// The feed's position rises by one for each change, and by one for each nanosecond that the log says has passed.
// So a position also tells its age, and no wall clock can make a cursor old.
const (
	// feedKept is how long changes are kept. What is over a day allows for the next two, by which a new cursor may lag.
	feedKept = changelog.Position(25 * time.Hour)
	// longestFeedStep is the most that one entry adds. A quiet log has none for long, and gives cursors meanwhile.
	longestFeedStep = 30 * time.Minute
	// feedGrain is how often old rows are deleted, and how often the cursor of a quiet shard changes.
	feedGrain = changelog.Position(10 * time.Minute)
)

// Feed records which keys have changed, for CHANGES.
//
// A history is an unbroken record: while it lasts, every change to a key under the prefixes gets a position in it.
// A key changes only in data.merge, in a stand-in's mergeLocal, or by a span, whose keys are noted as the fold passes
// them. Whatever else can alter the table that answers, or may have lost part of the log, ends the history (reviewFeed).
//
// The leader then begins another, under a random name. A name that was computed from the state would be given twice, to
// different histories, if the disks went back twice to one snapshot.
type Feed struct {
	feedHeader
	log *changelog.Log // nil unless there is a history
}

// feedHeader is the feed's share of the header, from version.Third on.
type feedHeader struct {
	history  uint64 // zero if there is none
	prefixes prefixes.Set
	// since has, for each prefix, the position from which the history has it.
	since []changelog.Position
	// position is the present one, setAt that at which the prefixes were last set, and last that of the latest change.
	position, setAt, last changelog.Position
	// tableNumber names the table that the history is of.
	tableNumber uint64
}

func (h *feedHeader) encode(w *wire.Writer) {
	w.Uint(h.history)
	topology.EncodeFeed(w, h.prefixes)
	for _, since := range h.since {
		w.Uint(uint64(since))
	}
	w.Uint(uint64(h.position))
	w.Uint(uint64(h.setAt))
	w.Uint(uint64(h.last))
	w.Uint(h.tableNumber)
}

func decodeFeedHeader(r *wire.Reader) feedHeader {
	h := feedHeader{history: r.Uint(), prefixes: topology.DecodeFeed(r)}
	for range h.prefixes {
		h.since = append(h.since, changelog.Position(r.Uint()))
	}
	h.position = changelog.Position(r.Uint())
	h.setAt = changelog.Position(r.Uint())
	h.last = changelog.Position(r.Uint())
	h.tableNumber = r.Uint()
	return h
}

// Feed returns the record of changes, to be read.
func (d *data) Feed() *Feed { return &d.feed }

func (d *data) openFeed(h feedHeader) {
	d.feed = Feed{feedHeader: h}
	if h.history != 0 {
		d.feed.log = changelog.Open(d.space.Sub(feedSpace), h.position, d.cache.MemoryKey())
	}
}

// SetFeed encodes the command that sets the feed's prefixes. If that begins a history, it gets the name given,
// which must be random and not zero.
func SetFeed(name uint64, wanted prefixes.Set) []byte {
	w := wire.Writer{Bytes: []byte{feedCommand}}
	w.Fixed(name)
	topology.EncodeFeed(&w, wanted)
	return w.Bytes
}

func (m *Machine) applySetFeed(name uint64, wanted prefixes.Set) {
	f := &m.data.feed
	if f.Records(wanted) {
		return
	}
	if len(wanted) == 0 {
		m.data.endFeedHistory()
	} else if f.history == 0 {
		m.data.openFeed(feedHeader{history: name, position: f.position, tableNumber: m.shownTable()})
	}
	f.setPrefixes(wanted)
}

func (f *Feed) setPrefixes(wanted prefixes.Set) {
	f.position++
	since := slices.Repeat([]changelog.Position{f.position}, len(wanted))
	for index, prefix := range wanted {
		if kept := slices.Index(f.prefixes, prefix); kept >= 0 {
			since[index] = f.since[kept]
		}
	}
	f.prefixes = wanted
	f.since = since
	f.setAt = f.position
}

func (m *Machine) shownTable() uint64 { return m.repair.standIn.shownTable(m.data.tableNumber) }

// reviewFeed follows each preamble and each command. A machine that has ended a history in this way either does not
// serve, or has done so in the very step that changed its table.
func (m *Machine) reviewFeed() {
	if m.data.feed.history == 0 {
		return
	}
	if m.repair.Reconciling() || m.repair.merging() || m.shownTable() != m.data.feed.tableNumber {
		m.data.endFeedHistory()
	}
}

func (d *data) endFeedHistory() {
	d.feed.history = 0
	d.feed.log = nil
	d.discard(d.space.Sub(feedSpace))
}

// note records that a key has changed. It is inlined, so a write pays one test while the feed is off.
func (f *Feed) note(key []byte) {
	if f.log != nil {
		f.record(key)
	}
}

func (f *Feed) record(key []byte) {
	if f.prefixes.Cover(key) {
		f.position++
		f.last = f.position
		f.log.Add(f.position, key)
	}
}

func (f *Feed) age(elapsed time.Duration) {
	if f.log != nil {
		f.position += changelog.Position(min(max(elapsed, 0), longestFeedStep))
	}
}

// expired returns the position up to which changes may be gone.
func (f *Feed) expired() changelog.Position { return f.position - min(f.position, feedKept) }

// hasRows reports whether time must pass for some to be deleted.
func (f *Feed) hasRows() bool { return f.log != nil && f.last > roundDown(f.expired()) }

func roundDown(at changelog.Position) changelog.Position { return at - at%feedGrain }

func (f *Feed) unsaved() int {
	if f.log == nil {
		return 0
	}
	return f.log.Unsaved()
}

func (f *Feed) checkpoint(batch *disk.Batch) (saved func()) {
	if f.log == nil {
		return func() {}
	}
	return f.log.Checkpoint(batch, f.position, roundDown(f.expired()))
}

// Records reports whether the feed has just these prefixes, and a history if there are any.
func (f *Feed) Records(wanted prefixes.Set) bool {
	return slices.Equal(f.prefixes, wanted) && (f.history != 0 || len(wanted) == 0)
}

// History returns the name of the present history, or zero. The methods that follow are for when there is one.
func (f *Feed) History() uint64 { return f.history }

// Prefixes returns the keys whose changes are recorded. The result never changes.
func (f *Feed) Prefixes() prefixes.Set { return f.prefixes }

// Log returns the changes, or nil if there is no history.
func (f *Feed) Log() *changelog.Log { return f.log }

// Reached reports whether this replica has come as far as a position.
func (f *Feed) Reached(at changelog.Position) bool { return at <= f.position }

// ChangedAfter reports whether a key has changed after a position.
func (f *Feed) ChangedAfter(at changelog.Position) bool { return f.last > at }

// Latest returns the position of the last change, to a key or to the prefixes.
func (f *Feed) Latest() changelog.Position { return max(f.last, f.setAt) }

// End returns the position for a reader who has had every change so far.
func (f *Feed) End() changelog.Position { return max(f.Latest(), roundDown(f.position)) }

// Continues reports whether the feed can tell a reader all that has changed after a position in a history,
// of the keys that begin with start. It cannot if those that it records are not the same as then.
func (f *Feed) Continues(history uint64, after changelog.Position, start []byte) bool {
	if history != f.history || after < f.expired() {
		return false
	}
	for index, since := range f.since {
		if since <= after && f.prefixes[index:index+1].Cover(start) {
			return true
		}
	}
	return f.setAt <= after
}

// Stored reports whether the table on disk has every change up to a position.
func (f *Feed) Stored(through changelog.Position) bool {
	return f.log.Durable() >= min(through, f.Latest())
}
