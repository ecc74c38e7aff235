package evaluate

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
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
//     never moves past what this copy has of that origin, since more may be on its way.
//  4. A key that has expired moves nothing, since an extension may yet bring its entries back. If it has been
//     filled again, the cursor notes the hidden entries that it passes, as follow_hidden.go says.
//  5. A loss of writes can put entries behind a position. The cursor is then refused, as follow_epochs.go says.
//  6. So can a restore that is under way. To a cursor that is beyond the restored entries, one is new if the write that
//     restored it is. If COUNT stops among those, the cursor must go back there. It is refused if it would then give
//     a later entry again.
//  7. Once a removed entry has been collected, nothing moves the strong log's position past it. Another copy may still
//     have it, and would give it after its effects. So one that is behind the cursor, by however little, refuses to give a strong entry late.

var (
	replyBadCursor    = errorReply(command.ErrFollowCursor.Class, command.ErrFollowCursor.Message)
	replyOtherHistory = errorReply(command.Behind,
		"this node is out of touch, and may have missed a recovery that the cursor has seen; retry at another node")
	replyBehindCursor = errorReply(command.ErrBehindCursor.Class, command.ErrBehindCursor.Message)
	replyLostPlace    = errorReply(command.LostPlace,
		"a recovery or a restore may have put entries behind this cursor; start again from 0, and pass over the ids that you have had")
)

// stretch is the positions from first to last.
type stretch struct{ first, last uint64 }

// scan is one call's view of a Redis stream.
type scan struct {
	trails   *table.Trails
	restored table.Restored
	cursor   command.FollowCursor
	// overtook means that entries have been restored behind the cursor.
	overtook bool
}

func newScan(record *table.Record, cursor command.FollowCursor) scan {
	restored := record.Restored()
	overtook := isBeyond(&cursor, restored.Written) && slices.Max(cursor.Positions[:]) > restored.Last
	return scan{record.Trails(), restored, cursor, overtook}
}

func isBeyond(cursor *command.FollowCursor, position uint64) bool {
	return position > cursor.Positions[position%table.Origins]
}

func (s *scan) isNew(entry cell.Part) bool {
	return isBeyond(&s.cursor, table.PositionOf(entry.Name)) || (s.overtook && isBeyond(&s.cursor, table.WrittenAt(entry.Cell)))
}

// mayHaveGivenAfter reports whether the cursor may have had an entry beyond a position among the restored ones.
// Beyond those it goes by the trails, since an entry that has been removed here may still be at another copy.
func (s *scan) mayHaveGivenAfter(record *table.Record, position uint64) (given bool) {
	for origin, trail := range s.trails {
		if min(trail.Latest, s.cursor.Positions[origin]) > s.restored.Last {
			return true
		}
	}
	record.ScanEntries(table.NameAt(position+1), table.NameAt(s.restored.Last+1), disk.Ascending, func(entry cell.Part) bool {
		given = !s.isNew(entry)
		return !given
	})
	return given
}

func (s *scan) isLateAndStrong(entry cell.Part) bool {
	position := table.PositionOf(entry.Name)
	return cell.Origin(position%table.Origins) == cell.Strong && position < slices.Max(s.cursor.Positions[:])
}

// appendStretches lists where there may be new entries, in the order of the stretches' starts.
func (s *scan) appendStretches(stretches []stretch) []stretch {
	if s.overtook {
		stretches = append(stretches, stretch{0, s.restored.Last})
	}
	for origin, trail := range s.trails {
		if trail.Latest > s.cursor.Positions[origin] {
			stretches = append(stretches, stretch{trail.NextAfter(s.cursor.Positions[origin]), trail.Latest})
		}
	}
	slices.SortFunc(stretches, func(a, b stretch) int { return cmp.Compare(a.first, b.first) })
	return stretches
}

