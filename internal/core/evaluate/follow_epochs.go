package evaluate

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A cursor's positions rest on every write to its key that its copies had: the entries, the publications that brought
// the strong ones, and the removals of those that it passed over. If one of these is lost, an entry can come to lie
// behind a position, as a new one or as one that is no longer removed. All of them are in the regions' streams. So a
// cursor says how far it reaches into each stream, and in which epoch, and a copy checks that against its own history.
//
//  1. The cursor holds if each of its epochs is the present one, or was kept as far as it reaches.
//  2. An unknown epoch may be one that the copy has yet to hear of, if it is another region's, and is further on both
//     in time and in number. The cursor then keeps it, to be judged later.
//  3. A write that was lost and has come back may lie anywhere, so the count of those must be the same.
//  4. A cursor that does not hold gets LOSTPLACE. Nothing says which entries the lost writes had removed.
//  5. A stale copy may itself have been given up, so it answers BEHIND instead.

// KnownStreams is what a copy knows of the regions' streams.
type KnownStreams struct {
	Streams [hlc.Regions]StreamHistory
	// Strays counts the writes that their regions lost, and that came back by way of a table.
	Strays int64
	// Detailed means that every node can read such a cursor, and that the table notes restores.
	Detailed bool
	// Stale means that the copy does not keep up with its log, and so may have missed a recovery.
	Stale bool
}

// StreamHistory is one region's part of a History.
type StreamHistory struct {
	// Epochs has those that are remembered, up to the present one. Forgotten counts those before them.
	Epochs    []Epoch
	Forgotten int
	// Shown is the time up to which the copy has all of the stream's writes in its table.
	Shown hlc.Timestamp
	// Own means that the copy is in this region.
	Own bool
	// Struck means that the others have gone on without the region, whose present epoch may then never be ended.
	Struck bool
}

// Epoch says up to what time one's writes were kept as they were made. For the present one that is hlc.Never.
type Epoch struct{ Name, Kept hlc.Timestamp }

func (s *StreamHistory) tagAt(index int, cursor *command.FollowCursor) command.EpochTag {
	return cursor.TagOf(s.Epochs[index].Name, s.Forgotten+index)
}

// find returns how much was kept of a cursor's epoch. The zero tag is for restored entries, which are of no epoch.
func (h *KnownStreams) find(cursor *command.FollowCursor, region int) (kept hlc.Timestamp, known bool) {
	stream, tag := &h.Streams[region], cursor.Epochs[region]
	if tag == (command.EpochTag{}) {
		return hlc.Never, true
	}
	for index, epoch := range stream.Epochs {
		if stream.tagAt(index, cursor) == tag {
			return epoch.Kept, true
		}
	}
	return 0, false
}

// place reports whether a cursor holds, and if so makes it detailed where that can be. Seen is the vector of its key.
func (h *KnownStreams) place(cursor *command.FollowCursor, seen hlc.Vector) bool {
	allKnown := true
	for region, reach := range cursor.Reach {
		stream := &h.Streams[region]
		kept, known := h.find(cursor, region)
		awaited := !known && !stream.Own && reach > stream.Shown &&
			cursor.MayFollow(region, stream.Forgotten+len(stream.Epochs)-1)
		givenUp := stream.Struck && cursor.StampOf(region) > max(stream.Shown, seen[region])
		if reach > kept && !awaited || givenUp {
			return false
		}
		allKnown = allKnown && known
	}
	if cursor.Detailed {
		return cursor.Strays == byte(h.Strays)
	}
	if cursor.Detailed = h.Detailed && allKnown; cursor.Detailed {
		for region := range cursor.Reach {
			h.tag(cursor, region)
		}
	}
	return true
}

// lagsBehind reports whether a cursor rests on writes that the copy may lack. Seen is the vector of its key.
func (h *KnownStreams) lagsBehind(cursor *command.FollowCursor, seen hlc.Vector) bool {
	for region, reach := range cursor.Reach {
		if reach > max(h.Streams[region].Shown, seen[region]) {
			return true
		}
	}
	return false
}

// noteIn records that a cursor which has been placed now rests on the writes in a vector too.
// It has been given every entry that the copy has up to a position. From is as in alignSkipped.
func (h *KnownStreams) noteIn(cursor *command.FollowCursor, seen hlc.Vector, givenThrough uint64, from *cell.Stamps) {
	cursor.Strays = byte(h.Strays)
	before := cursor.Reach
	for region := range before {
		cursor.RaiseReach(region, seen[region])
	}
	if !cursor.Fits() {
		alignSkipped(cursor, from)
	}
	if !cursor.Fits() {
		h.gather(cursor, givenThrough, from)
		cursor.FitText()
	}
	for region, reach := range cursor.Reach {
		ages := len(h.Streams[region].Epochs) > recentEpochs && cursor.Epochs[region] != command.EpochTag{}
		if _, known := h.find(cursor, region); known && (reach > before[region] || ages) {
			h.tag(cursor, region)
		}
	}
}

// gather raises a cursor's times towards each other, if its text can then hold them. None is raised beyond what the copy
// shows of its stream, so no entry is passed, and only a recovery that loses part of a log can end an epoch short of it.
// Rounding is worse, since it can take a reach into the future.
func (h *KnownStreams) gather(cursor *command.FollowCursor, givenThrough uint64, from *cell.Stamps) {
	gathered, latest := *cursor, cursor.Reach.Latest()
	for region, reach := range cursor.Reach {
		if _, known := h.find(cursor, region); known && reach > 0 {
			shown, position := min(latest, h.Streams[region].Shown), &gathered.Positions[region]
			*position = max(*position, min(givenThrough, uint64(shown)*table.Origins))
			gathered.RaiseReach(region, shown)
		}
	}
	if alignSkipped(&gathered, from); gathered.Fits() {
		*cursor = gathered
	}
}

// recentEpochs is half of what a stream remembers. A cursor that named the oldest would not outlast one more recovery.
const recentEpochs = 16

// tag names the first recent epoch that was kept as far as the cursor reaches.
func (h *KnownStreams) tag(cursor *command.FollowCursor, region int) {
	stream := &h.Streams[region]
	if index := slices.IndexFunc(stream.Epochs, func(e Epoch) bool { return e.Kept >= cursor.Reach[region] }); index >= 0 {
		cursor.Epochs[region] = stream.tagAt(max(index, len(stream.Epochs)-recentEpochs), cursor)
	}
}
