package stream

import (
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/regional"
)

// cursor is the leader's part in a fold. It has one command on its way at a time.
type cursor struct {
	submitted bool
	// The next step waits for the Pace's pause, and then for its turn beside the clients.
	pausedUntil, turnAt time.Duration
	lead                lead
	// awaitedFollowers means that it has had to wait until they had applied the last.
	awaitedFollowers bool
	// ownWrites is the region's count of them, at the last tick. Their clients may all be at other nodes.
	ownWrites uint64
}

func (e *Exchange) tickFold() {
	if number := e.Machine.Position(e.region).Number; number != e.cursor.ownWrites {
		e.cursor.ownWrites = number
		e.Pace.NoteClient(e.Clock.Elapsed())
	}
	if !e.mayFold() {
		return
	}
	c, now, term := &e.cursor, e.Clock.Elapsed(), e.term
	size, pause := e.Pace.foldStep(e.ChunkBytes, e.Machine.StintWrites(), e.Machine.LastFoldStep(), now)
	c.submitted = true
	c.pausedUntil = now + pause
	e.Group.Submit(regional.Fold(size), e.commitDeadline(), func(consensus.ProposalResult) {
		if e.term != term {
			return
		}
		c.submitted = false
		c.lead.note(e.Group.Applied().Index, e.Clock.Elapsed())
		e.awaitFoldTurn(e.Clock.Since(now))
		if !e.Machine.Folding() {
			e.Counters["span folds"]++
		}
	})
}

// mayFold has the followers finish each step before the next, if there are clients. Theirs wait behind it too, and for longer
// on a slow machine. So the time that they took counts as the step's.
func (e *Exchange) mayFold() bool {
	c, now := &e.cursor, e.Clock.Elapsed()
	switch {
	case !e.Machine.Folding() || c.submitted || now < c.pausedUntil:
		return false
	case !e.Pace.hasClients(now):
		return !e.outruns(c.lead.oldest())
	case now < c.turnAt:
		return false
	case e.outruns(c.lead.latest()):
		c.awaitedFollowers = true
		return false
	case c.awaitedFollowers:
		const toHear = 40 * time.Millisecond // a follower of a quiet log says how far it has come only at a heartbeat
		c.awaitedFollowers = false
		e.awaitFoldTurn(now - c.lead.latest().at - toHear)
	}
	return now >= c.turnAt
}

// awaitFoldTurn follows work that took so long. A fold has a least speed if something waits for its end:
// a copy, a redo, a key that its tombstones leave no room, or a long leap.
func (e *Exchange) awaitFoldTurn(took time.Duration) {
	repairs := len(e.awaitingFold) > 0 || e.repair.wanted || e.Machine.Redoing()
	awaited := repairs || e.Machine.CollectionPresses() || e.mayAim() && !e.fitsShortLeap()
	e.cursor.turnAt = e.Clock.Elapsed() + e.Pace.afterFoldStep(took, awaited, e.Clock.Elapsed())
}
