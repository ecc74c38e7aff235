package script

import (
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// This file matches Lua's patterns. A pattern is first parsed into items, and those are then tried with backtracking.
// That can take exponential time, so every try is charged.

const (
	mostCaptures     = 32
	mostPatternItems = 256
	triesPerStep     = 4
)

type itemKind uint8

const (
	oneOfSet itemKind = iota
	openCapture
	closeCapture
	positionCapture
	sameAsCapture
	balanced
	frontier
	endOfText
)

type byteSet [4]uint64

func (s *byteSet) has(c byte) bool { return s[c/64]&(1<<(c%64)) != 0 }

func (s *byteSet) addRange(first, last byte) {
	for c := int(first); c <= int(last); c++ {
		s[c/64] |= 1 << (c % 64)
	}
}

func (s *byteSet) addSet(other byteSet) {
	for index := range s {
		s[index] |= other[index]
	}
}

func (s byteSet) complement() byteSet { return byteSet{^s[0], ^s[1], ^s[2], ^s[3]} }

// classes has what each byte means after a %.
var classes = func() (sets [256]byteSet) {
	for c := range sets {
		sets[c].addRange(byte(c), byte(c))
	}
	for letter, ranges := range map[byte]string{
		'a': "azAZ", 'c': "\x00\x1f\x7f\x7f", 'd': "09", 'l': "az", 'p': "!/:@[`{~", 's': "\t\r  ",
		'u': "AZ", 'w': "azAZ09", 'x': "09afAF", 'z': "\x00\x00",
	} {
		sets[letter] = byteSet{}
		for ; ranges != ""; ranges = ranges[2:] {
			sets[letter].addRange(ranges[0], ranges[1])
		}
		sets[letter-'a'+'A'] = sets[letter].complement()
	}
	return sets
}()

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

type item struct {
	kind itemKind
	set  byteSet
	// repeat is one of "*+-?", or zero.
	repeat  byte
	capture int
	// pair has the two brackets of a balanced item.
	pair string
}

// span is a capture. That of a position has no end.
type span struct {
	start, end int
	position   bool
	closed     bool // by the items parsed so far
}

type matcher struct {
	*run
	subject  string
	anchored bool
	items    []item
	captures []span
	tries    int
}

func (r *run) newMatcher(subject, pattern string, mayAnchor bool) *matcher {
	r.step(4 + 4*len(pattern))
	m := &matcher{run: r, subject: subject}
	if mayAnchor {
		pattern, m.anchored = strings.CutPrefix(pattern, "^")
	}
	for pattern != "" {
		if len(m.items) == mostPatternItems {
			r.fail("pattern too complex")
		}
		var next item
		next, pattern = m.cutItem(pattern)
		m.items = append(m.items, next)
	}
	if m.lastOpenCapture() >= 0 {
		r.fail("unfinished capture")
	}
	return m
}

func (m *matcher) lastOpenCapture() int {
	index := len(m.captures) - 1
	for index >= 0 && m.captures[index].closed {
		index--
	}
	return index
}

func (m *matcher) addCapture(capture span) (index int) {
	if len(m.captures) == mostCaptures {
		m.fail("too many captures")
	}
	m.captures = append(m.captures, capture)
	return len(m.captures) - 1
}

func (m *matcher) cutItem(pattern string) (next item, rest string) {
	switch {
	case strings.HasPrefix(pattern, "()"):
		return item{kind: positionCapture, capture: m.addCapture(span{position: true, closed: true})}, pattern[2:]
	case pattern[0] == '(':
		return item{kind: openCapture, capture: m.addCapture(span{})}, pattern[1:]
	case pattern[0] == ')':
		index := m.lastOpenCapture()
		if index < 0 {
			m.fail("invalid pattern capture")
		}
		m.captures[index].closed = true
		return item{kind: closeCapture, capture: index}, pattern[1:]
	case pattern == "$":
		return item{kind: endOfText}, ""
	case strings.HasPrefix(pattern, "%b"):
		if len(pattern) < 4 {
			m.fail("unbalanced pattern")
		}
		return item{kind: balanced, pair: pattern[2:4]}, pattern[4:]
	case strings.HasPrefix(pattern, "%f"):
		if !strings.HasPrefix(pattern, "%f[") {
			m.fail("missing '[' after '%%f' in pattern")
		}
		next.kind = frontier
		next.set, rest = m.cutSet(pattern[2:])
		return next, rest
	case pattern[0] == '%' && len(pattern) > 1 && isDigit(pattern[1]):
		index := int(pattern[1]) - '1'
		if index < 0 || index >= len(m.captures) || !m.captures[index].closed {
			m.fail("invalid capture index")
		}
		return item{kind: sameAsCapture, capture: index}, pattern[2:]
	}
	next.set, rest = m.cutSet(pattern)
	if rest != "" && strings.IndexByte("*+-?", rest[0]) >= 0 {
		next.repeat, rest = rest[0], rest[1:]
	}
	return next, rest
}

func (m *matcher) cutSet(pattern string) (set byteSet, rest string) {
	switch pattern[0] {
	case '.':
		return set.complement(), pattern[1:]
	case '%':
		if len(pattern) == 1 {
			m.fail("malformed pattern (ends with '%%')")
		}
		return classes[pattern[1]], pattern[2:]
	case '[':
		return m.cutBracketed(pattern[1:])
	}
	set.addRange(pattern[0], pattern[0])
	return set, pattern[1:]
}

func (m *matcher) cutBracketed(pattern string) (set byteSet, rest string) {
	rest, inverted := strings.CutPrefix(pattern, "^")
	for first := true; first || rest[0] != ']'; first = false {
		switch {
		case len(rest) > 1 && rest[0] == '%':
			set.addSet(classes[rest[1]])
			rest = rest[2:]
		case len(rest) > 2 && rest[1] == '-' && rest[2] != ']':
			set.addRange(rest[0], rest[2])
			rest = rest[3:]
		case rest != "":
			set.addRange(rest[0], rest[0])
			rest = rest[1:]
		}
		if rest == "" {
			m.fail("malformed pattern (missing ']')")
		}
	}
	if inverted {
		set = set.complement()
	}
	return set, rest[1:]
}

func (m *matcher) try(count int) {
	m.tries += count
	m.step(m.tries / triesPerStep)
	m.tries %= triesPerStep
}

const noMatch = -1

// match returns where the items end, if they match from an offset.
func (m *matcher) match(at int, items []item) (end int) {
	for ; len(items) > 0 && at != noMatch; items = items[1:] {
		m.try(1)
		if items[0].repeat != 0 {
			return m.matchRepeated(at, &items[0], items[1:])
		}
		at = m.matchOne(at, &items[0])
	}
	return at
}

func (m *matcher) matchOne(at int, i *item) (end int) {
	rest := m.subject[at:]
	switch i.kind {
	case oneOfSet:
		return endIf(rest != "" && i.set.has(rest[0]), at+1)
	case openCapture, positionCapture:
		m.captures[i.capture].start = at
	case closeCapture:
		m.captures[i.capture].end = at
	case sameAsCapture:
		capture := m.captures[i.capture]
		if capture.position {
			return noMatch
		}
		m.scan(capture.end - capture.start)
		return endIf(strings.HasPrefix(rest, m.subject[capture.start:capture.end]), at+capture.end-capture.start)
	case balanced:
		return m.matchBalanced(at, i.pair)
	case frontier:
		return endIf(!i.set.has(m.byteAt(at-1)) && i.set.has(m.byteAt(at)), at)
	case endOfText:
		return endIf(rest == "", at)
	}
	return at
}

func endIf(matches bool, end int) int {
	if matches {
		return end
	}
	return noMatch
}

// byteAt returns zero beyond either end.
func (m *matcher) byteAt(at int) byte {
	if at < 0 || at >= len(m.subject) {
		return 0
	}
	return m.subject[at]
}

func (m *matcher) matchBalanced(at int, pair string) (end int) {
	if !strings.HasPrefix(m.subject[at:], pair[:1]) {
		return noMatch
	}
	depth := 1
	for at++; at < len(m.subject) && depth > 0; at++ {
		m.try(1)
		switch m.subject[at] {
		case pair[1]:
			depth--
		case pair[0]:
			depth++
		}
	}
	return endIf(depth == 0, at)
}

func (m *matcher) matchRepeated(at int, i *item, following []item) (end int) {
	fits := func(at int) bool {
		m.try(1)
		return at < len(m.subject) && i.set.has(m.subject[at])
	}
	if i.repeat == '-' {
		for end = m.match(at, following); end == noMatch && fits(at); end = m.match(at, following) {
			at++
		}
		return end
	}
	least, most := at, at
	if i.repeat == '+' {
		least++
	}
	for fits(most) && (i.repeat != '?' || most == at) {
		most++
	}
	for end = noMatch; end == noMatch && most >= least; most-- {
		end = m.match(most, following)
	}
	return end
}

// find returns the first match at or after an offset.
func (m *matcher) find(from int) (whole span, found bool) {
	for start := from; start <= len(m.subject); start++ {
		if end := m.match(start, m.items); end != noMatch {
			return span{start: start, end: end}, true
		}
		if m.anchored {
			break
		}
	}
	return span{}, false
}

// captured returns the captures of a match, or the whole of it if the pattern has none.
func (m *matcher) captured(whole span) []lua.LValue {
	spans := m.captures
	if len(spans) == 0 {
		spans = []span{whole}
	}
	m.step(1 + len(spans))
	values := make([]lua.LValue, len(spans))
	for index, capture := range spans {
		if capture.position {
			values[index] = lua.LNumber(capture.start + 1)
		} else {
			values[index] = lua.LString(m.subject[capture.start:capture.end])
		}
	}
	return values
}
