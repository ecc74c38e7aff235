package server

import (
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
)

// Bare commands take turns, so this file says how much of its time one has left when its turn comes.
//
// A strong command takes a round trip between regions, and callers who share a connection can send them faster than that.
// So its time runs from its arrival, and it is refused if half has gone. Only the commands of its own burst cost it
// nothing, since whoever sends a batch means to wait for all of it. See journal/bare-strong-commands.md.
//
// A weaker command is quick unless something is wrong, so only others' waits in vain count against it.

// burstTime is how long a client may take to send one batch, beside the time in which the node reads nothing.
const burstTime = 100 * time.Millisecond

var errQueued = command.Errorf(command.Overloaded,
	"not run, because it waited for over a second behind earlier commands on its connection, which runs strong writes one slot at a time; "+
		"retry, give their keys one {tag}, use more connections, or put STRONG and a token before it")

// burst is the input that a connection has read at about one time.
type burst struct {
	number  uint64
	beganAt time.Duration // on the server's clock
}

// note takes a read. HeldUp says that the node has made the client wait since the one before.
// Idle says that every earlier bare command has been answered, so none of them dates the batch that may now begin.
func (b *burst) note(now time.Duration, heldUp, idle bool) {
	switch {
	case heldUp, idle:
		b.beganAt = now
	case now-b.beganAt > burstTime:
		*b = burst{number: b.number + 1, beganAt: now}
	}
}

// turns is what a session knows of the waits of its held calls. Its times are on the server's clock.
type turns struct {
	// startedAt is when the latest held call had its turn, and burst began when the first of that call's did.
	startedAt time.Duration
	burst     burst
	// vainAt is when a call last failed after a long wait. The failures say which other calls would get the same.
	vainAt   time.Duration
	failures map[waitFor]vainWait
}

// waitFor is what a call has waited for: the session's token, or else one of a shard's logs.
type waitFor struct {
	token, strong bool
	shard         topology.ShardID
}

type vainWait struct {
	refusal *command.Error
	endedAt time.Duration
}

func (c *call) logAwaited() waitFor {
	return waitFor{strong: c.request.Level == command.Strong, shard: c.pipeline.server.config.Map().ShardOf(c.firstKey())}
}

func (c *call) firstKey() []byte {
	if c.request.Several {
		return c.request.Arguments[0]
	}
	return c.request.Key
}

// noteOutcome notes whether a bare call has waited in vain. The mutex is held.
func (t *turns) noteOutcome(c *call) {
	refusal := c.response.Error
	if refusal == nil {
		return
	}
	awaited := waitFor{token: true}
	switch refusal.Class {
	case command.Behind:
	case command.NoQuorum, command.Overloaded:
		awaited = c.logAwaited()
	case command.Unknown:
		awaited = c.logAwaited()
		refusal = errBehindDoubt
	default:
		return
	}
	now := time.Since(c.pipeline.server.started)
	if now-max(c.readAt, t.startedAt) <= c.request.Timeout/2 {
		return
	}
	if t.failures == nil {
		t.failures = map[waitFor]vainWait{}
	}
	t.vainAt = now
	t.failures[awaited] = vainWait{refusal, now}
}

var errBehindDoubt = command.Errorf(command.NoQuorum, "not run, because its time ran out behind a write to the same shard that got no answer; retry")

// forgetToken is for when the session's token is replaced. How long the old one has waited says nothing of the new.
func (t *turns) forgetToken() { delete(t.failures, waitFor{token: true}) }

// noteUnheld takes a call that starts as it arrives.
func (t *turns) noteUnheld(c *call) {
	if c.burst != t.burst.number {
		t.burst = burst{number: c.burst, beganAt: c.readAt}
	}
}

// timeTurn cuts a held call's timeout to what is left of it, or returns a refusal if that is too little. The mutex is held.
func (t *turns) timeTurn(c *call, now time.Duration) *command.Error {
	t.startedAt = now
	if c.burst != t.burst.number {
		t.burst = burst{number: c.burst, beganAt: now}
	}
	whole, grace := c.request.Timeout, shortGrace
	left := whole
	if c.request.Level == command.Strong {
		grace = 2 * shortGrace
		left -= max(t.burst.beganAt-c.readAt, 0)
	}
	if t.vainAt > c.readAt {
		if refusal := t.sameFailure(c); refusal != nil {
			return refusal
		}
		// Some other shard may be at fault, so the call gets the time that it needs if all is well.
		left = min(left, max(whole-(t.vainAt-c.readAt), grace))
	} else if left < whole/2 {
		return errQueued
	}
	c.request.Timeout = max(left, grace)
	return nil
}

// sameFailure returns the refusal of a call that has used up this one's time on a wait which this one would repeat.
func (t *turns) sameFailure(c *call) *command.Error {
	for _, awaited := range [...]waitFor{{token: true}, c.logAwaited()} {
		failure := t.failures[awaited]
		applies := !awaited.token || c.request.NeedsPast()
		if applies && failure.refusal != nil && c.request.Timeout-(failure.endedAt-c.readAt) < shortGrace {
			return failure.refusal
		}
	}
	return nil
}
