// Package script runs Lua 5.1 as Redis does, inside a log's command.
//
// Every replica runs each script, and may run it again under a later release. So all that a script can observe is part
// of the log's format: its results, the wording of its errors, the order of its tables, and the step at which it runs
// out. testdata/pinned.txt records those. A change to any of them needs a new version, with the old behaviour kept.
//
// gopher-lua parses, compiles and interprets the script, but none of its library or tables is used. They print
// addresses, round differently on each processor, and do unbounded work in one instruction. In their place:
//
//   - rewrite.go turns each such instruction into a call of a function in operators.go;
//   - a script's tables are this package's own (table.go), which the interpreter reaches through a metatable;
//   - every function charges the Meter before it works or allocates.
//
// Arithmetic here rounds each product with an explicit conversion, or the compiler could fuse it with a sum.
package script

import (
	"fmt"
	"strings"
	"time"

	lua "github.com/yuin/gopher-lua"

	"github.com/quayside/tidemark/internal/model/version"
)

// The bounds on the interpreter's stacks.
const (
	mostFrames       = 100
	mostStackValues  = 8192
	mostNestedPcalls = 16
)

// Call runs one command for a script, and returns its reply in RESP2. The words are the callee's to keep.
type Call func(words [][]byte) []byte

// Input is all that a run depends on, but for the replies to its commands.
type Input struct {
	Source          []byte
	Keys, Arguments [][]byte
	// Seed starts math.random.
	Seed uint64
	// Version is the log's.
	Version version.Number
}

// Run returns a script's reply in RESP2. That is an error if the script fails, or passes the meter's limits.
func (c *Cache) Run(input Input, meter *Meter, call Call) []byte {
	c.charge(input.Source, meter)
	compiled := c.compile(input.Source, input.Version, meter)
	if compiled.err != nil {
		return errorReply("ERR " + compiled.err.Error())
	}
	r := &run{Meter: meter, call: call, random: seeded(input.Seed), sixth: input.Version >= version.Sixth}
	r.keys = listOfWords(input.Keys)
	r.arguments = listOfWords(input.Arguments)
	before := meter.Took()
	reply := r.finish(&lua.LFunction{Proto: compiled.code, Env: environment})
	compiled.took = meter.Took() - before
	return reply
}

// run is one execution of a script. It is also the interpreter's context, by which the library's functions find it.
type run struct {
	*Meter
	call            Call
	keys, arguments *table
	random          generator
	// sixth means that the log is at version.Sixth or later, in which more is as in Redis.
	sixth bool
	// state is the interpreter of the innermost protected call, and depth counts those calls.
	state *lua.LState
	depth int
	// open has every upvalue that is open, and perhaps some that have closed since.
	open []*lua.Upvalue
	// throwing is the value of an error that this package is raising.
	throwing lua.LValue
	// calling means that a command is running. A panic is then none of the script's, and must not be hidden.
	calling bool
}

// thrown is the panic of an error that a script may catch.
type thrown struct{ value lua.LValue }

// Done is called before each instruction, and so counts them. One may move every value in its frame.
func (r *run) Done() <-chan struct{} {
	const valuesPerStep = 32
	r.step(1 + r.state.GetTop()/valuesPerStep)
	if len(r.open) >= upvaluesPerStep {
		r.forgetClosedUpvalues()
		r.step(len(r.open) / upvaluesPerStep)
	}
	return nil
}

// The rest of a context means nothing here. A run has no deadline in real time, and nothing outside can cancel it.

func (*run) Deadline() (time.Time, bool) { return time.Time{}, false }
func (*run) Err() error                  { return nil }
func (*run) Value(any) any               { return nil }

// finish runs the main function, and encodes whatever comes of it.
func (r *run) finish(main *lua.LFunction) (reply []byte) {
	defer func() {
		if r.calling {
			return
		}
		switch cause := recover().(type) {
		case nil:
		case exhausted:
			reply = errorReply("ERR " + string(cause))
		default:
			// A fault in the interpreter is the same on every replica, so to pass it on would stop them all.
			reply = errorReply(faultText)
		}
	}()
	results, failure := r.protect(main, nil)
	switch {
	case failure != nil:
		return r.failureReply(failure)
	case len(results) == 0:
		return r.appendReply(nil, lua.LNil, 0)
	}
	return r.appendReply(nil, results[0], 0)
}

const faultText = "ERR the script was stopped, since the interpreter failed, as it may when its stack is full; its earlier writes stay"

// protect calls a function, and returns its results or the value that it threw.
//
// Each such call has an interpreter of its own. An error closes all the upvalues of the one in which it is raised,
// which would part the caller's variables from the closures that share them.
func (r *run) protect(function lua.LValue, arguments []lua.LValue) (results []lua.LValue, failure lua.LValue) {
	if r.depth > mostNestedPcalls {
		r.fail("stack overflow")
	}
	r.step(200 + len(arguments))
	outer := r.state
	r.state = r.newState()
	r.depth++
	defer func() {
		if r.calling {
			return
		}
		r.state = outer
		r.depth--
		switch cause := recover().(type) {
		case nil:
		case thrown:
			failure = cause.value
		default:
			panic(cause)
		}
	}()
	r.state.Push(function)
	for _, argument := range arguments {
		r.state.Push(argument)
	}
	r.state.Call(len(arguments), lua.MultRet)
	return r.argumentsFrom(1), nil
}

func (r *run) newState() *lua.LState {
	stackValues := mostStackValues
	if r.sixth {
		stackValues *= 4 // so that the longest list can be passed on through "..."
	}
	state := lua.NewState(lua.Options{SkipOpenLibs: true, CallStackSize: mostFrames,
		RegistrySize: 128, RegistryGrowStep: 1024, RegistryMaxSize: stackValues})
	state.SetContext(r)
	state.Panic = r.unwind
	for _, sample := range [...]lua.LValue{lua.LNil, lua.LFalse, lua.LNumber(0), lua.LString(""), &lua.LFunction{}} {
		state.SetMetatable(sample, metatable)
	}
	return state
}

// unwind is how the interpreter raises any error. Its own messages know this package's tables as userdata.
func (r *run) unwind(state *lua.LState) {
	value := state.Get(-1)
	if r.throwing != nil {
		value, r.throwing = r.throwing, nil
	} else {
		value = lua.LString(strings.ReplaceAll(value.String(), "userdata", "table"))
	}
	panic(thrown{value})
}

// throw raises an error with any value. It goes through the interpreter, which must close its upvalues.
func (r *run) throw(value lua.LValue) {
	r.throwing = value
	r.state.Error(lua.LString(""), 0)
}

// fail throws a message, which begins with the script's present line.
func (r *run) fail(format string, arguments ...any) {
	r.throw(r.newString(r.position(1) + fmt.Sprintf(format, arguments...)))
}

// position returns "user_script:line: " for the function so many calls up, or nothing if that is not the script's.
func (r *run) position(level int) string {
	if where := r.state.Where(level); strings.HasPrefix(where, chunkName) {
		return where + " "
	}
	return ""
}
