package replica

import (
	"github.com/quayside/tidemark/internal/core/call"
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/timeline"
	"github.com/quayside/tidemark/internal/storage/table"
)

// Prefetch starts to load the key of a command that will come soon. It only saves time.
func (r *Replica) Prefetch(user string, c *command.Command) {
	if r.Serving() {
		r.regional.Table().Prefetch(r.State, user, c.Key, !c.Operation.Writes())
	}
}

// awaitDisk runs next once a fetch has cleared the obstacle, unless an earlier attempt at another node answers first.
// This attempt has submitted nothing yet, and so can be left.
func awaitDisk(await func(*call.Call, call.Obstacle, func()), c *Call, obstacle **command.Error, next func()) {
	await(&c.Call, func() *command.Error {
		if c.LateAnswer != nil {
			return nil
		}
		return *obstacle
	}, func() {
		if c.LateAnswer != nil {
			c.Done(*c.LateAnswer)
		} else {
			next()
		}
	})
}

// readLarge takes on a read of a record that avoids the disk. It reports false if the core must do the reading.
func (r *Replica) readLarge(c *Call, record *table.Record) bool {
	share := r.Rations.of(c.Request, evaluate.ReadCost(record, &c.Command))
	if r.putOff(c, share) {
		return true
	}
	reply := r.replyTo(&c.Command, record)
	if !record.Missed() {
		share.spend(evaluate.ReplyCost(record, &c.Command, reply))
		c.Done(r.answer(c.Request, reply, record.Vector()))
		return true
	}
	share.spend(evaluate.MissCost(record, &c.Command, reply))
	obstacle := errSlowDisk
	started := record.FetchMissed(r.State, c.fetchRounds, func() {
		obstacle = nil
		r.fetches++
	})
	if started {
		c.fetchRounds++
		r.Counters["reads from disk"]++
		r.enter(c, timeline.Disk)
		awaitDisk(r.waitlist.Park, c, &obstacle, func() { r.readFetched(c) })
	}
	return started
}
