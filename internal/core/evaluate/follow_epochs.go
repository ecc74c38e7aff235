package evaluate

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A follower may have had entries that their region has since lost. If those were stamped by a fast clock, the
// region's next epoch starts behind the cursor. So a cursor names the epoch that each region's position is in.
//
//  1. All that was kept of an epoch is before the start of the next. A position beyond that start goes back to it,
//     and is then in the next epoch. It has had nothing of that one, so no entry is given twice.
//  2. A copy that does not know the cursor's epoch is usually just behind. It then has nothing beyond the position,
//     and leaves that alone.
//  3. If it does have more, either it or the cursor is of a history that was given up, or the epoch is long
//     forgotten. It goes on from the position.
//  4. A stale copy may itself have been given up, so it refuses rather than act on 1 or 3.

// Epochs is what a copy knows of the histories of the regions' streams.
type Epochs struct {
	// Starts has those of the epochs that each stream remembers, in order. An epoch's writes are stamped above it.
	Starts [hlc.Regions][]hlc.Timestamp
	// Stale means that the copy does not keep up with its log, and so may have missed a recovery.
	Stale bool
}

// place brings a cursor into this copy's history, and reports whether it could.
func (e *Epochs) place(cursor *command.FollowCursor, trails *table.Trails) bool {
	for region, tag := range cursor.Epochs {
		position := cursor.Positions[region]
		begun := e.begunBy(region, position)
		index := len(begun) - 1
		for index >= 0 && command.TagOf(begun[index]) != tag {
			index--
		}
		overshot := index >= 0 && index+1 < len(begun)
		parted := index < 0 && position != 0 && trails[region].Latest > position
		if e.Stale && (overshot || parted) {
			return false
		}
		if overshot {
			next := begun[index+1]
			cursor.Positions[region] = uint64(next) * table.Origins
			cursor.Epochs[region] = command.TagOf(next)
		}
	}
	return true
}

// advance moves an origin's position up to one in this copy's history, unless it is there already.
func (e *Epochs) advance(cursor *command.FollowCursor, origin int, position uint64) {
	if position <= cursor.Positions[origin] {
		return
	}
	cursor.Positions[origin] = position
	if origin >= hlc.Regions {
		return
	}
	var epoch hlc.Timestamp
	if begun := e.begunBy(origin, position); len(begun) > 0 {
		epoch = begun[len(begun)-1]
	}
	cursor.Epochs[origin] = command.TagOf(epoch)
}

// begunBy returns the starts of a region's epochs, up to that which a position is in by its time.
func (e *Epochs) begunBy(region int, position uint64) []hlc.Timestamp {
	count, _ := slices.BinarySearch(e.Starts[region], hlc.Timestamp(position/table.Origins)+1)
	return e.Starts[region][:count]
}
