package evaluate

import (
	"bytes"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/storage/table"
)

// MaxCollectionElements bounds a hash's fields or a Redis stream's entries. Reading, deleting or
// merging a whole collection is one event, for which the node's other keys wait.
const MaxCollectionElements = 1 << 16

// maxKeptElements is the same, with its tombstones. Those are so small that their bytes alone would allow a million.
const maxKeptElements = 2 * MaxCollectionElements

// ErrCrowded refuses a write for which only the key's tombstones leave no room.
var ErrCrowded = command.Errorf(command.Overloaded, "this key has too many deletions that cannot be forgotten until all three regions have had them; "+
	"retry later or use another key, and if it lasts run tidemark status to see which region is away or behind")

var (
	replyFull    = errorReply(command.Invalid, "the key would hold more than 16 MiB or 65,536 elements; remove from it, or use another key")
	replyCrowded = errorReply(ErrCrowded.Class, ErrCrowded.Message)
)

// Crowded reports whether the reply of a write stands for ErrCrowded. That passes by itself, so it
// is no outcome of the write: it must not be kept under a ONCE id, or every retry would get it too.
func Crowded(reply []byte) bool { return bytes.Equal(reply, replyCrowded) }

// extent is how much a key's collections hold. What is kept includes the tombstones.
type extent struct{ live, liveBytes, kept, keptBytes int }

func extentOf(record *table.Record) extent {
	return extent{record.LiveElements(), record.LiveBytes(), record.Elements(), record.LiveBytes() + record.DeadBytes()}
}

// Crowding reports whether a key's tombstones have taken a quarter of the room that its live elements leave.
// They should then be collected as soon as is safe, since a busy key would soon have none.
func Crowding(record *table.Record) bool {
	e := extentOf(record)
	return 4*(e.kept-e.live) > max(0, maxKeptElements-e.live) || 4*(e.keptBytes-e.liveBytes) > max(0, command.MaxKeptBytes-e.liveBytes)
}

// count adds an element if sign is 1, or takes it out if -1.
func (e *extent) count(name string, element cell.Cell, shown bool, sign int) {
	if element.IsZero() {
		return
	}
	size := sign * table.SizeOf(cell.Part{Name: name, Cell: element})
	if e.kept, e.keptBytes = e.kept+sign, e.keptBytes+size; shown {
		e.live, e.liveBytes = e.live+sign, e.liveBytes+size
	}
}

// refusal returns the reply for a write that would take a key to this extent from another, or nil if it may.
// Other regions' writes may have taken the key past a limit. One that makes that no worse is let through.
func (e extent) refusal(before extent) []byte {
	switch {
	case e.live > max(MaxCollectionElements, before.live) || e.liveBytes > max(command.MaxCollectionBytes, before.liveBytes):
		return replyFull
	// MaxMergedBytes rests on no log's writing beyond MaxKeptBytes. Each could otherwise trade all that it has for new bytes.
	case e.kept > max(maxKeptElements, before.kept) || e.keptBytes > command.MaxKeptBytes:
		return replyCrowded
	}
	return nil
}

// admit ends a write that has put elements of one type. It takes them back if the key would then be past a limit.
func (w *Writer) admit(written keytype.Type, reply []byte) []byte {
	before := extentOf(w.record)
	// Most keys have room even if nothing is replaced, which spares a second look at their cells.
	added, size := len(w.parts), table.SizeOf(w.parts...)
	if atMost := (extent{before.live + added, before.liveBytes + size, before.kept + added, before.keptBytes + size}); atMost.refusal(w.excused(before)) != nil {
		after := before
		for _, part := range w.parts {
			old := w.record.Cell(part.Name)
			after.count(part.Name, old, w.shows(old), -1)
			merged := old.Merge(part.Cell)
			after.count(part.Name, merged, merged.Live(), 1)
		}
		if refusal := after.refusal(w.excused(before)); refusal != nil {
			w.parts = nil
			return refusal
		}
	}
	w.discardHidden(written)
	return reply
}
