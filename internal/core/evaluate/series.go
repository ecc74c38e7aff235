package evaluate

import (
	"github.com/quayside/tidemark/internal/core/script"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
)

// A series (see command/series.go) begins no step once it has used this part of any of a transaction's limits. The last that it
// begins may use them all, so the whole is at most half as much again.
const seriesShare = 4

// seriesCommands is that part of its commands. It is larger, since they are cheap, and a script runs several.
const seriesCommands = command.MaxSteps / 2

// MostCommands bounds those that a transaction with a script runs.
func MostCommands(steps []command.Step) int {
	if command.IsSeries(steps) {
		return seriesCommands + command.MaxSteps
	}
	return command.MaxSteps
}

var replyNotBegun = []byte("$-1\r\n")

// runSeries gives each step the limits that it would have by itself.
func (t *Transaction) runSeries(steps []command.Step) []byte {
	reply := resp.AppendArray(nil, len(steps))
	steps = steps[:len(steps)-1]
	var commands, work, addedBytes, run int
	for ; run < len(steps); run++ {
		commands, work, addedBytes = commands+t.commands, work+t.done, addedBytes+t.addedBytes
		interpreted := t.meter.Renew()
		if commands > seriesCommands || work > mostTransactionWork/seriesShare ||
			addedBytes > mostAmplifiedBytes/seriesShare || interpreted > script.MostBytes/seriesShare || len(reply) > mostReplyBytes/seriesShare {
			break
		}
		t.begun, t.stopped, t.commands, t.done, t.addedBytes, t.amplified = false, false, 0, 0, 0, 0
		reply = t.appendStep(reply, &steps[run], true)
	}
	for range steps[run:] {
		reply = append(reply, replyNotBegun...)
	}
	return resp.AppendInteger(reply, int64(run))
}
