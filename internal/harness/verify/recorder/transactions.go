package recorder

import (
	"context"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/harness/verify/traffic"
	"github.com/quayside/tidemark/internal/model/command"
)

// A few tellers are enough to contend for two ledgers, however many other clients there are.
const tellers = 6

func (r *Recorder) startTellers(ctx context.Context, running *sync.WaitGroup) {
	if r.ledgers == nil {
		return
	}
	for number := range tellers {
		running.Go(func() {
			open := r.newConnections()
			defer open.close()
			teller := r.teller(open, number)
			for ctx.Err() == nil {
				r.gate.RLock()
				teller.Round()
				teller.BankRound()
				r.gate.RUnlock()
				time.Sleep(backoff)
			}
		})
	}
}

func (r *Recorder) teller(open connections, number int) traffic.Teller[string] {
	return traffic.Teller[string]{
		Ledgers: r.ledgers, Random: rand.New(rand.NewPCG(r.seed, uint64(1+number))),
		Send: func(operation *history.Operation, token string) string {
			var tokens []string
			if token != "" {
				tokens = append(tokens, token)
			}
			operation.Client, operation.Call = r.clients+1+number, r.Now()
			if address := r.addresses[operation.Node]; operation.Bare {
				operation.Outcome, token = open.performBare(address, *operation), ""
			} else {
				operation.Outcome, token = open.perform(address, *operation, tokens)
			}
			operation.Return = r.Now()
			return token
		},
	}
}

// closeLedgers records a last strong read of each, which must show every transaction that was answered.
func (r *Recorder) closeLedgers(deadline time.Duration) {
	if r.ledgers == nil {
		return
	}
	open := r.newConnections()
	defer open.close()
	teller := r.teller(open, tellers)
	insist := func(record func(history.Operation) history.Outcome, words ...string) {
		for r.Now() < deadline {
			node := r.nodes[rand.IntN(len(r.nodes))]
			read := history.Operation{Region: node.Region, Node: node.Name, Level: command.Strong, Words: words, Timeout: settlingTimeout}
			if record(read).Answered() {
				return
			}
			time.Sleep(betweenRounds)
		}
	}
	for _, key := range r.ledgers.Keys {
		insist(func(read history.Operation) history.Outcome { return teller.Read(read, "") }, "HGETALL", key)
	}
	insist(teller.ReadAccounts, append([]string{"MGET"}, r.accounts...)...)
}

// performSomehow sends some of the generator's operations between MULTI and EXEC.
func (r *Recorder) performSomehow(open connections, operation history.Operation, tokens []string) (history.Outcome, string) {
	address := r.addresses[operation.Node]
	if r.ledgers == nil || !traffic.SuitsTransaction(operation) {
		return open.perform(address, operation, tokens)
	}
	outcome, token := outcomeOf(open.pipeline(address, operation.Timeout+patience,
		[]string{"MULTI"}, traffic.StepOf(operation), append(prefixOf(operation, tokens), "EXEC")))
	return traffic.OutcomeOfStep(outcome), token
}

// performBare sends a teller's operation as a stock client would. A teller stops at its first failure, so the
// connection that has the watch is still open when its transaction is sent.
func (c connections) performBare(address string, operation history.Operation) history.Outcome {
	commands := [][]string{operation.Words}
	switch words := operation.Words; words[0] {
	case "GETWATCH":
		commands = [][]string{{"UNWATCH"}, {"WATCH", operation.Key()}}
		if len(traffic.WordsSent(words)) < len(words) {
			commands = commands[1:]
		}
	case "ATOMIC":
		commands, words = [][]string{{"UNWATCH"}, {"MULTI"}}, words[1:]
		for words[0] == "WATCHED" {
			commands, words = [][]string{{"MULTI"}}, words[3:]
		}
		for len(words) > 0 {
			count, _ := strconv.Atoi(words[0])
			commands, words = append(commands, words[1:1+count]), words[1+count:]
		}
		commands = append(commands, []string{"EXEC"})
	}
	reply, err := c.pipeline(address, operation.Timeout+patience, commands...)
	if reply.Kind != '-' {
		reply = history.Reply{Kind: '*', Items: []history.Reply{reply, {}}}
	}
	outcome, _ := outcomeOf(reply, err)
	if outcome.Class() == string(command.Moved) { // a refusal by a node that is out of service, which keeps refusing this connection
		c.drop(address)
		outcome.Error = string(command.NoQuorum) + " " + outcome.Error
	}
	return outcome
}
