package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/call"
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/timeline"
	"github.com/quayside/tidemark/internal/storage/table"
)

var errRationed = command.Errorf(command.Overloaded, "this node has too many requests for large keys waiting; retry later, or send fewer at once")

// IsRationed reports whether another node has given a call back because it waited for a ration there.
func IsRationed(reason *command.Error) bool { return *reason == *errRationed }

// Requests that cost less than these are quick or middling. Each size has a
// ration of its own, so that a flood of one holds up none of the others.
const (
	quickCost    = 250 * time.Microsecond // more than any read of a packed record
	middlingCost = 4 * time.Millisecond
)

const (
	mostCredit = 10 * time.Millisecond
	// mostDebt is soon enough repaid that a client who sends one request at a time is not refused.
	mostDebt = 200 * time.Millisecond
	// mostOwed stops all users at once, or many together could hold up the core for as many times longer.
	// One who is as deep in debt as can be still leaves another their credit.
	mostOwed = 2*mostCredit + mostDebt
	// Past either of these, a user's calls that would wait for a ration are OVERLOADED. They leave the node room for others.
	// The next user may have half as many, and all together twice.
	mostWaiting, mostWaitingBytes = 1024, 32 << 20
	// A forwarded call is given back before its sender takes it for lost, and sends it again.
	forwardedPatience = 200 * time.Millisecond
)

// ration is a part of the core's time, for requests whose cost is not negligible. The users who owe it anything are repaid equally.
type ration struct {
	accounts []*account
	tally    // of them all
}

// account is one user's. A request may start while they owe no more than mostCredit, and their next waits until that is so again.
// It is dropped once they owe nothing and no call waits.
type account struct {
	user  string
	calls call.Waitlist
	tally
}

type tally struct {
	owed                  time.Duration
	waiting, waitingBytes int
}

// Rations is all of a node's.
type Rations [3]ration

// Repay adds to each ration, and starts the calls that it then affords. It is for each tick that
// the node runs. Ticks are missed while the core is busy, so costs that were too low correct themselves.
func (r *Rations) Repay(allowance, now time.Duration) {
	for index := range r {
		r[index].repay(allowance, now)
	}
}

// repay begins with those who owe least. What they do not need goes to the rest, and their calls start first.
func (r *ration) repay(allowance, now time.Duration) {
	slices.SortStableFunc(r.accounts, func(a, b *account) int { return cmp.Compare(a.owed, b.owed) })
	for index, next := range r.accounts {
		repaid := min(next.owed, allowance/time.Duration(len(r.accounts)-index))
		next.owed, r.owed, allowance = next.owed-repaid, r.owed-repaid, allowance-repaid
	}
	for _, next := range r.accounts {
		next.calls.Poll(now)
	}
	r.accounts = slices.DeleteFunc(r.accounts, func(settled *account) bool { return settled.tally == tally{} })
}

// Owing reports whether any call would be put off, or has been.
func (r *Rations) Owing() bool {
	return slices.ContainsFunc(r[:], func(one ration) bool { return one.owed > mostCredit || one.waiting > 0 })
}

// Waiting returns the number and size of the calls that have been put off.
func (r *Rations) Waiting() (count, size int) {
	for index := range r {
		count, size = count+r[index].waiting, size+r[index].waitingBytes
	}
	return count, size
}

// share is what one user may have of a ration. The zero share is for negligible costs, and affords everything.
type share struct {
	ration *ration
	user   string
}

// of returns the share that pays for a request of some cost.
func (r *Rations) of(request *command.Request, cost time.Duration) share {
	switch {
	case cost < evaluate.Negligible:
		return share{}
	case cost < quickCost:
		return share{&r[0], request.User}
	case cost < middlingCost:
		return share{&r[1], request.User}
	}
	return share{&r[2], request.User}
}

func (s share) account() *account {
	for _, open := range s.ration.accounts {
		if open.user == s.user {
			return open
		}
	}
	opened := &account{user: s.user}
	s.ration.accounts = append(s.ration.accounts, opened)
	return opened
}

