package evaluate

import (
	"slices"
	"strconv"
	"time"

	"github.com/quayside/tidemark/internal/core/script"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/table"
)

// This file runs the steps of a transaction that may write. Nobody can tell beforehand what a script will do, so from
// the first one on each command is held to the transaction's limits as it comes. Past them it gets an error, and does nothing.

// mostAmplifiedBytes is how much more a transaction's scripts may write than their arguments hold. A node's bounds on
// memory go by the sizes of requests, so a short one must not write what only a long one could carry.
const mostAmplifiedBytes = 2 << 20

// A script begins only if tombstones leave each key that it may write so much room, or else all the room that it has.
const (
	scriptRoomElements = 1024
	scriptRoomBytes    = 2 << 20
	// It takes many tombstones to use up the room that the largest key leaves. A key with that many must have room for
	// all that the transaction could add: its own size, and ampleRoomBytes. So they stop no script that has begun.
	manyDeadBytes  = (command.MaxKeptBytes - command.MaxCollectionBytes) / 2
	ampleRoomBytes = 2 * mostAmplifiedBytes
)

var (
	replyPastLimits = errorReply(command.Invalid, "this command was not run, since its script or transaction had run 1,000 commands, "+
		"or would go through or add too much of its keys")
	replyWritesTooMuch = errorReply(command.Invalid, "this command was not run, since a script may write only 2 MiB more than its arguments hold")
	// OVERLOADED would promise that the whole script had done nothing.
	replyNoRoomLeft   = errorReply(command.Invalid, "this command was not run, since its key has too many recent deletions")
	replyScriptUnsent = errorReply(command.Invalid, "this script was run, but the transaction's replies had passed 8 MiB")
	replyPong         = resp.AppendSimple(nil, "PONG")
)

// The operations that stand for a script's keys are never run.
func init() {
	reads[command.ScriptReads] = read{answer: func([]byte, *table.Record, *command.Command) []byte { return replyNotStrong }}
	writes[command.ScriptWrites] = write{apply: func(*Writer, *command.Command) []byte { return replyNotStrong }}
}

// crowdsScripts returns the reply Crowded if a script would soon fail for tombstones, which pass by themselves, or else nil.
func crowdsScripts(recordOf Records, steps []command.Step, active version.Number) []byte {
	mostKept := 0
	for _, step := range steps {
		for _, use := range step.Commands {
			if use.Operation != command.ScriptWrites {
				continue
			}
			held := extentOf(recordOf(use.Key))
			lacksElements := held.kept > held.live && held.kept+scriptRoomElements > maxKeptElements
			lacksBytes := held.keptBytes > held.liveBytes && held.keptBytes+scriptRoomBytes > command.MaxKeptBytes
			if lacksElements || lacksBytes {
				return replyCrowded
			}
			if active >= version.Sixth && held.keptBytes-held.liveBytes > manyDeadBytes {
				mostKept = max(mostKept, held.keptBytes)
			}
		}
	}
	if mostKept > 0 && mostKept+ampleRoomBytes+sizeOf(steps) > command.MaxKeptBytes {
		return replyCrowded
	}
	return nil
}

// sizeOf returns that of the arguments of some steps, and of their scripts.
func sizeOf(steps []command.Step) (size int) {
	for _, step := range steps {
		for index := range step.Commands {
			size += step.Commands[index].Size()
		}
		if step.Script != nil {
			for _, argument := range step.Script.Arguments {
				size += len(argument)
			}
		}
	}
	return size
}

// Transaction runs one that may write, once RefuseSteps has let it begin.
type Transaction struct {
	Work
	Compiled *script.Cache
	Version  version.Number
	// Date is what TIME gives, and Seed starts math.random. From version.Sixth, each script leaves Date a microsecond later.
	Date hlc.Timestamp
	Seed uint64

	meter script.Meter
	// begun means that a script has, and stopped that a command has been refused. The counts are of all commands so far.
	begun, stopped       bool
	commands, addedBytes int
	// foreseen takes the place of the work that is done, before version.Sixth.
	foreseen int
	// amplified is the size of the scripts' writes, less that of their arguments.
	amplified int
	// These are of all its scripts together, even in a series.
	scripts, written int
}

// Scripts returns how many have run.
func (t *Transaction) Scripts() int { return t.scripts }

// Written returns the size of their writes, counted as the limit on additions is. It goes only by their commands.
func (t *Transaction) Written() int { return t.written }

// Meter returns what the interpreter has done.
func (t *Transaction) Meter() *script.Meter { return &t.meter }

