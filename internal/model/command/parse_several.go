package command

import (
	"bytes"
	"slices"

	"github.com/quayside/tidemark/internal/model/slot"
)

// MaxGatheredBytes bounds the values in one reply to MGET.
const MaxGatheredBytes = 16 << 20

// ErrGatheredTooMuch is the error for more.
var ErrGatheredTooMuch = Errorf(Invalid, "the reply would be over %d bytes; ask for fewer keys", MaxGatheredBytes)

// GatheredBytes returns the size of the value in one key's reply, without its framing.
func GatheredBytes(reply []byte) int {
	const lineEnd = "\r\n"
	_, content, _ := bytes.Cut(reply, []byte(lineEnd))
	return max(len(content)-len(lineEnd), 0)
}

// KeepWhole has an MGET of several keys of one slot show all of a transaction or none, whatever its level.
// A strong one becomes a transaction itself, unless it has too many keys. Package snapshot sees to the others.
func (q *Request) KeepWhole() {
	if !q.Several || q.Operation != Get || q.Level == Causal {
		return
	}
	differs := func(key []byte) bool { return !bytes.Equal(key, q.Arguments[0]) }
	if q.OneSlot = inOneSlot(q.Arguments) && slices.ContainsFunc(q.Arguments, differs); !q.OneSlot || q.Level != Strong {
		return
	}
	var whole Command
	if whole.takeSoleStep(stepOnEach(&q.Command)) == nil {
		q.Command = whole
	}
}

func inOneSlot(keys [][]byte) bool {
	if len(keys) < 2 {
		return true
	}
	first := slot.Of(keys[0])
	return !slices.ContainsFunc(keys[1:], func(key []byte) bool { return slot.Of(key) != first })
}

// These commands write several keys, and so are transactions.
var (
	setManySyntax = Syntax{
		Name: "MSET", Arity: -3, Keys: EverySecondWord, Operation: WriteTransaction, step: parseSetMany(OK),
		Usage: "key value...", Summary: "Write values of one slot, all at once",
	}
	setManyNewSyntax = Syntax{
		Name: "MSETNX", Arity: -3, Keys: EverySecondWord, Operation: WriteTransaction, step: parseSetMany(IfNoneExist),
		Usage: "key value...", Summary: "The same as MSET, unless any of the keys exists; answers 1 or 0",
	}
)

func parseSetMany(shape Shape) func(words [][]byte) (Step, *Error) {
	return func(words [][]byte) (Step, *Error) {
		if len(words)%2 != 0 {
			return Step{}, errArity
		}
		step := Step{Shape: shape}
		var keys [][]byte
		for ; len(words) > 0; words = words[2:] {
			if err := checkSizes(words[0], words[1:2]); err != nil {
				return Step{}, err
			}
			keys = append(keys, words[0])
			step.Commands = append(step.Commands, Command{Operation: Set, Key: words[0], Arguments: words[1:2]})
		}
		return step, CheckTogether(keys)
	}
}

// parseOwnStep is ParseStep for a syntax that reads its own.
func parseOwnStep(syntax *Syntax, words [][]byte) (Step, *Error) {
	if !FitsArity(len(words), syntax.Arity) {
		return Step{}, WrongArity(syntax.Name)
	}
	step, err := syntax.step(words[1:])
	if err == errArity {
		return failingStep(WrongArity(syntax.Name)), nil
	}
	return step, err
}

// parseSoleStep reads such a command outside any transaction.
func (c *Command) parseSoleStep(syntax *Syntax, words [][]byte) *Error {
	step, err := syntax.step(words[1:])
	if err == errArity {
		return WrongArity(syntax.Name)
	}
	if err != nil {
		return err
	}
	return c.takeSoleStep(step)
}

func (c *Command) takeSoleStep(step Step) (err *Error) {
	var transaction Transaction
	if err := transaction.Add(step); err != nil {
		return err
	}
	*c, err = transaction.Command()
	c.Sole = true
	return err
}

var errAbortedUnderID = Errorf(Invalid, "this ONCE id was used for a watched transaction that was aborted, so this command did nothing; "+
	"give each write an id of its own")

// OfSoleStep returns the response to a command that is marked Sole, given that to its transaction.
func (p Response) OfSoleStep() Response {
	if string(p.Reply) == "*-1\r\n" { // the command has no watch, so this was kept for an earlier request
		return Response{Error: errAbortedUnderID, Past: p.Past}
	}
	p.Reply = bytes.TrimPrefix(p.Reply, []byte("*1\r\n"))
	if bytes.HasPrefix(p.Reply, []byte("-")) {
		// Some libraries send a script again if they find this word anywhere in its error, although it has run.
		own := bytes.ReplaceAll(p.Reply, []byte(NoScript), []byte("NO-SCRIPT"))
		return Response{Error: ErrorIn(own), Past: p.Past, Chain: p.Chain}
	}
	return p
}
