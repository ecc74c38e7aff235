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
func (r *Replica) unvetted() bool {
	return r.regional.Vetted() < max(r.regional.WrittenOff()[r.region], r.agreed.WrittenOff()[r.region])
}

// tickWriteOffs is for the regional log's leader, whether or not the region serves. It takes one step at a time.
func (r *Replica) tickWriteOffs() {
	committed := r.regional.WrittenOff()
	switch known := r.exchange.WrittenOff(); {
	case r.writingOff:
	case known != committed:
		r.writeOffStep(r.regionalLog, regional.WriteOff(known), nil)
	case !r.strongLog.Current():
	case committed != r.agreed.WrittenOff():
		r.writeOffStep(r.strongLog, agreed.WriteOff(committed), nil)
	case r.regional.Purging() && !r.regional.AwaitsVetting():
	case r.unvetted():
		r.vet()
	case !r.Serving():
	case r.agreed.AwaitsVetting(r.region):
		r.writeOffStep(r.strongLog, agreed.Vetted(r.region, r.regional.Vetted()), nil)
	default:
		for _, origin := range r.region.Others() {
			if !r.writingOff && r.owesSecondhand(origin) {
				r.giveSecondhand(origin)
			}
		}
	}
}

// writeOffStep runs next, unless that is nil, if the command is applied. Otherwise a later tick tries again.
func (r *Replica) writeOffStep(log *consensus.Group, encoded []byte, next func()) {
	r.writingOff = true
	r.submitInBackground(recoveryWork, log, encoded, func(applied bool) {
		if r.writingOff = false; applied && next != nil {
			next()
		}
	})
}

// owesSecondhand reports whether strong requests wait for a region in which most of the shard's machines are struck.
// A strike reaches only the processes that are running, so it is enough that the third region knows of it.
func (r *Replica) owesSecondhand(origin hlc.Region) bool {
	given := r.agreed.Secondhand(origin)
	if given[r.region].Given || !r.awaitsAccount(origin) || r.mustNoteUncleanTerm() || !r.regional.HasOnlyStreamed(origin) {
		return false
	}
	roster, gone := r.Cluster.Shards[r.shard].Rosters[origin], 0
	for _, machine := range roster {
		struck := r.Struck[machine] || slices.Contains(r.strongLog.GivenUp(), machine) || given[r.region.Third(origin)].Given
		if struck && !r.Peers.Alive(machine) {
			gone++
		}
	}
	return gone > len(roster)/2
}

// giveSecondhand makes a write-off for which no vetting from before the unclean recovery can count. Its number is above
// all that this region has heard of, and no less than the unclean recovery's term, which is in a later generation than
// any before it.
func (r *Replica) giveSecondhand(origin hlc.Region) {
	uncleanTerm, _ := r.agreed.Accounts()
	numbers := r.regional.WrittenOff()
	numbers[origin] = max(numbers[origin]+1, uncleanTerm)
	r.writeOffStep(r.regionalLog, regional.WriteOff(numbers), func() {
		if !r.Serving() || !r.regional.HasOnlyStreamed(origin) {
			return
		}
		r.Counters["regions written off"]++
		account := agreed.Account{Epoch: r.regional.ClosedLineage(origin).Epoch(), Through: r.regional.LastWrite(origin)}
		r.writeOffStep(r.strongLog, agreed.GiveSecondhand(uncleanTerm, numbers, origin, r.region, account), nil)
	})
}

// secondhandGiven is for stream.Config.
func (r *Replica) secondhandGiven(origin hlc.Region) (through hlc.Timestamp, given bool) {
	said := r.agreed.Secondhand(origin)
	through = max(said[r.region].Through, said[r.region.Third(origin)].Through)
	return through, said[r.region].Given && r.agreed.AwaitsVetting(origin)
}

// vet begins with an entry in the strong log, so that the agreed state here is from after the write-off.
func (r *Replica) vet() {
	v, term, numbers := &r.vetting, r.regionalLog.Term(), r.regional.WrittenOff()
	switch {
	case v.term != term || v.number != numbers[r.region] || v.doubtedIn != r.agreed.DoubtedIn():
		r.writeOffStep(r.strongLog, agreed.WriteOff(numbers), func() {
			*v = vetting{term: term, number: numbers[r.region], doubtedIn: r.agreed.DoubtedIn(), through: r.regional.LastWrite(r.region), asides: r.Asides()}
		})
	case v.checked < v.through:
		r.findLostWrites()
	case v.lost == 0:
		r.writeOffStep(r.regionalLog, regional.Vet(v.number), nil)
	case r.exchange.MayPurge(r.purgeBound()) && r.SetAsideAfter(v.asides):
		r.writeOffStep(r.regionalLog, regional.Purge(v.number, v.lost, r.purgeBound()), r.notePurge)
	}
}

// purgeBound returns a time from which no write of this region's has left it, or zero if only both other regions can say.
//
// Each account that was given in its place followed a write-off numbered from the unclean recovery on, and holds until
// the region is vetted for that. Its own log shows that it has not been, unless that has gone through a recovery since.
func (r *Replica) purgeBound() (bound hlc.Timestamp) {
	uncleanTerm, accounts := r.agreed.BothSecondhand(r.region)
	if !r.Serving() || !r.regional.Regained() || r.regional.Vetted() >= uncleanTerm {
		return 0
	}
	for _, said := range accounts {
		if said.Epoch < r.regional.ResumedIn() {
			return 0
		}
		bound = max(bound, said.Through+1)
	}
	return bound
}

func (r *Replica) notePurge() {
	if r.regional.Outcome().Refused {
		return
	}
	r.Counters["purges"]++
	r.Counters["lost publications given up"] += r.vetting.lost
	r.Logger.Warn("this region was struck, and holds strong writes that the strong log went on without; they stay given up, "+
		"and its other writes will be sent; to list them, run tidemark compare on this node's latest struck-N folder",
		"shard", r.shard, "publications", r.vetting.lost)
}

// findLostWrites takes one round of the stream.
func (r *Replica) findLostWrites() {
	const mostReadBytes = 128 << 10
	v := &r.vetting
	if r.regional.Fetching(r.region, v.checked, mostReadBytes) {
		return
	}
	reached, readBytes, keys, effort := v.through, 0, 0, 0
	r.regional.OwnWrites(v.checked, func(write regional.OwnWrite) bool {
		if readBytes > 0 && (readBytes+write.Size > mostReadBytes || keys >= roundKeys || effort >= table.EntryEffort) {
			reached = write.Stamp - 1
			return false
		}
		// One that was deleted and dropped counts as lost too. A purge is harmless, and these may be disks from before an earlier one.
		if readBytes += write.Size; write.Published {
			for _, delta := range write.Deltas {
				keys, effort = keys+1, effort+r.effortToCompare(delta.Key)
			}
			if slices.ContainsFunc(write.Deltas, r.agreedLacks) {
				v.lost++
			}
		}
		return write.Stamp < v.through
	})
	v.checked = reached
}

func (r *Replica) agreedLacks(published cell.Delta) bool {
	record := r.agreed.Record(published.Key)
	record.LookAheadTo(published.Parts)
	return slices.ContainsFunc(published.Parts, func(part cell.Part) bool { return !record.Cell(part.Name).Includes(part.Cell) })
}
