package check

import (
	"time"

	"github.com/quayside/tidemark/internal/model/command"
)

// A bare causal command is owed more than its token: every write to its key
// that a reply in its region had acknowledged or shown before it was sent.

func (a *attempt) seesRegion() bool { return a.Bare && a.Level == command.Causal }

// noteShown records that a reply proved the write. Replies must be given in the order in which they came.
func (w *write) noteShown(by *attempt) {
	if w.shownBy == nil {
		w.shownBy = map[string]*attempt{}
	}
	if w.shownBy[by.Region] == nil {
		w.shownBy[by.Region] = by
	}
}

// shownByThen reports whether a region had acknowledged or shown the write by a time. A request
// that is sent at the very moment when a reply comes still reaches the store after that reply has left it.
func (w *write) shownByThen(region string, then time.Duration) bool {
	first := w.shownBy[region]
	return first != nil && first.Return <= then
}

// owedTo reports whether an operation must include the write, whatever its token.
func (w *write) owedTo(a *attempt) bool { return a.seesRegion() && w.shownByThen(a.Region, a.Call) }

// follows reports whether an operation must include all that an earlier reply on its key did, whatever its token.
func (a *attempt) follows(earlier *attempt) bool {
	return a.seesRegion() && earlier.Region == a.Region && earlier.Return <= a.Call
}

// olderThanBoundOf reports whether a fresh read is owed the write, which may have been acknowledged in any region.
func (w *write) olderThanBoundOf(a *attempt) bool {
	return a.Fresh != 0 && w.answer != nil && w.answer.Return+a.Fresh <= a.Call
}
