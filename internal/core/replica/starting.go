package replica

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
)

// A replica that has just started first hears what was written while it was down. Otherwise a region that restarts would
// find every key gone that was extended meanwhile. Each way to a mark therefore asks this file:
//
//   - The leader's rounds, and readers at every level, go by markTime.
//   - A write, at any level and in any place of a chain, takes heardWhileStarting to its log, which may turn it back.
//   - A publication or a bundle marks its keys by the log's own clock, so it is held back before it is submitted.
//     So is a transaction before version.Sixth, whose log takes no notice of what it has heard.

// markTime returns the time up to which deadlines may be marked.
func (l *listener) markTime() hlc.Timestamp {
	now := l.expiryTime()
	if l.heardSinceStart || l.unheard(l.startedAt()) == nil {
		l.heardSinceStart = l.Clock.Reading().Sure // until then, the time leaves out the outage
		return now
	}
	return min(now, l.heard())
}

func (l *listener) startedAt() hlc.Timestamp { return l.expiryTime().Add(-l.Clock.Since(l.openedAt)) }

// starting reports whether markTime holds marks back.
func (l *listener) starting() bool {
	if l.heardSinceStart {
		return false
	}
	now := l.expiryTime()
	return l.markTime() < now
}

// heardWhileStarting is what a write tells its log under leases.
func (l *listener) heardWhileStarting(c *Call) evaluate.Heard {
	if !l.starting() {
		return evaluate.CaughtUp
	}
	return evaluate.Heard(max(c.heard, l.markTime()))
}

// mayMissExtension reports whether a log may soon reach a key's deadline, though that may have been extended while this replica was down.
func (l *listener) mayMissExtension(key []byte, soon time.Duration) bool {
	if !l.starting() {
		return false
	}
	deadline := l.regional.Table().Known(key).Cell("").DeadlineAfter(l.agreed.Table().Known(key).Cell(""))
	_, chosen := deadline.Author()
	reached := l.expiryTime().Add(soon + regional.LeaseLength) // by which a log's clock can be ahead
	return deadline.Phase == cell.Running && chosen <= l.startedAt() && l.markTime() < deadline.At && deadline.At <= reached
}

// holdsTransaction reports whether a call is a transaction that must wait until the replica is no longer starting.
func (l *listener) holdsTransaction(c *Call) bool {
	if !c.Operation.IsTransaction() || !c.Operation.Writes() || l.Peers.Version() >= version.Sixth {
		return false
	}
	missed := func(key []byte) bool { return l.mayMissExtension(key, c.Deadline-l.Clock.Elapsed()) }
	return missed(c.Key) || slices.ContainsFunc(c.otherKeys, missed)
}

// holdsPublication is that for a publication or a bundle.
func (l *listener) holdsPublication(deltas []cell.Delta) bool {
	return slices.ContainsFunc(deltas, func(lacking cell.Delta) bool {
		return len(lacking.Parts) > 0 && l.mayMissExtension(lacking.Key, 0)
	})
}
