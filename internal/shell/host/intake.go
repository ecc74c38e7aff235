package host

import (
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/shell/server"
)

// The first callsPerLook of a batch always start at once. A turn spends up to turnTime on the rest
// of new batches, and as much on what earlier turns left. So peers, timers and short batches never
// wait behind a flood. The server's limits bound what is left.
const turnTime, callsPerLook = 10 * time.Millisecond, 4

// intake passes clients' calls to the core.
type intake struct {
	loop  *loop
	start func(server.Call)

	// These belong to the loop's goroutine.
	turn          uint64
	onNew, onLeft time.Duration // spent in this turn, on new batches and on what earlier turns left
}

// offer takes ownership of a batch, and never waits.
func (i *intake) offer(calls []server.Call) {
	i.loop.offer(func() {
		if rest := i.startSome(calls); len(rest) > 0 {
			i.startRest(rest, &i.onNew)
		}
	}, func() { i.refuse(calls) })
}

func (i *intake) startSome(calls []server.Call) (rest []server.Call) {
	count := min(len(calls), callsPerLook)
	for _, call := range calls[:count] {
		i.start(call)
	}
	return calls[count:]
}

func (i *intake) startRest(calls []server.Call, spent *time.Duration) {
	if i.turn != i.loop.started {
		i.turn, i.onNew, i.onLeft = i.loop.started, 0, 0
	}
	for began := time.Since(i.loop.origin) - *spent; len(calls) > 0 && *spent < turnTime; *spent = time.Since(i.loop.origin) - began {
		calls = i.startSome(calls)
	}
	if left := calls; len(left) > 0 {
		i.loop.offer(func() { i.startRest(left, &i.onLeft) }, func() { i.refuse(left) })
	}
}

func (i *intake) refuse(calls []server.Call) {
	reason := errStalled
	if i.loop.halted.Load() {
		reason = errStopping
	}
	for _, call := range calls {
		call.Done(command.Response{Error: reason})
	}
}
