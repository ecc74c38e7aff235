package script

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	lua "github.com/yuin/gopher-lua"
)

// This file is the library "cjson". Go's packages for JSON would refuse or change bytes that are not UTF-8, and the
// wording of their errors may change.

const (
	mostJSONDepth    = 100
	jsonBytesPerStep = 8
)

// jsonNull is cjson.null.
var jsonNull lua.LValue = &lua.LUserData{Metatable: metatable}

func jsonLibrary() *table {
	return library(map[string]builtin{"encode": encodeJSON, "decode": decodeJSON}, map[string]lua.LValue{"null": jsonNull})
}

// The bytes that have short escapes, and the letters of those.
const (
	escapedBytes  = "\"\\/\b\f\n\r\t"
	escapeLetters = `"\/bfnrt`
)

type jsonEncoder struct {
	*run
	built builder
}

func encodeJSON(r *run) int {
	if r.count() != 1 {
		r.badArgument(1, "expected 1 argument")
	}
	e := jsonEncoder{r, builder{meter: r.Meter}}
	e.encode(r.argument(1), 0)
	return r.returns(e.built.value())
}

func (e *jsonEncoder) encode(value lua.LValue, depth int) {
	e.step(1)
	switch value := value.(type) {
	case lua.LString:
		e.encodeString(string(value))
	case lua.LNumber:
		if math.IsInf(float64(value), 0) || math.IsNaN(float64(value)) {
			e.fail("Cannot serialise number: must not be NaN or Inf")
		}
		e.built.add(e.formatNumber(float64(value), 14))
	case lua.LBool:
		e.built.add(value.String())
	case *lua.LFunction:
		e.fail("Cannot serialise function: type not supported")
	default:
		if t := tableOf(value); t != nil {
			e.encodeTable(t, depth+1)
		} else {
			e.built.add("null")
		}
	}
}

func (e *jsonEncoder) encodeString(text string) {
	e.step(len(text) / jsonBytesPerStep)
	e.built.addByte('"')
	for index := range len(text) {
		c := text[index]
		if escape := strings.IndexByte(escapedBytes, c); escape >= 0 {
			e.built.addByte('\\')
			e.built.addByte(escapeLetters[escape])
		} else if c < ' ' || c == 0x7f {
			e.step(2)
			e.built.add(fmt.Sprintf(`\u%04x`, c))
		} else {
			e.built.addByte(c)
		}
	}
	e.built.addByte('"')
}

func (e *jsonEncoder) encodeTable(t *table, depth int) {
	if depth > mostJSONDepth {
		e.fail("Cannot serialise, excessive nesting (%d)", depth)
	}
	if length := e.arrayLength(t); length > 0 {
		for index, before := 1, "["; index <= length; index, before = index+1, "," {
			e.built.add(before)
			e.encode(t.at(e.Meter, index), depth)
		}
		e.built.addByte(']')
		return
	}
	e.built.addByte('{')
	separator := ""
	for key, value := range t.elements(e.Meter) {
		name, valid := e.toText(key)
		if !valid {
			e.fail("Cannot serialise %s: table key must be a number or string", typeName(key))
		}
		e.built.add(separator)
		e.encodeString(name)
		e.built.addByte(':')
		e.encode(value, depth)
		separator = ","
	}
	e.built.addByte('}')
}

// arrayLength returns zero for a table that is written as an object.
func (e *jsonEncoder) arrayLength(t *table) int {
	length, count := 0, 0
	for key := range t.elements(e.Meter) {
		if ordinal(key) == 0 {
			return 0
		}
		length = max(length, ordinal(key))
		count++
	}
	if length > 10 && length > 2*count {
		e.fail("Cannot serialise table: excessively sparse array")
	}
	return length
}

type jsonDecoder struct {
	*run
	whole, rest string
}

