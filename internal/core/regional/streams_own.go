package regional

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/table"
)

// beginEntry takes the clocks of an entry's leader.
func (s *streams) beginEntry(term uint64, clock, lease hlc.Timestamp) {
	if term != s.term {
		s.beginTerm(term)
	}
	s.revealEffort = table.Effort{}
	clear(s.revealedInEntry[:])
	s.entryClock = clock
	s.lease = max(s.lease, lease)
}

func (s *streams) beginTerm(term uint64) {
	s.term = term
	// Earlier leaders may have promised that nothing more would come up to their leases.
	s.clock = max(s.clock, s.lease)
}

// raiseClock has later local writes stamped above a time.
func (s *streams) raiseClock(clock hlc.Timestamp) { s.clock = max(s.clock, clock) }

// closeOwn promises that the region's stream has every write that it will ever have up to the clock.
func (s *streams) closeOwn() { s.positions[s.region].Closed = s.clock }

// author stamps a write above its token, its key's past and the stream's, which is all that it depends on.
// Other regions rely on that when they reveal it.
func (s *streams) author(keyPast hlc.Vector) cell.Author {
	stamp := max(s.clock, keyPast.Latest(), s.written.Latest()) + 1
	return cell.Author{Origin: cell.Origin(s.region), Stamp: stamp, Epoch: s.positions[s.region].Epoch, Carries: *s.logVersion >= version.Sixth}
}

// appendOwn adds a local write to the region's stream, as revealed, and returns its vector.
//
// That includes the previous local write's. Vectors thus only grow along a
// stream, and other regions can reveal it strictly in order.
func (s *streams) appendOwn(stamp hlc.Timestamp, past hlc.Vector, delta cell.Delta, answered receipt) hlc.Vector {
	vector := s.written.Join(past)
	vector[s.region] = stamp
	s.checkOwnWrite(vector, past)
	s.written = vector
	s.clock = stamp

	own := &s.positions[s.region]
	own.Number++
	own.Closed = stamp
	s.noteRevealed(s.region, stamp, own.Number)

	s.scratch.Bytes = s.scratch.Bytes[:0]
	if len(delta.Parts) > mostInDeletion {
		s.scratch.Bytes = slices.Grow(s.scratch.Bytes, table.SizeOf(delta.Parts...)*9/8)
	}
	streamed{own.Number, vector}.encode(&s.scratch)
	delta.Encode(&s.scratch)
	answered.encode(&s.scratch)
	s.queues[s.region].Append(stamp, s.scratch.Bytes)
	s.taps.note(s.region, s.scratch.Bytes)
	return vector
}
