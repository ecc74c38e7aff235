package evaluate

import (
	"bytes"
	"iter"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/storage/table"
)

// This file has a transaction's limits, its cost and its reply. Its steps mean what they do alone.
// Package agreed runs them, since that takes a log's stamps.

const (
	// mostTransactionWork bounds what the steps may go through, counted as table.Effort is. It allows for two
	// passes through the largest key.
	mostTransactionWork = 4 * table.EntryEffort
	// Once the replies have passed mostReplyBytes, only small ones are added.
	mostReplyBytes  = 8 << 20
	smallReplyBytes = 256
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
	cost += times(min(forecastOf(new(table.Record), key, steps).work, mostTransactionWork), readByte) // on what they themselves write
	for c := range commandsOn(key, steps) {
		if c.Operation.Writes() {
			cost += WriteCost(c) - MergeCost(0, c.Size()) + HeldCost(record, c)
		} else {
			cost += ReadCost(record, c)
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

// RefuseSteps returns the reply for a transaction that must not begin, or nil if it may. The reply may be
// Crowded. No step can be taken back, so this goes by the most that each could do.
func RefuseSteps(recordOf Records, steps []command.Step) (refusal []byte) {
	work, addedBytes := 0, 0
	for _, key := range command.KeysNamed(steps) {
		record := recordOf(key)
		held, most := extentOf(record), forecastOf(record, key, steps)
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

// RunSteps returns a transaction's reply. It calls run for each command in order, and an error stops no other.
func RunSteps(steps []command.Step, run func(*command.Command) []byte) []byte {
	if len(steps) == 1 && len(steps[0].Commands) > 1 && steps[0].Gathers() {
		return gatherAlone(steps[0].Commands, run)
	}
	reply := resp.AppendArray(make([]byte, 0, 16*(1+len(steps))), len(steps))
	for index := range steps {
		reply = appendStep(reply, &steps[index], run)
	}
	return reply
}

// gatherAlone is RunSteps for an MGET with no other step, which has the limit that it would have outside a transaction.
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
		if bytes.Equal(run(&command.Command{Operation: command.Exists, Key: set.Key}), replyOne) {
			return integerReply(0)
		}
	}
	for index := range sets {
		run(&sets[index])
	}
	return replyOne
}

// runWithinBound never leaves out a write, whatever becomes of its reply.
func runWithinBound(c *command.Command, replied int, run func(*command.Command) []byte) []byte {
	if replied <= mostReplyBytes {
		return run(c)
	}
	if reads[c.Operation].estimate != nil {
		return replySkipped
	}
	reply := run(c)
	if len(reply) > smallReplyBytes {
		return replyDropped
	}
	return reply
}
