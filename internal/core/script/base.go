package script

import (
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"

	"github.com/quayside/tidemark/internal/model/version"
)

// These are filled late, since their functions refer to them.
var (
	globals, stringLibrary     *table
	nextFunction, ipairsStep   lua.LValue
	redisInFifth, redisInSixth lua.LValue
)

func init() {
	stringLibrary = library(stringFunctions(), nil)
	nextFunction = builtin(next).value()
	ipairsStep = builtin(nextInList).value()
	redisInFifth, redisInSixth = redisLibrary(version.Fifth).value(), redisLibrary(version.Sixth).value()
	globals = library(map[string]builtin{
		"assert":   assert,
		"error":    raise,
		"ipairs":   func(r *run) int { return r.returns(ipairsStep, r.table(1).value(), lua.LNumber(0)) },
		"pairs":    func(r *run) int { return r.returns(nextFunction, r.table(1).value(), lua.LNil) },
		"pcall":    pcall,
		"rawequal": rawEqual,
		"rawget":   func(r *run) int { return r.returns(r.table(1).get(r.Meter, r.any(2))) },
		"rawset":   func(r *run) int { r.store(r.table(1), r.any(2), r.any(3)); return r.returns(r.argument(1)) },
		"select":   selectArguments,
		"tonumber": toNumber,
		"tostring": toString,
		"type":     func(r *run) int { return r.returns(lua.LString(typeName(r.any(1)))) },
		"unpack":   unpack,
		"xpcall":   xpcall,
	}, map[string]lua.LValue{
		"_VERSION": lua.LString("Lua 5.1"),
		"next":     nextFunction,
		"bit":      bitLibrary().value(),
		"cjson":    jsonLibrary().value(),
		"math":     mathLibrary().value(),
		"redis":    redisInFifth,
		"server":   redisInFifth, // Valkey's name for it
		"string":   stringLibrary.value(),
		"table":    tableLibrary().value(),
	})
}

func assert(r *run) int {
	if lua.LVAsBool(r.any(1)) {
		return r.count()
	}
	if r.argument(2) == lua.LNil {
		r.fail("assertion failed!")
	}
	r.fail("%s", r.text(2))
	return 0
}

func raise(r *run) int {
	value, level := r.argument(1), r.integerOr(2, 1)
	if text, isText := r.toText(value); isText && level > 0 {
		value = r.newString(r.position(min(level, mostFrames)) + text)
	}
	r.throw(value)
	return 0
}

func pcall(r *run) int {
	results, failure := r.protect(r.any(1), r.argumentsFrom(2))
	if failure == nil {
		return r.returns(lua.LTrue) + r.returns(results...)
	}
	if text, isError := r.tagged(failure, errorTag); isError { // as in Redis 7
		failure = lua.LString(text)
	}
	return r.returns(lua.LFalse, failure)
}

func xpcall(r *run) int {
	handler := r.any(2)
	results, failure := r.protect(r.argument(1), nil)
	if failure == nil {
		return r.returns(lua.LTrue) + r.returns(results...)
	}
	results, failure = r.protect(handler, []lua.LValue{failure})
	if failure != nil {
		return r.returns(lua.LFalse, lua.LString("error in error handling"))
	}
	return r.returns(lua.LFalse, append(results, lua.LNil)[0])
}

func rawEqual(r *run) int {
	if text, isText := r.any(1).(lua.LString); isText {
		r.scan(len(text))
	}
	return r.returns(lua.LBool(r.argument(1) == r.any(2)))
}

func next(r *run) int {
	element, valid := r.table(1).next(r.Meter, r.argument(2))
	if !valid {
		r.fail("invalid key to 'next'")
	}
	if element.key == lua.LNil {
		return r.returns(lua.LNil)
	}
	return r.returns(element.key, element.value)
}

func nextInList(r *run) int {
	index := r.integer(2) + 1
	value := r.table(1).at(r.Meter, index)
	if value == lua.LNil {
		return 0
	}
	return r.returns(lua.LNumber(index), value)
}

func selectArguments(r *run) int {
	if text, isText := r.argument(1).(lua.LString); isText && strings.HasPrefix(string(text), "#") {
		return r.returnInteger(r.count() - 1)
	}
	first := r.integer(1)
	if first < 0 {
		first += r.count()
	}
	if first < 1 {
		r.badArgument(1, "index out of range")
	}
	return max(0, r.count()-first)
}

func toNumber(r *run) int {
	base := r.integerOr(2, 10)
	if base == 10 {
		number, valid := r.toNumber(r.any(1))
		if !valid {
			return r.returns(lua.LNil)
		}
		return r.returnNumber(number)
	}
	text := r.text(1)
	if base < 2 || base > 36 {
		r.badArgument(2, "base out of range")
	}
	r.step(len(text) / 2)
	text = strings.ToLower(strings.Trim(text, spaces))
	if base == 16 {
		text = strings.TrimPrefix(text, "0x")
	}
	number, err := strconv.ParseUint(text, base, 64)
	if err != nil {
		return r.returns(lua.LNil)
	}
	return r.returnNumber(float64(number))
}

// toString gives a table or a function no address.
func toString(r *run) int {
	value := r.any(1)
	text, isText := r.toText(value)
	switch {
	case isText:
	case value.Type() == lua.LTNil, value.Type() == lua.LTBool:
		text = value.String()
	default:
		text = typeName(value)
	}
	return r.returns(lua.LString(text))
}

func unpack(r *run) int {
	t := r.table(1)
	first, last := r.integerOr(2, 1), r.integerOr(3, len(t.list))
	count := max(0, last-first+1)
	if count >= mostStackValues {
		r.fail("too many results to unpack")
	}
	r.step(count)
	for index := first; index <= last; index++ {
		r.returns(t.at(r.Meter, index))
	}
	return count
}
