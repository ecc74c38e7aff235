package regional

import "sync/atomic"

// Tickets numbers a node's confirmations in the order in which they begin.
type Tickets struct{ begun atomic.Uint64 }

// Next returns the least number that a confirmation can have which has yet to begin. Any goroutine may call it.
func (t *Tickets) Next() uint64 { return t.begun.Load() + 1 }

// Begin returns the number of a confirmation that is about to begin.
func (t *Tickets) Begin() uint64 { return t.begun.Add(1) }