func decodeJSON(r *run) int {
	if r.count() != 1 {
		r.badArgument(1, "expected 1 argument")
	}
	text := r.text(1)
	r.step(len(text) / jsonBytesPerStep)
	d := jsonDecoder{r, text, text}
	value := d.decode(0)
	d.skipSpace()
	if d.rest != "" {
		d.reject("the end")
	}
	return r.returns(value)
}

func (d *jsonDecoder) reject(wanted string) {
	d.fail("Expected %s but found something else at character %d", wanted, len(d.whole)-len(d.rest)+1)
}

func (d *jsonDecoder) skipSpace() { d.rest = strings.TrimLeft(d.rest, " \t\r\n") }

func (d *jsonDecoder) takes(token string) (found bool) {
	d.skipSpace()
	d.rest, found = strings.CutPrefix(d.rest, token)
	return found
}

func (d *jsonDecoder) expect(token string) {
	if !d.takes(token) {
		d.reject("'" + token + "'")
	}
}

func (d *jsonDecoder) decode(depth int) lua.LValue {
	d.step(2)
	switch {
	case depth > mostJSONDepth:
		d.fail("Found too many nested data structures (%d)", depth)
	case d.takes(`"`):
		return d.decodeString()
	case d.takes("["):
		return d.decodeElements("]", func(t *table) { t.push(d.Meter, d.decode(depth+1)) })
	case d.takes("{"):
		return d.decodeElements("}", func(t *table) {
			d.expect(`"`)
			name := d.decodeString()
			d.expect(":")
			t.set(d.Meter, name, d.decode(depth+1))
		})
	case d.takes("true"):
		return lua.LTrue
	case d.takes("false"):
		return lua.LFalse
	case d.takes("null"):
		return jsonNull
	}
	after := strings.TrimLeft(d.rest, "+-.0123456789eE")
	if d.sixth { // Redis takes whatever C can read, such as Infinity, NaN and 0x10
		after = strings.TrimLeft(d.rest, "+-.0123456789abcdefinptxyABCDEFINPTXY")
	}
	number, valid := d.toNumber(lua.LString(d.rest[:len(d.rest)-len(after)]))
	if !valid || d.rest[0] == '.' {
		d.reject("value")
	}
	d.rest = after
	return lua.LNumber(number)
}

func (d *jsonDecoder) decodeElements(closer string, add func(*table)) lua.LValue {
	t := d.newTable()
	if d.takes(closer) {
		return t.value()
	}
	for add(t); d.takes(","); {
		add(t)
	}
	d.expect(closer)
	return t.value()
}

// decodeString begins after the opening quote.
func (d *jsonDecoder) decodeString() lua.LValue {
	built := builder{meter: d.Meter}
	for {
		end := strings.IndexAny(d.rest, "\"\\\x00")
		if end < 0 || d.rest[end] == 0 {
			d.reject("the end of a string")
		}
		built.add(d.rest[:end])
		closed := d.rest[end] == '"'
		d.rest = d.rest[end+1:]
		if closed {
			return built.value()
		}
		d.step(1)
		built.add(d.decodeEscape())
	}
}

// decodeEscape begins after the backslash.
func (d *jsonDecoder) decodeEscape() string {
	if d.rest != "" {
		if escape := strings.IndexByte(escapeLetters, d.rest[0]); escape >= 0 {
			d.rest = d.rest[1:]
			return escapedBytes[escape : escape+1]
		}
	}
	code := d.decodeCodeUnit("u")
	if utf16.IsSurrogate(code) {
		code = utf16.DecodeRune(code, d.decodeCodeUnit(`\u`))
		if code == utf8.RuneError {
			d.reject("a pair of surrogates")
		}
	}
	return string(code)
}

func (d *jsonDecoder) decodeCodeUnit(prefix string) rune {
	const digits = 4
	rest, found := strings.CutPrefix(d.rest, prefix)
	code, err := strconv.ParseUint(rest[:min(len(rest), digits)], 16, 16)
	if !found || len(rest) < digits || err != nil {
		d.reject("an escape")
	}
	d.rest = rest[digits:]
	return rune(code)
}
