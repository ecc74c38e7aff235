package replica

import (
	"time"

	"github.com/quayside/tidemark/internal/core/frontier"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/schedule"
)

// inquiry finds a past that includes every write by which a value had gone when an erasure began. Those that destroy an expired
// value are made later, by the one region that keeps the key, and only that region knows when it has made them all.
//
// So it goes in rounds. A region's leader answers one once it shows the past so far, and has nothing left to expire or
// reclaim by the question's times. Its answer is all that it then shows. It needs version.Fifth.
type inquiry struct {
	*shardLogs
	ask func(holder topology.NodeID, asked question)

	dueBy  hlc.Timestamp
	past   hlc.Vector
	rounds int // that have ended
	// inFifth means that it began before version.Sixth.
	inFifth bool

	// These are of the round that is open. Number is random, as a probe's is.
	number   uint64
	askedAt  time.Duration
	answered frontier.Origins
	shown    hlc.Vector
}

const (
	// The first round learns of the writes, and the second of the marks that hide what has expired. The third ends only when all
	// of that has been destroyed, since until then its key stays filed under an earlier time (cell.OwedSince).
	inquiryRounds = 3
	// Before version.Sixth each of a disposal's three steps files the key under a later time, and so needs a round. So do two that
	// may be left of an earlier disposal, and the marks between the two, which can only be allowed for.
	roundsInFifth = 2 + 3 + 2 + 2
	// reaskAfter is how soon an unanswered question is put again. A leader that is not ready says nothing.
	reaskAfter = time.Second
)

func (q *inquiry) learnWrites() bool { return q.reach(1) }

func (q *inquiry) learnReclaims() bool {
	if q.inFifth = q.inFifth || q.Peers.Version() < version.Sixth; q.inFifth {
		return q.reach(roundsInFifth)
	}
	return q.reach(inquiryRounds)
}

func (q *inquiry) reach(rounds int) bool {
	if q.rounds >= rounds {
		return true
	}
	if q.number == 0 {
		q.number = q.Random.Uint64() | 1
	} else if q.Clock.Since(q.askedAt) < reaskAfter {
		return false
	}
	q.askedAt = q.Clock.Elapsed()
	asked := question{number: q.number, past: q.past}
	if q.rounds >= 1 {
		asked.dueBy = q.dueBy
	}
	if q.rounds >= 2 {
		asked.reclaimedBy = max(q.dueBy, q.past.Latest())
	}
	for region := range hlc.Region(hlc.Regions) {
		for _, holder := range q.Cluster.HoldersIn(q.shard, region) {
			if !q.answered.Has(region) {
				q.ask(holder, asked)
			}
		}
	}
	return false
}

// takeAnswer may be called on nil.
func (q *inquiry) takeAnswer(from topology.NodeID, number uint64, shown hlc.Vector) {
	if q == nil || number != q.number || number == 0 {
		return
	}
	q.shown = q.shown.Join(shown)
	q.answered = q.answered.With(q.Cluster.Nodes[from].Region)
	if q.answered == everyRegion {
		q.past, q.number, q.answered = q.shown, 0, 0
		q.rounds++
	}
}

// question is one round's. A time that is zero asks for nothing.
type question struct {
	number             uint64
	past               hlc.Vector
	dueBy, reclaimedBy hlc.Timestamp
}

func (r *Replica) ask(holder topology.NodeID, asked question) {
	if holder == r.Peers.Self() {
		r.answerQuestion(holder, asked)
		return
	}
	r.sendProbing(holder, questionMessage, asked.number, asked.past, func(w *wire.Writer) {
		w.Stamp(asked.dueBy)
		w.Stamp(asked.reclaimedBy)
	})
}

func (r *Replica) answerQuestion(asker topology.NodeID, asked question) {
	if !r.regionalLog.Leads() {
		return
	}
	r.Peers.Work()
	r.reclaimer.awaitedBy = max(r.reclaimer.awaitedBy, asked.reclaimedBy)
	r.Frontier.Await(asked.past)
	r.Settle(asked.past, reaskAfter, func(response command.Response) {
		if response.Error != nil || r.regional.HoldsSpans() {
			return
		}
		deadlines := r.regional.Table().Deadlines()
		own, others := r.emptyBy(deadlines.Own, asked.dueBy), r.emptyBy(deadlines.Others, asked.dueBy)
		switch {
		case !r.emptyBy(deadlines.Lapsed, asked.reclaimedBy) || !own || !others:
		case asker == r.Peers.Self():
			r.prober.inquiry.takeAnswer(asker, asked.number, response.Past.Vector)
		default:
			r.prober.send(asker, questionAnswerMessage, asked.number, response.Past.Vector)
		}
	})
}

func (r *Replica) emptyBy(index *schedule.Index, at hlc.Timestamp) bool {
	index.ReadAhead(r.State)
	return at == 0 || index.Earliest() > at
}
