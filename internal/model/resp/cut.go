package resp

import (
	"bytes"
	"strconv"
)

// CutHeader reads the length that opens a well-formed array or bulk string.
func CutHeader(reply []byte) (length int, rest []byte) {
	header, rest, _ := bytes.Cut(reply[1:], []byte("\r\n"))
	length, _ = strconv.Atoi(string(header))
	return length, rest
}

// CutValue parts the first of some well-formed RESP2 values from the rest.
func CutValue(values []byte) (first, rest []byte) {
	rest = values
	for awaited := 1; awaited > 0; awaited-- {
		kind := rest[0]
		var length int
		length, rest = CutHeader(rest)
		if kind == '*' && length > 0 {
			awaited += length
		} else if kind == '$' && length >= 0 {
			rest = rest[length+len("\r\n"):]
		}
	}
	return values[:len(values)-len(rest)], rest
}
