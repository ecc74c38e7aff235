package evaluate

import (
	"strconv"
	"time"

	"github.com/quayside/tidemark/internal/core/script"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/table"
)

// This file runs the steps of a transaction that has scripts. Nobody can tell beforehand what those will do, so from
// the first script on each command is held to the transaction's limits as it comes, and gets an error past them.

// mostAmplifiedBytes is how much more a transaction's scripts may write than their arguments hold. A node's bounds on
// memory go by the sizes of requests, so a short one must not write what only a long one could carry.
const mostAmplifiedBytes = 2 << 20

// A script begins only if tombstones leave each key that it may write so much room, or else all the room that it has.
const (
	scriptRoomElements = 1024
	scriptRoomBytes    = 2 << 20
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

// CrowdsScripts returns the reply Crowded if a script would soon fail for tombstones, which pass by themselves, or else nil.
func CrowdsScripts(recordOf Records, steps []command.Step) []byte {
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
		}
	}
	return nil
}

// Scripts runs one transaction.
type Scripts struct {
	Compiled *script.Cache
	Version  version.Number
	// Date is what TIME gives, and Seed starts math.random.
	Date     hlc.Timestamp
	Seed     uint64
	RecordOf Records
	// Run is as for RunSteps.
	Run func(*command.Command) []byte

	meter script.Meter
	// begun means that a script has. The counts are of all commands so far, with work and bytes as in a forecast.
	begun                      bool
	commands, work, addedBytes int
	// amplified is the size of the scripts' writes, less that of their arguments.
	amplified int
}

// Meter returns what the interpreter has done.
func (s *Scripts) Meter() *script.Meter { return &s.meter }

// RunSteps is the function of the same name, for steps that may be scripts.
func (s *Scripts) RunSteps(steps []command.Step) []byte {
	reply := resp.AppendArray(nil, len(steps))
	for index := range steps {
		step := &steps[index]
		if step.Script == nil {
			reply = appendStep(reply, step, s.runWithinLimits)
			continue
		}
		own := s.runScript(step)
		if len(reply)+len(own) > mostReplyBytes && len(own) > smallReplyBytes {
			own = replyScriptUnsent
		}
		reply = append(reply, own...)
	}
	return reply
}

func (s *Scripts) runScript(step *command.Step) []byte {
	s.begun = true
	s.Seed++
	input := script.Input{Source: step.Script.Source, Arguments: step.Script.Arguments, Seed: s.Seed}
	for _, use := range step.Commands {
		input.Keys = append(input.Keys, use.Key)
	}
	for _, argument := range input.Arguments {
		s.amplified -= len(argument)
	}
	return s.Compiled.Run(input, &s.meter, func(words [][]byte) []byte { return s.call(step, words) })
}

func (s *Scripts) call(caller *command.Step, words [][]byte) []byte {
	var upper command.Keyword
	switch name := string(upper.Of(words[0])); {
	case name == "TIME" && len(words) == 1:
		reply := resp.AppendBulkString(resp.AppendArray(nil, 2), strconv.FormatUint(uint64(s.Date/1e6), 10))
		return resp.AppendBulkString(reply, strconv.FormatUint(uint64(s.Date%1e6), 10))
	case name == "PING" && len(words) == 1:
		return replyPong
	case (name == "PING" || name == "ECHO") && len(words) == 2:
		return resp.AppendBulk(nil, words[1])
	}
	called, err := caller.ParseCall(words, s.Version)
	if err != nil {
		return errorReply(err.Class, err.Message)
	}
	if !s.admits(called.Commands) {
		return replyPastLimits
	}
	if !s.mayWrite(called.Commands) {
		return replyWritesTooMuch
	}
	for index := range called.Commands {
		s.meter.NoteCommand(s.costOf(&called.Commands[index]))
	}
	return appendStep(nil, &called, s.runAdmitted)
}

func (s *Scripts) mayWrite(commands []command.Command) bool {
	amplified := s.amplified
	for index := range commands {
		if c := &commands[index]; c.Operation.Writes() {
			amplified += c.Size()
		}
	}
	if amplified > mostAmplifiedBytes {
		return false
	}
	s.amplified = amplified
	return true
}

// costOf prices a command as a step of a transaction is priced. A write is made in each of two logs.
func (s *Scripts) costOf(c *command.Command) time.Duration {
	if !c.Operation.Writes() {
		return ReadCost(s.RecordOf(c.Key), c)
	}
	return 2 * (WriteCost(c) + HeldCost(s.RecordOf(c.Key), c))
}

// admits counts some commands, which must all run or all be refused. Once it has refused any, it refuses all.
func (s *Scripts) admits(commands []command.Command) bool {
	s.commands += len(commands)
	within := func() bool {
		return !s.begun || (s.commands <= command.MaxSteps && s.work <= mostTransactionWork && s.addedBytes <= command.MaxKeptBytes)
	}
	for index := 0; index < len(commands) && within(); index++ {
		c := &commands[index]
		f := forecastOf(s.RecordOf(c.Key), c.Key, []command.Step{{Commands: commands[index : index+1]}})
		s.work += f.work
		if c.Operation.Writes() {
			s.addedBytes += max(f.addedBytes, c.Size())
		}
	}
	return within()
}

func (s *Scripts) runWithinLimits(c *command.Command) []byte {
	if !s.admits([]command.Command{*c}) {
		return replyPastLimits
	}
	return s.runAdmitted(c)
}

func (s *Scripts) runAdmitted(c *command.Command) []byte {
	reply := s.Run(c)
	if Crowded(reply) {
		return replyNoRoomLeft
	}
	return reply
}
