package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/invariant"
	"github.com/quayside/tidemark/internal/model/timeline"
	"github.com/quayside/tidemark/internal/storage/table"
)

// publication is one write to the regional log, shared by the calls on a key that were ready together.
type publication struct {
	regional.Publication
	outcomes []outcome
}

// outcome is a strong call that has its reply, and whose key has since been compared with the region's copy.
type outcome struct {
	call    *Call
	reply   []byte
	basis   regional.Basis
	foundIn era
	// bundle is nil if the key was compared by itself.
	bundle *bundle
}

// publish answers a call once the region shows all that the key's agreed state
// now holds. Its token then names only what is in this region, so a cut cannot
// leave the client waiting.
func (r *Replica) publish(c *Call, reply []byte) {
	if len(c.otherKeys) > 0 {
		r.publishEach(c, reply)
		return
	}
	// A replica that has lost its seat will never serve again, but a repeat elsewhere publishes too.
	// It may lose that in the strong log long before the other, which waits beside a vacant slot.
	abandoned := func() bool {
		return (!r.Serving() || !r.strongLog.CaughtUp()) && r.regionalLog.Leaving() && c.Reroute != nil
	}
	await := r.waitlist.Await
	theirHead, ourHead := r.agreed.Table().Known(c.Key), r.regional.Table().Known(c.Key)
	if costlyToCompare(theirHead, ourHead) || r.needsBundle(c) {
		await = r.waitlist.Park // until the entry's other commands have been applied, so that one comparison serves them all
		r.fetches++             // and no longer
	}
	large := !theirHead.Small() || !ourHead.Small()
	rested := r.restBefore(theirHead.EffortToCompare(ourHead))
	r.enter(c, timeline.RegionalLog)
	await(&c.Call, func() *command.Error {
		if abandoned() {
			return nil
		}
		if !rested() {
			return errRationed
		}
		// A recovery's proposer applies entries that may yet be dropped. A client's call also needs a state that has its outcome.
		if !r.strongLog.CaughtUp() && (c.Reroute != nil || !r.maySweepAlone()) {
			return errNoStrongQuorum
		}
		if r.unvetted() { // the agreed state may have the repeat of a write that is in the table
			return errUnvetted
		}
		if r.bundler.committing > 0 && !c.expectsEcho && r.needsBundle(c) {
			return errNoRegionalQuorum
		}
		return r.notServing()
	}, func() {
		if abandoned() {
			retry(c, consensus.Dropped, errRepairing)
			return
		}
		if r.needsBundle(c) {
			r.publishBundle(c, reply)
			return
		}
		if large && r.awaitsCopies(c, reply) {
			return
		}
		ours, theirs := r.regional.Record(c.Key), r.agreed.Record(c.Key)
		lacking := regional.Publication{Basis: r.basis(r.agreedPast(c.Key, theirs))}
		lacking.Delta = cell.Delta{Key: c.Key, Parts: r.compare(c.Key, theirs, ours)}
		if r.regional.MayBringOrphans(lacking.Delta) {
			lacking.Receipts = r.agreed.Receipts(r.State, c.Key)
		}
		result, shown := outcome{call: c, reply: reply, basis: lacking.Basis, foundIn: r.era()}, ours.Vector()
		r.whenPublishable(result, []cell.Delta{lacking.Delta}, table.EffortToMerge(lacking.Delta.Parts), func() {
			switch {
			case len(lacking.Delta.Parts) == 0:
				r.conclude(result, shown)
			case c.expectsEcho:
				r.awaitEcho(result, &awaitedEcho{lacking: []cell.Delta{lacking.Delta}})
			default:
				r.enter(c, timeline.RegionalLog)
				r.share(lacking, result)
			}
		})
	})
}

func (r *Replica) basis(agreedVector hlc.Vector) regional.Basis {
	return regional.Basis{
		Vector: agreedVector, Settled: r.regional.Settled(), StrongClock: r.agreed.Clock(), WrittenOff: r.agreed.WrittenOff()[r.region],
	}
}

// whenPublishable runs next once the region has all that an outcome depends on. Effort is what it would take to merge what it lacks.
func (r *Replica) whenPublishable(result outcome, lacking []cell.Delta, effort int, next func()) {
	c, past, rested := result.call, result.basis.Vector, r.restBefore(effort)
	held := r.listener.holdsPublication(lacking)
	r.enter(c, timeline.OtherRegions)
	r.waitlist.Await(&c.Call, func() *command.Error {
		// The sweep is no client, and is not worth passing a stopped shard for.
		included := r.Frontier.Includes(past) || (c.Level == command.Strong && r.Frontier.Await(past))
		if !included || !r.Received(past) {
			return errDraining
		}
		if held && r.listener.starting() {
			return errUnheard
		}
		if !rested() {
			return errRationed
		}
		return nil
	}, next)
}

