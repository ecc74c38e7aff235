package script

import (
	"slices"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

func stringFunctions() map[string]builtin {
	return map[string]builtin{
		"byte":    stringBytes,
		"char":    stringOfBytes,
		"find":    func(r *run) int { return r.search(true) },
		"format":  format,
		"gmatch":  matchEach,
		"gsub":    substitute,
		"len":     func(r *run) int { return r.returnInteger(len(r.text(1))) },
		"lower":   reshaping(func(text []byte) { shiftRange(text, 'A', 'Z', 'a') }),
		"match":   func(r *run) int { return r.search(false) },
		"rep":     repeat,
		"reverse": reshaping(slices.Reverse[[]byte]),
		"sub":     func(r *run) int { return r.returns(lua.LString(between(r.text(1), r.integer(2), r.integerOr(3, -1)))) },
		"upper":   reshaping(func(text []byte) { shiftRange(text, 'a', 'z', 'A') }),
	}
}

// fromStart turns a position that may count from the end into one that counts from 1.
func fromStart(position, length int) int {
	if position < 0 {
		return max(0, position+length+1)
	}
	return position
}

func between(text string, first, last int) string {
	first, last = max(1, fromStart(first, len(text))), min(len(text), fromStart(last, len(text)))
	if first > last {
		return ""
	}
	return text[first-1 : last]
}

func stringBytes(r *run) int {
	text := r.text(1)
	first := fromStart(r.integerOr(2, 1), len(text))
	chosen := between(text, first, r.integerOr(3, first))
	if len(chosen) >= mostStackValues {
		r.fail("string slice too long")
	}
	r.step(len(chosen) / 2)
	for _, c := range []byte(chosen) {
		r.returnInteger(int(c))
	}
	return len(chosen)
}

func stringOfBytes(r *run) int {
	r.step(r.count() / 2)
	built := builder{meter: r.Meter}
	for place := 1; place <= r.count(); place++ {
		code := r.integer(place)
		if code < 0 || code > 255 {
			r.badArgument(place, "invalid value")
		}
		built.addByte(byte(code))
	}
	return r.returns(built.value())
}

func reshaping(change func([]byte)) builtin {
	return func(r *run) int {
		built := builder{meter: r.Meter}
		built.add(r.text(1))
		r.scan(len(built.bytes))
		change(built.bytes)
		return r.returns(built.value())
	}
}

func shiftRange(text []byte, first, last, to byte) {
	for index, c := range text {
		if first <= c && c <= last {
			text[index] = c - first + to
		}
	}
}

func repeat(r *run) int {
	text, count := r.text(1), max(0, r.integer(2))
	r.allocate(len(text) * count)
	return r.returns(lua.LString(strings.Repeat(text, count)))
}
