package consensus

import (
	"slices"
	"time"
)

// writeQueue runs actions once the log writes started before them are durable.
type writeQueue struct{ waiting []queuedWrite }

type queuedWrite struct {
	startedAt time.Duration
	actions   []func()
}

func (q *writeQueue) backedUp(now time.Duration) bool {
	return len(q.waiting) > mostQueuedWrites || len(q.waiting) > 0 && now-q.waiting[0].startedAt > longestWrite
}

// start notes a write, and returns what to call when it is durable.
func (q *writeQueue) start(now time.Duration) func() {
	q.waiting = append(q.waiting, queuedWrite{startedAt: now})
	return q.finish
}

func (q *writeQueue) finish() {
	actions := q.waiting[0].actions
	q.waiting = slices.Delete(q.waiting, 0, 1)
	for _, action := range actions {
		action()
	}
}

func (q *writeQueue) after(action func()) {
	if last := len(q.waiting) - 1; last < 0 {
		action()
	} else if len(q.waiting[last].actions) < mostQueuedWrites { // past that, they are repeats of one acknowledgement
		q.waiting[last].actions = append(q.waiting[last].actions, action)
	}
}
