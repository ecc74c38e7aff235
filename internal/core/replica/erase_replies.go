package replica

import (
	"fmt"
	"time"

	"github.com/quayside/tidemark/internal/storage/once"
)

// ReplyMarks has the generations that an erasure waits for ledgers to reach. They outlast a restart, since ledgers
// take two windows to forget, and newer replies would otherwise keep a node that often restarts waiting for ever.
// A mark's name changes whenever its ledger may have got older replies by any way but its own log's writes.
type ReplyMarks map[string]uint64

// note returns the generation to wait for, which is no later than the first that was noted under its name.
func (m ReplyMarks) note(name string, generation uint64) uint64 {
	if earlier := m[name]; earlier > 0 {
		generation = min(generation, earlier)
	}
	m[name] = generation
	return generation
}

// replyWait is one of the waits for a ledger.
type replyWait int

const (
	regionalReplies replyWait = iota
	agreedReplies
	// A strong request copies its key's replies from the region's ledger to the agreed one, where their time begins again.
	copiedReplies
	replyWaits
)

func (l *shardLogs) ledgerOf(wait replyWait) (ledger *once.Ledger, markName string) {
	if wait == regionalReplies {
		ledger = l.regional.Ledger()
		return ledger, fmt.Sprintf("%x %d", ledger.Prefix(), l.regional.CopiedThrough())
	}
	ledger = l.agreed.Ledger()
	return ledger, fmt.Sprintf("%x %d %d", ledger.Prefix(), l.agreed.DoubtedIn(), wait)
}

// KeepMarks copies those marks that still hold for this replica.
func (r *Replica) KeepMarks(from, to ReplyMarks) {
	r.keepAbroad(from, to)
	if len(from) == 0 || r.regional.Copying() {
		return
	}
	for wait := range replyWaits {
		if _, name := r.ledgerOf(wait); from[name] > 0 {
			to[name] = from[name]
		}
	}
}

// markReplies reports false until the ledger has been read.
func (e *Eraser) markReplies(wait replyWait) bool {
	ledger, name := e.ledgerOf(wait)
	number, known := ledger.QuotesGoneAt(wait == copiedReplies)
	if !known {
		return false
	}
	e.generations[wait] = e.marks.note(name, number)
	return true
}

func (e *Eraser) forgotten(wait replyWait) bool {
	ledger, _ := e.ledgerOf(wait)
	return ledger.Generation() >= e.generations[wait]
}

// forgottenEverywhere asks abroad from the first, so that the three waits overlap.
func (e *Eraser) forgottenEverywhere() bool {
	return e.abroad.gone(e.inquiry.past) && e.forgotten(regionalReplies)
}

// ageQuotes lets time pass often in a quiet log whose ledger an erasure would wait for. The time since a
// leader's last entry is lost when it goes, and so is any beyond the end of a window.
func (r *Replica) ageQuotes(since time.Duration) {
	const interval = 5 * time.Second
	if r.Clock.Elapsed().Truncate(interval) == since.Truncate(interval) {
		return
	}
	if r.strongLog.Leads() && r.agreed.Ledger().Quotes() {
		r.strongLog.Nudge()
	}
	if r.regionalLog.Leads() && r.regional.Ledger().Quotes() {
		r.regionalLog.Nudge()
	}
}