func (s share) affords() bool {
	return s.ration == nil || s.ration.affords(s.account())
}

func (r *ration) affords(own *account) bool { return own.owed <= mostCredit && r.owed <= mostOwed }

// spend returns how much of the cost has become a debt.
func (s share) spend(cost time.Duration) (paid time.Duration) {
	if s.ration != nil {
		own := s.account()
		paid = min(cost, mostCredit+mostDebt-own.owed)
		own.owed, s.ration.owed = own.owed+paid, s.ration.owed+paid
	}
	return paid
}

// refund takes back some of what spend returned, unless that has been repaid already.
func (s share) refund(paid time.Duration) {
	own := s.account()
	paid = min(paid, own.owed)
	own.owed, s.ration.owed = own.owed-paid, s.ration.owed-paid
}

func (t *tally) noteWaiting(count, size int) {
	t.waiting, t.waitingBytes = t.waiting+count, t.waitingBytes+size
}

// lastStart returns when a call that has waited should be refused rather than started.
func (c *Call) lastStart() time.Duration { return c.Deadline - min(c.Timeout/2, time.Second) }

// putOff reports whether a call must wait for a ration. It is then served again from the start, or
// refused while it still has time left: a write that started later might end in doubt.
func (r *Replica) putOff(c *Call, share share) bool {
	if share.affords() {
		return false
	}
	now := r.Clock.Elapsed()
	all, own, size := share.ration, share.account(), c.Size()
	if now >= c.lastStart() || own.waiting+all.waiting >= 2*mostWaiting || own.waitingBytes+all.waitingBytes >= 2*mostWaitingBytes {
		r.Counters["requests shed"]++
		c.Fail(errRationed)
		return true
	}
	r.Counters["costly requests put off"]++
	r.enter(c, timeline.Ration)
	c.PutOff = true
	own.noteWaiting(1, size)
	all.noteWaiting(1, size)
	givenBack := func() bool { return r.closed || c.Forwarded && r.Clock.Since(now) > forwardedPatience }
	// The wait ends before the deadline, so never in the waitlist's own failure.
	own.calls.Park(&c.Call, func() *command.Error {
		if all.affords(own) || r.Clock.Elapsed() >= c.lastStart() || givenBack() {
			return nil
		}
		return errRationed
	}, func() {
		own.noteWaiting(-1, -size)
		all.noteWaiting(-1, -size)
		if givenBack() || !r.Serve(c) {
			c.Reroute(c, errRationed)
		}
	})
	return true
}

// mayLoad runs use, which asks for a key. Unless that is cached or known to be light, the core must read it from the disk before
// anyone knows its size. So the call waits as if it had the largest value, and pays for what it did have.
func (r *Replica) mayLoad(c *Call, loadsLittle bool, use func()) {
	share := r.Rations.of(c.Request, evaluate.LoadCost(command.MaxValueBytes))
	if !loadsLittle && r.putOff(c, share) {
		return
	}
	before := r.Cache.Loaded()
	use()
	if cost := evaluate.LoadCost(r.Cache.Loaded() - before); cost >= evaluate.Negligible {
		share.spend(cost)
	}
}

// restBefore returns a test of whether a step of so much effort may begin. A strong write to a wide key takes three long
// events, to agree, to compare and to publish. With a rest between them, no small request waits for more than one.
func (r *Replica) restBefore(effort int) (rested func() bool) {
	const rest = 25 * time.Millisecond
	if effort < table.EntryEffort/2 {
		return func() bool { return true }
	}
	// The clock stands still during the present event, so the rest begins at its next reading.
	askedAt := r.Clock.Elapsed()
	beganAt := askedAt
	return func() bool {
		if beganAt == askedAt {
			beganAt = r.Clock.Elapsed()
		}
		return r.Clock.Since(beganAt) >= rest
	}
}
