package command

import (
	"strings"

	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Step is what a client sent as one command of a transaction.
type Step struct {
	// Commands has one for each key that the client named.
	Commands []Command
	Shape    Shape
	// Reply is for a step with no commands, such as PING, whose reply is known when it is queued.
	Reply []byte
	// Script is for a step whose shape is Scripted. Its commands only name its keys.
	Script *Script
	// declared has the operation that stands for each of that script's keys, once it has called a command.
	declared map[string]Operation
}

// ParseStep reads a step from its words, with which it shares memory. An error must abort the transaction.
//
// Redis checks only a command's name and arity when it is queued. A bad number or option fails when that command runs,
// and stops no other. So such a step is accepted here too, with the error for its reply.
func ParseStep(words [][]byte) (Step, *Error) {
	syntax := SyntaxNamed(words[0])
	if syntax == nil {
		return Step{}, unknownCommand(words[0])
	}
	if syntax.step != nil {
		return parseOwnStep(syntax, words)
	}
	if !syntax.Operation.mayBeStep() || syntax.Operation == GetWatch { // only readEach makes a step of that
		return Step{}, NotAStep(syntax.Name)
	}
	var c Command
	err := c.ParseAs(syntax, words)
	switch {
	case err == nil:
	case FitsArity(len(words), syntax.Arity) && failsWhenRun(err, syntax):
		return failingStep(err), nil
	default:
		return Step{}, err
	}
	if !c.Several {
		return Step{Commands: []Command{c}, Shape: c.Shape}, nil
	}
	if !inOneSlot(c.Arguments) {
		return Step{}, ErrCrossSlot
	}
	return stepOnEach(&c), nil
}

// stepOnEach returns the step for a command that is marked Several.
func stepOnEach(c *Command) Step {
	step := Step{Shape: c.Shape}
	for _, key := range c.Arguments {
		step.Commands = append(step.Commands, Command{Operation: c.Operation, Key: key})
	}
	return step
}

func failingStep(err *Error) Step {
	return Step{Reply: resp.AppendError(nil, string(err.Class), err.Message)}
}

// NotAStep is the error for a command that exists, but not inside a transaction.
func NotAStep(name string) *Error {
	return Errorf(Invalid, "'%s' cannot be part of a transaction", strings.ToLower(name))
}

// failsWhenRun reports whether Redis would give the same error. A limit or an option that only Tidemark refuses
// aborts instead, since the program cannot have meant the other steps to run without this one.
func failsWhenRun(err *Error, syntax *Syntax) bool {
	switch err {
	case ErrSyntax, ErrNotInteger, ErrNotFloat, errBadBound, errLimitByRank:
		return true
	}
	return *err == *WrongArity(syntax.Name) || strings.HasPrefix(err.Message, "invalid expire time")
}

func (o Operation) mayBeStep() bool {
	return !o.SpansShard() && !o.WeakOnly() && !o.IsTransaction()
}

// Gathers reports whether the step's reply is an array with that of each command, as from MGET.
func (s *Step) Gathers() bool { return s.Shape == ValueList && s.Commands[0].Operation == Get }

func (s *Step) encode() []byte {
	var w wire.Writer
	w.Byte(byte(s.Shape))
	w.Count(len(s.Commands))
	for index := range s.Commands {
		s.Commands[index].Encode(&w)
	}
	if s.Script != nil {
		s.Script.encode(&w)
	}
	w.Raw(s.Reply)
	return w.Bytes
}

func (s *Step) decode(r *wire.Reader) {
	*s = Step{Shape: Shape(r.Byte())}
	for count := r.Count(); count > 0 && r.Err() == nil; count-- {
		ahead := *r
		if !Operation(ahead.Byte()).mayBeStep() { // looked at first, since nested transactions would have no bound
			r.Fail()
		}
		var c Command
		c.Decode(r)
		s.Commands = append(s.Commands, c)
	}
	if s.Shape == Scripted {
		s.Script = decodeScript(r)
		return
	}
	s.Reply = r.Rest()
	if (len(s.Commands) == 0) == (len(s.Reply) == 0) {
		r.Fail()
	}
}
