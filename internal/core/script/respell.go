package script

import (
	"bytes"
	"fmt"
	"strconv"
)

// respell returns a source in which gopher-lua's scanner finds the words that Lua's would, on the same lines. That scanner
// knows no form feed or vertical tab, takes any comment that begins "--[=" for a long one, and lets an escape overflow.
func respell(source []byte) []byte {
	spelt := bytes.Clone(source)
	for at := 0; at < len(spelt); {
		switch rest := spelt[at:]; {
		case rest[0] == '\f', rest[0] == '\v':
			rest[0] = ' '
		case rest[0] == '"', rest[0] == '\'':
			at = endOfQuoted(spelt, at)
		case bytes.HasPrefix(rest, []byte("--")):
			length := longBracketed(rest[2:])
			for ; length == 0 && at < len(spelt) && spelt[at] != '\n' && spelt[at] != '\r'; at++ {
				spelt[at] = ' '
			}
			if length > 0 {
				at += 2 + length
			}
		default:
			at += max(1, longBracketed(rest))
		}
	}
	return spelt
}

// longBracketed returns the length of the long string with which some text begins, or zero if it begins with none.
func longBracketed(text []byte) int {
	if len(text) == 0 || text[0] != '[' {
		return 0
	}
	inside := bytes.TrimLeft(text[1:], "=")
	if len(inside) == 0 || inside[0] != '[' {
		return 0
	}
	_, after, _ := bytes.Cut(inside, fmt.Appendf(nil, "]%s]", text[1:len(text)-len(inside)]))
	return len(text) - len(after)
}

// endOfQuoted returns the place after the string that begins at another.
func endOfQuoted(source []byte, start int) int {
	const escapeDigits = 3
	for at := start + 1; at < len(source); at++ {
		if source[at] == source[start] {
			return at + 1
		}
		if source[at] != '\\' {
			continue
		}
		at++
		if code, _ := strconv.ParseUint(string(source[at:min(at+escapeDigits, len(source))]), 10, 16); code > 0xff {
			panic(refusal(fmt.Sprintf("%s:%d: escape sequence too large", chunkName, 1+bytes.Count(source[:at], []byte("\n")))))
		}
	}
	return len(source)
}
