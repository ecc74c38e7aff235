package script

import (
	"math"
	"slices"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// The globals that rewritten code calls. No script can spell their names.
const (
	boundOperator     = "(bound)"
	closureOperator   = "(closure)"
	constructOperator = "(construct)"
	joinOperator      = "(join)"
	sameOperator      = "(same)"
	weighOperator     = "(weigh)"
)

// The letters of a constructor's layout.
const (
	listedField = 'l'
	keyedField  = 'k'
)

// All runs share these, and none can reach them. The metatable is that of every value.
var (
	metatable   = &lua.LTable{Metatable: lua.LNil}
	environment = &lua.LTable{}
)

func init() {
	fill := func(t *lua.LTable, functions map[string]builtin) *lua.LTable {
		for name, function := range functions {
			t.RawSetString(name, function.value())
		}
		return t
	}
	fill(metatable, map[string]builtin{
		"__index":    index,
		"__newindex": assign,
		"__len":      length,
		"__call":     func(r *run) int { return r.misuse("call", r.argument(1)) },
		"__unm":      func(r *run) int { return r.returnNumber(-r.operand(1)) },
		"__add":      func(r *run) int { return r.returnNumber(r.operand(1) + r.operand(2)) },
		"__sub":      func(r *run) int { return r.returnNumber(r.operand(1) - r.operand(2)) },
		"__mul":      func(r *run) int { return r.returnNumber(r.operand(1) * r.operand(2)) },
		"__div":      func(r *run) int { return r.returnNumber(r.operand(1) / r.operand(2)) },
	})
	fill(environment, map[string]builtin{
		"(%)":             modulo,
		"(^)":             func(r *run) int { return r.returnNumber(r.power(r.operand(1), r.operand(2))) },
		boundOperator:     bound,
		closureOperator:   noteClosure,
		constructOperator: construct,
		joinOperator:      join,
		sameOperator:      (*run).count,
		weighOperator:     weigh,
	})
	environment.Metatable = fill(&lua.LTable{Metatable: lua.LNil}, map[string]builtin{
		"__index":    global,
		"__newindex": func(r *run) int { r.fail(readOnlyText); return 0 },
	})
}

const readOnlyText = "Attempt to modify a readonly table"

func (r *run) misuse(action string, value lua.LValue) int {
	r.fail("attempt to %s a %s value", action, typeName(value))
	return 0
}

func global(r *run) int {
	name := r.argument(2)
	switch name {
	case lua.LString("KEYS"):
		return r.returns(r.keys.value())
	case lua.LString("ARGV"):
		return r.returns(r.arguments.value())
	}
	value := globals.get(r.Meter, name)
	if r.sixth && value == redisInFifth {
		value = redisInSixth
	}
	if value == lua.LNil {
		r.fail("Script attempted to access nonexistent global variable '%.64s'", name.String())
	}
	return r.returns(value)
}

func index(r *run) int {
	t := tableOf(r.argument(1))
	if r.argument(1).Type() == lua.LTString {
		t = stringLibrary
	}
	if t == nil {
		return r.misuse("index", r.argument(1))
	}
	return r.returns(t.get(r.Meter, r.argument(2)))
}

func assign(r *run) int {
	t := tableOf(r.argument(1))
	if t == nil {
		return r.misuse("index", r.argument(1))
	}
	r.store(t, r.argument(2), r.argument(3))
	return 0
}

// store is the only way in which a script's own key gets into a table.
func (r *run) store(t *table, key, value lua.LValue) {
	number, isNumber := key.(lua.LNumber)
	switch {
	case t.shared:
		r.fail(readOnlyText)
	case key == lua.LNil:
		r.fail("table index is nil")
	case isNumber && math.IsNaN(float64(number)):
		r.fail("table index is NaN")
	}
	t.set(r.Meter, key, value)
}

func length(r *run) int {
	t := tableOf(r.argument(1))
	if t == nil {
		return r.misuse("get length of", r.argument(1))
	}
	return r.returnInteger(len(t.list))
}

func (r *run) operand(place int) float64 {
	number, valid := r.toNumber(r.argument(place))
	if !valid {
		r.misuse("perform arithmetic on", r.argument(place))
	}
	return number
}

func modulo(r *run) int {
	dividend, divisor := r.operand(1), r.operand(2)
	return r.returnNumber(dividend - float64(math.Floor(dividend/divisor)*divisor))
}

// bound lets a numeric loop take strings, as Lua does.
func bound(r *run) int {
	number, valid := r.toNumber(r.argument(1))
	if !valid {
		r.fail("'for' initial value, limit and step must be numbers")
	}
	return r.returnNumber(number)
}

// weigh charges for comparing a value, and returns it.
func weigh(r *run) int {
	if text, isText := r.argument(1).(lua.LString); isText {
		r.scan(len(text))
	}
	return r.returns(r.argument(1))
}

// upvaluesPerStep is for the interpreter's list of open upvalues. It goes through all of that for each variable that a new
// closure captures, and whenever a function or a block ends.
const upvaluesPerStep = 32

// noteClosure charges for a closure that has just been made, and returns it.
func noteClosure(r *run) int {
	closure := r.argument(1).(*lua.LFunction)
	r.forgetClosedUpvalues()
	r.step(2 + len(closure.Upvalues)/4 + 2*len(closure.Upvalues)*(len(r.open)+len(closure.Upvalues))/upvaluesPerStep)
	for _, upvalue := range closure.Upvalues {
		if !upvalue.IsClosed() && !slices.Contains(r.open, upvalue) {
			r.open = append(r.open, upvalue)
		}
	}
	return r.returns(closure)
}

func (r *run) forgetClosedUpvalues() { r.open = slices.DeleteFunc(r.open, (*lua.Upvalue).IsClosed) }

func join(r *run) int {
	pieces := make([]string, r.count())
	for index := range pieces {
		piece, valid := r.toText(r.argument(index + 1))
		if !valid {
			r.misuse("concatenate", r.argument(index+1))
		}
		r.allocate(len(piece))
		pieces[index] = piece
	}
	return r.returns(lua.LString(strings.Join(pieces, "")))
}

// construct takes a table or nil, the count of listed fields so far, a layout, and then the keys and values in that
// layout. The last listed field may have any number of values.
func construct(r *run) int {
	t := tableOf(r.argument(1))
	if t == nil {
		t = r.newTable()
	}
	listed, layout := r.integer(2), r.text(3)
	r.step(r.count() / 2)
	for place := 4; place <= r.count(); place++ {
		if layout != "" && layout[0] == keyedField {
			// Lua stores listed fields in batches, and so after any keyed field that comes before the end of theirs.
			const listedInBatch = 50
			if key := ordinal(r.argument(place)); !r.sixth || key <= listed-listed%listedInBatch || key > listed {
				r.store(t, r.argument(place), r.argument(place+1))
			}
			place++
		} else {
			listed++
			for len(t.list) < listed {
				t.push(r.Meter, lua.LNil)
			}
			t.list[listed-1] = r.argument(place)
		}
		layout = layout[min(1, len(layout)):]
	}
	t.trim()
	return r.returns(t.value())
}
