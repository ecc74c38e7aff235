package replica

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/agreed"
	"github.com/quayside/tidemark/internal/cell"
	"github.com/quayside/tidemark/internal/command"
	"github.com/quayside/tidemark/internal/consensus"
	"github.com/quayside/tidemark/internal/hlc"
	"github.com/quayside/tidemark/internal/regional"
	"github.com/quayside/tidemark/internal/table"
	"github.com/quayside/tidemark/internal/wire"
)

// A region that has been struck gives no account (see orphans.go), but it may return, with a strong write that the log
// has lost and that has been repeated since. So that nothing need wait for it, the other two write it off:
//
//  1. Each commits a write-off to its own log. From then on no write passes between it and the struck region, either way.
//  2. Each tells the strong log how much it has of the struck region's stream. Together those two stand in for the account.
//  3. The strong log lists the keys that take writes with ids, until the struck region is back.
//
// The struck region hears of that from the strong log or from a report, and is vetted:
//
//  4. It commits the write-off too, after which it publishes nothing.
//  5. Its leader reads the writes that it may not have sent, and has the strong log settle any strong one that was lost.
//     That marks its key, unless the key is listed. It is then contested, and the region stays apart (see agreed/writeoff.go).
//  6. If none is contested, it commits that it has been vetted. Writes then pass again.
//
// Its weaker writes all come back with step 6. Until then it alone has them, so during a contest it takes no more (see frontier/contested.go).
// If the log lost nothing, as when no disk was restored, step 5 finds nothing.
// The word of step 6 is in the region's own log, so any disks from before it are vetted again.

var errUnvetted = command.Errorf(command.NoQuorum,
	"this region was struck, and is checking its strong writes against the strong log; retry, or run tidemark status")

var errContested = command.Errorf(command.NoQuorum,
	"this region was struck and may have to be emptied, so it takes no write that only it would have; retry later, or run tidemark status")

// vetting is a leader's progress through its region's stream.
type vetting struct {
	// It holds for one term, one write-off, and while the strong log cannot have lost what was settled.
	term, number, doubtedIn uint64
	checked, through        hlc.Timestamp
	// contested means that the next round has a contested write. It is tried again at retryAt, since a later write may have replaced that one.
	contested bool
	retryAt   time.Duration
}

const contestPause = 2 * time.Second

// holdsContested reports whether this leader's vetting has stopped at a lost write that may have been repeated.
func (r *Replica) holdsContested() bool {
	v := &r.vetting
	return v.contested && r.unvetted() && r.regionalLog.Leads() && v.term == r.regionalLog.Term()
}

// unvetted reports whether the region's copy must be kept apart from the agreed state.
func (r *Replica) unvetted() bool {
	return r.regional.Vetted() < max(r.regional.WrittenOff()[r.region], r.agreed.WrittenOff()[r.region])
}

// tickWriteOffs is for the regional log's leader, whether or not the region serves. It takes one step at a time.
func (r *Replica) tickWriteOffs() {
	if r.holdsContested() {
		r.Frontier.Contest()
	}
	committed := r.regional.WrittenOff()
	switch known := r.exchange.WrittenOff(); {
	case r.writingOff:
	case known != committed:
		r.writeOffStep(r.regionalLog, regional.WriteOff(known), nil)
	case !r.strongLog.Current():
	case committed != r.agreed.WrittenOff():
		r.writeOffStep(r.strongLog, agreed.WriteOff(committed), nil)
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
	log.Submit(encoded, r.housekeepingDeadline()+consensus.TimeToCarry(len(encoded)), func(fate consensus.Fate) {
		if r.writingOff = false; fate == consensus.Applied && next != nil {
			next()
		}
	})
}

// owesSecondhand reports whether strong writes with ids wait for a region in which most of the shard's machines are struck.
// A strike reaches only the processes that are running, so it is enough that the third region knows of it.
func (r *Replica) owesSecondhand(origin hlc.Region) bool {
	given := r.agreed.Secondhand(origin)
	if given[r.region].Given || !r.awaitsAccount(origin) || r.mustWitness() || !r.regional.HasOnlyStreamed(origin) {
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

// giveSecondhand makes a write-off for which no vetting from before the founding can count. Its number is above all that this
// region has heard of, and no less than the founding's term, which is in a later generation than any before it.
func (r *Replica) giveSecondhand(origin hlc.Region) {
	founding, _ := r.agreed.Accounts()
	numbers := r.regional.WrittenOff()
	numbers[origin] = max(numbers[origin]+1, founding)
	r.writeOffStep(r.regionalLog, regional.WriteOff(numbers), func() {
		if !r.Serving() || !r.regional.HasOnlyStreamed(origin) {
			return
		}
		r.Counters["regions written off"]++
		account := agreed.Account{Epoch: r.regional.History(origin).Epoch(), Through: r.regional.LastWrite(origin)}
		r.writeOffStep(r.strongLog, agreed.GiveSecondhand(founding, numbers, origin, r.region, account), nil)
	})
}

// vet begins with an entry in the strong log, so that the agreed state here is from after the write-off.
func (r *Replica) vet() {
	v, term, numbers := &r.vetting, r.regionalLog.Term(), r.regional.WrittenOff()
	switch {
	case v.term != term || v.number != numbers[r.region] || v.doubtedIn != r.agreed.DoubtedIn():
		r.writeOffStep(r.strongLog, agreed.WriteOff(numbers), func() {
			*v = vetting{term: term, number: numbers[r.region], doubtedIn: r.agreed.DoubtedIn(), through: r.regional.LastWrite(r.region)}
		})
	case r.Clock.Elapsed() < v.retryAt:
	case v.checked < v.through:
		r.settleLostWrites()
	default:
		r.writeOffStep(r.regionalLog, regional.Vet(v.number), nil)
	}
}

// settleLostWrites takes one round of the stream.
func (r *Replica) settleLostWrites() {
	const mostReadBytes = 128 << 10
	v := &r.vetting
	if r.regional.Fetching(r.region, v.checked, mostReadBytes) {
		return
	}
	var lost wire.Writer
	reached, whole, readBytes, keys, effort := v.checked, true, 0, 0, 0
	r.regional.OwnWrites(v.checked, func(stamp hlc.Timestamp, written cell.Delta, size int) bool {
		if readBytes > 0 && (readBytes+size > mostReadBytes || keys == roundKeys || effort >= table.EntryEffort) {
			whole = false
			return false
		}
		// Every region has had the stream as far as the floor. What the agreed state lacks of that may have been deleted and buried.
		if reached, readBytes = stamp, readBytes+size; stamp > r.agreed.Floor() && agreed.HasStrongWrite(written) {
			keys, effort = keys+1, effort+r.effortToCompare(written.Key)
			if r.agreed.HasLost(r.agreed.Record(written.Key), written) {
				written.Encode(&lost)
			}
		}
		return stamp < v.through
	})
	if whole {
		reached = v.through
	}
	if len(lost.Bytes) == 0 {
		v.checked, v.contested = reached, false
		return
	}
	r.Counters["rounds of lost writes settled"]++
	r.writeOffStep(r.strongLog, agreed.Settle(lost.Bytes), func() {
		switch outcome := r.agreed.Outcome(); {
		case outcome.Deferred:
		case outcome.Contested:
			v.contested, v.retryAt = true, r.Clock.Elapsed()+contestPause
		default:
			v.checked, v.contested = reached, false
		}
	})
}
