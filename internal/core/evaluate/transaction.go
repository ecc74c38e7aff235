package evaluate

import (
	"bytes"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/storage/table"
)

// This file has a transaction's limits, its cost and its reply. Its steps mean what they do alone.
// Package agreed runs them, since that takes a log's stamps.

const (
	// mostTransactionWork bounds what the steps may go through, counted as table.Effort is. It allows for two
	// passes through the largest key.
	mostTransactionWork = 4 * table.EntryEffort
	// elementWork is what an element counts for beyond its bytes, and is more than a write adds to the size of one.
	elementWork = 160
	// Once the replies have passed mostReplyBytes, only small ones are added.
	mostReplyBytes  = 8 << 20
	smallReplyBytes = 256
)

var (
	replyNotStrong = errorReply(command.WrongLevel, "transactions are strong only")
	replyTooCostly = errorReply(command.Invalid, "this key is too large for so many or such large commands in one "+
		"transaction, which did nothing; send fewer at once")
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
	for _, step := range transaction.Steps() {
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
	held := extentOf(record)
	var added, addedBytes, work int
	for _, step := range steps {
		for index := range step.Commands {
			c := &step.Commands[index]
			if mayVisitAll(c.Operation) {
				work += elementWork*held.kept + held.keptBytes + addedBytes
			} else {
				work += min(record.BulkyBytes(), len(c.Arguments)*command.MaxValueBytes)
			}
			if elements := mostAdded(c); elements > 0 {
				added += elements
				addedBytes += elementWork*elements + c.Size()
			}
		}
	}
	fitsBeside := func(elements, size int) bool {
		return added == 0 || (elements+added <= maxKeptElements && size+addedBytes <= command.MaxKeptBytes)
	}
	switch {
	case work > mostTransactionWork, !fitsBeside(held.live, held.liveBytes):
		return replyTooCostly
	case !fitsBeside(held.kept, held.keptBytes):
		return replyCrowded
	}
	return nil
}

// mostAdded returns how many elements a command could add to its key, tombstones included.
func mostAdded(c *command.Command) int {
	meaning, keyType := &writes[c.Operation], c.Operation.KeyType()
	switch {
	case !c.Operation.Writes(), keyType == keytype.None, keyType == keytype.Value:
		return 0
	case meaning.cells == nil:
		return 1
	}
	return min(meaning.cells(c), len(c.Arguments))
}

// mayVisitAll reports whether an operation could go through elements that it does not name.
func mayVisitAll(operation command.Operation) bool {
	switch operation {
	case command.Exists, command.Type, command.TimeToLive, command.Get, command.ValueLength, command.ValueRange,
		command.HashGet, command.HashGetMany, command.HashExists, command.HashLength,
		command.HashSet, command.HashSetNew, command.HashDelete, command.HashIncrement,
		command.MemberAdd, command.MemberRemove, command.MemberExists, command.MemberCount,
		command.SortedAdd, command.SortedIncrement, command.SortedRemove, command.SortedScore, command.SortedCount,
		command.SortedAddIf, command.SortedChange,
		command.ThreadAdd, command.ThreadDelete, command.ThreadLength, command.Reserved:
		return false
	}
	return true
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
