package resp

import (
	"bytes"
	"encoding/binary"
	"strconv"
)

// Pack returns a well-formed reply in a form that spends a byte or so on each string, where RESP spends six.
// Each string, and each other line, follows twice its length, plus one if it is a string.
func Pack(reply []byte) (packed []byte) {
	for len(reply) > 0 {
		item := reply[:bytes.IndexByte(reply, '\n')+1]
		reply = reply[len(item):]
		header := 2 * len(item)
		if item[0] == '$' && item[1] != '-' {
			length, _ := strconv.Atoi(string(item[1 : len(item)-2]))
			header, item, reply = 2*length+1, reply[:length], reply[length+2:]
		}
		packed = append(binary.AppendUvarint(packed, uint64(header)), item...)
	}
	return packed
}

// Unpack undoes Pack.
func Unpack(packed []byte) (reply []byte, ok bool) {
	for len(packed) > 0 {
		header, start := binary.Uvarint(packed)
		if start <= 0 || header/2 > uint64(len(packed)-start) {
			return nil, false
		}
		item := packed[start : start+int(header/2)]
		packed = packed[start+len(item):]
		if header%2 == 1 {
			reply = AppendBulk(reply, item)
		} else {
			reply = append(reply, item...)
		}
	}
	return reply, true
}
