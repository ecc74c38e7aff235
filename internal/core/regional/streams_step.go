package regional

import (
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// A log is applied in order, so a client's write waits for every step of a backlog that is ahead of it there.
// A leader therefore puts in only a Stint more than it has finished. This changes which entries there are, never what one does.

// Stint is how much of a stream may be on its way to being revealed: so many writes, or those of so long if they are more.
// The time keeps a busy stream moving, however long a step takes to commit.
type Stint struct {
	Writes int
	Time   time.Duration
}

// ColdCost is about how many times more it costs to merge a write if its key must first be read. ColdStintWrites is for such writes.
const ColdCost, ColdStintWrites = 16, 256

// Cold reports whether the keys of writes may have to come from the disk.
func (m *Machine) Cold() bool { return m.data.table.MayReadDisk() }

// StintWrites returns about how many writes or rows can be merged without holding up a client for long.
func (m *Machine) StintWrites() int {
	if m.Cold() {
		return ColdStintWrites
	}
	return ColdCost * ColdStintWrites
}

// Exceeds reports whether a stream that has come so far beyond what it shows has more than the stint to reveal.
func (p Position) Exceeds(stint Stint) bool {
	return p.Number >= p.RevealedNumber+uint64(stint.Writes) && p.Closed.Sub(p.Revealed) > stint.Time
}

// Step returns as much of frontier as one entry should apply, after one that had previous. A leap is never divided.
func (m *Machine) Step(previous, frontier hlc.Vector, stint Stint) hlc.Vector {
	// An entry's keys are fetched before it is applied, and the last must not evict the first.
	const fewest = 64
	mostInEntry := min(max(m.data.table.RoomAhead(), fewest), mostRevealedInEntry)
	next := frontier
	for _, origin := range m.region.Others() {
		position := m.streams.positions[origin]
		if position.Exceeds(stint) {
			finished := max(position.Revealed, m.streams.frontier[origin])
			end := max(m.streams.nthAfter(origin, finished, stint.Writes, frontier[origin]), finished.Add(stint.Time))
			next[origin] = min(max(end, previous[origin]), frontier[origin])
		}
		if position.Number-position.RevealedNumber > uint64(mostInEntry) {
			next[origin] = m.streams.nthAfter(origin, max(position.Revealed, previous[origin]), mostInEntry, next[origin])
		}
	}
	return next.Join(m.spans.both(m.spans.LeapWithin(frontier)))
}

// nthAfter returns the time of the nth write after a time in an origin's stream, or limit if that is earlier.
func (s *streams) nthAfter(origin hlc.Region, after hlc.Timestamp, n int, limit hlc.Timestamp) hlc.Timestamp {
	s.queues[origin].Read(after, func(stamp hlc.Timestamp, _ []byte) bool {
		if n--; n == 0 {
			limit = min(limit, stamp)
		}
		return stamp < limit
	})
	return limit
}
