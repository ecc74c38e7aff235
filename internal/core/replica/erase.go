package replica

import (
	"time"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// Eraser sees to it that no live row of a replica's, in either store, has a value that was deleted, replaced or expired
// before it began. What is left of those is garbage once the stores' writes are durable, and purge.Store removes.
//
// It deletes nothing itself. Each place that can hold such a value has its own rule for letting go, and the eraser
// waits for each in turn, in the order in which values pass through them. So it cannot cost a write or a promise.
type Eraser struct {
	*shardLogs
	erasable
	// A snapshot or a copy replaces these, and brings another member's queues with it.
	tables [2]*table.Table
	stages []erasingStage
	// busy means that a stage waits for a callback.
	busy bool

	inquiry     inquiry
	deletions   hlc.Timestamp // a place in their queue
	streams     hlc.Vector
	marks       ReplyMarks
	abroad      repliesAbroad
	generations [replyWaits]uint64 // to be reached
	logs        [2]*consensus.Forgetting
	// searchFrom is the next place in the agreed state, and outdated the keys before it that are still to be merged.
	searchFrom string
	searched   bool
	outdated   [][]byte
}

// erasable is what an eraser needs of the request path.
type erasable interface {
	Serving() bool
	need() status.Need
	Settle(past hlc.Vector, timeout time.Duration, done func(command.Response))
	mergeCopies(key []byte, done func(failure *command.Error))
}

// erasingStage is taken again and again, until its step reports that it is done.
type erasingStage struct {
	waitsFor status.Obstacle
	step     func() (done bool)
}

// NewEraser begins an erasure, which ends any earlier one's. Its Step must be called a few times a second.
// It goes by any of the marks that an earlier try at the same erasure has made, and adds its own.
func NewEraser(r *Replica, marks ReplyMarks) *Eraser {
	e := &Eraser{shardLogs: &r.shardLogs, erasable: r, marks: marks}
	e.tables = e.presentTables()
	e.inquiry = inquiry{shardLogs: &r.shardLogs, ask: r.ask, dueBy: r.Peers.Wall()}
	e.abroad = repliesAbroad{shardLogs: &r.shardLogs, marks: marks}
	r.prober.inquiry, r.prober.abroad = &e.inquiry, &e.abroad
	e.stages = []erasingStage{
		{status.OtherRegions, e.inquiry.learnWrites},
		{status.Expiry, e.inquiry.learnReclaims},
		{status.OtherRegions, e.untilDone(e.settle)},
		{status.Tombstones, e.markDeletions},
		{status.Tombstones, e.deletionsCollected},
		{status.Members, e.untilDone(e.passStrongLog)},
		// A queue's row holds many records, and goes only with the last. A checkpoint ends the rows that are being filled.
		{status.Checkpoint, e.untilDone(e.save(r.regionalLog))},
		{status.Checkpoint, e.untilDone(e.save(r.strongLog))},
		{status.Replies, e.markQueues},
		{status.StrongCopies, e.mergeOutdated},
		{status.Backlogs, e.streamsTrimmed},
		{status.Replies, e.forgottenEverywhere},
		{status.Members, e.untilDone(e.passStrongLog)},
		{status.Replies, func() bool { return e.markReplies(copiedReplies) }},
		{status.Replies, func() bool { return e.forgotten(agreedReplies) && e.forgotten(copiedReplies) }},
		{status.Members, e.markLogs},
		{status.Members, e.logsForgotten},
	}
	return e
}

func (e *Eraser) presentTables() [2]*table.Table {
	return [...]*table.Table{e.regional.Table(), e.agreed.Table()}
}

// Disturbed reports whether the replica's rows have been replaced, or are being, so that a new eraser must begin.
func (e *Eraser) Disturbed() bool {
	return e.presentTables() != e.tables || !e.Serving() || e.need() != "" || e.regional.Copying() || !e.strongLog.CaughtUp()
}

// Step goes as far as it can, and says what it then waits for. That is empty once it is done.
func (e *Eraser) Step() status.Obstacle {
	for ; len(e.stages) > 0; e.stages = e.stages[1:] {
		if e.busy || !e.stages[0].step() {
			e.Peers.Work()
			return e.stages[0].waitsFor
		}
	}
	return ""
}

// Searching reports whether the next step reads a table, which only one of a lane's erasers should do at a time.
func (e *Eraser) Searching() bool {
	return len(e.stages) > 0 && e.stages[0].waitsFor == status.StrongCopies
}

// untilDone makes a step of work that reports later whether it has succeeded.
func (e *Eraser) untilDone(start func(ended func(ok bool))) (step func() bool) {
	done := false
	return func() bool {
		if !done {
			e.busy = true
			start(func(ok bool) { e.busy, done = false, ok })
		}
		return done
	}
}

func (e *Eraser) settle(ended func(ok bool)) {
	e.Frontier.Await(e.inquiry.past)
	e.Settle(e.inquiry.past, housekeepingPatience, func(response command.Response) {
		ended(response.Error == nil && !e.regional.HoldsSpans())
	})
}

func (e *Eraser) markDeletions() bool {
	_, e.deletions = e.regional.DeletionsRetained()
	return true
}

// deletionsCollected implies that the strong log has dropped what they deleted.
func (e *Eraser) deletionsCollected() bool {
	collected, _ := e.regional.DeletionsRetained()
	return collected >= e.deletions
}

// passStrongLog has this member apply all that the strong log has now, and then an entry that changes no key.
func (e *Eraser) passStrongLog(ended func(ok bool)) {
	e.submitInBackground(erasureWork, e.strongLog, agreed.DropDeleted(0, 0, nil), ended)
}

func (e *Eraser) save(log *consensus.Group) func(ended func(ok bool)) {
	return func(ended func(ok bool)) {
		log.Freeze(func(frozen transfer.Frozen) {
			frozen.View.Close()
			ended(true)
		})
	}
}

func (e *Eraser) markQueues() bool {
	if !e.markReplies(regionalReplies) || !e.markReplies(agreedReplies) {
		return false
	}
	for origin := range hlc.Region(hlc.Regions) {
		e.streams[origin] = e.regional.LastWrite(origin)
	}
	return e.markDeletions()
}

// mergeOutdated is for the values that weaker writes have replaced. The agreed state keeps those until the key's next
// strong request, which may never come. Nor does a deletion reach it, if the key is written again before that is collected.
func (e *Eraser) mergeOutdated() bool {
	switch {
	case len(e.outdated) > 0:
		round := e.outdated[:min(roundKeys, len(e.outdated))]
		e.outdated = e.outdated[len(round):]
		e.busy = true
		awaited := len(round)
		for _, key := range round {
			e.mergeCopies(key, func(failure *command.Error) {
				if failure != nil {
					e.outdated = append(e.outdated, key)
				}
				awaited--
				e.busy = awaited > 0
			})
		}
	case e.searched:
		return true
	default:
		e.busy = true
		ours, theirs, from := e.tables[0].Stored(), e.tables[1].Stored(), e.searchFrom
		var keys [][]byte
		disk.ScanLater(e.State, func() { keys, from = theirs.OutdatedBy(ours, from) }, func() {
			e.busy, e.outdated, e.searchFrom, e.searched = false, keys, from, from == ""
		})
	}
	return false
}

func (e *Eraser) streamsTrimmed() bool {
	return !e.regional.WouldTrim(e.streams) && e.deletionsCollected()
}

// markLogs comes after all else, so the checkpoints that let these entries go also delete the rows that have been waited for.
func (e *Eraser) markLogs() bool {
	e.logs = [...]*consensus.Forgetting{consensus.Forget(e.regionalLog), consensus.Forget(e.strongLog)}
	return true
}

func (e *Eraser) logsForgotten() bool {
	regionalDone, strongDone := e.logs[0].Step(), e.logs[1].Step()
	ended := func(bool) { e.busy = false }
	switch {
	case !regionalDone && !e.logs[0].Known():
		e.busy = true
		e.submitInBackground(erasureWork, e.regionalLog, regional.Cover(0, hlc.Vector{}), ended)
	case !strongDone && !e.logs[1].Known():
		e.busy = true
		e.passStrongLog(ended)
	}
	return regionalDone && strongDone
}
