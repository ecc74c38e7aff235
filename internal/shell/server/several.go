package server

import (
	"bytes"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/snapshot"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/timeline"
)

// batchKeys is how many of a command's keys the backend has at once, so that one command cannot crowd out all others.
const batchKeys = 1000

var errKeysLeft = command.Errorf(command.Overloaded, "the time ran out before every key had had its turn; retry with a longer TIMEOUT, or fewer keys")

// gathering runs a command on several keys. The backend gets an ordinary
// request for each key, all with the command's level, token, ONCE id and
// timeout, and the client is answered when the last of them has been.
// A causal MGET may take further rounds of such requests. A round goes to the backend in batches, one after another.
//
// The pipeline's mutex guards it.
type gathering struct {
	call      *call
	keys      [][]byte
	responses []command.Response // in the order of the keys
	unsent    []int              // the places of this round's keys that are in later batches
	rounds    snapshot.Rounds
	dueAt     time.Duration // on the server's clock
	waiting   int           // for this many of the latest batch
	gathered  int           // the size of the values so far, kept or not
	starved   bool          // a reply was not kept, so the call must run again at its turn, unless the client has gone
	refused   bool          // the client will get an error, whatever the other keys hold
}

// appendTo adds to a batch what the backend must do for this call.
func (c *call) appendTo(batch []Call) []Call {
	if c.request.Timeline == nil {
		*c.timeline = timeline.Timeline{}
		c.request.Timeline = c.timeline
	}
	if c.series != nil {
		c.series.Timeline = c.request.Timeline
		return append(batch, Call{c.series, c.done, c})
	}
	if !c.request.Several {
		return append(batch, Call{&c.request, c.done, c})
	}
	keys := c.request.Arguments
	if c.request.Operation.Writes() {
		// Under ONCE a repeated key would get the first result, and be counted twice.
		keys = slices.CompactFunc(slices.SortedFunc(slices.Values(keys), bytes.Compare), bytes.Equal)
	}
	g := &gathering{call: c, keys: keys, responses: make([]command.Response, len(keys)), unsent: make([]int, len(keys))}
	batches := 1
	if !c.prefixed { // it has no way to ask for more time
		batches = (len(keys) + batchKeys - 1) / batchKeys
	}
	g.dueAt = time.Since(c.pipeline.server.started) + time.Duration(batches)*c.request.Timeout
	for index := range keys {
		g.unsent[index] = index
	}
	return g.appendBatch(batch, c.request.Timeout)
}

// appendBatch adds the calls of the round's next batch.
func (g *gathering) appendBatch(batch []Call, timeLeft time.Duration) []Call {
	g.waiting = min(len(g.unsent), batchKeys)
	for _, index := range g.unsent[:g.waiting] {
		batch = append(batch, g.part(index, timeLeft))
	}
	g.unsent = g.unsent[g.waiting:]
	return batch
}

// part returns this round's call for one key.
func (g *gathering) part(index int, timeLeft time.Duration) Call {
	part := g.rounds.Part(&g.call.request, index, g.keys[index])
	part.Timeout = timeLeft
	if part.Step == command.PinKey {
		part.Timeout = g.timeForPins()
	}
	part.Timeline = nil // parts run in different lanes, so they cannot share one
	return Call{Request: &part, owner: g, Done: func(response command.Response) {
		last := g.keep(index, response)
		if last {
			g.call.timeline.Append(part.Timeline) // which is what the round waited for
			g.finish()
		}
	}}
}

// timeForPins returns how long a pin must last, which is until the last batch of the next round. A bare command gives up
// once no pin could last that long, rather than pin its keys again and again.
func (g *gathering) timeForPins() time.Duration {
	now := time.Since(g.call.pipeline.server.started)
	g.dueAt = min(g.dueAt, now+max(g.call.request.Timeout, command.LongestPin))
	return max(g.dueAt-now, time.Millisecond)
}

// nextBatch returns the calls that come next, if any are needed. The mutex is held.
func (g *gathering) nextBatch() []Call {
	c, p := g.call, g.call.pipeline
	g.starved = g.starved || p.aborted || c.abandoned
	// A write runs on every key, even if its client has gone.
	if (g.starved || g.refused) && !c.request.Operation.Writes() {
		return nil
	}
	timeLeft := min(g.dueAt-time.Since(p.server.started), c.request.Timeout)
	if len(g.unsent) == 0 {
		g.beginRound(timeLeft)
	}
	if timeLeft < time.Millisecond || p.server.ctx.Err() != nil {
		for _, index := range g.unsent {
			g.responses[index] = command.Response{Error: errKeysLeft}
		}
		g.unsent = nil
	}
	return g.appendBatch(nil, timeLeft)
}

