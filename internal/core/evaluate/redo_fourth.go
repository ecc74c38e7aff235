package evaluate

import (
	"strings"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/table"
)

// This file is frozen, for the logs of version.Fourth. It makes one new write of all that a recovery gave up of a key. Lost is the key as the disks that came back have
// it, and must have had every write that the present one has had. The rules are in regional/redo_fourth.go.

// MayRedo reports whether only an origin's writes part two copies of a key, and whether it is clear what each deadline has
// done. Fills says that the redo will leave something in the key, so that BeforeWrite must come first, as for an INCR.
//
// A redo only adds. A removal, an overwrite or an earlier deadline may rest on a write that stays aside, in any shard.
func MayRedo(record, lost *table.Record, origin cell.Origin, now Moment) (may, fills bool) {
	if deadline := record.Deadline(); deadline.Pending() && reached(deadline, now.Stamp) {
		return false, false
	}
	if exists(record) && expires(lost) && (!expires(record) || lost.Deadline().At < record.Deadline().At) {
		return false, false
	}
	if record.RemnantsThrough() != 0 || lost.RemnantsThrough() != 0 || Premature(lost, command.Lifetime{}, now.Stamp, now.Passed) != 0 {
		return false, false
	}
	for _, part := range lost.Beyond(record) {
		if held := record.Cell(part.Name); !held.Survives(part.Cell) || part.Cell.Undeleted().Unseen(held, 0).Without(origin) != 0 {
			return false, false
		}
	}
	for _, part := range record.Beyond(lost) {
		if !lost.Cell(part.Name).Includes(part.Cell.Undeleted()) {
			return false, false
		}
	}
	return true, lasts(lost, now.Stamp)
}

// lasts reports whether a key exists, and will still at a time.
func lasts(record *table.Record, until hlc.Timestamp) bool {
	return exists(record) && !(expires(record) && reached(record.Deadline(), until))
}

// Redo returns the write that takes a key to what lost shows, or reports false if that is too large for one.
// Its cells bear the author's stamp, which may be earlier than the write's own.
func (w *Writer) Redo(record, lost *table.Record, by cell.Author, stamp hlc.Timestamp) (parts []cell.Part, fits bool) {
	w.record, w.by, w.parts = record, by, nil
	if lasts(lost, stamp) {
		w.redoPlain(lost)
		w.redoElements(lost, stamp)
	}
	if len(w.parts) > 0 {
		w.bind()
	}
	return w.parts, table.SizeOf(w.parts...) <= command.MaxDeltaBytes
}

func (w *Writer) redoPlain(lost *table.Record) {
	held := w.record.Cell("")
	written := held.Redo(w.by, lost.Cell(""))
	switch left, wanted := held.DeadlineAfter(written), lost.Deadline(); {
	case expires(lost) && (!left.Pending() || left.At != wanted.At):
		written = written.Expiring(w.by, wanted.At)
	case !expires(lost) && left.Pending():
		written = written.Merge(cell.Persisting(w.by))
	}
	if !written.IsZero() {
		w.put("", written)
	}
}

// redoElements gives a Redis stream's entries the write's own stamp, as a restore does. By that a follower finds them
// behind its cursor.
func (w *Writer) redoElements(lost *table.Record, stamp hlc.Timestamp) {
	news := lost.Beyond(w.record)
	w.record.LookAheadTo(news)
	for _, part := range news {
		by := w.by
		if strings.HasPrefix(part.Name, table.Entries) {
			by.Stamp = stamp
		}
		if written := w.record.Cell(part.Name).Redo(by, part.Cell); part.Name != "" && !written.IsZero() {
			w.put(part.Name, written)
		}
	}
}
