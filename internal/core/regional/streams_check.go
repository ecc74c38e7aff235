package regional

import (
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/invariant"
)

// promises is what this replica's streams have let others rely on. It is no part of the replicated state, and only
// assertions read it. It starts again when the machine is restored, and for one origin when a copy rewinds that.
type promises struct {
	closed, frontier hlc.Vector
	// leased is the time up to which Lease has closed the region's own stream, beyond the log.
	leased hlc.Timestamp
}

// checkPromises asserts what must hold of the streams between any two commands.
func (s *streams) checkPromises() {
	p := &s.promised
	for origin := range hlc.Region(hlc.Regions) {
		closed, frontier := s.positions[origin].Closed, s.frontier[origin]
		invariant.Check(1, closed >= p.closed[origin], "a stream's closed time went back")
		invariant.Check(4, s.positions[origin].Revealed <= closed, "a stream is revealed beyond its closed time")
		invariant.Check(5, frontier >= p.frontier[origin], "a shard's frontier went back")
		invariant.Check(5, frontier <= closed, "a shard's frontier is beyond what it has received")
		p.closed[origin] = closed
		p.frontier[origin] = frontier
	}
}

// checkOwnWrite asserts what must hold of a write that is about to end the region's own stream.
func (s *streams) checkOwnWrite(vector, past hlc.Vector) {
	stamp := vector[s.region]
	invariant.Check(2, stamp > s.positions[s.region].Closed, "a write is stamped in time that the log had closed")
	invariant.Check(2, stamp > s.promised.leased, "a write is stamped in time that a lease had closed")
	invariant.Check(3, s.written.Within(vector), "a write's vector lacks some of the one before it")
	invariant.Check(3, stamp > max(past.Latest(), s.written.Latest()), "a write is not stamped above its past")
}
