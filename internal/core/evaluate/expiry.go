package evaluate

import (
	"time"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/storage/table"
)

// Expiry is a write that hides a key. Destroying the key comes later. So no read decides by a clock whether a key
// is there, and tokens order expiry as they do any write. These are all of the rules.
//
//  1. A deadline is part of the key's plain cell, and is running, lapsed or cleared (cell.Deadline). The later write
//     wins, and then the later phase. Lapsing and clearing keep the write's stamp, so both lose to any extension.
//  2. A key is outlived if it has a live cell that was written after its deadline. It is gone if the deadline has
//     lapsed and it is not outlived (table.Record.Gone). A key that is gone reads as empty, with its own vector.
//     So a deadline never hides a later write, even one that was made across a cut without knowing of it.
//  3. Each region marks as lapsed the deadlines that its log's clock has passed (Mark, replica/lapse.go). A mark deletes
//     nothing: a region that is cut off would destroy a lock that strong writes had extended. That also makes it
//     harmless on a strong-only key. The strong log has no timer, since the next strong request offers the mark.
//  4. Before any write, in either log, a deadline that the write's stamp has reached is settled (BeforeWrite). If the
//     key is outlived, the deadline is cleared. Otherwise it lapses and every live cell is retracted, or the write
//     would bring those back by outliving it. A deadline that is still ahead is cleared if the key is empty.
//     This is a write of its own, and stands even if the command then fails. But stamps can be a lease ahead of
//     real time, which must not end a lock early. So the strong log defers a write whose stamp has reached a deadline
//     until that is marked, or a lease has passed (Premature).
//  5. One region, the deadline's keeper, reclaims a lapsed key: it clears the deadline, and retracts every live cell
//     unless the key is outlived (Reclaim, replica/reclaim.go). That must change nothing that any reader could see.
//     So the horizon and the strong log's floor must first pass all of the key's vector, and not only its mark.
//     Every later write, in either log, has then seen what is reclaimed, and would do the same by rule 4. If the
//     agreed state has the key, it must have the mark and nothing that the region lacks.
//  6. A cell with a running or lapsed deadline is no tombstone. One with only a cleared deadline is, and is collected
//     as any other: by then no earlier phase can still arrive.
//  7. To a repair, a pending deadline is a value and a cleared one a deletion. So a strong log that has gone back
//     cannot bring back a deadline whose end was collected (cell.Forgotten). A purge takes out the marks of the
//     deadlines that it gives up (cell.WithoutLapseUnknownTo), but keeps what rule 4 retracted, since a client was
//     told that its write started from nothing.
//
// A deadline's time is never put in a token or given to a clock. A repeat under a ONCE id is not evaluated, and so
// neither sets a deadline again nor settles one.

var expiryReads = meanings[read]{
	command.TimeToLive: {timed: readTimeToLive},
}

var expiryWrites = meanings[write]{
	command.Expire:       {apply: (*Writer).expireKey, held: endingCost},
	command.Persist:      {apply: (*Writer).persistKey},
	command.GetAndExpire: {apply: (*Writer).getAndExpire, held: returningCost},
}

// reached reports whether a write with this stamp comes too late for a pending deadline.
func reached(deadline cell.Deadline, stamp hlc.Timestamp) bool {
	return deadline.Phase == cell.Lapsed || deadline.At <= stamp
}

// Mark returns the write that lapses a key's deadline, or nothing unless that is running and stamp has reached it.
func Mark(record *table.Record, stamp hlc.Timestamp) []cell.Part {
	deadline := record.Deadline()
	if deadline.Phase != cell.Running || !reached(deadline, stamp) {
		return nil
	}
	return []cell.Part{{Cell: deadline.Advanced(cell.Lapsed)}}
}

// BeforeWrite returns what must be merged before a write with this stamp is evaluated. The caller takes a later
// stamp and asks again, until there is nothing.
func BeforeWrite(record *table.Record, stamp hlc.Timestamp) []cell.Part {
	deadline := record.Deadline()
	if !deadline.Pending() {
		return nil
	}
	empty := heldType(record) == keytype.None
	switch {
	case !reached(deadline, stamp) && !empty:
		return nil
	case !reached(deadline, stamp) || record.Outlived():
		return []cell.Part{{Cell: deadline.Advanced(cell.Cleared)}}
	case empty:
		return Mark(record, stamp)
	}
	return retractAll(record, cell.Lapsed)
}

