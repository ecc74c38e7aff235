package replica

import (
	"slices"

	"github.com/quayside/tidemark/internal/core/agreed"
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

// orphanSearch looks for such writes among those that have arrived here and do not show yet.
type orphanSearch struct {
	*shardLogs
	// siftedIn is the strong log's DoubtedIn, as of which hidden writes were found not to be lost.
	siftedIn uint64
}

// mayLack reports whether a strong request could overtake a write that the strong log has lost, and that survives in
// a stream which this region has yet to reveal. Its offer would not bring that write, and so would not mark the key.
func (o *orphanSearch) mayLack(key []byte, theirs *table.Record) bool {
	if uncleanTerm, _ := o.agreed.Accounts(); uncleanTerm == 0 {
		return false
	}
	o.forgetOutdatedSifting()
	isLost := func(hidden cell.Delta) bool { return o.agreed.HasLost(theirs, hidden) }
	others := o.region.Others()
	return len(o.unaccounted()) > 0 || slices.ContainsFunc(others[:], func(origin hlc.Region) bool {
		return o.regional.MayHide(origin, o.accounted()[origin], key, isLost)
	})
}

// tick does ahead of any request what would be too much for one: it finds which of the hidden writes are lost.
func (o *orphanSearch) tick() {
	o.forgetOutdatedSifting()
	o.regional.IndexHidden(o.accounted(), agreed.HasStrongWrite)
	if o.strongLog.CaughtUp() {
		o.regional.SiftHidden(o.accounted(), func(hidden cell.Delta) bool { return o.agreed.HasLost(o.agreed.Record(hidden.Key), hidden) })
	}
}

// forgetOutdatedSifting frees the indexes if the strong log may have lost a write that it was seen to have.
func (o *orphanSearch) forgetOutdatedSifting() {
	if o.siftedIn != o.agreed.DoubtedIn() {
		o.siftedIn = o.agreed.DoubtedIn()
		o.regional.IndexHidden(hlc.Vector{}, nil)
	}
}

// unsearched returns the regions that have sent all that they accounted for, but of whose writes
// too many are hidden here for a lost one to be ruled out, on any key.
func (o *orphanSearch) unsearched() (origins []hlc.Region) {
	for _, origin := range o.region.Others() {
		if !o.awaitsAccount(origin) && o.regional.MayHideAnyKey(origin, o.accounted()[origin]) {
			origins = append(origins, origin)
		}
	}
	return origins
}

// accounted returns how far the accounts of each region's stream go.
func (l *shardLogs) accounted() (through hlc.Vector) {
	uncleanTerm, accounts := l.agreed.Accounts()
	if uncleanTerm == 0 {
		return through
	}
	for origin := range hlc.Region(hlc.Regions) {
		said := l.agreed.Secondhand(origin)
		through[origin] = max(accounts[origin].Through, said[0].Through, said[1].Through, said[2].Through)
	}
	return through
}

// unaccounted returns the regions whose streams may yet bring this replica a write that the strong log has lost.
func (l *shardLogs) unaccounted() (origins []hlc.Region) {
	for origin := range hlc.Region(hlc.Regions) {
		if l.awaitsAccount(origin) {
			origins = append(origins, origin)
		}
	}
	return origins
}

func (l *shardLogs) awaitsAccount(origin hlc.Region) bool {
	others := origin.Others()
	return l.awaitsFirsthand(origin) && slices.ContainsFunc(others[:], func(holder hlc.Region) bool {
		said := l.agreed.Secondhand(origin)[holder]
		return !said.Given || !l.regional.HasPassed(origin, said.Epoch, said.Through)
	})
}

func (l *shardLogs) awaitsFirsthand(origin hlc.Region) bool {
	uncleanTerm, accounts := l.agreed.Accounts()
	account := accounts[origin]
	return uncleanTerm != 0 && (account == agreed.Account{} || !l.regional.HasPassed(origin, account.Epoch, account.Through))
}
