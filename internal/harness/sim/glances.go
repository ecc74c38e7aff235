package sim

import (
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
)

// followUpChance is how often the token of a read inside an event is used for another read.
const followUpChance = 0.1

// A keyState is one reply that a read of all of a key has given.
type keyState struct{ key, reply string }

// glanceInsideEvents reads a key from outside the core after every change to it, while the event that
// made the change is still running. A real reader can do so at any moment, and one between events would
// miss every state that does not last. readAll gives the command for a key, or nil to leave it alone.
//
// These reads carry no token, so a reply that has been judged once is not recorded again.
func (r *run) glanceInsideEvents(readAll func(key string) []string) {
	recorded := map[keyState]bool{}
	r.OnChange = func(machine *world.Machine, key string) {
		words := readAll(key)
		if words == nil || r.stopping || r.regions[machine.Region].closed {
			return
		}
		request := parse(command.Causal, words...)
		response, answered := machine.TryRead(&request)
		if !answered {
			return
		}
		r.Counters["simulator: reads inside events"]++
		state := keyState{key, string(response.Reply)}
		if !recorded[state] {
			recorded[state] = true
			r.recordGlance(machine, words, response)
		}
	}
}

func (r *run) recordGlance(machine *world.Machine, words []string, response command.Response) {
	read := r.ownOperation(machine, command.Causal, words)
	read.Return, read.Outcome = r.Now(), outcomeOf(response)
	read = r.traffic.Record(read)
	r.Tracef("glance", "%v %v", read, response.Past)

	region := &r.regions[machine.Region]
	region.told = region.told.Join(response.Past.Vector)
	r.tokens[read.ID] = token{response.Past, 1 << machine.Region}
	if read.Answered() && r.Chance(followUpChance) {
		r.followUp(pick(r.Random, r.in(machine.Region)...), read)
	}
}

// followUp repeats a read with the token that it got, or else bare and with none. It must not then show less.
func (r *run) followUp(machine *world.Machine, first history.Operation) {
	region := &r.regions[machine.Region]
	region.operations++
	r.working++
	r.Go(func() {
		read := r.ownOperation(machine, command.Causal, first.Words)
		read.Bare = first.ID%2 == 0
		if !read.Bare {
			read.Carries = []int{first.ID}
		}
		read.Return, read.Outcome = r.Now(), history.Outcome{Error: history.Lost}
		read = r.traffic.Record(read)
		read.Outcome = r.send(machine, read)
		read.Return = r.Now()
		r.traffic.History().Operations[read.ID] = read
		region.operations--
		r.working--
	})
}
