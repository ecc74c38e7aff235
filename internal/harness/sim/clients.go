package sim

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// A token is what the core gave a client, with what the oracle knows of it.
type token struct {
	past command.Past
	// shownBy has bit r set if region r has shown its holder all that it names.
	// Unlike past.Complete, it follows from the requests alone.
	shownBy uint8
}

const everyRegion = 1<<hlc.Regions - 1

func (r *run) startClients() {
	for client := range r.shape.Clients {
		r.work(func() { r.operate(client) })
	}
	if r.shape.Clients > 0 {
		r.work(r.scribble)
		r.work(r.surveyShards)
		r.startFollowers()
		r.work(r.readTogether)
		r.startTellers()
		r.glanceInsideEvents(r.traffic.ReadAll)
	}
}

// work repeats a step, with rests, until the clients are told to stop.
func (r *run) work(step func()) {
	r.working++
	r.Go(func() {
		for !r.stopping {
			if r.Now() < r.resumeAt {
				r.Sleep(r.resumeAt - r.Now())
			}
			step()
			if r.Chance(0.5) { // otherwise back to back, on a token as fresh as can be
				r.Sleep(r.Between(0, 4*r.shape.Think))
			}
		}
		r.working--
	})
}

// operate sends a client's next request and its repeats. The regions stay busy
// until the last of them, so that an evacuation leaves no write in doubt.
func (r *run) operate(client int) {
	for first := true; first || r.traffic.Repeating(client); first = false {
		operation := r.traffic.Next(client, r.Now())
		// Half of those that a stock client could send are sent as it would.
		operation.Bare = operation.Once == "" && operation.Fresh == 0 && operation.ID%2 == 0
		r.traffic.History().Operations[operation.ID].Bare = operation.Bare
		machine := r.Machines[r.Map.Find(operation.Node)]
		outcome := history.Outcome{Error: history.Unsent}
		region := &r.regions[machine.Region]
		closed := region.closed || (r.strongClosed && operation.Level == command.Strong)
		if !closed && !r.onceWasDestroyed(operation) {
			region.operations++
			defer func() { region.operations-- }()
			outcome = r.send(machine, operation)
		}
		r.traffic.Finish(operation.ID, r.Now(), outcome)
		r.expectCalm(operation.ID)
	}
}

// send makes one attempt at a recorded operation, and keeps the token that it gets.
func (r *run) send(machine *world.Machine, operation history.Operation) history.Outcome {
	request := parse(operation.Level, operation.Words...)
	request.Once, request.Timeout = []byte(operation.Once), operation.Timeout
	request.Bare = operation.Bare
	request.Fresh = operation.Fresh
	request.Pipelined = operation.Bare && operation.ID%4 == 0
	shownBy := uint8(everyRegion)
	for index, id := range operation.Carries {
		carried := r.tokens[id]
		shownBy &= carried.shownBy
		if index > 0 {
			carried.past = request.Past.Merge(carried.past)
		}
		request.Past = carried.past
	}
	region, here := &r.regions[machine.Region], uint8(1)<<machine.Region
	r.noteAttempt(operation.ID, machine.Region, &request)

	r.Tracef("client", "#%d to %v: %v %v with %v", operation.ID, machine, operation.Level, operation.Words, request.Past)
	if operation.Level == command.Strong {
		r.strongRequests++
		defer func() { r.strongRequests-- }()
	}
	response, outcome := r.callRecorded(machine, operation, &request)
	operation.Return, operation.Outcome = r.Now(), outcome
	r.Tracef("client", "%v %v", operation, response.Past)

	switch {
	case response.Error == nil:
		if request.NeedsPast() {
			shownBy = here
		}
		r.tokens[operation.ID] = token{response.Past, shownBy & here}
		region.told = region.told.Join(response.Past.Vector)
	case operation.Fresh != 0: // it waits for every region
	case response.Error.Class == command.Behind && operation.Level != command.Strong && request.NeedsPast() && shownBy&here != 0:
		r.Failf("BEHIND for a client that stayed in its region", "%v", operation)
	}
	return operation.Outcome
}

