package evaluate

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// An entry from another region can arrive behind later ones, so the last id that a reader had is no cursor. But a
// region always holds a prefix of each origin's entries. A region's own come in the order of its stream, and a
// publication brings all of the strong log's that were lacking. So XFOLLOW's cursor has a position for each origin.
//
//  1. An entry is new if it is beyond its origin's position.
//  2. New entries are given in the order of their ids. Each is stamped above all that its writer had seen, so that
//     order is causal, and COUNT may stop anywhere.
//  3. Every origin's position moves up to where the scan stopped, so that no stretch is passed over twice for it. It
//     never moves past that origin's latest entry here, since others may be on their way, and it never moves back.
//  4. A key that has expired moves nothing, since an extension may yet bring its entries back.
//  5. A region that has lost entries may stamp new ones behind them. So a position does move back, once for each
//     such loss, as follow_epochs.go says.

var (
	replyBadCursor    = errorReply(command.ErrFollowCursor.Class, command.ErrFollowCursor.Message)
	replyOtherHistory = errorReply(command.Behind,
		"this node is out of touch, and may have missed a recovery that the cursor has seen; retry at another node")
)

// stretch is the positions from first to last.
type stretch struct{ first, last uint64 }

// appendStretches lists where there may be new entries, in the order of the stretches' starts.
func appendStretches(stretches []stretch, trails *table.Trails, cursor command.FollowCursor) []stretch {
	for origin, trail := range trails {
		if trail.Latest > cursor.Positions[origin] {
			stretches = append(stretches, stretch{trail.NextAfter(cursor.Positions[origin]), trail.Latest})
		}
	}
	slices.SortFunc(stretches, func(a, b stretch) int { return cmp.Compare(a.first, b.first) })
	return stretches
}

// Follow is Read for XFOLLOW. The epochs must be those of the copy that has the record, and no older than it.
func Follow(buffer []byte, record *table.Record, c *command.Command, epochs *Epochs) []byte {
	record = shown(record)
	if !c.Operation.Accepts(heldType(record)) {
		return replyWrongType
	}
	cursor, ok := command.ParseFollowCursor(c.Arguments[0], c.Key)
	if !ok {
		return replyBadCursor
	}
	trails := record.Trails()
	placed := epochs.place(&cursor, trails)
	if !placed {
		return replyOtherHistory
	}
	entries := newEntries(record, trails, cursor, c.Number)
	stoppedAt := uint64(math.MaxUint64)
	if len(entries) > 0 && int64(len(entries)) == c.Number {
		stoppedAt = table.PositionOf(entries[len(entries)-1].Name)
	}
	for origin, trail := range trails {
		epochs.advance(&cursor, origin, min(stoppedAt, trail.Latest))
	}
	reply := resp.AppendBulk(resp.AppendArray(buffer, 2), cursor.AppendText(make([]byte, 0, 64), c.Key))
	return appendEntries(reply, entries)
}

// newEntries returns the first so many, or all if that is negative.
func newEntries(record *table.Record, trails *table.Trails, cursor command.FollowCursor, most int64) []cell.Part {
	var entries []cell.Part
	keepIfNew := func(entry cell.Part) bool {
		position := table.PositionOf(entry.Name)
		if position > cursor.Positions[position%table.Origins] {
			entries = append(entries, entry)
		}
		return int64(len(entries)) != most
	}
	var scannedTo uint64
	for _, next := range appendStretches(make([]stretch, 0, table.Origins), trails, cursor) {
		if next.last >= scannedTo && int64(len(entries)) != most {
			start := table.NameAt(max(next.first, scannedTo))
			scannedTo = next.last + 1
			record.ScanEntries(start, table.NameAt(scannedTo), disk.Ascending, keepIfNew)
		}
	}
	return entries
}

func followCost(record *table.Record, c *command.Command) time.Duration {
	whole, length := ScanCost(record), record.Live(keytype.Thread)
	if whole < Negligible || !record.KnowsTrails() {
		return whole
	}
	cursor, _ := command.ParseFollowCursor(c.Arguments[0], c.Key)
	stretches := appendStretches(make([]stretch, 0, table.Origins), record.Trails(), cursor)
	if len(stretches) == 0 || length == 0 {
		return 0
	}
	cached, all := record.CachedFrom(stretches[0].first)
	if !all {
		return rangeCost(record, c)
	}
	given := min(cached, length)
	if c.Number > 0 {
		given = int(min(int64(given), c.Number))
	}
	return times(cached, cachedElement) + times(given*(record.LiveBytes()/length), readByte) + bulkyCost(record, given)
}
