package evaluate

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A stream that has expired and been filled again still holds its old entries, hidden. A follower that had not read them
// passes them on its way to the new ones. If an extension from elsewhere then brings them back, they lie behind its cursor.
// So the cursor notes the last hidden entry that it has passed of each origin, and is refused once an entry up to there is shown.
// It forgets the note when those entries have been destroyed, since they can then never return.

var replyEntriesReturned = errorReply(command.LostPlace,
	"entries that had expired behind this cursor are back, since another region extended the key; "+
		"start again from 0, and pass over the ids that you have had")

// skippedEntryShows reports whether an entry may be shown that the cursor passed while it was hidden.
func (s *scan) skippedEntryShows(record *table.Record) (shows bool) {
	last := slices.Max(s.cursor.Skipped[:])
	if last == 0 {
		return false
	}
	record.ScanEntries(table.Entries, table.NameAt(last+1), disk.Ascending, func(entry cell.Part) bool {
		position := table.PositionOf(entry.Name)
		shows = position <= s.cursor.Skipped[position%table.Origins] && !s.isNew(entry)
		return !shows
	})
	return shows
}

// noteSkipped must come before the positions move up to where the scan stopped.
func (s *scan) noteSkipped(record *table.Record, stoppedAt uint64, history *KnownStreams) {
	if record.HiddenElements() == 0 {
		if s.hasHadSkipped(record.Vector(), history) {
			s.cursor.Skipped = command.SkippedEntries{}
		}
		return
	}
	// An entry's position is no later than its stamp's, so those beyond this are all shown.
	end := uint64(min(slices.Max(record.From()[:]), hlc.Max)) * table.Origins
	end = min(end, stoppedAt)
	start := end
	for origin, trail := range s.trails {
		if trail.Latest > s.cursor.Positions[origin] {
			start = min(start, trail.NextAfter(s.cursor.Positions[origin]))
		}
	}
	if s.overtook {
		start = 0
	}
	if start >= end {
		return
	}
	record.ScanHiddenEntries(table.NameAt(start), table.NameAt(end), func(entry cell.Part) {
		if s.isNew(entry) {
			position := table.PositionOf(entry.Name)
			skipped := &s.cursor.Skipped[position%table.Origins]
			*skipped = max(*skipped, position)
		}
	})
}

// alignSkipped raises each note to another of the cursor's times, which then takes almost no room in its text. From has the
// stamp from which each origin's entries are shown. No note is raised that far, so it takes in no entry that has been given.
func alignSkipped(cursor *command.FollowCursor, from *cell.Stamps) {
	times := slices.Concat(cursor.Positions[:], cursor.Skipped[:])
	for origin := range cursor.Skipped {
		skipped, shown := &cursor.Skipped[origin], uint64(min(from[origin], hlc.Max))*table.Origins
		for _, time := range times {
			if *skipped != 0 && time < shown && time <= cursor.Positions[origin] {
				*skipped = max(*skipped, time)
			}
		}
	}
}

// hasHadSkipped reports whether this copy has had the entries that the cursor skipped. Seen is the key's vector.
func (s *scan) hasHadSkipped(seen hlc.Vector, history *KnownStreams) bool {
	return *s.trails != (table.Trails{}) && !history.Stale && !history.lagsBehind(&s.cursor, seen)
}
