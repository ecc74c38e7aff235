package script

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"time"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/parse"

	"github.com/quayside/tidemark/internal/model/version"
)

// chunkName is what Redis calls a script in its errors.
const chunkName = "user_script"

// mostCachedBytes bounds the sources in a Cache. Their code takes some tens of times that.
// It is well above what one entry can run, so that no entry compiles a script over and over.
const mostCachedBytes = 128 << 10

// Cache keeps compiled scripts, which saves time and changes no result. The zero value is empty.
type Cache struct {
	programs map[string]*program
	bytes    int
	version  version.Number // for which they were compiled
	// charged has the sources that have been run since BeginEntry. Unlike the rest, it is the same on every replica.
	charged map[string]bool
}

type program struct {
	code *lua.FunctionProto
	err  error // in its place
	// took is about how long its last run did.
	took time.Duration
}

// Took returns about how long a script's last run did, or zero if that is not known. Replicas may differ in this.
func (c *Cache) Took(source []byte) time.Duration {
	if known := c.programs[string(source)]; known != nil {
		return known.took
	}
	return 0
}

// BeginEntry must be called before each entry of a log.
func (c *Cache) BeginEntry() { clear(c.charged) }

// charge counts a script as compiled once in each entry that runs it, whether or not this replica had to compile it.
func (c *Cache) charge(source []byte, meter *Meter) {
	if c.charged[string(source)] {
		return
	}
	if c.charged == nil {
		c.charged = map[string]bool{}
	}
	c.charged[string(source)] = true
	meter.compiledBytes += len(source)
}

// Check returns the error that Run would give for a script that does not compile.
func Check(source []byte, active version.Number) error {
	_, err := compile(source, active)
	return err
}

func (c *Cache) compile(source []byte, active version.Number, meter *Meter) *program {
	if c.version != active {
		c.programs, c.version = nil, active
	}
	if known := c.programs[string(source)]; known != nil {
		return known
	}
	meter.missedBytes += len(source)
	code, err := compile(source, active)
	const leastBytes = 256
	size := max(len(source), leastBytes)
	if c.programs == nil || c.bytes+size > mostCachedBytes {
		c.programs = map[string]*program{}
		c.bytes = 0
	}
	compiled := &program{code: code, err: err}
	c.programs[string(source)] = compiled
	c.bytes += size
	return compiled
}

// refusal is the panic by which the rewriter rejects a script.
type refusal string

func compile(source []byte, active version.Number) (code *lua.FunctionProto, err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case refusal:
			err = compileError(string(cause))
		default:
			err = compileError("the compiler could not take it")
		}
	}()
	if bytes.HasPrefix(source, []byte("#!")) {
		return nil, compileError("a first line with #! is not supported")
	}
	if active >= version.Sixth {
		source = respell(source)
	}
	chunk, err := parse.Parse(bytes.NewReader(source), chunkName)
	if err == nil {
		code, err = lua.Compile(new(rewriter).block(chunk), chunkName)
	}
	if err != nil {
		return nil, compileError(err.Error())
	}
	dropArgTables(code)
	return code, nil
}

func compileError(reason string) error {
	return errors.New("Error compiling script: " + fmt.Sprintf("%.200s", strings.Join(strings.Fields(reason), " ")))
}

// dropArgTables keeps the interpreter from making one of its own tables for Lua 5.0's variable "arg".
func dropArgTables(code *lua.FunctionProto) {
	code.IsVarArg &^= lua.VarArgNeedsArg
	for _, inner := range code.FunctionPrototypes {
		dropArgTables(inner)
	}
}
