package sim

import (
	"slices"
	"strconv"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/snapshot"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/harness/verify/traffic"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/storage/table"
)

// Transactions on several keys are tried in two ways. Tellers move money between the accounts of a history.Bank, which
// package check judges. And the scribbler's commands are joined across two keys, which must leave every replica alike.

// banks reports whether the run has those, as half of those with transactions do.
func (r *run) banks() bool {
	return r.transacts() && (r.result.Seed%4 == 3 || r.result.Options.Bank)
}

// twinOf returns another key of the same slot.
func twinOf(key string) string { return "{" + key + "}twin" }

func (r *run) openBank(teller traffic.Teller[command.Past]) {
	const tellers = 5
	r.bookKeys = append(r.bookKeys, teller.OpenBank()...)
	for _, key := range scribbledKeys {
		r.bookKeys = append(r.bookKeys, twinOf(key))
	}
	for range tellers {
		r.work(func() {
			r.Sleep(r.Between(0, 40*time.Millisecond))
			teller.BankRound()
		})
	}
	r.work(func() {
		r.Sleep(r.Between(0, time.Second))
		r.compareBackupsOf(r.bankShard())
	})
}

func (r *run) bankShard() topology.ShardID {
	return r.Map.ShardOf([]byte(r.traffic.History().Bank.Accounts[0]))
}

// callAsServer also takes an MGET of one slot, and runs it as the server does.
func (r *run) callAsServer(machine *world.Machine, request *command.Request) command.Response {
	request.KeepWhole()
	if !request.Several {
		response := machine.Call(request)
		if request.Sole {
			return response.OfSoleStep()
		}
		return response
	}
	longestDelay := r.Between(0, 30*time.Millisecond)
	responses := r.runRounds(machine, request, func(*command.Request) { r.Sleep(r.Between(0, longestDelay)) })
	whole := command.Response{Reply: resp.AppendArray(nil, len(responses))}
	for _, response := range responses {
		if response.Error != nil {
			return command.Response{Error: response.Error}
		}
		whole.Reply = append(whole.Reply, response.Reply...)
		whole.Past = snapshot.PastAfter(&command.Request{Past: whole.Past}, response.Past)
	}
	return whole
}

// noteBackup records what a backup of a shard has of the accounts, given its live cells by their places.
func (r *run) noteBackup(shard topology.ShardID, cells map[string]string) {
	bank := &r.traffic.History().Bank
	if len(bank.Accounts) == 0 || shard != r.bankShard() || r.stopping {
		return
	}
	values := make([]int64, len(bank.Accounts))
	for index, account := range bank.Accounts {
		values[index], _ = strconv.ParseInt(cells[table.Place([]byte(account), "")], 10, 64) // or it is missing
	}
	bank.Backups = append(bank.Backups, values)
	r.Counters["simulator: backups of the bank"]++
}

// closeBank records a last strong read, which must show every transfer that was answered. Then every tie must end.
func (r *run) closeBank() {
	bank := &r.traffic.History().Bank
	if len(bank.Accounts) == 0 {
		return
	}
	machine := pick(r.Random, r.Machines...)
	read := r.ownOperation(machine, command.Strong, append([]string{"MGET"}, bank.Accounts...))
	request := parse(command.Strong, read.Words...)
	request.KeepWhole()
	read.Outcome = outcomeOf(r.require(machine, request).OfSoleStep())
	read.Return = r.Now()
	bank.Readings = append(bank.Readings, []history.Operation{read})
	if !r.Until(recoveryBound, func() bool { return !slices.ContainsFunc(r.Machines, r.holdsTies) }) {
		r.Failf("stuck: ties do not end", "in a healthy cluster with no transactions")
	}
}

func (r *run) holdsTies(machine *world.Machine) (holds bool) {
	machine.Visit(func(n *node.Node) {
		for shard := range topology.ShardID(r.shape.Shards) {
			if held := n.Replica(shard); held != nil && !held.Agreed().Ties().Empty() {
				holds = true
			}
		}
	})
	return holds
}
