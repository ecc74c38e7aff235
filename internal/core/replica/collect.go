package replica

import (
	"slices"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// collector drops tombstones. Three things could bring a deleted value back,
// and each is shut out first:
//
//   - a stream in flight, by waiting for the exchange's horizon;
//   - a merge on its way to the strong log, by raising that log's floor;
//   - the agreed state, by burying the value there, and then by a fence that
//     refuses publications made from the state before the burial.
type collector struct {
	horizon delayed
	// gaps is how many had been opened when horizon was last started afresh.
	gaps uint64
	// oldest looks at the graves that are to be collected next, and scout at those behind them.
	oldest, scout graveReader
	// scoutAfter is the last grave that the scout has passed, and scoutMay how many more tombstones it may look at.
	scoutAfter hlc.Timestamp
	scoutMay   int
	burials    int  // that are in flight
	collecting bool // a collection is in flight
	stalled    bool // the oldest graves need no other look until a burial has ended
}

// mostScouted bounds how far burials run ahead of collection, in tombstones, and so how many are in flight.
// It is far fewer than the agreed state remembers having buried, so strong requests do not put them back meanwhile.
const mostScouted = 4096

type graveReader struct {
	// fetched is the last grave whose agreed state has been sent for. Up to there, a round waits for the disk if it must.
	fetched hlc.Timestamp
}

// graveRound is what one look at some consecutive graves found.
type graveRound struct {
	through, lastDugAt hlc.Timestamp // of the last grave, or zero if none was ready
	tombstones         int
	haunted            []agreed.Offer
	floorTooLow        bool // for the grave after those
}

// collect takes whichever steps the graves need next.
func (r *Replica) collect() {
	c := &r.collector
	opened, anyOpen := r.regional.Gaps()
	if anyOpen || r.regional.Copying() { // the graves of a copy are empty until it ends
		return
	}
	if c.gaps != opened { // the horizon may rest on the word of a history that is lost
		c.gaps, c.horizon = opened, delayed{}
	}
	horizon := c.horizon.follow(r.exchange.Horizon(), r.Clock.Elapsed(), r.TombstoneGrace)
	mayScout, mayCollect := c.burials > 0 && c.scoutMay > 0, !c.collecting && !c.stalled
	if !mayScout && !mayCollect || !r.regional.HasGraveBy(horizon) { // which spares decoding it at every tick
		return
	}
	horizon = min(horizon, r.publishedThrough()) // see forgotten.go
	if mayScout {
		r.scoutGraves(horizon)
	}
	if mayCollect {
		r.collectOldest(horizon)
	}
}

// collectOldest drops a round of graves once none of them haunts the agreed state, whatever the scout has done.
func (r *Replica) collectOldest(horizon hlc.Timestamp) {
	c := &r.collector
	switch round := r.readGraves(&c.oldest, 0, horizon); {
	case len(round.haunted) > 0 || round.through == 0 && round.floorTooLow:
		if c.stalled = true; c.burials == 0 {
			c.scoutAfter, c.scoutMay = round.through, mostScouted
			r.bury(horizon, round.haunted)
		}
	case round.through != 0:
		r.Counters["tombstones collected"] += uint64(round.tombstones)
		c.collecting = true
		// The least horizon that is true, so that earlier deletions do not stop a restore.
		collection := regional.Collect(round.through, round.lastDugAt, r.agreed.Clock())
		r.regionalLog.Submit(collection, r.housekeepingDeadline(), func(consensus.Fate) { c.collecting = false })
	}
}

// scoutGraves uses the time that a burial takes to start those of the following rounds. If each round waited
// for its own, a few strong deletions would hold all tombstones to one round for each trip between regions.
func (r *Replica) scoutGraves(horizon hlc.Timestamp) {
	c := &r.collector
	round := r.readGraves(&c.scout, c.scoutAfter, horizon)
	c.scoutAfter, c.scoutMay = max(c.scoutAfter, round.through), c.scoutMay-round.tombstones
	if len(round.haunted) > 0 {
		r.bury(horizon, round.haunted)
	}
}

func (r *Replica) bury(horizon hlc.Timestamp, haunted []agreed.Offer) {
	c := &r.collector
	r.Counters["graves buried"] += uint64(len(haunted))
	c.burials++
	r.strongLog.Submit(agreed.Bury(horizon, r.regional.Settled(), haunted), r.housekeepingDeadline(), func(consensus.Fate) {
		c.burials, c.stalled = c.burials-1, false
	})
}

// readGraves looks at a round of the graves after a place in their queue.
func (r *Replica) readGraves(reader *graveReader, after, horizon hlc.Timestamp) (round graveRound) {
	floor := min(horizon, r.agreed.Floor())
	fetching, size := false, 0
	r.regional.GravesAfter(after, func(grave regional.Grave) bool {
		if grave.DugAt > floor {
			round.floorTooLow = grave.DugAt <= horizon
			return false
		}
		if keys := r.agreed.Table(); grave.Place > reader.fetched && !keys.Cached(grave.Delta.Key) {
			keys.Fetch(r.State, grave.Delta.Key, func() {})
			fetching, reader.fetched = true, grave.Place
		}
		if size += max(1, len(grave.Delta.Parts)); fetching { // the next round will take it
			return size < roundKeys
		}
		round.through, round.lastDugAt, round.tombstones = grave.Place, grave.DugAt, size
		if !r.agreed.Haunted(grave.Delta) { // as for most, which spares a look at the region's copy
			return size < roundKeys
		}
		// An outdated tombstone must not reach the agreed state, which would go on from its old tallies.
		record := r.regional.Record(grave.Delta.Key)
		record.LookAheadTo(grave.Delta.Parts)
		grave.Delta.Parts = slices.DeleteFunc(grave.Delta.Parts, func(tombstone cell.Part) bool {
			held := record.Cell(tombstone.Name)
			return !held.Tombstone() || !tombstone.Cell.Includes(held)
		})
		if r.agreed.Haunted(grave.Delta) {
			round.haunted = append(round.haunted, agreed.Offer{Delta: grave.Delta, Vector: grave.Vector})
		}
		return size < roundKeys
	})
	return round
}
