package replica

import (
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/core/ties"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/timeline"
	"github.com/quayside/tidemark/internal/storage/table"
)

// This file publishes tied keys, by rule 1 of package ties.

// bundler is a replica's bundles that have yet to be applied.
type bundler struct {
	// notedIn is the era in which the ties' notes of what the region shows were made.
	notedIn era
	// found has, by key, those of one poll. So all the calls of an entry that are tied to each other share one.
	found map[string]*bundle
	ready []*bundle
	// committing counts those that have been submitted. Another that was found meanwhile would repeat their keys, and on
	// a busy key that slows the commits, which makes for more repeats. So calls wait for them.
	committing int
}

// era changes whenever either copy of the shard may have gone back, or the agreed one has been loaded anew.
type era struct {
	withdrawals, gaps, doubtedIn uint64
	agreed                       *table.Table
}

func (l *shardLogs) era() era {
	gaps, _ := l.regional.Gaps()
	return era{l.regional.Withdrawals(), gaps, l.agreed.DoubtedIn(), l.agreed.Table()}
}

type bundle struct {
	regional.Bundle
	group    ties.Group
	foundIn  era
	effort   int // to merge it
	echo     awaitedEcho
	outcomes []outcome
	noted    bool // as shown
	// If any of its keys or their rows had to come from the disk, the bundle is cold, and has only its group.
	fetches rowFetches
	cold    bool
}

// ties returns the agreed state's, with no notes from an earlier era.
func (r *Replica) ties() *ties.Graph {
	graph := r.agreed.Ties()
	if now := r.era(); now != r.bundler.notedIn {
		r.bundler.notedIn = now
		graph.ForgetShown()
	}
	return graph
}

// needsBundle reports whether a call's key may not be published by itself.
func (r *Replica) needsBundle(c *Call) bool {
	return r.agreed.Ties().Has(c.Key) && r.ties().Binds(c.Key)
}

func (r *Replica) publishBundle(c *Call, reply []byte) {
	b := r.bundler.found[string(c.Key)]
	if b == nil || b.cold && c.fetchedTiedKeys {
		b = r.findBundle(c)
	}
	if b.cold {
		r.awaitTiedKeys(c, b, reply)
		return
	}
	result := outcome{call: c, reply: reply, basis: b.Basis, foundIn: b.foundIn, bundle: b}
	r.whenPublishable(result, b.Deltas, b.effort, func() {
		switch {
		case len(b.Deltas) == 0:
			r.conclude(result, hlc.Vector{})
		case c.expectsEcho:
			r.awaitEcho(result, &b.echo)
		default:
			r.enter(c, timeline.RegionalLog)
			if len(b.outcomes) == 0 {
				r.bundler.ready = append(r.bundler.ready, b)
			}
			b.outcomes = append(b.outcomes, result)
		}
	})
}

// awaitTiedKeys has a call start again once the keys of a cold bundle have come. It waits only once, since a busy key gains ties meanwhile.
func (r *Replica) awaitTiedKeys(c *Call, b *bundle, reply []byte) {
	c.fetchedTiedKeys = true
	r.enter(c, timeline.Disk)
	r.waitlist.Await(&c.Call, b.fetches.obstacle, func() { r.publish(c, reply) })
}

// findBundle returns that of a call's key, and of all that must go with it.
func (r *Replica) findBundle(c *Call) *bundle {
	b := &bundle{group: r.ties().GroupOf(c.Key), foundIn: r.era()}
	if !c.fetchedTiedKeys {
		r.fetchTiedKeys(b)
	}
	if !b.cold {
		r.compareTiedKeys(b)
	}
	if !r.polling {
		return b
	}
	if r.bundler.found == nil {
		r.bundler.found = map[string]*bundle{}
	}
	for tied := range b.group.Names {
		r.bundler.found[string(tied)] = b
	}
	return b
}

// fetchTiedKeys sends for those that are not cached. Nothing in this region need have touched the keys of another's transaction.
func (r *Replica) fetchTiedKeys(b *bundle) {
	b.fetches.replica = r
	for tied := range b.group.Names {
		for _, keys := range [...]*table.Table{r.regional.Table(), r.agreed.Table()} {
			if !keys.Cached(tied) {
				b.cold = true
				b.fetches.awaited++
				keys.Fetch(r.State, tied, b.fetches.end)
			}
		}
		b.fetches.startCopies(tied, false)
	}
	b.cold = b.cold || b.fetches.awaited > 0
}

// compareTiedKeys finds what the region lacks of each.
func (r *Replica) compareTiedKeys(b *bundle) {
	var past hlc.Vector
	for tied := range b.group.Names {
		ours, theirs := r.regional.Record(tied), r.agreed.Record(tied)
		past = past.Join(r.agreedPast(tied, theirs))
		if parts := r.toPublish(theirs, ours); len(parts) > 0 {
			b.Deltas = append(b.Deltas, cell.Delta{Key: tied, Parts: parts})
			b.effort += table.EffortToMerge(parts)
		} else {
			past = past.Join(ours.Vector())
		}
	}
	b.Basis = r.basis(past)
	b.echo.lacking = b.Deltas
}

// agreedPast returns all that a key's agreed state depends on, but for the ties that the region may not show.
func (r *Replica) agreedPast(key []byte, theirs *table.Record) hlc.Vector {
	if !r.agreed.Ties().Has(key) {
		return theirs.Vector()
	}
	return theirs.Vector().Join(r.ties().ShownIn(key))
}

func (r *Replica) submitBundles() {
	for _, b := range r.bundler.ready {
		r.Counters["bundles"]++
		r.Counters["keys in bundles"] += uint64(len(b.Deltas))
		outcomes := b.outcomes
		b.outcomes = nil // a call that was slower to find it publishable sends it again
		r.bundler.committing++
		r.submitPublication(b.Encode(), outcomes, func() {
			r.bundler.committing--
			r.fetches++ // so that the calls which wait are looked at again
		})
	}
	clear(r.bundler.ready)
	r.bundler.ready = r.bundler.ready[:0]
}
