package agreed

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A watch is compared with what the region had when it made its offer, and the region takes weaker writes while that travels.
// Those cannot abort the transaction, so they must come after it. From version.Sixth, a watched transaction is therefore
// stamped as of its offer: up to the time to which the region had closed its stream.
//
// All of its writes take one run of stamps, or a weaker write could fall between two of them. If its past, or a key that it
// does not watch, has gone beyond that time, the run begins just after them. To offer it again would never end beside a busy key.
//
// So strong stamps do not rise with the log. They do rise for each key, and each is above its past, the floor and the epoch.

// backdate chooses where the run begins. It reports false if a watched key, or the log, has moved past the offer.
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
	if max(m.floor, m.epoch) > before {
		return false
	}
	last := max(before, t.token.Latest())
	for _, key := range t.keys {
		record := t.inHand.turnTo(key)
		if found, isWatched := watched[string(key)]; !isWatched {
			last = max(last, m.lastChangeUnwatched(record))
		} else if lastChange(record, found.written) > before {
			return false
		}
	}
	if last < m.clock {
		t.backdated = last
	}
	return true
}

// lastChange is given the latest writes in all of the key's cells.
func lastChange(record *table.Record, written cell.Latest) hlc.Timestamp {
	plain := record.Cell("")
	return max(record.Vector().Latest(), slices.Max(written[:]), plain.LastChange())
}

// lastChangeUnwatched gives the clock for a key that would cost too much to go through, or whose expiry leaves no mark.
func (m *Machine) lastChangeUnwatched(record *table.Record) hlc.Timestamp {
	if !record.Small() || (record.HasHadDeadline() && !record.Leased()) {
		return m.clock
	}
	var written cell.Latest
	written.AddAll(record.Cell(""))
	if record.Elements() > 0 {
		start, end := table.AllNames()
		record.Scan(start, end, disk.Ascending, func(part cell.Part) bool {
			written.AddAll(part.Cell)
			return true
		})
	}
	return lastChange(record, written)
}

// stamp returns that of the next write. It adjusts the command's lifetime to end when it would have by the clock.
func (t *transaction) stamp(c *command.Command) hlc.Timestamp {
	clock := t.machine.clock
	if t.backdated == 0 {
		return clock
	}
	t.backdated++
	switch end := c.Lifetime.End(clock); {
	case !c.Lifetime.Ends():
	case end <= clock:
		c.Lifetime = command.Lifetime{Kind: command.Relative}
	case c.Lifetime.Kind == command.Relative:
		c.Lifetime.Milliseconds = min(int64(end-t.backdated+999)/1000, command.MaxMilliseconds)
	}
	return t.backdated
}
