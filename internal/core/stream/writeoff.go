package stream

import (
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// WrittenOff returns the latest write-offs that this replica has heard of, from either log or from another region.
func (e *Exchange) WrittenOff() regional.WriteOffs {
	numbers := e.Machine.WrittenOff().Join(e.WrittenOffInStrongLog())
	for _, region := range e.region.Others() {
		numbers = numbers.Join(e.remotes[region].writtenOff)
	}
	return numbers
}

// awaitsVetting reports whether no write may pass between this region and another, in a stream or in a copy, since one of them
// has been written off and not yet vetted (see replica/writeoff.go). Reports still pass, so neither holds up the other's recovery.
func (e *Exchange) awaitsVetting(region hlc.Region) bool {
	numbers := e.WrittenOff()
	return e.remotes[region].vetted < numbers[region] || e.Machine.Vetted() < numbers[e.region]
}

// tickPurge says where a purge must cut the stream (see regional/repair_purge.go). Earlier answers in this term came with no new gap.
func (e *Exchange) tickPurge() {
	if awaits := e.Machine.AwaitsVoid(); awaits != e.awaitedVoid {
		if e.awaitedVoid = awaits; awaits {
			e.askAgain()
		}
	}
	var sent hlc.Timestamp
	for _, region := range e.region.Others() {
		r := &e.remotes[region]
		if !e.awaitedVoid || !e.hasAnswered(r) || !r.vouches {
			return
		}
		sent = max(sent, r.streams[e.region].last)
	}
	e.submitOnce(regional.Void(e.term, sent))
}
