package agreed

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
)

// A watch is compared with what the region had when it made its offer, and the region takes weaker writes while that travels.
// Those cannot abort the transaction, so they must come after it. From version.Sixth, its writes to the keys that it
// watches are therefore stamped as of the offer: up to the time to which the region had closed its stream.
//
// So strong stamps do not rise with the log. They do rise for each key, and each is above its past, the floor and the epoch.

// backdate sets aside the stamps for each watched key. It reports false if some key, or the log, has moved past them.
// The transaction must then be offered again.
func (t *transaction) backdate(c *command.Command, steps []command.Step, watched map[string]summary, closed hlc.Timestamp) bool {
	m := t.machine
	if closed == 0 || m.version < version.Sixth {
		return true
	}
	before := closed - hlc.Timestamp(MostWrites(c, steps))
	if before >= m.clock { // the log's own stamps are early enough
		return true
	}
	passed := max(t.token.Latest(), m.floor, m.epoch)
	t.backdated = make(map[string]hlc.Timestamp, len(watched))
	for _, key := range t.keys {
		found, isWatched := watched[string(key)]
		if !isWatched {
			continue
		}
		record := t.inHand.turnTo(key)
		plain := record.Cell("")
		passed = max(passed, record.Vector().Latest(), slices.Max(found.written[:]), plain.Changed())
		if plain.Leased() {
			passed = max(passed, plain.LastLeaseChange())
		}
		t.backdated[string(key)] = before
	}
	return passed <= before
}

// stamp returns that of the next write. It adjusts the command's lifetime to end when it would have by the clock.
func (t *transaction) stamp(c *command.Command) hlc.Timestamp {
	clock := t.machine.clock
	stamp, isBackdated := t.backdated[string(c.Key)]
	if !isBackdated {
		return clock
	}
	stamp++
	t.backdated[string(c.Key)] = stamp
	switch end := c.Lifetime.End(clock); {
	case !c.Lifetime.Ends():
	case end <= clock:
		c.Lifetime = command.Lifetime{Kind: command.Relative}
	case c.Lifetime.Kind == command.Relative:
		c.Lifetime.Milliseconds = min(int64(end-stamp+999)/1000, command.MaxMilliseconds)
	}
	return stamp
}