// beginRound lists the keys of a further round, if one is needed, and forgets the responses that it replaces. The mutex is held.
func (g *gathering) beginRound(timeLeft time.Duration) {
	c := g.call
	g.unsent = g.rounds.Next(&c.request, g.responses, timeLeft)
	for _, index := range g.unsent {
		replaced := g.responses[index]
		g.responses[index] = command.Response{}
		g.gathered -= command.GatheredBytes(replaced.Reply)
		c.gathered -= replyBytes(replaced)
		c.pipeline.memory.refund(replyBytes(replaced))
	}
}

// keep files one key's response, and reports whether it was the last.
func (g *gathering) keep(index int, response command.Response) (last bool) {
	p := g.call.pipeline
	p.mutex.Lock()
	defer p.mutex.Unlock()
	g.gathered += command.GatheredBytes(response.Reply)
	switch size := replyBytes(response); {
	case p.aborted:
		g.starved = true
	case g.call.request.Operation.Writes():
		g.responses[index] = response // it is small, and paid for
	case g.gathered > command.MaxGatheredBytes:
		g.responses[index], g.refused = command.Response{Error: command.ErrGatheredTooMuch, Past: response.Past}, true
	case size == 0 || p.charge(size, g.call == p.head):
		g.responses[index] = response
		g.call.gathered += size
	case g.call == p.head:
		g.responses[index].Error, g.refused = errNoMemory, true
	default:
		g.starved = true
		p.crowded.Store(true)
	}
	g.waiting--
	return g.waiting == 0
}

// postpone skips a key whose value would only be thrown away.
func (g *gathering) postpone() (postponed bool) {
	p := g.call.pipeline
	p.mutex.Lock()
	g.starved = g.starved || p.crowded.Load() && g.call.mayWaitItsTurn()
	// A write runs on every key, even if its client has gone.
	postponed = (g.starved || g.refused) && !g.call.request.Operation.Writes()
	if postponed {
		g.waiting--
	}
	last := postponed && g.waiting == 0
	p.mutex.Unlock()
	if last {
		g.finish()
	}
	return postponed
}

func (g *gathering) finish() {
	c, p := g.call, g.call.pipeline
	p.mutex.Lock()
	batch := g.nextBatch()
	if len(batch) > 0 {
		p.mutex.Unlock()
		// This runs within a call's Done, which must not call the backend.
		p.reactor.Post(func() { p.server.config.Backend.Serve(batch) })
		return
	}
	if !p.aborted {
		p.memory.refund(c.gathered)
		c.gathered = 0
	}
	if g.starved && !c.abandoned {
		p.drop(c)
		if !p.aborted {
			p.writeIfFirst(c)
		}
	}
	p.mutex.Unlock()
	if !g.starved {
		p.finish(c, combine(&c.request, g.responses))
	}
	g.responses = nil // they are no longer paid for, and the backend may keep its calls a while
}

// combine makes one response of those for each key. Its past includes them all.
func combine(request *command.Request, responses []command.Response) command.Response {
	past, count := command.Past{}, int64(0)
	for _, response := range responses {
		if past == (command.Past{}) { // which it must stay if no key has one, and merging would change it
			past = response.Past
		} else {
			past = past.Merge(response.Past)
		}
		if string(response.Reply) == ":1\r\n" {
			count++
		}
	}
	if request.OneSlot && request.Level == command.Eventual { // whose keys were read with no token
		past = snapshot.PastAfter(request, past)
	}
	if err := failureOf(request, responses); err != nil {
		// These tell of what a key holds, or that some have been deleted. A refusal tells of nothing.
		if err.Class == command.WrongType || err.Class == command.Invalid || err.Class == command.Unknown {
			return command.Response{Error: err, Past: past}
		}
		return command.Response{Error: err}
	}
	if request.Shape != command.ValueList {
		return command.Response{Reply: resp.AppendInteger(nil, count), Past: past}
	}
	pieces := [][]byte{resp.AppendArray(nil, len(responses))}
	for _, response := range responses {
		pieces = append(pieces, response.Reply)
	}
	return command.Response{Reply: bytes.Join(pieces, nil), Past: past}
}

// failureOf returns the first key's error, if any key had one. A refusal says
// that nothing was applied, so a write gets one only if every key was refused.
func failureOf(request *command.Request, responses []command.Response) *command.Error {
	var first, lasting *command.Error
	var applied, inDoubt int
	for _, response := range responses {
		switch {
		case response.Error == nil:
			applied++
		case response.Error.Class == command.Unknown:
			inDoubt++
		case response.Error.Class == command.Invalid:
			lasting = response.Error
		}
		if first == nil {
			first = response.Error
		}
	}
	if first == nil || !request.Operation.Writes() || applied+inDoubt == 0 {
		return first
	}
	advice := "retry with the same ONCE id"
	if lasting != nil {
		advice, first = "no retry with this ONCE id can complete it", lasting
	}
	return command.Errorf(command.Unknown, "DEL was applied to %d of %d keys and is in doubt for %d; %s. One key's error: %v",
		applied, len(responses), inDoubt, advice, first)
}
