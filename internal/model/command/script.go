package command

import (
	"slices"
	"strings"

	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

// A script is a step of a transaction, and a lone EVAL is a transaction of that one step. The step has one command
// for each of its KEYS, which is never run. Those tell all that deals with a transaction's keys, such as rights, slots
// and offers, which keys the script may use and whether it may write them.

// MaxScriptBytes bounds a script's source, and those of one transaction's different scripts together.
// Every replica may have to compile them all in one event.
const MaxScriptBytes = 32 << 10

// Script is the rest of such a step.
type Script struct {
	Source    []byte
	Arguments [][]byte
}

// NoScript is the class of ErrNoScript.
const NoScript Class = "NOSCRIPT"

// These are worded as in Redis, since clients and scripts look for them.
var (
	ErrNoScript = Errorf(NoScript, "No matching script. Please use EVAL.")

	errNegativeKeys  = Errorf(Invalid, "Number of keys can't be negative")
	errMissingKeys   = Errorf(Invalid, "Number of keys can't be greater than number of args")
	errUnknownInCall = Errorf(Invalid, "Unknown Redis command called from script")
	errArityInCall   = Errorf(Invalid, "Wrong number of args calling Redis command from script")
	errWriteInCall   = Errorf(Invalid, "Write commands are not allowed from read-only scripts.")
)

var (
	errScriptsTooLarge = Errorf(Invalid, "the different scripts of one transaction may have only %d bytes together", MaxScriptBytes)
	errUndeclaredKey   = Errorf(Invalid, "a script may use only the keys in KEYS")
	errRefusedInCall   = Errorf(Invalid, "this command is past a limit, or has an option that is not supported; "+
		"send it outside a script to see which")
)

// scriptSyntaxes are not in the table either. The server turns EVALSHA into EVAL, if it has the script.
var scriptSyntaxes = []Syntax{
	{Name: "EVAL", Arity: -3, Keys: NoWord, Operation: WriteTransaction, step: parseScript(ScriptWrites),
		Usage: "script, numkeys, [key]..., [argument]...", Summary: "Run a Lua script as one strong operation"},
	{Name: "EVAL_RO", Arity: -3, Keys: NoWord, Operation: WriteTransaction, step: parseScript(ScriptReads),
		Usage: "script, numkeys, [key]..., [argument]...", Summary: "The same as EVAL, for a script that only reads"},
	{Name: "EVALSHA", Arity: -3, Keys: NoWord, Operation: WriteTransaction, step: lackScript,
		Usage: "sha1, numkeys, [key]..., [argument]...", Summary: "The same as EVAL, for a script that this node has"},
	{Name: "EVALSHA_RO", Arity: -3, Keys: NoWord, Operation: WriteTransaction, step: lackScript,
		Usage: "sha1, numkeys, [key]..., [argument]...", Summary: "The same as EVAL_RO, for a script that this node has"},
}

// RunsScript reports whether the command is EVAL or one of its kind.
func (s *Syntax) RunsScript() bool { return strings.HasPrefix(s.Name, "EVAL") }

// ScriptKeys returns the keys and the arguments of such a command, given the words after its name.
func ScriptKeys(words [][]byte) (keys, arguments [][]byte, _ *Error) {
	count, err := ParseInteger(words[1])
	switch {
	case err != nil:
		return nil, nil, err
	case count < 0:
		return nil, nil, errNegativeKeys
	case count > int64(len(words)-2):
		return nil, nil, errMissingKeys
	}
	return words[2 : 2+count], words[2+count:], nil
}

// CheckScriptSize refuses a source that is too long.
func CheckScriptSize(source []byte) *Error {
	if len(source) > MaxScriptBytes {
		return Errorf(Invalid, "script is too large: %d bytes, and the limit is %d", len(source), MaxScriptBytes)
	}
	return nil
}

func parseScript(use Operation) func(words [][]byte) (Step, *Error) {
	return func(words [][]byte) (Step, *Error) {
		keys, arguments, err := ScriptKeys(words)
		if err != nil {
			return Step{}, err
		}
		if err := CheckScriptSize(words[0]); err != nil {
			return Step{}, err
		}
		step := Step{Shape: Scripted, Script: &Script{Source: words[0], Arguments: arguments}}
		for _, key := range keys {
			if err := checkSizes(key, nil); err != nil {
				return Step{}, err
			}
			step.Commands = append(step.Commands, Command{Operation: use, Key: key})
		}
		return step, CheckTogether(keys)
	}
}

func lackScript([][]byte) (Step, *Error) { return Step{}, ErrNoScript }

func (s *Script) encode(w *wire.Writer) {
	w.Blob(s.Source)
	for _, argument := range s.Arguments {
		w.Blob(argument)
	}
}

func decodeScript(r *wire.Reader) *Script {
	s := &Script{Source: r.Blob()}
	for r.More() {
		s.Arguments = append(s.Arguments, r.Blob())
	}
	if len(s.Source) > MaxScriptBytes || len(s.Arguments) > MaxWords {
		r.Fail()
	}
	return s
}

// HasScript reports whether the command is a transaction with a script among its steps.
func (c *Command) HasScript() bool {
	return c.Operation.IsTransaction() &&
		slices.ContainsFunc(c.Arguments[1:], func(step []byte) bool { return Shape(step[0]) == Scripted })
}

// MayWrite reports whether any of some steps could change a key. A script cannot if it is read-only, or names none.
func MayWrite(steps []Step) bool {
	return slices.ContainsFunc(steps, func(step Step) bool {
		return slices.ContainsFunc(step.Commands, func(c Command) bool { return c.Operation.Writes() })
	})
}

// WithoutNeedlessID returns the request as a log should get it. A script that cannot write is safe to run again, so its
// reply is not kept: otherwise a user who may write nothing could fill the disks.
func (q *Request) WithoutNeedlessID() *Request {
	if len(q.Once) == 0 || !q.HasScript() || MayWrite(q.Steps()) {
		return q
	}
	bare := *q
	bare.Once = nil
	return &bare
}

// KeepOutOfLog makes a read of a transaction that has scripts and names no key, if the version allows. Any replica can
// run it alone, so its words reach no disk.
func (c *Command) KeepOutOfLog(active version.Number) {
	if active >= version.Sixth && c.HasScript() && !c.Watching() && len(KeysNamed(c.Steps())) == 0 {
		c.Operation, c.Number = ReadTransaction, int64(version.Sixth)
	}
}

// callable lists, by version, the commands that scripts gained in it. A script can tell which exist and how they are
// parsed, so both are part of the log's format. TestWhatScriptsMayCallIsPinned fails if either changes.
var callable = map[version.Number]string{
	version.Fifth: `EXISTS TYPE DEL UNLINK EXPIRE PEXPIRE EXPIREAT PEXPIREAT PERSIST TTL PTTL
		GET MGET STRLEN GETRANGE SET SETEX PSETEX SETNX MSET MSETNX GETEX GETDEL DELIFEQ INCR DECR INCRBY DECRBY INCREX
		RESERVE CONFIRM RELEASE RESERVED HGET HMGET HGETALL HEXISTS HKEYS HVALS HLEN HSET HMSET HSETNX HDEL HINCRBY
		SADD SREM SISMEMBER SMEMBERS SCARD ZADD ZPOPMIN ZPOPMAX ZINCRBY ZREM ZREMRANGEBYSCORE ZSCORE ZCARD ZRANGE ZREVRANGE
		ZRANGEBYSCORE ZREVRANGEBYSCORE ZCOUNT XRANGE XREVRANGE XLEN XADD XDEL XTRIM`,
}

var callableSince = func() map[string]version.Number {
	since := map[string]version.Number{}
	for number, names := range callable {
		for name := range strings.FieldsSeq(names) {
			since[name] = number
		}
	}
	return since
}()

// ParseCall reads a command that the script of this step has called, in a log of some version. Its error is for the
// script, and so is never one whose wording might be improved.
func (s *Step) ParseCall(words [][]byte, active version.Number) (Step, *Error) {
	syntax := SyntaxNamed(words[0])
	if syntax == nil || callableSince[syntax.Name] == 0 || callableSince[syntax.Name] > active {
		return Step{}, errUnknownInCall
	}
	if !FitsArity(len(words), syntax.Arity) {
		return Step{}, errArityInCall
	}
	called, err := ParseStep(words)
	if err == errEntryField && active < version.Sixth {
		whole, _ := Parse(words)
		called, err = Step{Commands: []Command{whole}, Shape: whole.Shape}, nil
	}
	if err == ErrCrossSlot || err == errTooManyKeys {
		return Step{}, errUndeclaredKey
	}
	if err != nil {
		return Step{}, errRefusedInCall
	}
	for index := range called.Commands {
		if err := s.permits(&called.Commands[index], active); err != nil {
			return Step{}, err
		}
	}
	return called, nil
}

func (s *Step) permits(c *Command, active version.Number) *Error {
	if s.declared == nil {
		s.declared = make(map[string]Operation, len(s.Commands))
		for _, use := range slices.Backward(s.Commands) {
			s.declared[string(use.Key)] = use.Operation
		}
	}
	switch use, declared := s.declared[string(c.Key)]; {
	case !declared:
		return errUndeclaredKey
	case c.Operation.Writes() && use != ScriptWrites:
		return errWriteInCall
	case c.LeastVersion() > active:
		return errRefusedInCall
	}
	return nil
}
