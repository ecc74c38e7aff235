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
func awaitDisk(await func(*call.Call, call.Obstacle, func()), c *Call, obstacle call.Obstacle, next func()) {
	await(&c.Call, func() *command.Error {
		if c.LateAnswer != nil {
			return nil
		}
		return obstacle()
	}, func() {
		if c.LateAnswer != nil {
			c.Done(*c.LateAnswer)
		} else {
			next()
		}
	})
}

// readLarge serves a read of a record that avoids the disk. It asks the ration once, before it spends anything.
// The first try alone can use up a user's credit, so a read that asked again would wait for its own debt, and start again for ever.
func (r *Replica) readLarge(c *Call, record *table.Record) {
	share := r.Rations.of(c.Request, evaluate.ReadCost(record, &c.Command))
	if r.putOff(c, share) {
		return
	}
	reply := r.replyTo(&c.Command, record)
	if !record.Missed() {
		share.spend(evaluate.ReplyCost(record, &c.Command, reply))
		finishRead(c, r.answer(c.Request, reply, record.Vector()))
		return
	}
	share.spend(evaluate.MissCost(record, &c.Command, reply))
	obstacle := ErrSlowDisk
	started := record.FetchMissed(r.State, c.fetchRounds, func() {
		obstacle = nil
		r.fetches++
	})
	if !started { // the cache has no room for the rows, so the core reads them itself
		finishRead(c, r.answerOn(share, c.Request, r.regional.Record(c.Key)))
		return
	}
	c.fetchRounds++
	r.Counters["reads from disk"]++
	r.enter(c, timeline.Disk)
	awaitDisk(r.waitlist.Park, c, func() *command.Error { return obstacle }, func() { r.readFetched(c) })
}
