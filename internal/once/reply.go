package once

import "bytes"

// revealing is set in the first byte of a kept reply that tells of a value. In RESP that byte is ASCII, so the bit is free.
const revealing = 0x80

var replyWithheld = []byte("-NOPERM this ONCE id was first used on this key by a write whose reply this user may not read; nothing was done\r\n")

// Keep returns a reply in the form in which it is remembered for an id.
func Keep(id, reply []byte, reveals bool) []byte {
	if len(id) == 0 || len(reply) == 0 || !reveals {
		return reply
	}
	return flipped(reply)
}

// Repeat returns the reply to a repeat, given what Keep made of the first. Commands are not compared,
// so a user who is blind to the key could otherwise read a count by sending a DEL with an increment's id.
func Repeat(kept []byte, blind bool) []byte {
	switch {
	case len(kept) == 0 || kept[0]&revealing == 0:
		return kept
	case blind:
		return replyWithheld
	}
	return flipped(kept)
}

func flipped(reply []byte) []byte {
	reply = bytes.Clone(reply)
	reply[0] ^= revealing
	return reply
}
