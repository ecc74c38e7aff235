// Package invariant stops the process when one of the numbered invariants in docs/safety.md is broken.
package invariant

import "fmt"

// Check panics unless an invariant holds. Problem says what has happened if it does not.
// It is inlined, so with a constant problem it costs only its condition.
//
// Every replica applies the same log, also after a restart. So a check that can fail in a legal history stops a shard
// for good. Check only what this program's own code guarantees, and refuse bad input from a client or a peer instead.
func Check(number int, holds bool, problem string) {
	if !holds {
		fail(number, problem)
	}
}

// fail is kept out of line, so that a check adds little to the function that makes it.
//
//go:noinline
func fail(number int, problem string) {
	panic(fmt.Sprintf("invariant %d of docs/safety.md is broken: %s", number, problem))
}
