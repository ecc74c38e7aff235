package script

import (
	"maps"
	"math"
	"slices"

	lua "github.com/yuin/gopher-lua"
)

// builtin is a function of the library. It pushes its results, and returns their number.
type builtin func(r *run) int

func (b builtin) value() lua.LValue {
	return &lua.LFunction{IsG: true, GFunction: func(state *lua.LState) int {
		r := state.Context().(*run)
		r.step(1)
		return b(r)
	}}
}

// library makes a table for all runs to share.
func library(functions map[string]builtin, constants map[string]lua.LValue) *table {
	values := map[string]lua.LValue{}
	maps.Copy(values, constants)
	for name, function := range functions {
		values[name] = function.value()
	}
	t := makeTable()
	for _, name := range slices.Sorted(maps.Keys(values)) {
		t.set(new(Meter), lua.LString(name), values[name])
	}
	t.shared = true
	return t
}

func typeName(value lua.LValue) string {
	if tableOf(value) != nil {
		return "table"
	}
	return value.Type().String()
}

func (r *run) count() int { return r.state.GetTop() }

// argument counts from 1, and returns nil past the last.
func (r *run) argument(place int) lua.LValue { return r.state.Get(place) }

func (r *run) argumentsFrom(first int) []lua.LValue {
	values := make([]lua.LValue, max(0, r.count()-first+1))
	for index := range values {
		values[index] = r.argument(first + index)
	}
	return values
}

func (r *run) badArgument(place int, reason string) {
	r.fail("bad argument #%d (%s)", place, reason)
}

func (r *run) expected(place int, wanted string) {
	got := typeName(r.argument(place))
	if place > r.count() {
		got = "no value"
	}
	r.badArgument(place, wanted+" expected, got "+got)
}

// any returns an argument that must be given, even if it is nil.
func (r *run) any(place int) lua.LValue {
	if place > r.count() {
		r.badArgument(place, "value expected")
	}
	return r.argument(place)
}

func (r *run) table(place int) *table {
	t := tableOf(r.argument(place))
	if t == nil {
		r.expected(place, "table")
	}
	return t
}

func (r *run) text(place int) string {
	text, valid := r.toText(r.argument(place))
	if !valid {
		r.expected(place, "string")
	}
	return text
}

func (r *run) number(place int) float64 {
	number, valid := r.toNumber(r.argument(place))
	if !valid {
		r.expected(place, "number")
	}
	return number
}

// integer keeps within 32 bits, so that no sum of two can overflow.
func (r *run) integer(place int) int {
	return int(min(max(truncate(r.number(place)), math.MinInt32), math.MaxInt32))
}

func (r *run) integerOr(place, otherwise int) int {
	if r.argument(place) == lua.LNil {
		return otherwise
	}
	return r.integer(place)
}

func (r *run) returns(values ...lua.LValue) int {
	for _, value := range values {
		r.state.Push(value)
	}
	return len(values)
}

func (r *run) returnNumber(number float64) int { return r.returns(lua.LNumber(number)) }

func (r *run) returnInteger(number int) int { return r.returns(lua.LNumber(number)) }

// callBack calls a function that the script has passed, and returns its first result.
func (r *run) callBack(function lua.LValue, arguments ...lua.LValue) lua.LValue {
	r.step(2)
	r.returns(function)
	r.state.Call(r.returns(arguments...), 1)
	result := r.state.Get(-1)
	r.state.Pop(1)
	return result
}
