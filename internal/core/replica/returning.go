package replica

import (
	"time"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// A region that returns from a long cut can serve few strong calls until the backlogs' spans have arrived. Those are refused
// at once, as they were in the cut. To wait would take the lane's time from the heal, and fail all the same.
// This is only advice: a wrong guess costs a refusal.

var errStillCatchingUp = command.Errorf(command.NoQuorum, "this region has been cut off, and is still catching up; retry later, or use a weaker level")

// outlasts reports whether a leap over so much of a backlog is likely to come after a call's time.
func (r *Replica) outlasts(leap time.Duration, c *Call) bool {
	speed := time.Duration(50) // of spans, as a multiple of that at which they were written
	if r.Busy {
		speed = 5
	}
	return leap/speed > c.Timeout && !c.InDoubt
}

// awaitsLeap says which backlog a call would wait for in vain, if any.
func (r *Replica) awaitsLeap(c *Call, barrier agreed.Barrier, agreedVector hlc.Vector) *command.Error {
	switch {
	case r.outlasts(r.Frontier.LeapAbroadFor(barrier.Through), c):
		return errNotExported
	case r.outlasts(r.Frontier.LeapFor(agreedVector), c):
		r.Frontier.Await(agreedVector) // so that a shard which has stopped is passed
		return errDraining
	}
	return nil
}
