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

// era changes whenever either copy of the shard may have gone back.
type era struct{ withdrawals, gaps, doubtedIn uint64 }

func (r *Replica) era() era {
	gaps, _ := r.regional.Gaps()
	return era{r.regional.Withdrawals(), gaps, r.agreed.DoubtedIn()}
}

type bundle struct {
	regional.Bundle
	group    ties.Group
	foundIn  era
	effort   int // to merge it
	outcomes []outcome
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

// needsBundle reports whether a call's key may not be published by itself. A call that expects an echo publishes nothing.
func (r *Replica) needsBundle(c *Call) bool {
	return r.agreed.Ties().Has(c.Key) && !c.expectsEcho && r.ties().Binds(c.Key)
}

func (r *Replica) publishBundle(c *Call, reply []byte) {
	b := r.bundler.found[string(c.Key)]
	if b == nil {
		b = r.findBundle(c.Key)
	}
	result := outcome{c, reply, b.Vector}
	r.whenPublishable(result, b.effort, func() {
		if len(b.Deltas) == 0 {
			r.noteShown(b)
			r.conclude(result, hlc.Vector{})
			return
		}
		r.enter(c, timeline.RegionalLog)
		if len(b.outcomes) == 0 {
			r.bundler.ready = append(r.bundler.ready, b)
		}
		b.outcomes = append(b.outcomes, result)
	})
}

// findBundle compares both copies of a key, and of all that must go with it.
func (r *Replica) findBundle(key []byte) *bundle {
	b := &bundle{group: r.ties().GroupOf(key), foundIn: r.era()}
	if r.polling && r.bundler.found == nil {
		r.bundler.found = map[string]*bundle{}
	}
	var past hlc.Vector
	for tied := range b.group.Names {
		ours, theirs := r.regional.Record(tied), r.agreed.Record(tied)
		past = past.Join(theirs.Vector())
		if parts := r.toPublish(theirs, ours); len(parts) > 0 {
			b.Deltas = append(b.Deltas, cell.Delta{Key: tied, Parts: parts})
			b.effort += table.EffortToMerge(parts)
		} else {
			past = past.Join(ours.Vector())
		}
		if r.polling {
			r.bundler.found[string(tied)] = b
		}
	}
	b.Basis = r.basis(past)
	return b
}

// noteShown may end what needsBundle says in the middle of a poll. The rest of its calls then find that they lack nothing.
func (r *Replica) noteShown(b *bundle) {
	if b.foundIn == r.era() {
		b.group.NoteShown()
	}
}

func (r *Replica) submitBundles() {
	for _, b := range r.bundler.ready {
		r.Counters["bundles"]++
		r.Counters["keys in bundles"] += uint64(len(b.Deltas))
		outcomes := b.outcomes
		b.outcomes = nil // a call that was slower to find it publishable sends it again
		r.bundler.committing++
		r.submitPublication(b.Encode(), outcomes, func(applied bool) {
			r.bundler.committing--
			r.fetches++ // so that the calls which wait are looked at again
			if applied {
				r.noteShown(b)
			}
		})
	}
	clear(r.bundler.ready)
	r.bundler.ready = r.bundler.ready[:0]
}
