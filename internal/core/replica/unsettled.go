package replica

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/timeline"
	"github.com/quayside/tidemark/internal/storage/table"
)

// This file keeps every kind of reader from a key that is unsettled (rule 7 in evaluate/expiry.go). A clock only ever
// makes a reader wait, so a wrong one can cost a refusal and no more.

// overdueAfter is how long after its deadline a key is left to the leader's rounds. Then a reader has it marked.
const overdueAfter = 50 * time.Millisecond

// overdueAt returns the time up to which deadlines are overdue for a request that arrived at a monotonic time.
func (r *Replica) overdueAt(arrival time.Duration) hlc.Timestamp {
	return r.Clock.Reading().Apparent().Add(-r.Clock.Since(arrival) - overdueAfter)
}

// shareOverdue lets tryOverdueAt go on from the present time, through a pause too.
func (r *Replica) shareOverdue() { r.overdueAtZero.Store(uint64(r.overdueAt(0))) }

// tryOverdueAt is overdueAt for any goroutine.
func (r *Replica) tryOverdueAt(arrival time.Duration) hlc.Timestamp {
	return hlc.Timestamp(r.overdueAtZero.Load()).Add(arrival)
}

// whenSettled runs next once the region's copy of some keys may be shown to a call.
func (r *Replica) whenSettled(c *Call, keys [][]byte, next func()) {
	if !r.fit() {
		c.needsFitReplica = true
		c.Reroute(c, errUnsettled)
		return
	}
	r.enter(c, timeline.RegionalLog)
	r.Counters["reads that waited for an expiry"]++
	var submitAt time.Duration
	submit := func(encoded []byte, counter string) {
		const pause, patience = 5 * time.Millisecond, 10 * regionalHeartbeat
		submitAt = r.Clock.Elapsed() + patience + r.regionalLog.Slowness()
		r.regionalLog.Submit(encoded, min(submitAt, c.Deadline), func(result consensus.ProposalResult) {
			r.countKeys(result, counter)
			submitAt = r.Clock.Elapsed() + pause
		})
	}
	waits := func(key []byte) bool {
		return r.listener.inBacklog() && r.listener.awaitsBacklog(r.regional.Record(key))
	}
	spared := func(key []byte) bool { return r.listener.hidesReprieve(key, r.regional.Record(key).RemnantsThrough()) }
	r.when(c, next, func() *command.Error {
		overdue := r.overdueAt(c.BeganAt)
		for ; len(keys) > 0; keys = keys[1:] {
			record := r.regional.Record(keys[0])
			maySubmit := r.mayMark() && r.Clock.Elapsed() >= submitAt
			if evaluate.Unmarked(record, overdue) {
				if maySubmit && evaluate.Unmarked(record, r.listener.markTime()) && !waits(keys[0]) {
					submit(regional.Lapse(r.listener.markTime(), slices.DeleteFunc(slices.Clone(keys), waits)...), "keys expired")
				}
				return errUnsettled
			}
			if remnants := record.RemnantsThrough(); remnants != 0 {
				if r.listener.unheard(remnants) == nil && maySubmit && !spared(keys[0]) {
					submit(regional.RetractRemnants(r.listener.heard(), slices.DeleteFunc(slices.Clone(keys), spared)...), "keys swept of an earlier life")
				}
				return errUnsettled
			}
		}
		return nil
	})
}

var errUnsettled = command.Errorf(command.NoQuorum,
	"this key's deadline has passed, and its replicas in the region have yet to record that; retry, or run tidemark status")

// toSettle returns what a strong call must offer, so that the agreed state may be shown to it.
// The region's copy may lack the deadline, and a lone voter could not mark it.
func (r *Replica) toSettle(c *Call, key []byte, ours, theirs *table.Record) (parts []cell.Part) {
	// Either copy's deadline may be one that the other has ended.
	merged := theirs.Cell("").DeadlineAfter(ours.Cell(""))
	through := r.overdueAt(c.BeganAt)
	overdue := merged.Phase == cell.Running && merged.At <= through && merged.At <= r.listener.markTime()
	if overdue {
		through = min(through, r.listener.markTime())
	}
	escaped := merged.Phase == cell.Lapsed && evaluate.Unmarked(theirs, 0)
	if (overdue || escaped) && !r.listener.markAwaitsBacklog(ours, merged) {
		parts = append(parts, cell.Part{Cell: evaluate.MarkOf(theirs.Cell("").MergeLifetime(ours.Cell("")), through)})
	}
	if remnants := theirs.RemnantsThrough(); remnants != 0 && r.listener.unheard(remnants) == nil &&
		!r.listener.hidesReprieve(key, remnants) && theirs.Cell("").Includes(ours.Cell("")) {
		parts = append(parts, evaluate.RetractRemnants(theirs, remnants)...)
	}
	return parts
}
