package stream

import (
	"time"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

// What a rewind drops may be acknowledged writes that no other region has, and it drops them from every member's disk.
// So the leader first sets its stores aside, and waits until a follower has too.
// They are then on two machines, as they were.

// asideMark is how many copies of the stores had been begun when this member had applied all from before a term.
// Any later one has all that the region came back with.
type asideMark struct {
	term   uint64
	asides int
}

// secondCopy is a leader's wait for a follower's copy.
type secondCopy struct {
	made  bool
	askAt time.Duration
}

// markAsides reports whether the mark is of the present term.
func (e *Exchange) markAsides() bool {
	if term := e.Group.Applied().Term; term != e.mark.term {
		e.mark = asideMark{term, e.Asides()}
	}
	return e.mark.term == e.Group.Term()
}

// keptAside reports whether a rewind may begin, and otherwise has the copies made.
func (e *Exchange) keptAside() bool {
	second := e.keptByFollower()
	return e.markAsides() && e.SetAsideAfter(e.mark.asides) && second
}

func (e *Exchange) keptByFollower() bool {
	if e.secondCopy.made || e.Group.Alone() {
		return true
	}
	now, followers := e.Clock.Elapsed(), 0
	due := now >= e.secondCopy.askAt
	for _, id := range e.Cluster.NodesIn(e.region) {
		if id != e.Peers.Self() && e.Group.HasVoter(id) {
			if followers++; due {
				e.sendTerm(id, setAsideMessage)
				e.secondCopy.askAt = now + reportEvery
			}
		}
	}
	return followers == 0
}

func (e *Exchange) sendTerm(to topology.NodeID, kind messageKind) {
	e.send(to, kind, func(w *wire.Writer) { w.Uint(e.Group.Term()) })
}

// receiveFromMember handles a message from this region. The leader goes on asking, so none need arrive.
func (e *Exchange) receiveFromMember(from topology.NodeID, r *wire.Reader) error {
	kind, term := messageKind(r.Byte()), r.Uint()
	switch {
	case r.Err() != nil || kind != setAsideMessage && kind != keptAsideMessage:
		return wire.ErrMalformed
	case term != e.Group.Term():
	case kind == setAsideMessage && e.markAsides() && e.SetAsideAfter(e.mark.asides):
		e.sendTerm(from, keptAsideMessage)
	case kind == keptAsideMessage && e.active():
		e.secondCopy.made = true
	}
	return nil
}
