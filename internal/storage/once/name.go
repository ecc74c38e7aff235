package once

import "github.com/quayside/tidemark/internal/model/command"

// The first byte of a name. None begins with zero.
const (
	plainWrite byte = iota + 1
	revealingWrite
)

// AppendName appends the name under which a write's reply is remembered. A write with no id has none.
//
// A repeat gets the first reply, and commands are not compared. So if an id had one name, a user who may only write could
// read a count by sending a DEL with an increment's id. Instead, writes whose replies tell of a value have names of their
// own, which only a user who may read can reach. The name must depend on nothing but the command: rights may change
// between two attempts, and the second would then be taken for a new write.
func AppendName(name, id []byte, operation command.Operation) []byte {
	if len(id) == 0 {
		return name
	}
	kind := plainWrite
	if operation.Reveals() {
		kind = revealingWrite
	}
	return append(append(name, kind), id...)
}
