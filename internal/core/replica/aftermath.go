package replica

import (
	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// aftermath tells each of a shard's logs what it must know after a recovery that may have lost entries, and has
// that saved. Orphans.go, histories.go and gap.go give the reasons.
type aftermath struct {
	*shardLogs
	server
	// An operator's word for this machine's disk goes to each log by itself.
	trustingRegional, trustingStrong task
	// wasTrusted means that this process has had that word, which stays true of the disk that it started on.
	wasTrusted bool
	// accounting has the region's account, and noting the term of the strong log's latest unclean recovery.
	accounting, noting task
	// These are as of the latest checkpoints that were taken for their sake.
	savedUncleanTerm uint64
	savedFences      hlc.Vector
}

// tick is for every member. Only a leader that serves calls giveAccount.
func (a *aftermath) tick() {
	a.saveFences()
	a.noteUncleanTerm()
	a.passOnTrust()
	a.trustUncleanRecovery()
}

// passOnTrust tells a machine that is reconciling of an operator's word for this machine's disk.
func (a *aftermath) passOnTrust() {
	self := a.Peers.Self()
	a.wasTrusted = a.wasTrusted || a.regionalLog.Trusted()
	if a.trustingRegional.running || !a.regionalLog.Trusted() || !a.regionalLog.CaughtUp() || !a.regional.Doubt().Awaits(self) {
		return
	}
	// The clock has passed the operator's.
	a.start(&a.trustingRegional, recoveryWork, a.regionalLog, regional.Trust(self, a.Clock.Now()), nil)
}

// trustUncleanRecovery tells the strong log of an operator's word for this machine's disk, if that came too late for
// the unclean recovery.
func (a *aftermath) trustUncleanRecovery() {
	life := a.strongLog.Life()
	if a.trustingStrong.running || !a.strongLog.Trusted() || !a.strongLog.CaughtUp() || !a.agreed.AwaitsTrust(life) {
		return
	}
	a.start(&a.trustingStrong, recoveryWork, a.strongLog, agreed.Trust(life), nil)
}

// giveAccount is for the leader of a region that serves. It gives another if the region has since lost the epoch that the last one named.
//
// It first commits an entry, since a leader that has been deposed would not know of the latest publications.
func (a *aftermath) giveAccount() {
	if a.accounting.running || a.mustNoteUncleanTerm() || !a.awaitsFirsthand(a.region) {
		return
	}
	uncleanTerm, _ := a.agreed.Accounts()
	a.start(&a.accounting, recoveryWork, a.regionalLog, regional.Cover(0, hlc.Vector{}), func() {
		if !a.Serving() {
			return
		}
		// Every region's copy of the stream reaches both of these times, even if nothing more is written.
		epoch := a.regional.Position(a.region).Epoch
		account := agreed.Account{Epoch: epoch, Through: max(epoch, a.regional.LastWrite(a.region))}
		a.start(&a.accounting, recoveryWork, a.strongLog, agreed.GiveAccount(uncleanTerm, a.region, account), nil)
	})
}

// noteUncleanTerm also has each member checkpoint the unclean recovery. After a power cut the regional log applies
// nothing until the strong log works.
func (a *aftermath) noteUncleanTerm() {
	if a.regionalLog.CaughtUp() && a.regional.SeenUncleanTerm() != a.savedUncleanTerm {
		a.savedUncleanTerm = a.regional.SeenUncleanTerm()
		a.regionalLog.Freeze(func(frozen transfer.Frozen) { frozen.View.Close() })
	}
	if a.regionalLog.Leads() && a.mustNoteUncleanTerm() && !a.noting.running {
		a.start(&a.noting, recoveryWork, a.regionalLog, regional.NoteUncleanTerm(a.strongUncleanTerm()), nil)
	}
}

// saveFences has the strong log checkpoint a new fence while a gap is open. A process that restarts
// in a cut would otherwise come back without it, since nobody could tell it that the entry was committed.
func (a *aftermath) saveFences() {
	if _, anyOpen := a.regional.Gaps(); anyOpen && a.strongLog.CaughtUp() && a.agreed.Fenced() != a.savedFences {
		a.savedFences = a.agreed.Fenced()
		a.strongLog.Freeze(func(frozen transfer.Frozen) { frozen.View.Close() })
	}
}
