package evaluate

import (
	"bytes"
	"iter"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/table"
)

// This file has a transaction's limits, its cost and its reply. Its steps mean what they do alone.
// Package agreed runs them, since that takes a log's stamps.

const (
	// mostTransactionWork bounds what the steps may go through, counted as Work does. It allows for two
	// passes through the largest key.
	mostTransactionWork = 4 * table.EntryEffort
	// Once the replies have passed mostReplyBytes, only small ones are added.
	mostReplyBytes  = 8 << 20
	smallReplyBytes = 256
	// mostPriced is more than any ration can be owed. To price a range is to count its rows, so pricing stops there.
	mostPriced = 250 * time.Millisecond
)

var (
	replyNotStrong = errorReply(command.WrongLevel, "transactions are strong only")
	replyTooCostly = errorReply(command.Invalid, "this transaction could go through or add too much of its keys, "+
		"so it did nothing; send fewer or smaller commands at once")
	replySkipped = errorReply(command.Invalid, "this read was skipped, since the transaction's replies had passed 8 MiB")
	replyDropped = errorReply(command.Unknown, "this write was run, but the transaction's replies had passed 8 MiB")
)

// These rows are filled late, since their costs come from the other rows.
func init() {
	refuse := func([]byte, *table.Record, *command.Command) []byte { return replyNotStrong }
	reads[command.GetWatch] = read{answer: refuse, estimate: wholeCost}
	reads[command.ReadTransaction] = read{answer: refuse, estimate: stepsCost}
	writes[command.WriteTransaction] = write{
		apply: func(*Writer, *command.Command) []byte { return replyNotStrong },
		held:  stepsCost,
	}
}

// Records gives the record of any of a transaction's keys, which is valid until the next call.
type Records func(key []byte) *table.Record

// stepsCost is for the first key. It leaves out the bytes of the steps, which WriteCost counts for the whole.
func stepsCost(record *table.Record, transaction *command.Command) time.Duration {
	return CostOnKey(record, transaction.Key, transaction.Steps(), transaction.Watching())
}

// CostOnKey returns what a transaction's steps and watches cost on one of its keys.
func CostOnKey(record *table.Record, key []byte, steps []command.Step, watching bool) (cost time.Duration) {
	if watching {
		cost = ScanCost(record)
	}
	cost += times(min(forecastOf(new(table.Record), key, steps, shownPass).work, mostTransactionWork), readByte) // on what they themselves write
	// Only the first TTL can go through the key.
	dated := false
	for c := range commandsOn(key, steps) {
		if cost > mostPriced {
			break
		}
		switch {
		case c.Operation.Writes():
			cost += WriteCost(c) - MergeCost(0, c.Size()) + HeldCost(record, c)
		case c.Operation != command.TimeToLive || !dated:
			cost += ReadCost(record, c)
			dated = dated || c.Operation == command.TimeToLive
		}
	}
	return cost
}

func commandsOn(key []byte, steps []command.Step) iter.Seq[*command.Command] {
	return func(visit func(*command.Command) bool) {
		for _, step := range steps {
			for index := range step.Commands {
				if c := &step.Commands[index]; bytes.Equal(c.Key, key) && !visit(c) {
					return
				}
			}
		}
	}
}

// RefuseSteps returns the reply for a transaction that writes and must not begin, or nil if it may. The reply may be
// Crowded. No step can be taken back, so this goes by the most that each could do.
func RefuseSteps(recordOf Records, steps []command.Step, active version.Number) []byte {
	passes := shownPass
	if active < version.Sixth {
		passes = keptPass
	}
	if refusal := refuseByForecast(recordOf, steps, passes); refusal != nil {
		return refusal
	}
	return crowdsScripts(recordOf, steps, active)
}

// RefuseWatches returns the reply for a transaction whose watched keys are too large to compare at once, or nil.
// The reply may be Crowded.
func RefuseWatches(recordOf Records, watches []command.Watch) []byte {
	shown, held := 0, 0
	counted := map[string]bool{}
	for _, watch := range watches {
		if !counted[string(watch.Key)] {
			counted[string(watch.Key)] = true
			record := recordOf(watch.Key)
			shown += record.WorkToScan() + record.ShownValue().Size()
			held += elementWork*record.Elements() + record.Size() + record.DeadBytes()
		}
	}
	return refuseWork(shown, held)
}

