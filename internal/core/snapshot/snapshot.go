// Package snapshot owns the rounds of reads that make an MGET a causal snapshot. The server and the simulator send them.
//
// A write's vector includes all that it depends on, and a response's past includes the vectors of all that it shows.
// So the responses are a snapshot if each covers the pasts of the others.
//
//  1. Look at every key. A replica usually covers far more than the token, so quiet keys end here.
//  2. Look again at the keys that fall short, with the joined past. One busy key among quiet ones ends here.
//  3. Pin every key, and join the pasts again. Two busy keys could otherwise outdate each other for ever.
//  4. Read each pinned key as of that past. It shows no write outside it and misses none inside, so this always ends.
//     A value that was overdue when its key was pinned reads as expired. That depends on nothing but the value itself.
//
// An eventual MGET of one slot takes the same rounds, with no token, so that it shows no half of a transaction.
//
// A pin lives in one replica's memory. If any is lost, the rounds go back to 3.
package snapshot

import (
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

var errOutOfTime = command.Errorf(command.Overloaded,
	"the time ran out before the keys had been read as one snapshot; retry, perhaps with a longer TIMEOUT")

type round uint8

const (
	looking round = iota
	lookingAgain
	pinning
	readingPinned
)

// Rounds follows one command on several keys. Its zero value is at the first round, which is the only one
// for a command that wants no snapshot.
type Rounds struct {
	round round
	// These are for the requests of the later rounds.
	past     command.Past
	timeLeft time.Duration
	pins     []command.Pin // by key
}

// Part returns this round's request for a key, which has a place among those of the whole command.
func (r *Rounds) Part(whole *command.Request, place int, key []byte) command.Request {
	part := *whole
	part.Several = false
	part.Key = key
	part.Arguments = nil
	if whole.WantsSnapshot() {
		part.Step = command.Look
		part.Level = command.Causal
	}
	if part.Level != whole.Level { // an eventual read is owed nothing, and must wait for nothing that it has not itself been shown
		part.Past = command.Past{}
		part.Bare = false
	}
	if r.round == looking {
		return part
	}
	// What a bare or fresh read is owed, the first round has shown, so the past now stands for it.
	part.Bare = false
	part.Fresh = 0
	part.Past = r.past
	part.Timeout = r.timeLeft
	switch r.round {
	case pinning:
		part.Step = command.PinKey
		part.Operation = command.ValueLength // the value would only be thrown away
	case readingPinned:
		part.Step = command.ReadPinned
		part.Pin = r.pins[place]
	}
	return part
}

// Next takes each key's latest response, once a round is over, and returns the places of the keys to ask for in the
// next. If there are none, the responses are final. It puts an error among them if there is no time left to go on.
func (r *Rounds) Next(whole *command.Request, responses []command.Response, timeLeft time.Duration) (places []int) {
	if !whole.WantsSnapshot() {
		return nil
	}
	lostPin := false
	for index := range responses {
		response := &responses[index]
		switch {
		case response.Error != nil && *response.Error == *command.ErrPinLost:
			lostPin = true
		case response.Error != nil:
			return nil
		case response.Coverage == nil && whole.Level == command.Eventual:
			response.Coverage = &command.Coverage{}
		case response.Coverage == nil && r.round != readingPinned:
			response.Coverage = &command.Coverage{Covered: whole.Past.Vector} // as any causal read does
		}
	}
	switch {
	case r.round == readingPinned && !lostPin:
		return nil
	case r.round <= lookingAgain:
		places = fallingShort(responses)
		if len(places) == 0 {
			return nil
		}
	}
	if timeLeft < time.Millisecond {
		responses[0] = command.Response{Error: errOutOfTime}
		return nil
	}
	r.timeLeft = timeLeft
	r.advance(responses)
	if r.round == lookingAgain {
		return places
	}
	places = make([]int, len(responses))
	for place := range places {
		places[place] = place
	}
	return places
}

// PastAfter returns a client's past after an eventual MGET that was a snapshot, given the join of its responses' pasts.
func PastAfter(whole *command.Request, shown command.Past) command.Past {
	if shown.Vector.Within(whole.Past.Vector) {
		return whole.Past
	}
	return whole.Past.Merge(shown)
}

func (r *Rounds) advance(responses []command.Response) {
	if r.round == readingPinned {
		r.round = pinning
		return
	}
	r.round++
	r.past = responses[0].Past
	r.pins = r.pins[:0]
	for index := range responses {
		r.past = r.past.Merge(responses[index].Past)
		if r.round == readingPinned {
			r.pins = append(r.pins, responses[index].Coverage.Pin)
		}
	}
}

// fallingShort returns the places of the responses that do not cover the others' pasts.
func fallingShort(responses []command.Response) (places []int) {
	shown := make([]hlc.Vector, len(responses))
	for index := range responses {
		shown[index] = responses[index].Past.Vector
	}
	for place, others := range hlc.JoinOthers(shown) {
		if !others.Within(responses[place].Coverage.Covered) {
			places = append(places, place)
		}
	}
	return places
}
