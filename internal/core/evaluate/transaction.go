package evaluate

import (
	"bytes"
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
	replyTooCostly = errorReply(command.Invalid, "this transaction could go through or add too much of its key, "+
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

// stepsCost leaves out the bytes of the steps, which WriteCost counts for the whole.
func stepsCost(record *table.Record, transaction *command.Command) (cost time.Duration) {
	if transaction.Watching() {
		cost = ScanCost(record)
	}
	steps := transaction.Steps()
	cost += times(min(forecastOf(new(table.Record), steps).work, mostTransactionWork), readByte) // on what they themselves write
	for _, step := range steps {
		for index := range step.Commands {
			c := &step.Commands[index]
			if c.Operation.Writes() {
				cost += WriteCost(c) - MergeCost(0, c.Size()) + HeldCost(record, c)
			} else {
				cost += ReadCost(record, c)
			}
		}
	}
	return cost
}

// RefuseSteps returns the reply for a transaction that must not begin on a key, or nil if it may. The reply may be
// Crowded. No step can be taken back, so this goes by the most that each could do.
func RefuseSteps(record *table.Record, steps []command.Step) []byte {
	held, most := extentOf(record), forecastOf(record, steps)
	fitsBeside := func(elements, size int) bool {
		return most.added == 0 || (elements+most.added <= maxKeptElements && size+most.addedBytes <= command.MaxKeptBytes)
	}
	switch {
	case most.work > mostTransactionWork, !fitsBeside(held.live, held.liveBytes):
		return replyTooCostly
	case !fitsBeside(held.kept, held.keptBytes):
		return replyCrowded
	}
	return nil
}

// RunSteps returns a transaction's reply. It calls run for each command in order, and an error stops no other.
func RunSteps(steps []command.Step, run func(*command.Command) []byte) []byte {
	reply := resp.AppendArray(make([]byte, 0, 16*(1+len(steps))), len(steps))
	for index := range steps {
		reply = appendStep(reply, &steps[index], run)
	}
	return reply
}

func appendStep(reply []byte, step *command.Step, run func(*command.Command) []byte) []byte {
	if len(step.Commands) == 0 {
		return append(reply, step.Reply...)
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