// Premature returns a deadline that a write's stamp has reached and real time may not have, or zero if there is none.
// It is the key's, or the one that the write gives. Passed is a time that has surely come.
func Premature(record *table.Record, given command.Lifetime, stamp, passed hlc.Timestamp) hlc.Timestamp {
	deadline := record.Deadline()
	if deadline.Pending() && reached(deadline, stamp) && !reached(deadline, passed) {
		return deadline.At
	}
	if given.Kind == command.Absolute && passed < given.End(stamp) && given.End(stamp) <= stamp {
		return given.End(stamp)
	}
	return 0
}

// Reclaim returns the write that ends a lapsed deadline, or nothing for any other.
func Reclaim(record *table.Record) []cell.Part {
	switch {
	case record.Gone():
		return retractAll(record, cell.Cleared)
	case record.Deadline().Phase == cell.Lapsed:
		return []cell.Part{{Cell: record.Deadline().Advanced(cell.Cleared)}}
	}
	return nil
}

// retractAll returns the write that retracts every live cell, and brings the deadline to a phase. Of a key that is
// too large for one write it retracts a part, and leaves the deadline lapsed, which hides the rest.
func retractAll(record *table.Record, to cell.Phase) []cell.Part {
	parts := make([]cell.Part, 1, 1+record.LiveElements())
	if plain := record.Cell(""); plain.Live() {
		parts[0].Cell = plain.Retract()
	}
	size := table.SizeOf(parts...)
	for _, collection := range keytype.Collections {
		if record.Live(collection) == 0 {
			continue
		}
		scanLive(record, collection, func(part cell.Part) {
			part.Cell = part.Cell.Retract()
			size += table.SizeOf(part)
			if size <= command.MaxMergedBytes {
				parts = append(parts, part)
			}
		})
	}
	if size > command.MaxMergedBytes {
		to = cell.Lapsed
	}
	parts[0].Cell = parts[0].Cell.Merge(record.Deadline().Advanced(to))
	return parts
}

// expires reports whether a key that exists is still to expire.
func expires(record *table.Record) bool { return record.Deadline().Pending() && !record.Outlived() }

// readTimeToLive gives zero for a key that is past its deadline and not yet marked, since that can still be read.
func readTimeToLive(record *table.Record, c *command.Command, now hlc.Timestamp) []byte {
	const missing, endless = -2, -1
	if !exists(record) {
		return integerReply(missing)
	}
	if !expires(record) {
		return integerReply(endless)
	}
	// The writer's clock may be ahead of this one, and the answer must not be more than it asked for.
	now = max(now, record.Vector().Latest())
	milliseconds := int64(max(record.Deadline().At, now)-now) / 1000
	unit := max(c.Number, 1)
	return integerReply((milliseconds + unit/2) / unit)
}

func (w *Writer) expireKey(c *command.Command) []byte {
	if exists(w.record) {
		w.changeLifetime(c.Lifetime)
	}
	return booleanReply(exists(w.record))
}

func (w *Writer) persistKey(*command.Command) []byte {
	if exists(w.record) {
		w.changeLifetime(command.Lifetime{Kind: command.Endless})
	}
	return booleanReply(len(w.parts) > 0)
}

func (w *Writer) getAndExpire(c *command.Command) []byte {
	if exists(w.record) {
		w.changeLifetime(c.Lifetime)
	}
	return w.oldValue()
}

// changeLifetime is for a key that exists.
func (w *Writer) changeLifetime(lifetime command.Lifetime) {
	switch {
	case w.over(lifetime):
		w.delete()
	case lifetime.Ends():
		w.put("", cell.Cell{}.Expiring(w.by, lifetime.End(w.by.Stamp)))
	case lifetime.Kind == command.Endless && expires(w.record):
		w.put("", cell.Persisting(w.by))
	}
}

// over reports whether a lifetime has ended by the time of the write, which then counts as a DEL.
func (w *Writer) over(lifetime command.Lifetime) bool {
	return lifetime.Ends() && lifetime.End(w.by.Stamp) <= w.by.Stamp
}

// endingCost is that of a DEL, unless the deadline is sure to be ahead.
func endingCost(record *table.Record, c *command.Command) time.Duration {
	if c.Lifetime.Kind == command.Relative && c.Lifetime.Milliseconds > 0 {
		return 0
	}
	return clearingCost(record, c)
}
