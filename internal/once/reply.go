package once

import (
	"bytes"

	"github.com/quayside/tidemark/internal/command"
)

// revealing is set in the first byte of a kept reply that tells of a value. In RESP that byte is ASCII, so the bit is free.
const revealing = 0x80

// Keep returns a reply in the form in which it is remembered for an id.
func Keep(id, reply []byte, reveals bool) []byte {
	if len(id) == 0 || len(reply) == 0 || !reveals {
		return reply
	}
	return flipped(reply)
}

// Memory is one key's ids. Has is true only of an id that is there, and Recall also of one that may have been lost.
type Memory struct {
	Has    func(id []byte) bool
	Recall func(id []byte) (kept []byte, found bool)
}

// Resolve returns the first reply to a write's id, or else the name under which to remember the write's own.
//
// Commands are not compared, so a user who is blind to the key could read a count by sending a DEL with an increment's id.
// But such a user can send no write that reveals, so this is another write, and the id gets a second name for it.
// Any write that does not reveal looks there first: the user's rights may have changed since, or the first name have expired.
func (m Memory) Resolve(id []byte, reveals, blind bool) (name, reply []byte, repeated bool) {
	if len(id) == 0 {
		return nil, nil, false
	}
	second := secondName(id)
	if !reveals && m.Has(second) {
		id = second
	}
	if reply, repeated = m.Recall(id); len(reply) == 0 || reply[0]&revealing == 0 {
		return id, reply, repeated
	} else if !blind {
		return id, flipped(reply), true
	}
	reply, repeated = m.Recall(second)
	return second, reply, repeated
}

// secondName is longer than any id that a client may send, and no two ids share one.
func secondName(id []byte) []byte {
	name := make([]byte, max(len(id), command.MaxOnceBytes)+1)
	name[len(name)-1] = byte(copy(name, id))
	return name
}

func flipped(reply []byte) []byte {
	reply = bytes.Clone(reply)
	reply[0] ^= revealing
	return reply
}
