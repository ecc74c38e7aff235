package replica

import (
	"slices"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A region that has been struck gives no account (see orphans.go), but it may return, with a strong write that the log
// has lost and that has been repeated since. So that nothing need wait for it, the other two write it off:
//
//  1. Each commits a write-off to its own log. From then on no write passes between it and the struck region, either way.
//  2. Each tells the strong log how much it has of the struck region's stream. Together those two stand in for the account.
//
// The struck region hears of that from the strong log or from a report, and is vetted:
//
//  3. It commits the write-off too, after which it publishes nothing.
//  4. Its leader compares each publication that it may not have sent with the agreed state.
//  5. If that has them all, it commits that it has been vetted, and writes pass again. That is so unless disks were restored.
//     Otherwise it sets a copy of its stores aside, and the region purges its stream (see regional/repair_purge.go).
//
// So a strong write that the strike gave up stays given up, and every weaker write comes back.
// The word of step 5 is in the region's own log, so any disks from before it are vetted again.

var errUnvetted = command.Errorf(command.NoQuorum,
	"this region was struck, and is checking its strong writes against the strong log; retry, or run tidemark status")

// writeOffs takes those steps, on the regional leader.
type writeOffs struct {
	*shardLogs
	server
	// stepping has a step of a write-off or of a vetting, in either log.
	stepping task
	vetting  vetting
}

// vetting is a leader's progress through its region's stream.
type vetting struct {
	// It holds for one term, one write-off, and while the strong log cannot have lost what was settled.
	term, number, doubtedIn uint64
	checked, through        hlc.Timestamp
	// lost counts the publications that the agreed state lacks.
	lost uint64
	// asides is how many copies of the stores had been begun when the vetting did.
	asides int
}

// unvetted reports whether the region's copy must be kept apart from the agreed state.
func (l *shardLogs) unvetted() bool {
	return l.regional.Vetted() < max(l.regional.WrittenOff()[l.region], l.agreed.WrittenOff()[l.region])
}

// tick is for the regional log's leader, whether or not the region serves. It takes one step at a time.
func (w *writeOffs) tick() {
	committed := w.regional.WrittenOff()
	switch known := w.exchange.WrittenOff(); {
	case w.stepping.running:
	case known != committed:
		w.step(w.regionalLog, regional.WriteOff(known), nil)
	case !w.strongLog.Current():
	case committed != w.agreed.WrittenOff():
		w.step(w.strongLog, agreed.WriteOff(committed), nil)
	case w.regional.Purging() && !w.regional.AwaitsVetting():
	case w.unvetted():
		w.vet()
	case !w.Serving():
	case w.agreed.AwaitsVetting(w.region):
		w.step(w.strongLog, agreed.Vetted(w.region, w.regional.Vetted()), nil)
	default:
		for _, origin := range w.region.Others() {
			if !w.stepping.running && w.owesSecondhand(origin) {
				w.giveSecondhand(origin)
			}
		}
	}
}

// step runs next, unless that is nil, if the command is applied. Otherwise a later tick tries again.
func (w *writeOffs) step(log *consensus.Group, encoded []byte, next func()) {
	w.start(&w.stepping, recoveryWork, log, encoded, next)
}

// owesSecondhand reports whether strong requests wait for a region in which most of the shard's machines are struck.
// A strike reaches only the processes that are running, so it is enough that the third region knows of it.
func (w *writeOffs) owesSecondhand(origin hlc.Region) bool {
	given := w.agreed.Secondhand(origin)
	if given[w.region].Given || !w.awaitsAccount(origin) || w.mustNoteUncleanTerm() || !w.regional.HasOnlyStreamed(origin) {
		return false
	}
	roster, gone := w.Cluster.Shards[w.shard].Rosters[origin], 0
	for _, machine := range roster {
		struck := w.Struck[machine] || slices.Contains(w.strongLog.GivenUp(), machine) || given[w.region.Third(origin)].Given
		if struck && !w.Peers.Alive(machine) {
			gone++
		}
	}
	return gone > len(roster)/2
}

// giveSecondhand makes a write-off for which no vetting from before the unclean recovery can count. Its number is above
// all that this region has heard of, and no less than the unclean recovery's term, which is in a later generation than
// any before it.
func (w *writeOffs) giveSecondhand(origin hlc.Region) {
	uncleanTerm, _ := w.agreed.Accounts()
	numbers := w.regional.WrittenOff()
	numbers[origin] = max(numbers[origin]+1, uncleanTerm)
	w.step(w.regionalLog, regional.WriteOff(numbers), func() {
		if !w.Serving() || !w.regional.HasOnlyStreamed(origin) {
			return
		}
		w.Counters["regions written off"]++
		account := agreed.Account{Epoch: w.regional.ClosedLineage(origin).Epoch(), Through: w.regional.LastWrite(origin)}
		w.step(w.strongLog, agreed.GiveSecondhand(uncleanTerm, numbers, origin, w.region, account), nil)
	})
}

// secondhandGiven is for stream.Config.
func (l *shardLogs) secondhandGiven(origin hlc.Region) (through hlc.Timestamp, given bool) {
	said := l.agreed.Secondhand(origin)
	through = max(said[l.region].Through, said[l.region.Third(origin)].Through)
	return through, said[l.region].Given && l.agreed.AwaitsVetting(origin)
}

// vet begins with an entry in the strong log, so that the agreed state here is from after the write-off.
func (w *writeOffs) vet() {
	v, term, numbers := &w.vetting, w.regionalLog.Term(), w.regional.WrittenOff()
	switch {
	case v.term != term || v.number != numbers[w.region] || v.doubtedIn != w.agreed.DoubtedIn():
		w.step(w.strongLog, agreed.WriteOff(numbers), func() {
			*v = vetting{term: term, number: numbers[w.region], doubtedIn: w.agreed.DoubtedIn(), through: w.regional.LastWrite(w.region), asides: w.Asides()}
		})
	case v.checked < v.through:
		w.findLostWrites()
	case v.lost == 0:
		w.step(w.regionalLog, regional.Vet(v.number), nil)
	case w.exchange.MayPurge(w.purgeBound()) && w.SetAsideAfter(v.asides):
		w.step(w.regionalLog, regional.Purge(v.number, v.lost, w.purgeBound()), w.notePurge)
	}
}

// purgeBound returns a time from which no write of this region's has left it, or zero if only both other regions can say.
//
// Each account that was given in its place followed a write-off numbered from the unclean recovery on, and holds until
// the region is vetted for that. Its own log shows that it has not been, unless that has gone through a recovery since.
func (w *writeOffs) purgeBound() (bound hlc.Timestamp) {
	uncleanTerm, accounts := w.agreed.BothSecondhand(w.region)
	if !w.Serving() || !w.regional.Regained() || w.regional.Vetted() >= uncleanTerm {
		return 0
	}
	for _, said := range accounts {
		if said.Epoch < w.regional.ResumedIn() {
			return 0
		}
		bound = max(bound, said.Through+1)
	}
	return bound
}

func (w *writeOffs) notePurge() {
	if w.regional.Outcome().Refused {
		return
	}
	w.Counters["purges"]++
	w.Counters["lost publications given up"] += w.vetting.lost
	w.Logger.Warn("this region was struck, and holds strong writes that the strong log went on without; they stay given up, "+
		"and its other writes will be sent; to list them, run tidemark compare on this node's latest struck-N folder",
		"shard", w.shard, "publications", w.vetting.lost)
}

// findLostWrites takes one round of the stream.
func (w *writeOffs) findLostWrites() {
	const mostReadBytes = 128 << 10
	v := &w.vetting
	if w.regional.Fetching(w.region, v.checked, mostReadBytes) {
		return
	}
	reached, readBytes, keys, effort := v.through, 0, 0, 0
	w.regional.OwnWrites(v.checked, func(write regional.OwnWrite) bool {
		if readBytes > 0 && (readBytes+write.Size > mostReadBytes || keys >= roundKeys || effort >= table.EntryEffort) {
			reached = write.Stamp - 1
			return false
		}
		// One that was deleted and dropped counts as lost too. A purge is harmless, and these may be disks from before an earlier one.
		if readBytes += write.Size; write.Published {
			for _, delta := range write.Deltas {
				keys, effort = keys+1, effort+w.effortToCompare(delta.Key)
			}
			if slices.ContainsFunc(write.Deltas, w.agreedLacks) {
				v.lost++
			}
		}
		return write.Stamp < v.through
	})
	v.checked = reached
}

func (w *writeOffs) agreedLacks(published cell.Delta) bool {
	record := w.agreed.Record(published.Key)
	record.LookAheadTo(published.Parts)
	return slices.ContainsFunc(published.Parts, func(part cell.Part) bool { return !record.Cell(part.Name).Includes(part.Cell) })
}
