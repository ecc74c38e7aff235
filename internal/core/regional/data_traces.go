package regional

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// A redo (redo.go) may come long after the tombstones and the ids that it needs have gone. So for a while after a hole
// has opened in any stream (holes.go), a table keeps a trace of each:
//
//   - of a value that was set since, with its stamp, once its tombstone is collected;
//   - of a deadline that was chosen since and has ended its key, with the stamp of that choice, at the same time;
//   - of an id that the hole's region has used within a window of it, and so perhaps to repeat a lost write.
//
// Traces are copied and given up with their table. They are named by hashes, so an erasure need not find them.
// They are filed by periods of TraceLife, and those of the last two periods are kept. See journal/traces.md.

// UsualTraceLife is a new machine's TraceLife.
const UsualTraceLife = 7 * 24 * time.Hour

// mostTraces bounds those of values and deadlines in one period, and those of ids.
const mostTraces = 1 << 18

// traceKind is hashed with a trace's key and name.
type traceKind byte

const (
	valueTrace traceKind = iota
	idTrace
	// missedIDTrace has no key, and says that some id has no trace.
	missedIDTrace
	expiryTrace
)

// tracesHeader is the traces' share of the header.
type tracesHeader struct {
	// period is the present one, and latest the last of which any trace is kept, or zero.
	period, latest uint64
	// These count what has been filed in this period, in any table, but for what a copy has brought.
	values, ids uint64
}

// traces has the rows that no checkpoint has yet, by their names on disk.
type traces struct {
	tracesHeader
	// owed returns the holes in each origin's stream.
	owed            func() *Holes
	unsaved, saving map[string][]byte
}

const (
	// A trace's name is its period and a hash.
	traceHashBytes = 16
	traceNameBytes = 8 + traceHashBytes
	// traceBytes is about what a trace takes in memory.
	traceBytes = 96
)

func (t *traces) open(h tracesHeader) { t.tracesHeader, t.unsaved, t.saving = h, nil, nil }

func (t *traces) put(space disk.Space, name, row []byte) {
	if t.unsaved == nil {
		t.unsaved = map[string][]byte{}
	}
	t.unsaved[string(space.Key(name))] = row
	t.latest = max(t.latest, binary.BigEndian.Uint64(name))
}

// drop takes out the unsaved rows in a span, which would outlast the deletion of the rest.
func (t *traces) drop(span disk.Span) {
	start, end := string(span.Start), string(span.End)
	maps.DeleteFunc(t.unsaved, func(name string, _ []byte) bool { return start <= name && name < end })
}

func (t *traces) checkpoint(batch *disk.Batch) (saved func()) {
	for _, name := range slices.Sorted(maps.Keys(t.unsaved)) {
		batch.Put([]byte(name), t.unsaved[name])
	}
	t.unsaved, t.saving = nil, t.unsaved
	return func() { t.saving = nil }
}

func (d *data) periodOf(at hlc.Timestamp) uint64 { return uint64(at.Sub(0) / d.TraceLife) }

func (d *data) traceSpace(tableNumber uint64) disk.Space {
	return d.space.Sub(append(copyName(tableNumber), traceRows)...)
}

// TracesAwaitEntry reports whether the log needs an entry with this clock, so that its traces come to go.
func (d *data) TracesAwaitEntry(clock hlc.Timestamp) bool {
	return d.traces.latest != 0 && d.periodOf(clock) > d.traces.period
}

// ageTraces takes the log's clock.
func (d *data) ageTraces(clock hlc.Timestamp) {
	t, period := &d.traces, d.periodOf(clock)
	if period <= t.period || *d.logVersion < version.Sixth {
		return
	}
	if t.period, t.values, t.ids = period, 0, 0; t.latest == 0 {
		return
	}
	for _, tableNumber := range [...]uint64{d.tableNumber, d.lastTable} {
		space := d.traceSpace(tableNumber)
		expired := disk.Span{Start: space.Prefix, End: space.Key(binary.BigEndian.AppendUint64(nil, period-1))}
		t.drop(expired)
		d.retired = append(d.retired, expired)
	}
	if t.latest < period-1 {
		t.latest = 0
	}
}

