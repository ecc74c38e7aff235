package script

import (
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// This file has the string library's functions that take a pattern.

// search is string.find if it gives positions, and otherwise string.match.
func (r *run) search(positions bool) int {
	subject, pattern := r.text(1), r.text(2)
	from := min(max(0, fromStart(r.integerOr(3, 1), len(subject))-1), len(subject))
	r.scan(len(pattern))
	if positions && (lua.LVAsBool(r.argument(4)) || !strings.ContainsAny(pattern, "^$*+?.([%-")) {
		return r.findPlain(subject, pattern, from)
	}
	m := r.newMatcher(subject, pattern, true)
	whole, found := m.find(from)
	switch {
	case !found:
		return r.returns(lua.LNil)
	case !positions:
		return r.returns(m.captured(whole)...)
	}
	return r.returns(lua.LNumber(whole.start+1), lua.LNumber(whole.end)) + r.returns(m.captured(whole)[:len(m.captures)]...)
}

// findPlain does not use strings.Index, whose time is no function of anything that could be charged.
func (r *run) findPlain(subject, wanted string, from int) int {
	for start := from; start+len(wanted) <= len(subject); start++ {
		if start%scannedBytesPerStep == 0 {
			r.step(1)
		}
		if wanted != "" && subject[start] != wanted[0] {
			continue
		}
		r.step(1 + len(wanted)/scannedBytesPerStep)
		if strings.HasPrefix(subject[start:], wanted) {
			return r.returns(lua.LNumber(start+1), lua.LNumber(start+len(wanted)))
		}
	}
	return r.returns(lua.LNil)
}

func matchEach(r *run) int {
	m, from := r.newMatcher(r.text(1), r.text(2), false), 0
	return r.returns(builtin(func(r *run) int {
		whole, found := m.find(from)
		if !found {
			return 0
		}
		from = max(whole.end, whole.start+1)
		return r.returns(m.captured(whole)...)
	}).value())
}

func substitute(r *run) int {
	subject := r.text(1)
	m := r.newMatcher(subject, r.text(2), true)
	replacement, most := r.argument(3), r.integerOr(4, len(subject)+1)
	if text, isText := r.toText(replacement); isText {
		replacement = lua.LString(text)
	} else if tableOf(replacement) == nil && replacement.Type() != lua.LTFunction {
		r.expected(3, "string/function/table")
	}
	built := builder{meter: r.Meter}
	count, copied := 0, 0
	for from := 0; count < most && !(m.anchored && count > 0); count++ {
		whole, found := m.find(from)
		if !found {
			break
		}
		built.add(subject[copied:whole.start])
		m.replace(&built, whole, replacement)
		copied, from = whole.end, max(whole.end, whole.start+1)
	}
	built.add(subject[copied:])
	return r.returns(built.value(), lua.LNumber(count))
}

func (m *matcher) replace(built *builder, whole span, replacement lua.LValue) {
	matched, captures := m.subject[whole.start:whole.end], m.captured(whole)
	if template, isText := replacement.(lua.LString); isText {
		m.expand(built, string(template), matched, captures)
		return
	}
	var result lua.LValue
	if t := tableOf(replacement); t != nil {
		result = t.get(m.Meter, captures[0])
	} else {
		result = m.callBack(replacement, captures...)
	}
	text, isText := m.toText(result)
	switch {
	case isText:
		built.add(text)
	case lua.LVIsFalse(result):
		built.add(matched)
	default:
		m.fail("invalid replacement value (a %s)", typeName(result))
	}
}

func (m *matcher) expand(built *builder, template, matched string, captures []lua.LValue) {
	for {
		plain, rest, found := strings.Cut(template, "%")
		built.add(plain)
		if !found {
			return
		}
		m.step(1)
		switch {
		case rest == "":
			built.addByte(0) // as in Lua 5.1, which reads the end of the C string
			return
		case !isDigit(rest[0]):
			built.addByte(rest[0])
		case rest[0] == '0':
			built.add(matched)
		case int(rest[0]-'1') < len(captures):
			text, _ := m.toText(captures[rest[0]-'1'])
			built.add(text)
		default:
			m.fail("invalid capture index")
		}
		template = rest[1:]
	}
}