func refuseByForecast(recordOf Records, steps []command.Step, passes passRule) (refusal []byte) {
	work, addedBytes := 0, 0
	for _, key := range command.KeysNamed(steps) {
		record := recordOf(key)
		held, most := extentOf(record), forecastOf(record, key, steps, passes)
		fitsBeside := func(elements, size int) bool {
			return most.added == 0 || (elements+most.added <= maxKeptElements && size+most.addedBytes <= command.MaxKeptBytes)
		}
		work += most.work
		addedBytes += most.addedBytes
		switch {
		case work > mostTransactionWork, addedBytes > command.MaxKeptBytes, !fitsBeside(held.live, held.liveBytes):
			return replyTooCostly
		case !fitsBeside(held.kept, held.keptBytes):
			refusal = replyCrowded
		}
	}
	return refusal
}

// runSteps returns a transaction's reply. It calls run for each command in order, and an error stops no other.
func runSteps(steps []command.Step, run func(*command.Command) []byte) []byte {
	if len(steps) == 1 && len(steps[0].Commands) > 1 && steps[0].Gathers() {
		return gatherAlone(steps[0].Commands, run)
	}
	reply := resp.AppendArray(make([]byte, 0, 16*(1+len(steps))), len(steps))
	for index := range steps {
		reply = appendStep(reply, &steps[index], run)
	}
	return reply
}

// gatherAlone is runSteps for an MGET with no other step, which has the limit that it would have outside a transaction.
func gatherAlone(reads []command.Command, run func(*command.Command) []byte) []byte {
	reply, gathered := resp.AppendArray(resp.AppendArray(nil, 1), len(reads)), 0
	for index := range reads {
		own := run(&reads[index])
		if gathered += command.GatheredBytes(own); gathered > command.MaxGatheredBytes {
			own = errorReply(command.ErrGatheredTooMuch.Class, command.ErrGatheredTooMuch.Message)
		}
		if isError(own) {
			return append(resp.AppendArray(nil, 1), own...)
		}
		reply = append(reply, own...)
	}
	return reply
}

func appendStep(reply []byte, step *command.Step, run func(*command.Command) []byte) []byte {
	if len(step.Commands) == 0 {
		return append(reply, step.Reply...)
	}
	if step.Shape == command.IfNoneExist {
		return append(reply, runIfNoneExist(step.Commands, run)...)
	}
	start, found := len(reply), int64(0)
	if step.Gathers() {
		reply = resp.AppendArray(reply, len(step.Commands))
	}
	for index := range step.Commands {
		own := runWithinBound(&step.Commands[index], len(reply), run)
		if isError(own) {
			return append(reply[:start], own...)
		}
		if bytes.Equal(own, replyOne) {
			found++
		}
		reply = append(reply, own...)
	}
	switch {
	case step.Shape == command.OK:
		return append(reply[:start], replyOK...)
	case len(step.Commands) > 1 && !step.Gathers():
		return resp.AppendInteger(reply[:start], found)
	}
	return reply
}

var replyOne = integerReply(1)

// runIfNoneExist is MSETNX.
func runIfNoneExist(sets []command.Command, run func(*command.Command) []byte) []byte {
	for _, set := range sets {
		switch found := run(&command.Command{Operation: command.Exists, Key: set.Key}); {
		case isError(found):
			return found
		case bytes.Equal(found, replyOne):
			return integerReply(0)
		}
	}
	for index := range sets {
		if reply := run(&sets[index]); isError(reply) {
			return reply
		}
	}
	return replyOne
}

// runWithinBound never leaves out a write, whatever becomes of its reply.
func runWithinBound(c *command.Command, replied int, run func(*command.Command) []byte) []byte {
	if replied <= mostReplyBytes {
		return run(c)
	}
	if meaning := &reads[c.Operation]; meaning.estimate != nil && meaning.timed == nil { // a time is short
		return replySkipped
	}
	reply := run(c)
	if len(reply) > smallReplyBytes {
		return replyDropped
	}
	return reply
}

var replyUnkept = errorReply(command.Invalid, "this command ran in an earlier attempt under this ONCE id, but its reply was too large to keep")

// Kept returns what to store of a write's reply, under its ONCE id. A short transaction must not fill nine disks, so past
// the bound on what a script may write, an error takes the place of each large reply of a read or a script.
func Kept(c *command.Command, reply []byte, active version.Number) []byte {
	if len(reply) <= mostAmplifiedBytes || !c.Operation.IsTransaction() || active < version.Sixth {
		return reply
	}
	steps := c.Steps()
	kept := resp.AppendArray(nil, len(steps))
	room, rest := mostAmplifiedBytes+c.Size(), reply[len(kept):]
	for _, step := range steps {
		var own []byte
		own, rest = resp.CutValue(rest)
		writes := step.Script == nil && len(step.Commands) > 0 && step.Commands[0].Operation.Writes()
		if len(kept)+len(own) > room && len(own) > smallReplyBytes && !writes {
			own = replyUnkept
		}
		kept = append(kept, own...)
	}
	return kept
}
