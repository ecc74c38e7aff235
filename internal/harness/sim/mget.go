package sim

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/snapshot"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
)

// readTogether sends a causal MGET of the values and counts that are being written. Each key's request is held up at
// random, as a busy lane would hold it, so that writes fall between them.
func (r *run) readTogether() {
	r.Sleep(r.Between(0, 200*time.Millisecond))
	machine := pick(r.Random, r.Machines...)
	region := &r.regions[machine.Region]
	if region.closed || r.stopping || r.Now() < r.resumeAt {
		return
	}
	region.operations++
	defer func() { region.operations-- }()
	whole := r.ownOperation(machine, command.Causal, append([]string{"MGET"}, r.traffic.LiveValues()...))
	whole.Timeout = r.shape.Timeout
	whole.Bare = r.Chance(0.2)
	if !whole.Bare && r.Chance(0.1) {
		whole.Fresh = 100 * time.Millisecond
	}
	longestDelay := min(r.Between(0, 100*time.Millisecond), whole.Timeout/10)
	for _, read := range r.gather(machine, whole, func(*command.Request) { r.Sleep(r.Between(0, longestDelay)) }) {
		r.expectCalm(read.ID)
	}
}

// gather runs an MGET with no token as the server does, and records a GET for each key.
// It calls beforePart before it sends each key's request, in every round.
func (r *run) gather(machine *world.Machine, whole history.Operation, beforePart func(*command.Request)) []history.Operation {
	request := parse(whole.Level, whole.Words...)
	request.Timeout = whole.Timeout
	request.Bare = whole.Bare
	request.Fresh = whole.Fresh
	return r.recordGathered(machine, whole, r.runRounds(machine, &request, beforePart))
}

// runRounds returns each key's last response.
func (r *run) runRounds(machine *world.Machine, request *command.Request, beforePart func(*command.Request)) []command.Response {
	dueAt := r.Now() + request.Timeout
	responses := make([]command.Response, len(request.Arguments))
	var places []int
	for place := range responses {
		places = append(places, place)
	}
	var rounds snapshot.Rounds
	for len(places) > 0 {
		r.Together(len(places), func(index int) {
			place := places[index]
			part := rounds.Part(request, place, request.Arguments[place])
			beforePart(&part)
			responses[place] = machine.Call(&part)
			r.Tracef("mget", "at %v: step %d of %s with %v -> %q %v %v", machine, part.Step, part.Key, part.Past,
				responses[place].Reply, responses[place].Error, responses[place].Past)
		})
		places = rounds.Next(request, responses, dueAt-r.Now())
	}
	return responses
}

func (r *run) recordGathered(machine *world.Machine, whole history.Operation, responses []command.Response) (reads []history.Operation) {
	whole.Return = r.Now()
	whole.Snapshot = 1 + len(r.traffic.History().Operations)
	failed := slices.IndexFunc(responses, func(response command.Response) bool { return response.Error != nil })
	region := &r.regions[machine.Region]
	for place, response := range responses {
		if failed >= 0 {
			response = responses[failed]
		}
		read := whole
		read.Words = []string{"GET", whole.Words[1+place]}
		read.Outcome = outcomeOf(response)
		reads = append(reads, r.traffic.Record(read))
		region.told = region.told.Join(response.Past.Vector)
	}
	if reads[0].Class() == string(command.Behind) && whole.Fresh == 0 {
		r.Failf("BEHIND for a client that stayed in its region", "%v", reads[0])
	}
	if failed < 0 {
		r.Counters["simulator: MGETs answered"]++
	}
	return reads
}