// Follow is Read for XFOLLOW. The history must be that of the copy that has the record, as of the same moment.
func Follow(buffer []byte, record *table.Record, c *command.Command, history *KnownStreams) []byte {
	record = shown(record)
	if !c.Operation.Accepts(heldType(record)) {
		return replyWrongType
	}
	if record.HiddenElements() > 0 && record.Live(keytype.RedisStream) == 0 {
		record = new(table.Record)
	}
	cursor, ok := command.ParseFollowCursor(c.Arguments[0], c.Key)
	if !ok {
		return replyBadCursor
	}
	if !history.place(&cursor, record.Vector()) {
		if history.Stale {
			return replyOtherHistory
		}
		return replyLostPlace
	}
	s := newScan(record, cursor)
	if s.skippedEntryShows(record) {
		if history.lagsBehind(&cursor, record.Vector()) { // it may only have yet to hear of the expiry
			return replyBehindCursor
		}
		return replyEntriesReturned
	}
	entries, stoppedAt := s.newEntries(record, c.Number)
	goesBack := s.overtook && stoppedAt <= s.restored.Last
	if history.lagsBehind(&cursor, record.Vector()) && (goesBack || slices.ContainsFunc(entries, s.isLateAndStrong)) {
		return replyBehindCursor
	}
	if goesBack && s.mayHaveGivenAfter(record, stoppedAt) {
		return replyLostPlace
	}
	s.noteSkipped(record, stoppedAt, history)
	var seen hlc.Vector
	var givenThrough uint64
	if *s.trails != (table.Trails{}) {
		seen = record.Vector()
		if s.advance(stoppedAt, history, seen); stoppedAt > s.restored.Last {
			givenThrough = stoppedAt
		}
	}
	history.noteIn(&s.cursor, seen, givenThrough, record.From())
	reply := resp.AppendBulk(resp.AppendArray(buffer, 2), s.cursor.AppendText(make([]byte, 0, 64), c.Key))
	return appendEntries(reply, entries)
}

// newEntries returns the first so many, or all if that is negative.
//
// It does not stop among the entries that were added during a restore. A position there would leave some of the restore's
// writes beyond it, and the cursor would go round for ever.
func (s *scan) newEntries(record *table.Record, most int64) (entries []cell.Part, stoppedAt uint64) {
	stoppedAt = math.MaxUint64
	keepIfNew := func(entry cell.Part) bool {
		position := table.PositionOf(entry.Name)
		if !s.isNew(entry) {
			return true
		}
		entries = append(entries, entry)
		duringRestore := s.restored.Last < position && position < s.restored.Written
		if most > 0 && int64(len(entries)) >= most && !duringRestore {
			stoppedAt = position
		}
		return stoppedAt == math.MaxUint64
	}
	var scannedTo uint64
	for _, next := range s.appendStretches(make([]stretch, 0, table.Origins+1)) {
		if next.last >= scannedTo && stoppedAt == math.MaxUint64 {
			start := table.NameAt(max(next.first, scannedTo))
			scannedTo = next.last + 1
			record.ScanEntries(start, table.NameAt(scannedTo), disk.Ascending, keepIfNew)
		}
	}
	return entries, stoppedAt
}

// advance moves the positions past what has been given. Seen is the key's vector.
func (s *scan) advance(stoppedAt uint64, history *KnownStreams, seen hlc.Vector) {
	amongRestored := stoppedAt <= s.restored.Last
	for origin, trail := range s.trails {
		position := &s.cursor.Positions[origin]
		if amongRestored && s.overtook {
			*position = min(*position, stoppedAt)
		}
		*position = max(*position, min(stoppedAt, trail.Latest))
		if origin >= hlc.Regions || !s.cursor.Detailed || amongRestored || trail.Latest > stoppedAt {
			continue
		}
		// The region has no more entries here. So its position can go on to its reach, which then needs no rounding.
		through := min(seen[origin], history.Streams[origin].Shown)
		*position = max(*position, uint64(through)*table.Origins)
		if s.restored.Written%table.Origins == uint64(origin) {
			*position = max(*position, s.restored.Written)
		}
	}
}

func followCost(record *table.Record, c *command.Command) time.Duration {
	whole, length := ScanCost(record), record.Live(keytype.RedisStream)
	if whole < Negligible || !record.KnowsTrails() {
		return whole
	}
	cursor, _ := command.ParseFollowCursor(c.Arguments[0], c.Key)
	s := newScan(record, cursor)
	stretches := s.appendStretches(make([]stretch, 0, table.Origins+1))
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
