package replica

import (
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/timeline"
)

var errAwaitingBulk = command.Errorf(command.Overloaded, "this large key is still being sent to the other regions; retry shortly")

// A small strong request may hold a copy of a large key, which the limit on requests knows nothing of.
const (
	lightBytes       = 4 << 10
	mostCarriedBytes = 128 << 20
)

// cannotCarry reports whether the node has no room for so much more, and has refused the call.
func (r *Replica) cannotCarry(c *Call, bytes int) bool {
	full := bytes > lightBytes && r.carried.Load() > mostCarriedBytes
	if full {
		r.Counters["requests shed"]++
		c.Fail(errCarryingTooMuch)
	}
	return full
}

// carry counts memory against the node until the call is answered.
func (r *Replica) carry(c *Call, bytes int) {
	if bytes > lightBytes {
		done := c.Done
		r.carried.Add(int64(bytes))
		c.Done = func(response command.Response) {
			r.carried.Add(-int64(bytes))
			done(response)
		}
	}
}

// Only one call at a time offers more than bulkBytes of a key. The rest would send the same again,
// to nine machines, and find nothing left to send if they wait. No single value is so large.
const (
	bulkBytes          = 2 * command.MaxValueBytes
	bulkBytesPerSecond = 8 << 20 // the least that an attempt allows for
)

func (r *Replica) carryBulk(c *Call) {
	key, done := string(c.Key), c.Done
	r.bulkCarriers[key] = c
	c.Done = func(response command.Response) {
		delete(r.bulkCarriers, key)
		done(response)
	}
}

func (r *Replica) waitsForBulk(c *Call) bool {
	obstacle := func() *command.Error {
		if carrier := r.bulkCarriers[string(c.Key)]; carrier != nil && carrier != c {
			return errAwaitingBulk
		}
		return nil
	}
	waits := obstacle() != nil
	if waits {
		r.enter(c, timeline.Ration)
		r.when(c, func() { r.offer(c) }, obstacle)
	}
	return waits
}