// RunSteps returns the transaction's reply.
func (t *Transaction) RunSteps(steps []command.Step) []byte {
	if t.Version >= version.Sixth && command.IsSeries(steps) {
		return t.runSeries(steps)
	}
	scripted := slices.ContainsFunc(steps, func(step command.Step) bool { return step.Script != nil })
	reply := resp.AppendArray(make([]byte, 0, 16*(1+len(steps))), len(steps))
	for index := range steps {
		reply = t.appendStep(reply, &steps[index], scripted)
	}
	return reply
}

// appendStep runs a step. Scripted says whether its transaction has any script.
func (t *Transaction) appendStep(reply []byte, step *command.Step, scripted bool) []byte {
	switch {
	case step.Script != nil:
		own := t.runScript(step)
		if len(reply)+len(own) > mostReplyBytes && len(own) > smallReplyBytes {
			own = replyScriptUnsent
		}
		return append(reply, own...)
	case t.Version < version.Sixth:
		return t.appendStepInFifth(reply, step, scripted)
	case len(step.Commands) > 0 && !t.admits(step.Commands):
		return append(reply, replyPastLimits...)
	}
	return appendStep(reply, step, t.runAdmitted)
}

func (t *Transaction) runScript(step *command.Step) []byte {
	t.begun = true
	t.Seed++
	t.scripts++
	input := script.Input{Source: step.Script.Source, Arguments: step.Script.Arguments, Seed: t.Seed, Version: t.Version}
	for _, use := range step.Commands {
		input.Keys = append(input.Keys, use.Key)
	}
	for _, argument := range input.Arguments {
		t.amplified -= len(argument)
	}
	reply := t.Compiled.Run(input, &t.meter, func(words [][]byte) []byte { return t.call(step, words) })
	if t.Version >= version.Sixth {
		t.Date++
	}
	return reply
}

func (t *Transaction) call(caller *command.Step, words [][]byte) []byte {
	var upper command.Keyword
	switch name := string(upper.Of(words[0])); {
	case name == "TIME" && len(words) == 1:
		reply := resp.AppendBulkString(resp.AppendArray(nil, 2), strconv.FormatUint(uint64(t.Date/1e6), 10))
		return resp.AppendBulkString(reply, strconv.FormatUint(uint64(t.Date%1e6), 10))
	case name == "PING" && len(words) == 1:
		return replyPong
	case (name == "PING" || name == "ECHO") && len(words) == 2:
		return resp.AppendBulk(nil, words[1])
	}
	called, err := caller.ParseCall(words, t.Version)
	if err != nil {
		return errorReply(err.Class, err.Message)
	}
	if !t.admits(called.Commands) {
		return replyPastLimits
	}
	if !t.mayWrite(called.Commands) {
		return replyWritesTooMuch
	}
	for index := range called.Commands {
		c := &called.Commands[index]
		t.meter.NoteCommand(t.costOf(c))
		if c.Operation.Writes() {
			t.written += elementWork*mostAdded(c) + c.Size()
		}
	}
	return appendStep(nil, &called, t.runAdmitted)
}

func (t *Transaction) mayWrite(commands []command.Command) bool {
	amplified := t.amplified
	for index := range commands {
		if c := &commands[index]; c.Operation.Writes() {
			amplified += c.Size()
		}
	}
	if amplified > mostAmplifiedBytes {
		return false
	}
	t.amplified = amplified
	return true
}

// costOf prices a command as a step of a transaction is priced. A write is made in each of two logs.
func (t *Transaction) costOf(c *command.Command) time.Duration {
	if !c.Operation.Writes() {
		return ReadCost(t.RecordOf(c.Key), c)
	}
	return 2 * (WriteCost(c) + HeldCost(t.RecordOf(c.Key), c))
}

// admits counts the commands of one step or call, which must all run or all be refused. Once it has refused any, it refuses all.
//
// One command is held only to the work that was done before it. Several could do far more, so they go by their forecast too.
func (t *Transaction) admits(commands []command.Command) bool {
	if t.Version < version.Sixth {
		return t.admitsInFifth(commands)
	}
	t.commands += len(commands)
	work := t.done
	for index := range commands {
		c := &commands[index]
		if c.Operation.Writes() {
			t.addedBytes += elementWork*mostAdded(c) + c.Size()
		}
	}
	if len(commands) > 1 && t.begun && !t.stopped && t.commands <= command.MaxSteps {
		work += MostWork(t.RecordOf, []command.Step{{Commands: commands}})
	}
	if t.begun {
		t.stopped = t.stopped || t.commands > command.MaxSteps || work > mostTransactionWork || t.addedBytes > command.MaxKeptBytes
	} else { // The forecast has allowed it. Should that be far out, no lane is held up for long.
		t.stopped = work > 2*mostTransactionWork
	}
	return !t.stopped
}

func (t *Transaction) runAdmitted(c *command.Command) []byte {
	reply := t.run(c)
	if Crowded(reply) {
		return replyNoRoomLeft
	}
	return reply
}
