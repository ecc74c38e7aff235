package replica

import (
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/table"
)

// This file is a replica's part in a causal MGET. Package snapshot has the rules.

const pinSweepEvery = 100 * time.Millisecond

// mayPin leaves a pin to a replica that can wait for the past with which it will be read. Any other would lose it,
// and with busy keys would do so in every round.
func (r *Replica) mayPin(request *command.Request) bool {
	return request.Step != command.PinKey || r.fit()
}

// answerStep is answerOn for a request that has a Step.
func (r *Replica) answerStep(share share, request *command.Request, record *table.Record) command.Response {
	if record.Missed() { // it will be read again, and must not make or end a pin twice
		return command.Response{}
	}
	if request.Step == command.ReadPinned {
		return r.readPinned(share, request, record)
	}
	seen := record.Vector()
	if request.IsSurvey() {
		seen = r.regional.Visible()
	}
	response := r.answer(request, r.evaluateOn(share, request, record), seen)
	if response.Error != nil {
		return response
	}
	response.Coverage = &command.Coverage{Covered: r.coveredBeside(request.Past.Vector)}
	if request.Step == command.PinKey {
		// The number is random, so that a later process or replica does not take the pin for one of its own.
		pin := command.Pin{Holder: r.Peers.Self(), Number: r.Random.Uint64()}
		now := r.Clock.Elapsed()
		r.regional.Pin(request.Key, pin.Number, r.overdueAt(now), now+min(request.Timeout, command.LongestPin), &r.PinnedBytes)
		r.Counters["keys pinned"]++
		response.Coverage.Pin = pin
	}
	return response
}

// coveredBeside returns what this replica covers for any key, if that includes a token which it covers for one.
// The two cannot be joined, since a write can be within their join and within neither.
func (r *Replica) coveredBeside(token hlc.Vector) hlc.Vector {
	covered := r.regional.Covered(r.lease.Close(r.Clock.Now()))
	if token.Within(covered) && r.standing.answersFor(covered) {
		return covered
	}
	return token
}

func (r *Replica) readPinned(share share, request *command.Request, current *table.Record) command.Response {
	pinned := r.regional.Unpin(request.Pin.Number, request.Past.Vector, r.listener.markTime(), current)
	if pinned == nil {
		r.Counters["pins lost"]++
		return command.Response{Error: command.ErrPinLost}
	}
	var seen hlc.Vector
	if pinned.Gone() || pinned.Hides() {
		seen = current.Vector() // the mark, or what stands in for it, may be outside the request's past
	}
	return r.answer(request, r.evaluateOn(share, request, pinned), seen)
}

func (r *Replica) sweepPins() {
	if r.Clock.Since(r.pinsSweptAt) >= pinSweepEvery {
		r.pinsSweptAt = r.Clock.Elapsed()
		r.regional.ExpirePins(r.pinsSweptAt)
	}
}