func traceName(period uint64, kind traceKind, key, name []byte) []byte {
	w := wire.Writer{Bytes: []byte{byte(kind)}}
	w.Blob(key)
	w.Raw(name)
	hash := sha256.Sum256(w.Bytes)
	return append(binary.BigEndian.AppendUint64(nil, period), hash[:traceHashBytes]...)
}

func (d *data) fileTrace(tableNumber uint64, kind traceKind, key, name []byte, stamp hlc.Timestamp) {
	var w wire.Writer
	w.Stamp(stamp)
	d.traces.put(d.traceSpace(tableNumber), traceName(d.traces.period, kind, key, name), w.Bytes)
}

// importTrace takes a row that a copy has brought, under its name in the table's space.
func (d *data) importTrace(tableNumber uint64, name, row []byte) {
	if name = name[1:]; *d.logVersion >= version.Sixth && len(name) == traceNameBytes && binary.BigEndian.Uint64(name)+1 >= d.traces.period {
		d.traces.put(d.traceSpace(tableNumber), name, bytes.Clone(row))
	}
}

// findTrace returns the stamp in the table's latest trace of something. It may wait for the disk.
func (d *data) findTrace(kind traceKind, key, name []byte) (stamp hlc.Timestamp, found bool) {
	space := d.traceSpace(d.tableNumber)
	for _, period := range [...]uint64{d.traces.period, d.traces.period - 1} {
		rowKey := space.Key(traceName(period, kind, key, name))
		row, found := d.traces.unsaved[string(rowKey)]
		if !found {
			row, found = d.traces.saving[string(rowKey)]
		}
		if !found {
			row, found = space.Get(rowKey)
		}
		if found {
			return wire.NewReader(row).Stamp(), true
		}
	}
	return 0, false
}

// tracedSince returns the time after which a value that has been removed needs a trace, or hlc.Never.
func (d *data) tracedSince() hlc.Timestamp {
	since := hlc.Never
	if *d.logVersion < version.Sixth {
		return since
	}
	for _, holes := range d.traces.owed() {
		for _, hole := range holes {
			if d.horizon.Sub(hole.Until) < d.TraceLife {
				since = min(since, hole.From)
			}
		}
	}
	return since
}

// traceValues is for tombstones that are being collected.
func (d *data) traceValues(deleted cell.Delta, since hlc.Timestamp) {
	if since == hlc.Never {
		return
	}
	file := func(kind traceKind, name string, stamp hlc.Timestamp) {
		if stamp > since && d.traces.values < mostTraces {
			d.traces.values++
			d.fileTrace(d.tableNumber, kind, deleted.Key, []byte(name), stamp)
		}
	}
	for index := range deleted.Parts {
		part := &deleted.Parts[index]
		file(valueTrace, part.Name, part.Cell.Stamp())
		if chosen := part.Cell.ExpiredByChoiceAt(); chosen > part.Cell.Stamp() { // or every SET with a TTL would take two
			file(expiryTrace, part.Name, chosen)
		}
	}
}

// traceID is for an id that enters a table's ledger. One that has no stamp is an orphan's mark, and may stand for any.
func (d *data) traceID(tableNumber uint64, key, scopedID []byte, stamp hlc.Timestamp) {
	holes := d.traces.owed()[scopedID[0]]
	if len(holes) == 0 || *d.logVersion < version.Sixth {
		return
	}
	mayRepeat := func(hole Silence) bool { return hole.From < stamp && stamp.Sub(hole.Until) <= d.onceWindow }
	switch {
	case !isMark(scopedID) && !slices.ContainsFunc(holes, mayRepeat):
	case isMark(scopedID) || d.traces.ids >= mostTraces:
		d.fileTrace(tableNumber, missedIDTrace, nil, nil, 0)
	default:
		d.traces.ids++
		d.fileTrace(tableNumber, idTrace, key, scopedID, stamp)
	}
}

// tracesRepeatsOf reports whether any repeat of one of this region's lost writes has left a trace.
func (d *data) tracesRepeatsOf(lost, now hlc.Timestamp) bool {
	if _, inHole := d.traces.owed()[d.region].Around(lost); !inHole || now.Sub(lost) >= d.TraceLife {
		return false
	}
	_, missed := d.findTrace(missedIDTrace, nil, nil)
	return !missed
}
