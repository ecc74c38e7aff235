package replica

import (
	"slices"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A strong log that is recovered uncleanly may have lost a write whose publication survives, in any region. The offer of
// any strong request must bring that write, so that the request comes after it, and the key is marked (see agreed/orphans.go). So:
//
//  1. Each region that serves gives the strong log an account, which says where its stream ended after the unclean recovery.
//  2. A strong request waits until its region has every stream that far, and hides no lost write to its key.
//
// A region need not have recovered to hold such a write, since one machine there may have had the entry. So every
// region is waited for, also one that is cut off. No clock says which writes are from before the unclean recovery. An
// operator's word that shows the unclean recovery to have lost nothing ends the wait, and a region that is struck is
// written off (see writeoff.go).

var errOrphansAwaited = command.Errorf(command.NoQuorum,
	"the strong log may have lost entries, and a strong request must wait until every region has sent what it holds; retry, or run tidemark status")

// mayLackStrongOrphan reports whether a strong request could overtake a write that the strong log has lost, and that survives in
// a stream which this region has yet to reveal. Its offer would not bring that write, and so would not mark the key.
func (r *Replica) mayLackStrongOrphan(key []byte, theirs *table.Record) bool {
	if uncleanTerm, _ := r.agreed.Accounts(); uncleanTerm == 0 {
		return false
	}
	r.forgetOutdatedSifting()
	isLost := func(hidden cell.Delta) bool { return r.agreed.HasLost(theirs, hidden) }
	others := r.region.Others()
	return len(r.unaccounted()) > 0 || slices.ContainsFunc(others[:], func(origin hlc.Region) bool {
		return r.regional.MayHide(origin, r.accounted()[origin], key, isLost)
	})
}

// searchHidden does ahead of any request what would be too much for one: it finds which of the hidden writes are lost.
func (r *Replica) searchHidden() {
	r.forgetOutdatedSifting()
	r.regional.IndexHidden(r.accounted(), agreed.HasStrongWrite)
	if r.strongLog.CaughtUp() {
		r.regional.SiftHidden(r.accounted(), func(hidden cell.Delta) bool { return r.agreed.HasLost(r.agreed.Record(hidden.Key), hidden) })
	}
}

// forgetOutdatedSifting frees the indexes if the strong log may have lost a write that it was seen to have.
func (r *Replica) forgetOutdatedSifting() {
	if r.siftedIn != r.agreed.DoubtedIn() {
		r.siftedIn = r.agreed.DoubtedIn()
		r.regional.IndexHidden(hlc.Vector{}, nil)
	}
}

// unsearched returns the regions that have sent all that they accounted for, but of whose writes
// too many are hidden here for a lost one to be ruled out, on any key.
func (r *Replica) unsearched() (origins []hlc.Region) {
	for _, origin := range r.region.Others() {
		if !r.awaitsAccount(origin) && r.regional.MayHideAnyKey(origin, r.accounted()[origin]) {
			origins = append(origins, origin)
		}
	}
	return origins
}

// trustUncleanRecovery tells the strong log of an operator's word for this machine's disk, if that came too late for
// the unclean recovery.
func (r *Replica) trustUncleanRecovery() {
	life := r.strongLog.Life()
	if r.trustingUncleanRecovery || !r.strongLog.Trusted() || !r.strongLog.CaughtUp() || !r.agreed.AwaitsTrust(life) {
		return
	}
	r.trustingUncleanRecovery = true
	r.submitInBackground(recoveryWork, r.strongLog, agreed.Trust(life), func(bool) { r.trustingUncleanRecovery = false })
}

// accounted returns how far the accounts of each region's stream go.
func (r *Replica) accounted() (through hlc.Vector) {
	uncleanTerm, accounts := r.agreed.Accounts()
	if uncleanTerm == 0 {
		return through
	}
	for origin := range hlc.Region(hlc.Regions) {
		said := r.agreed.Secondhand(origin)
		through[origin] = max(accounts[origin].Through, said[0].Through, said[1].Through, said[2].Through)
	}
	return through
}

// unaccounted returns the regions whose streams may yet bring this replica a write that the strong log has lost.
func (r *Replica) unaccounted() (origins []hlc.Region) {
	for origin := range hlc.Region(hlc.Regions) {
		if r.awaitsAccount(origin) {
			origins = append(origins, origin)
		}
	}
	return origins
}

func (r *Replica) awaitsAccount(origin hlc.Region) bool {
	others := origin.Others()
	return r.awaitsFirsthand(origin) && slices.ContainsFunc(others[:], func(holder hlc.Region) bool {
		said := r.agreed.Secondhand(origin)[holder]
		return !said.Given || !r.regional.HasPassed(origin, said.Epoch, said.Through)
	})
}

func (r *Replica) awaitsFirsthand(origin hlc.Region) bool {
	uncleanTerm, accounts := r.agreed.Accounts()
	account := accounts[origin]
	return uncleanTerm != 0 && (account == agreed.Account{} || !r.regional.HasPassed(origin, account.Epoch, account.Through))
}

// giveAccount is for the leader of a region that serves. It gives another if the region has since lost the epoch that the last one named.
//
// It first commits an entry, since a leader that has been deposed would not know of the latest publications.
func (r *Replica) giveAccount() {
	if r.accounting || r.mustNoteUncleanTerm() || !r.awaitsFirsthand(r.region) {
		return
	}
	r.accounting = true
	uncleanTerm, _ := r.agreed.Accounts()
	r.submitInBackground(recoveryWork, r.regionalLog, regional.Cover(0, hlc.Vector{}), func(applied bool) {
		if r.accounting = applied && r.Serving(); !r.accounting {
			return
		}
		// Every region's copy of the stream reaches both of these times, even if nothing more is written.
		epoch := r.regional.Position(r.region).Epoch
		account := agreed.Account{Epoch: epoch, Through: max(epoch, r.regional.LastWrite(r.region))}
		r.submitInBackground(recoveryWork, r.strongLog, agreed.GiveAccount(uncleanTerm, r.region, account), func(bool) { r.accounting = false })
	})
}
