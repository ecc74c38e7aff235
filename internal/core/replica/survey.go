package replica

import (
	"time"

	"github.com/quayside/tidemark/internal/core/call"
	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// This file is for those who read a whole shard: a backup, a restore and SCAN. It changes no key.

var (
	errNotSettled = command.Errorf(command.Behind, "this region has not yet received all that the others have acknowledged")
	errNotSwept   = command.Errorf(command.Behind, "this region has not yet published every strong write")
	errOutside    = command.Errorf(command.NoQuorum, "the shard is moving, and this node has no vote in it; see tidemark status")
	errNotTrimmed = command.Errorf(command.Behind, "this region has not yet heard from both others that they have all that was written")
)

// Settle answers once this replica shows every write within past, and all that
// its region had acknowledged when Settle was called. No write within past can
// come later. The response's vector includes all that is visible.
func (r *Replica) Settle(past hlc.Vector, timeout time.Duration, done func(command.Response)) {
	c := r.ownCall(timeout, done)
	r.settle(c, past, func() { r.tellVisible(c) })
}

// SettleOrAbstain answers once this replica will never again serve without every write within past, which its region must already show.
// One that is outside its log may stay so for long, as a newcomer does whose move waits, so it promises instead to serve nothing until it
// shows them. The promise need not outlast the replica: any later one catches up with a leader first.
func (r *Replica) SettleOrAbstain(past hlc.Vector, timeout time.Duration, done func(command.Response)) {
	if r.regionalLog.CaughtUp() {
		r.Settle(past, timeout, done)
		return
	}
	r.abstainsUntil = r.abstainsUntil.Join(past)
	r.regional.RevokeView()
	done(command.Response{})
}

func (r *Replica) abstains() bool {
	return r.abstainsUntil != hlc.Vector{} && !r.regional.Passed(r.abstainsUntil)
}

// endAbstention leaves a replica that has kept its promise just like one that has settled.
func (r *Replica) endAbstention() {
	if r.Serving() {
		r.abstainsUntil = hlc.Vector{}
	}
}

// Trimmed is Settle, but also waits until this region's streams have let go of every write within past.
// A region that recovers after that does not serve until it shows them.
func (r *Replica) Trimmed(past hlc.Vector, timeout time.Duration, done func(command.Response)) {
	c := r.ownCall(timeout, done)
	r.settle(c, past, func() {
		r.waitlist.Await(c, func() *command.Error {
			if r.regional.WouldTrim(past) {
				return errNotTrimmed
			}
			return nil
		}, func() { r.tellVisible(c) })
	})
}

// Mark is Settle with no past, after the region has swept the strong log as far
// as it now reaches. Of any two regions' marks, one includes each strong write
// that was acknowledged earlier: the journal drops only what two regions have.
func (r *Replica) Mark(timeout time.Duration, done func(command.Response)) {
	c := r.ownCall(timeout, done)
	if r.Outside() {
		c.Fail(errOutside)
		return
	}
	r.strongLog.Read(c.Deadline, func(ok bool) {
		if !ok {
			c.Fail(errNoStrongQuorum)
			return
		}
		reached := r.agreed.Clock()
		r.waitlist.Await(c, func() (obstacle *command.Error) {
			r.agreed.Journal(r.agreed.SweptBy(r.region), func(oldest hlc.Timestamp, _ []byte) bool {
				if oldest <= reached {
					obstacle = errNotSwept
				}
				return false
			})
			return obstacle
		}, func() { r.settle(c, hlc.Vector{}, func() { r.tellVisible(c) }) })
	})
}

// Freeze calls back, from a later event, with the table as of now or later.
func (r *Replica) Freeze(ready func(*regional.Image)) {
	r.regionalLog.Freeze(func(frozen transfer.Frozen) { ready(r.regional.ImageOf(frozen)) })
}

// OpenTap is as in regional.Machine.
func (r *Replica) OpenTap(mostBytes int) *regional.Tap { return r.regional.OpenTap(mostBytes) }

// CloseTap is as in regional.Machine.
func (r *Replica) CloseTap(tap *regional.Tap) { r.regional.CloseTap(tap) }

func (r *Replica) ownCall(timeout time.Duration, done func(command.Response)) *call.Call {
	return &call.Call{Request: new(command.Request), Deadline: r.Clock.Elapsed() + timeout, Done: done}
}

func (r *Replica) tellVisible(c *call.Call) {
	c.Done(command.Response{Past: command.Past{Vector: r.regional.Visible()}})
}

// settle commits an entry that closes local time and applies the frontier, both
// as far as past. It goes no further than the region knows that there are writes.
func (r *Replica) settle(c *call.Call, past hlc.Vector, next func()) {
	if r.Outside() { // at once, so that the tool asks another
		c.Fail(errOutside)
		return
	}
	r.waitlist.Await(c, func() *command.Error {
		if !r.Frontier.Includes(past) || !r.Received(past) || past[r.region] > max(r.Clock.Now(), r.Frontier.Wanted()) {
			return errNotSettled
		}
		if r.regional.SpansGap(past) || r.regional.HasGap(r.region) {
			return errResweeping
		}
		if r.regional.AmidRedo() {
			return errRedoing
		}
		return r.notServing()
	}, func() {
		r.regionalLog.Submit(regional.Cover(past[r.region], past), c.Deadline, func(result consensus.ProposalResult) {
			switch {
			case result != consensus.Applied:
				c.Fail(errNoRegionalQuorum)
			case r.regional.Revealing() && !r.regional.Passed(past):
				r.settle(c, past, next)
			case !r.Serving() || !r.regional.Passed(past) || r.regional.SpansGap(past):
				c.Fail(errRepairing)
			default:
				next()
			}
		})
	})
}
