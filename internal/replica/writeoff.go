package replica

import (
	"slices"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/agreed"
	"github.com/quayside/tidemark/internal/call"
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
//     That comes back and marks the key, or is annulled, or is contested until the key is written again (see agreed/writeoff.go).
//  6. Once both other regions show the annulments, it commits that it has been vetted. Writes then pass again.
//
// Its weaker writes all come back. If the log lost nothing, as when no disk was restored, step 5 finds nothing.
// The word of step 6 is in the region's own log, so any disks from before it are vetted again.

var errUnvetted = command.Errorf(command.NoQuorum,
	"this region was struck, and is checking its strong writes against the strong log; retry, or run tidemark status")

// vetting is a leader's progress through its region's stream.
type vetting struct {
	// It holds for one term, one write-off, and while the strong log cannot have lost what was settled.
	term, number, doubtedIn uint64
	checked, through        hlc.Timestamp
	// asked is how far in the stream the other regions have been asked to offer their keys, which they do by sweeping the journal up to askedAt.
	asked, askedAt hlc.Timestamp
	// journalEnd is that of the agreed state with which the last round was compared.
	journalEnd hlc.Timestamp
	// contests counts those of this pass. If there are any, another pass begins from contestedFrom, though not before resumeAt.
	contests      int
	contestedFrom hlc.Timestamp
	resumeAt      time.Duration
	// passes counts those that have ended so.
	passes int
}

const (
	contestPause = 2 * time.Second
	// The node's log names the first mostLoggedContests of one pass in loggedPasses.
	mostLoggedContests, loggedPasses = 100, 30
)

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
	case r.Clock.Elapsed() < v.resumeAt || !r.othersHaveSwept(v.askedAt):
	case v.checked < v.through:
		r.settleLostWrites()
	case v.contests > 0:
		v.checked, v.contests, v.resumeAt, v.passes = v.contestedFrom, 0, r.Clock.Elapsed()+contestPause, v.passes+1
	default:
		if annulments, shown := r.annulmentsShown(); shown {
			r.writeOffStep(r.regionalLog, regional.Vet(v.number, annulments), nil)
		}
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
		if reached, readBytes = stamp, readBytes+size; agreed.HasStrongWrite(written) {
			keys, effort = keys+1, effort+r.effortToCompare(written.Key)
			if r.agreed.HasLost(r.agreed.Record(written.Key), written) {
				written.Encode(&lost)
			}
		}
		return stamp < v.through
	})
	if v.journalEnd = r.agreed.JournalEnd(); whole {
		reached = v.through
	}
	if len(lost.Bytes) == 0 {
		v.checked = reached
		return
	}
	r.Counters["rounds of lost writes settled"]++
	offeredIn := uint64(0)
	if reached <= v.asked {
		offeredIn = v.doubtedIn
	}
	r.writeOffStep(r.strongLog, agreed.Settle(r.region, offeredIn, lost.Bytes), func() {
		switch outcome := r.agreed.Outcome(); {
		case outcome.Deferred:
		case outcome.WantsOffers:
			v.asked, v.askedAt = reached, r.agreed.JournalEnd()
		default:
			r.noteContests(outcome.Contests)
			v.checked, v.journalEnd = reached, r.agreed.JournalEnd()
		}
	})
}

// noteContests names the keys in the node's log, and not in its status, which users who may not read them can ask for.
func (r *Replica) noteContests(contests []agreed.Contest) {
	v := &r.vetting
	if v.contests == 0 {
		v.contestedFrom = v.checked
	}
	for _, contest := range contests {
		if v.contests++; v.contests > mostLoggedContests || v.passes%loggedPasses != 0 {
			continue
		}
		where := []any{"shard", r.shard, "key", string(contest.Key)}
		if field, isField := strings.CutPrefix(contest.Cell, table.Fields); isField {
			where = append(where, "field", field)
		}
		r.Logger.Warn("this region holds a strong value that the strong log lost, and that may have been repeated; set or delete it at STRONG in another region", where...)
	}
}

// awaitsRewrite reports whether this leader's vetting has found a contested value, and has not ended since.
func (r *Replica) awaitsRewrite() bool {
	v := &r.vetting
	return r.unvetted() && r.regionalLog.Leads() && v.term == r.regionalLog.Term() && v.passes > 0
}

// annulmentsShown reports whether both other regions have swept the annulments of this region's lost writes, and
// the writes that have replaced contested ones. It gives a past that has them.
func (r *Replica) annulmentsShown() (past hlc.Vector, shown bool) {
	annulledAt := r.agreed.AnnulledAt(r.region)
	if annulledAt == 0 {
		return hlc.Vector{}, true
	}
	return r.agreed.SweptPast(), r.othersHaveSwept(max(annulledAt, r.vetting.journalEnd))
}

func (r *Replica) othersHaveSwept(point hlc.Timestamp) bool {
	others := r.region.Others()
	return point <= min(r.agreed.SweptBy(others[0]), r.agreed.SweptBy(others[1]))
}

// offerWanted makes a strong read of each key in a round of the sweep that another region's vetting has asked for. The agreed
// state then has every strong write to it that this region has, so it fails while the region hides one that the log has lost.
func (r *Replica) offerWanted(keys [][]byte, finished func(ok bool)) {
	remaining, ok := 1, true
	done := func(offered bool) {
		ok = ok && offered
		if remaining--; remaining == 0 {
			finished(ok)
		}
	}
	for _, key := range keys {
		if !r.agreed.WantsOffer(key) {
			continue
		}
		remaining++
		request := &command.Request{Level: command.Strong, Timeout: housekeepingPatience, Command: command.Command{Operation: command.Exists, Key: key}}
		c := &Call{Call: call.Call{Request: request, Deadline: r.housekeepingDeadline()}, BeganAt: r.Clock.Elapsed(), Reroute: (*Call).Fail}
		c.Done = func(response command.Response) { done(response.Error == nil) }
		if r.mustWitness() || r.regional.Copying() || r.mayHideLostWrite(key, r.agreed.Record(key), r.lastWrites()) || !r.serveStrong(c) {
			done(false)
		}
	}
	done(true)
}

// lastWrites returns how far the streams here go of the regions that await their vetting. They go no further until that is over.
func (r *Replica) lastWrites() (through hlc.Vector) {
	for _, origin := range r.region.Others() {
		if r.agreed.AwaitsVetting(origin) {
			through[origin] = r.regional.LastWrite(origin)
		}
	}
	return through
}