// fewElements is as many as each of a burst of calls may go through by itself, and lightBytes as much. A call
// is rationed by the size of its key when it starts, and by its end others may have filled either copy of that.
const fewElements = 64

// costlyToCompare goes by the heads alone. To find what one copy lacks takes a walk through both, and a copy of what is found.
func costlyToCompare(theirs, ours *table.Record) bool {
	if value := theirs.Cell(""); value.Size() > lightBytes && !ours.Cell("").Includes(value) {
		return true
	}
	large := func(r *table.Record) bool {
		return r.Elements() > fewElements || r.LiveBytes()+r.DeadBytes() > lightBytes
	}
	return !theirs.SameElements(ours) && (large(theirs) || large(ours))
}

// compare returns the cells of the agreed state that the region lacks. They are shared, and must not be changed.
func (r *Replica) compare(key []byte, theirs, ours *table.Record) []cell.Part {
	if !r.polling || !costlyToCompare(theirs, ours) {
		return r.toPublish(theirs, ours)
	}
	parts, compared := r.comparisons[string(key)]
	if !compared {
		parts = r.toPublish(theirs, ours)
		r.comparisons[string(key)] = parts
	}
	return parts
}

// poll resumes the calls that wait. Neither log applies anything meanwhile, so comparisons stay true.
func (r *Replica) poll() {
	r.polling = true
	r.waitlist.Review(r.Clock.Elapsed())
	r.polling = false
	clear(r.comparisons)
	r.bundler.found = nil
}

func (r *Replica) notServing() *command.Error {
	if !r.Serving() {
		return errRepairing
	}
	return nil
}

// conclude answers a call, once the region shows within some past whatever the comparison found lacking.
// It alone chooses a strong reply's vector, which must cover the whole of every transaction that the reply can show.
//
// It may end what needsBundle says in the middle of a poll. The rest of that poll's calls then find that they lack nothing.
func (r *Replica) conclude(result outcome, shown hlc.Vector) {
	c, past := result.call, result.basis.Vector.Join(shown)
	if b := result.bundle; b != nil && !b.noted && b.foundIn == r.era() {
		b.noted = true
		b.group.NoteShown(past)
	}
	if r.agreed.Ties().Has(c.Key) {
		if r.ties().BindsThrough(c.Key, result.basis.StrongClock) {
			invariant.Check(57, result.foundIn != r.era(), "a strong reply would show a transaction that its region may show in part")
			r.publish(c, result.reply) // the notes have been forgotten
			return
		}
		past = past.Join(r.ties().ShownIn(c.Key))
	}
	response := r.answer(c.Request, result.reply, past)
	response.TrueAt = c.trueAt
	c.Done(response)
}

// share adds a call to this flush's publication for its key. The latest comparison includes all earlier ones.
func (r *Replica) share(lacking regional.Publication, result outcome) {
	const mostSearched = 16 // a hot key is among the last few
	recent := r.publications[max(0, len(r.publications)-mostSearched):]
	index := slices.IndexFunc(recent, func(open *publication) bool { return bytes.Equal(open.Delta.Key, lacking.Delta.Key) })
	if index < 0 {
		r.publications = append(r.publications, &publication{lacking, []outcome{result}})
		return
	}
	open := recent[index]
	if open.outcomes = append(open.outcomes, result); lacking.StrongClock > open.StrongClock {
		open.Publication = lacking
	}
}

func (r *Replica) submitPublications() {
	for _, open := range r.publications {
		r.Counters["publications"]++
		r.submitPublication(open.Encode(), open.outcomes, nil)
	}
	clear(r.publications)
	r.publications = r.publications[:0]
}

// submitPublication answers some calls once a publication or a bundle is applied. It first calls ended, unless that is nil.
func (r *Replica) submitPublication(encoded []byte, outcomes []outcome, ended func()) {
	const patience = 10 * regionalHeartbeat
	deadline := r.Clock.Elapsed() + patience + r.regionalLog.Slowness() + consensus.TimeToCarry(len(encoded))
	for _, result := range outcomes {
		deadline = min(deadline, result.call.Deadline)
	}
	r.regionalLog.Submit(encoded, deadline, func(proposed consensus.ProposalResult) { r.published(outcomes, proposed, ended) })
}

func (r *Replica) published(outcomes []outcome, proposed consensus.ProposalResult, ended func()) {
	applied := r.regional.Outcome()
	succeeded := proposed == consensus.Applied && !applied.Refused
	if ended != nil {
		ended()
	}
	for _, result := range outcomes {
		if succeeded {
			r.conclude(result, applied.Vector)
			continue
		}
		// Publishing is idempotent, and a later state includes this outcome.
		retryAt := r.Clock.Elapsed() + time.Millisecond
		r.waitlist.Park(&result.call.Call, func() *command.Error {
			if now := r.Clock.Elapsed(); now < retryAt || now >= result.call.Deadline {
				return errNoRegionalQuorum
			}
			return nil
		}, func() { r.publish(result.call, result.reply) })
	}
}
