// Package resp owns the Redis wire format: it parses commands, appends
// replies, and reads replies back.
//
// No input makes a decoder panic, and none makes it allocate much more than
// the bytes that have actually arrived.
package resp

import "strconv"

// AppendBulk appends a binary-safe string.
func AppendBulk(dst, value []byte) []byte {
	return append(append(appendHeader(dst, '$', int64(len(value))), value...), '\r', '\n')
}

// AppendBulkString is AppendBulk for a Go string.
func AppendBulkString(dst []byte, value string) []byte {
	return append(append(appendHeader(dst, '$', int64(len(value))), value...), '\r', '\n')
}

// AppendInteger appends a number.
func AppendInteger(dst []byte, number int64) []byte { return appendHeader(dst, ':', number) }

// AppendArray opens an array. The caller appends its count elements.
func AppendArray(dst []byte, count int) []byte { return appendHeader(dst, '*', int64(count)) }

// AppendMap opens a RESP3 map. The caller appends its keys and values in turn.
func AppendMap(dst []byte, pairs int) []byte { return appendHeader(dst, '%', int64(pairs)) }

// AppendNil appends RESP2's missing value.
func AppendNil(dst []byte) []byte { return append(dst, "$-1\r\n"...) }

// AppendNull appends RESP3's missing value.
func AppendNull(dst []byte) []byte { return append(dst, "_\r\n"...) }

// AppendSimple appends a status such as OK.
func AppendSimple(dst []byte, text string) []byte {
	return append(appendLine(append(dst, '+'), text), '\r', '\n')
}

// AppendError appends an error whose first word is class.
func AppendError(dst []byte, class, message string) []byte {
	dst = appendLine(append(dst, '-'), class)
	if message != "" {
		dst = appendLine(append(dst, ' '), message)
	}
	return append(dst, '\r', '\n')
}

// AppendCommand appends a command as a client sends it.
func AppendCommand(dst []byte, words ...string) []byte {
	dst = AppendArray(dst, len(words))
	for _, word := range words {
		dst = AppendBulkString(dst, word)
	}
	return dst
}

func appendHeader(dst []byte, kind byte, number int64) []byte {
	// Most are short lengths, and a reply may have dozens.
	switch small := uint64(number); {
	case small < 10:
		return append(dst, kind, '0'+byte(small), '\r', '\n')
	case small < 100:
		return append(dst, kind, '0'+byte(small/10), '0'+byte(small%10), '\r', '\n')
	case small < 1000:
		return append(dst, kind, '0'+byte(small/100), '0'+byte(small/10%10), '0'+byte(small%10), '\r', '\n')
	}
	return append(strconv.AppendInt(append(dst, kind), number, 10), '\r', '\n')
}

// appendLine blanks line breaks, so that text which quotes a client cannot forge a second reply.
func appendLine(dst []byte, text string) []byte {
	for _, b := range []byte(text) {
		if b == '\r' || b == '\n' {
			b = ' '
		}
		dst = append(dst, b)
	}
	return dst
}
