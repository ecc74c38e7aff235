package table

import "github.com/quayside/tidemark/internal/model/cell"

// EntryEffort is how much an entry of a log may do before it begins nothing more. It is one event, with no
// checkpoint inside it, and a command of a few bytes can read or rewrite a key of many megabytes.
const EntryEffort = 16 << 20

// rowEffort is what a row counts for beyond its bytes.
const rowEffort = 128

// Effort counts, in bytes, what one entry has read and changed. The zero Effort is that of a new entry.
//
// It goes only by what the keys hold, never by what is cached, so all replicas stop at the same
// command, and so does one that replays its log. That makes the counting part of the state's format.
type Effort struct {
	bytes int
	// large is the keys whose values have been counted. Each is read and saved once, however often it is used.
	large map[string]bool
}

// Add counts all that has been done with a record since its table was asked for it.
func (e *Effort) Add(r *Record) {
	e.add(r.key, r.handled, r.value.Size())
	r.handled = 0
}

func (e *Effort) add(key []byte, handled, valueBytes int) {
	e.bytes += rowEffort + len(key) + handled
	if valueBytes > lateRowBytes {
		if e.large[string(key)] {
			return
		}
		if e.large == nil {
			e.large = map[string]bool{}
		}
		e.large[string(key)] = true
	}
	e.bytes += valueBytes
}

// Handle counts bytes that a command has copied out of the record.
func (r *Record) Handle(bytes int) { r.handled += bytes }

// AddRow counts a row that has been written outside any table.
func (e *Effort) AddRow(bytes int) { e.bytes += rowEffort + bytes }

// Spent reports whether the entry has done its share.
func (e *Effort) Spent() bool { return e.bytes >= EntryEffort }

func (h *head) effortToScan() int { return rowEffort*h.elementCount + h.liveBytes + h.deadBytes }

// EffortToMerge returns about what it takes to read and write some cells.
func EffortToMerge(parts []cell.Part) int { return 2 * (rowEffort*len(parts) + SizeOf(parts...)) }

// LeastEffortToMerge returns about what one of two records must lack of the other, going by their sizes.
func (r *Record) LeastEffortToMerge(other *Record) int {
	return max(r.effortToScan()-other.effortToScan(), other.effortToScan()-r.effortToScan())
}

// EffortToCompare returns what Beyond would read of two records, counted in the same way.
func (r *Record) EffortToCompare(other *Record) int {
	effort := r.value.Size() + other.value.Size()
	if !r.SameElements(other) {
		effort += r.effortToScan() + other.effortToScan()
	}
	return effort
}
