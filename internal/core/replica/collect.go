package replica

import (
	"slices"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// collector drops tombstones. Three things could bring a deleted value back,
// and each is shut out first:
//
//   - a stream in flight, by waiting for the exchange's horizon;
//   - a merge on its way to the strong log, by raising that log's floor;
//   - the agreed state, by dropping the value there, and then by a fence that
//     refuses publications made from the state before the drop.
type collector struct {
	*shardLogs
	sweeper   *sweeper
	reclaimer *reclaimer

	// Horizon is late by the whole grace, and pressed by a part of it.
	horizon, pressed delayed
	search           deletionSearch
	// gaps is how many had been opened when horizon was last started afresh.
	gaps uint64
	// oldest looks at the deletions that are to be collected next, and scout at those behind them.
	oldest, scout deletionReader
	// scoutAfter is the last deletion that the scout has passed, and scoutMay how many more tombstones it may look at.
	scoutAfter hlc.Timestamp
	scoutMay   int
	drops      int // that are in flight
	collecting task
	stalled    bool // the oldest deletions need no other look until a drop has ended
}

// mostScouted bounds how far drops run ahead of collection, in tombstones, and so how many are in flight.
// It is far fewer than the agreed state remembers having dropped, so strong requests do not put them back meanwhile.
const mostScouted = 4096

// The grace is no part of safety. It spares strong requests that are under way a second attempt. So while a key
// is running out of room, it is cut to this fraction, and a round takes this many tombstones.
const (
	pressedGraceShare = 16
	pressedRound      = 1024
)

type deletionReader struct {
	// agreed and regional are for the two copies of a deleted key.
	agreed, regional deletionFetcher
}

// deletionFetcher sends for the keys of deletions in one table.
type deletionFetcher struct {
	// fetched is the last deletion whose key has been sent for. Up to there, a round waits for the disk if it must.
	fetched hlc.Timestamp
}

// awaits reports whether a deletion's key is on its way, and sends for it if that has not been done.
func (f *deletionFetcher) awaits(store disk.Store, keys *table.Table, deletion regional.Deletion) bool {
	if deletion.Place > f.fetched && !keys.Cached(deletion.Delta.Key) {
		keys.Fetch(store, deletion.Delta.Key, func() {})
		f.fetched = deletion.Place
		return true
	}
	return keys.Fetching(deletion.Delta.Key)
}

// deletionRound is what one look at some consecutive deletions found.
type deletionRound struct {
	through, lastQueuedAt hlc.Timestamp // of the last deletion, or zero if none was ready
	tombstones            int
	stillHeld             []agreed.Offer
	floorTooLow           bool // for the deletion after those
}

// tick takes whichever steps the deletions need next.
func (c *collector) tick() {
	opened, anyOpen := c.regional.Gaps()
	if anyOpen || c.regional.Copying() { // the deletions of a copy are empty until it ends
		return
	}
	if c.gaps != opened { // the horizon may rest on the word of a history that is lost
		c.gaps, c.horizon, c.pressed = opened, delayed{}, delayed{}
	}
	safe := c.exchange.Horizon()
	horizon := c.horizon.follow(safe, c.Clock.Elapsed(), c.TombstoneGrace)
	pressed := c.pressed.follow(safe, c.Clock.Elapsed(), c.TombstoneGrace/pressedGraceShare)
	if !c.searchDeletions(opened) {
		return
	}
	// Hidden writes must first be destroyed, and their tombstones then collected. A write may be waiting for that room,
	// so neither step has any grace.
	hurried := c.regional.ReclaimPresses(horizon)
	if hurried {
		pressed = safe
		c.reclaimer.reclaim(safe, true)
	} else {
		c.reclaimer.reclaim(horizon, false)
	}
	if c.regional.CollectionPresses() {
		horizon = max(horizon, pressed)
	}
	mayScout := c.drops > 0 && c.scoutMay > 0
	// A fold may last minutes. It would refuse each round, after every replica had looked up that round's keys.
	mayCollect := !c.collecting.running && !c.stalled && !c.regional.Folding()
	if !mayScout && !mayCollect || !c.regional.HasDeletionBy(horizon) { // which spares decoding it at every tick
		return
	}
	horizon = min(horizon, c.sweeper.publishedThrough()) // see forgotten.go
	if mayScout {
		c.scoutDeletions(horizon)
	}
	if mayCollect {
		c.collectOldest(horizon)
	}
}

// collectOldest drops a round of deletions once the agreed state holds nothing that they delete, whatever the scout has done.
func (c *collector) collectOldest(horizon hlc.Timestamp) {
	switch round := c.readDeletions(&c.oldest, 0, horizon); {
	case len(round.stillHeld) > 0 || round.through == 0 && round.floorTooLow:
		if c.stalled = true; c.drops == 0 {
			c.scoutAfter, c.scoutMay = round.through, mostScouted
			c.dropDeleted(horizon, round.stillHeld)
		}
	case round.through != 0:
		c.Counters["tombstones collected"] += uint64(round.tombstones)
		// The least horizon that is true, so that earlier deletions do not stop a restore.
		collection := regional.Collect(round.through, round.lastQueuedAt, c.agreed.Clock())
		c.start(&c.collecting, collectionWork, c.regionalLog, collection, nil)
	}
}

// scoutDeletions uses the time that a drop takes to start those of the following rounds. If each round waited
// for its own, a few strong deletions would hold all tombstones to one round for each trip between regions.
func (c *collector) scoutDeletions(horizon hlc.Timestamp) {
	round := c.readDeletions(&c.scout, c.scoutAfter, horizon)
	c.scoutAfter, c.scoutMay = max(c.scoutAfter, round.through), c.scoutMay-round.tombstones
	if len(round.stillHeld) > 0 {
		c.dropDeleted(horizon, round.stillHeld)
	}
}

func (c *collector) dropDeleted(horizon hlc.Timestamp, stillHeld []agreed.Offer) {
	c.Counters["graves buried"] += uint64(len(stillHeld))
	c.drops++
	c.submitInBackground(collectionWork, c.strongLog, agreed.DropDeleted(horizon, c.regional.Settled(), stillHeld), func(bool) {
		c.drops, c.stalled = c.drops-1, false
	})
}

// readDeletions looks at a round of the deletions after a place in their queue.
func (c *collector) readDeletions(reader *deletionReader, after, horizon hlc.Timestamp) (round deletionRound) {
	floor := min(horizon, c.agreed.Floor())
	// Both copies of these keys must still be cached when the last has come.
	mostAhead := min(roundKeys, max(gentleRoundKeys, min(c.agreed.Table().RoomAhead(), c.regional.Table().RoomAhead())/2))
	fetching, size := false, 0
	c.regional.DeletionsAfter(after, func(deletion regional.Deletion) bool {
		if deletion.QueuedAt > floor {
			round.floorTooLow = deletion.QueuedAt <= horizon
			return false
		}
		most := c.roundSize(horizon.Sub(deletion.QueuedAt), c.TombstoneGrace)
		if c.regional.CollectionPresses() {
			most = pressedRound
		}
		awaited := reader.agreed.awaits(c.State, c.agreed.Table(), deletion)
		held := !awaited && c.agreed.HoldsDeleted(deletion.Delta)
		awaited = awaited || held && reader.regional.awaits(c.State, c.regional.Table(), deletion)
		fetching = fetching || awaited
		if size += max(1, len(deletion.Delta.Parts)); fetching { // the next round will take it
			return size < mostAhead
		}
		round.through, round.lastQueuedAt, round.tombstones = deletion.Place, deletion.QueuedAt, size
		if !held { // as for most, which spares a look at the region's copy
			return size < most
		}
		// An outdated tombstone must not reach the agreed state, which would go on from its old tallies.
		record := c.regional.Record(deletion.Delta.Key)
		record.LookAheadTo(deletion.Delta.Parts)
		deletion.Delta.Parts = slices.DeleteFunc(deletion.Delta.Parts, func(tombstone cell.Part) bool {
			held := record.Cell(tombstone.Name)
			return !held.Tombstone() || !tombstone.Cell.Includes(held)
		})
		if c.agreed.HoldsDeleted(deletion.Delta) {
			round.stillHeld = append(round.stillHeld, agreed.Offer{Delta: deletion.Delta, Vector: deletion.Vector})
		}
		return size < most
	})
	if round.through != 0 { // the same keys may be wanted again after a drop, and be evicted by then
		*reader = deletionReader{}
	}
	return round
}