// expectCalm fails any error in a run that gives no cause for one.
func (r *run) expectCalm(id int) {
	usual := node.DefaultLimits()
	roomy := r.shape.Timeout >= time.Second && r.Limits.Requests == usual.Requests && r.Limits.BacklogBytes == usual.BacklogBytes
	operation := r.traffic.History().Operations[id]
	if len(r.shape.Faults) == 0 && !r.shape.Lasting && roomy && !operation.Answered() {
		r.Failf("error with no fault: "+operation.Class(), "%v", operation)
	}
}

func outcomeOf(response command.Response) history.Outcome {
	if response.Error != nil {
		return history.Outcome{Error: response.Error.Error()}
	}
	return history.Outcome{Reply: string(response.Reply), TokenLength: 1} // tokens are never encoded here
}

// scribbledKeys get what the recorded traffic leaves out: changes of type, SET
// on a count, deadlines beside those, overflow, and values larger than a chunk. The oracle cannot follow
// those, so these keys need only converge and be collected.
var scribbledKeys = []string{"scribble:a", "scribble:b"}

func (r *run) drawScribble(key string) []string {
	field := pick(r.Random, "x", "y")
	number := strconv.Itoa(r.Random.IntN(100))
	lifetime := strconv.Itoa(spread(r.Random, 1, 1000))
	return pick(r.Random,
		[]string{"DEL", key}, []string{"DEL", key}, []string{"GET", key}, []string{"TYPE", key},
		[]string{"SET", key, number}, []string{"SET", key, strings.Repeat(number, spread(r.Random, 1, 1500))},
		[]string{"INCRBY", key, number}, []string{"INCRBY", key, "5000000000000000000"},
		[]string{"HSET", key, field, number}, []string{"HINCRBY", key, field, number}, []string{"HDEL", key, field},
		[]string{"PEXPIRE", key, lifetime}, []string{"PSETEX", key, lifetime, number}, []string{"PERSIST", key},
		[]string{"SET", key, number, "KEEPTTL"},
		[]string{"SADD", key, field}, []string{"SREM", key, field}, []string{"ZADD", key, number, field},
		[]string{"ZINCRBY", key, "0." + number, field}, []string{"ZREMRANGEBYSCORE", key, "0", number},
		[]string{"HLEN", key}, []string{"XADD", key, "*", field, number}, []string{"XLEN", key},
		[]string{"XTRIM", key, "MAXLEN", "1"})
}

func (r *run) scribble() {
	words := r.drawScribble(pick(r.Random, scribbledKeys...))
	request := parse(pick(r.Random, command.Eventual, command.Causal, command.Causal, command.Strong), words...)
	machine := pick(r.Random, r.Machines...)
	response := machine.Call(&request)
	r.Tracef("scribbler", "at %v: %v %.30q -> %.60q %v", machine, request.Level, words, response.Reply, response.Error)
}

// parse builds a request with no token. The words are the simulator's own, so they are well formed.
func parse(level command.Level, words ...string) command.Request {
	raw := make([][]byte, len(words))
	for index, word := range words {
		raw[index] = []byte(word)
	}
	parsed, err := command.Parse(raw)
	if err != nil {
		panic(fmt.Sprintf("cannot parse %q: %v", words, err))
	}
	return command.Request{Command: parsed, Level: level, Timeout: time.Second}
}

// insist repeats a request that is safe to repeat, at any of the machines, until
// it succeeds or patience runs out. It leaves no record.
func (r *run) insist(machines []*world.Machine, request command.Request, patience time.Duration) (response command.Response) {
	r.Until(patience, func() bool {
		machine, attempt := pick(r.Random, machines...), request
		response = machine.Call(&attempt)
		if response.Error != nil {
			r.Tracef("probe", "at %v: %v on %s -> %v", machine, request.Level, request.Key, response.Error)
		}
		return response.Error == nil
	})
	return response
}

func (r *run) probeWrite(shard int, level command.Level) command.Request {
	return parse(level, "SET", r.probeKeys[shard], "probed")
}

func (r *run) probeRead(shard int, level command.Level) command.Request {
	return parse(level, "GET", r.probeKeys[shard])
}

func probeKeys(layout *topology.Map) []string {
	keys := make([]string, len(layout.Shards))
	for number, missing := 0, len(keys); missing > 0; number++ {
		key := fmt.Sprint("probe:", number)
		if place := &keys[layout.ShardOf([]byte(key))]; *place == "" {
			*place = key
			missing--
		}
	}
	return keys
}
