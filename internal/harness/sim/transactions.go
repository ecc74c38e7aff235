package sim

import (
	"bytes"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/harness/verify/traffic"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/version"
)

// Transactions are tried in three ways. Tellers work on ledgers, which package check judges for atomicity, order and
// watches. Some of the recorded strong operations go as transactions of one step. And the scribbler's commands are
// joined at random, which must leave every replica alike. Lua scripts stand in for some of each.

// transacts reports whether the run has transactions, as half of those that can do.
func (r *run) transacts() bool {
	return r.shape.Clients > 0 && r.shape.Version >= version.Transactions && (r.result.Seed%2 == 1 || r.result.Options.Bank)
}

func (r *run) startTellers() {
	const tellers = 3
	if !r.transacts() {
		return
	}
	teller := traffic.Teller[command.Past]{Ledgers: r.traffic.Ledgers(), Random: r.Random, Send: r.sendForTeller}
	r.bookKeys = append(r.bookKeys, teller.Keys[:]...)
	for range tellers {
		r.work(func() {
			r.Sleep(r.Between(0, 100*time.Millisecond))
			teller.Round()
		})
	}
	r.work(r.scribbleAtomically)
	if r.banks() {
		r.openBank(teller)
	}
}

// sendForTeller keeps to the rules by which a fault knows that a region has been evacuated.
func (r *run) sendForTeller(operation *history.Operation, past command.Past) command.Past {
	machine := r.Machines[r.Map.Find(operation.Node)]
	region := &r.regions[machine.Region]
	operation.Call, operation.Return = r.Now(), r.Now()
	if region.closed || (r.strongClosed && operation.Level == command.Strong) {
		operation.Outcome = history.Outcome{Error: history.Unsent}
		return past
	}
	request := parse(operation.Level, traffic.WordsSent(operation.Words)...)
	request.Once, request.Timeout = []byte(operation.Once), operation.Timeout
	request.Past, request.Bare = past, operation.Bare
	region.operations++
	r.strongRequests++
	response := r.callAsServer(machine, &request)
	r.strongRequests--
	region.operations--
	region.told = region.told.Join(response.Past.Vector)
	operation.Return, operation.Outcome = r.Now(), outcomeOf(response)
	r.Tracef("teller", "%v", operation)
	return response.Past
}

// callRecorded sends the request of a recorded operation, perhaps as a transaction.
func (r *run) callRecorded(machine *world.Machine, operation history.Operation, request *command.Request) (command.Response, history.Outcome) {
	if !r.transacts() || !traffic.SuitsTransaction(operation) {
		response := machine.Call(request)
		return response, outcomeOf(response)
	}
	whole := *request
	whole.Command = parse(command.Strong, traffic.Atomic(traffic.StepOf(operation))...).Command
	response := machine.Call(&whole)
	return response, traffic.OutcomeOfStep(outcomeOf(response))
}

// closeLedgers records a last strong read of each, which must show every transaction that was answered.
func (r *run) closeLedgers() {
	if !r.transacts() {
		return
	}
	ledgers := &r.traffic.History().Ledgers
	for _, transaction := range ledgers.Transactions {
		r.countTransaction(transaction.Attempts[len(transaction.Attempts)-1])
	}
	for _, key := range r.traffic.Ledgers().Keys {
		machine := pick(r.Random, r.Machines...)
		read := r.ownOperation(machine, command.Strong, []string{"HGETALL", key})
		read.Outcome = outcomeOf(r.require(machine, parse(command.Strong, read.Words...)))
		read.Return = r.Now()
		ledgers.Reads = append(ledgers.Reads, read)
	}
	r.closeBank()
}

func (r *run) countTransaction(last history.Operation) {
	switch {
	case last.Reply == "*-1\r\n":
		r.Counters["simulator: transactions aborted"]++
	case last.Answered():
		r.Counters["simulator: transactions committed"]++
	}
}

// scribblingScript writes all that could differ between replicas.
const scribblingScript = `local fields = {b = math.random(), a = table.concat(redis.call('TIME')), c = redis.call('PTTL', KEYS[1]) ^ 0.3}
for name, value in pairs(fields) do redis.pcall('HSET', KEYS[1], 'x', name .. tostring(value) .. tostring(fields)) end
return redis.pcall('PEXPIRE', KEYS[1], math.random(1000))`

func (r *run) scribbleAtomically() {
	r.Sleep(r.Between(0, 200*time.Millisecond))
	key := pick(r.Random, scribbledKeys...)
	steps := make([][]string, spread(r.Random, 1, 12))
	for index := range steps {
		if r.banks() && r.Chance(0.3) {
			steps[index] = r.drawScribble(twinOf(key))
		} else {
			steps[index] = r.drawScribble(key)
		}
	}
	if len(steps)%3 == 0 {
		steps[0] = traffic.AsScript(steps[0])
		steps[1] = []string{"EVAL", scribblingScript, "1", key}
	}
	request := parse(command.Strong, traffic.Atomic(steps...)...)
	machine := pick(r.Random, r.Machines...)
	response := machine.Call(&request)
	r.Tracef("scribbler", "at %v: %.30q -> %.200q %v", machine, steps, response.Reply, response.Error)
	if bytes.Contains(response.Reply, []byte("was not run")) || bytes.Contains(response.Reply, []byte("-"+command.Overloaded)) {
		r.Failf("a transaction began, and then could not run a step", "%.30q gave %.500q", steps, response.Reply)
	}
}
