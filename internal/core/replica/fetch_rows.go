package replica

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/timeline"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A strong request compares the two copies of each of its keys, and most of a large collection is only on disk.
// This file has those rows fetched, so that the lane does not wait for them. If they do not fit in the cache, it still does.

// rowFetches is those that one call, or one bundle, waits for.
type rowFetches struct {
	replica *Replica
	awaited int
}

func (f *rowFetches) start(record *table.Record, round int) {
	if record.FetchMissed(f.replica.State, round, f.end) {
		f.awaited++
	}
}

func (f *rowFetches) end() {
	if f.awaited--; f.awaited == 0 {
		f.replica.fetches++
	}
}

func (f *rowFetches) obstacle() *command.Error {
	if f.awaited > 0 {
		return ErrSlowDisk
	}
	return nil
}

// startCopies fetches both copies of a key, if they are large, and differ or are about to.
func (f *rowFetches) startCopies(key []byte, willDiffer bool) {
	ours, theirs := f.replica.regional.Table(), f.replica.agreed.Table()
	if !willDiffer && ours.Known(key).SameElements(theirs.Known(key)) {
		return
	}
	for _, keys := range [...]*table.Table{ours, theirs} {
		if record := keys.Avoiding(key); record != nil {
			record.MissElements()
			f.start(record, 0)
		}
	}
}

func (r *Replica) isLarge(key []byte) bool {
	return !r.regional.Table().Known(key).Small() || !r.agreed.Table().Known(key).Small()
}

// awaitsRows reports whether a call's offer must wait for rows of its large collections. It is then made again.
func (r *Replica) awaitsRows(c *Call) bool {
	// As in fetch, a call that has waited for a ration keeps its turn.
	if c.PutOff || c.fetchRounds >= table.MostRounds || !r.isLarge(c.Key) && !slices.ContainsFunc(c.otherKeys, r.isLarge) {
		return false
	}
	fetches := &rowFetches{replica: r}
	if c.fetchRounds == 0 { // copies that do not fit together would push each other out
		for _, key := range c.keys() {
			fetches.startCopies(key, c.Operation.Writes())
		}
	}
	if fetches.awaited == 0 {
		for _, keys := range [...]*table.Table{r.agreed.Table(), r.regional.Table()} { // it is priced on both
			r.agreed.Rehearse(keys, &c.Command, func(record *table.Record) { fetches.start(record, c.fetchRounds) })
		}
	}
	if fetches.awaited == 0 {
		return false
	}
	c.fetchRounds++
	r.Counters["reads from disk"]++
	r.enter(c, timeline.Disk)
	awaitDisk(r.waitlist.Await, c, fetches.obstacle, func() { r.offer(c) })
	return true
}

// awaitsCopies is awaitsRows for the comparison that publishes a call's outcome. It waits only once.
func (r *Replica) awaitsCopies(c *Call, reply []byte) bool {
	if c.fetchedCopies {
		return false
	}
	fetches := &rowFetches{replica: r}
	if fetches.startCopies(c.Key, false); fetches.awaited == 0 {
		return false
	}
	c.fetchedCopies = true
	r.enter(c, timeline.Disk)
	r.waitlist.Await(&c.Call, fetches.obstacle, func() { r.publish(c, reply) })
	return true
}
