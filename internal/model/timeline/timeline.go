// Package timeline owns the account of where one request's time goes.
//
// It reads no clock, and nothing in the protocol depends on it.
package timeline

import "time"

// Stage is something that a request waits for.
type Stage uint8

// The stages. docs/monitoring.md explains them to operators.
const (
	Queue    Stage = iota // a thread of the node; also all time that no other stage claims
	Pipeline              // earlier requests of its connection
	Ration                // its turn among costly requests
	Token
	Disk
	RegionalLog
	StrongLog
	OtherRegions
	Forwarded
	Retry   // a replica that can take it
	Blocked // a change, as BLOCK asked

	Stages // how many there are
)

var names = [Stages]string{
	Queue: "queue", Pipeline: "pipeline", Ration: "ration", Token: "token", Disk: "disk", RegionalLog: "regional log",
	StrongLog: "strong log", OtherRegions: "other regions", Forwarded: "forwarded", Retry: "retry", Blocked: "blocked",
}

func (s Stage) String() string { return names[s] }

// Timeline belongs to whoever has its request. Its zero value is ready.
// Spent always adds up to the time from First to Last.
type Timeline struct {
	Spent       [Stages]time.Duration
	First, Last time.Duration // on the core's clock
	// ForwardedTo is the node that the request was last sent to, if it has spent any time as Forwarded.
	ForwardedTo int32
	Begun       bool
	stage       Stage
}

// Enter ends the present stage and begins another. It does nothing to a nil timeline.
func (t *Timeline) Enter(stage Stage, now time.Duration) {
	if t == nil {
		return
	}
	if t.Begun {
		t.Spent[t.stage] += now - t.Last
	} else {
		t.Begun = true
		t.First = now
	}
	t.stage = stage
	t.Last = now
}

// Append adds the timeline of a later part of the same request, if that has one.
func (t *Timeline) Append(part *Timeline) {
	if part == nil {
		return
	}
	t.Enter(Queue, part.First)
	for stage, spent := range part.Spent {
		t.Spent[stage] += spent
	}
	t.Last = part.Last
	if part.Spent[Forwarded] > 0 {
		t.ForwardedTo = part.ForwardedTo
	}
}

// Outside returns how much of an interval lies before or after the timeline.
func (t *Timeline) Outside(from, until time.Duration) time.Duration {
	whole := max(until-from, 0)
	if t == nil || !t.Begun {
		return whole
	}
	return whole - max(min(until, t.Last)-max(from, t.First), 0)
}
