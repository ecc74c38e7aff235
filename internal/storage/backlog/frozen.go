package backlog

import (
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// Frozen is a queue as of one moment. It may be read outside the core.
type Frozen struct {
	stored         Queue // only for its space
	trimmed, older hlc.Timestamp
	recent         []chunk // without their lists of records
}

// Freeze returns the queue as it is now, given a view of its store that has just been taken.
func (q *Queue) Freeze(view disk.View) *Frozen {
	f := &Frozen{trimmed: q.trimmed, older: q.older}
	f.stored.space = disk.Space{Reader: view, Prefix: q.space.Prefix}
	for _, recent := range q.recent {
		// An open chunk only grows, so the bytes that it has now never change.
		f.recent = append(f.recent, chunk{last: recent.last, packed: recent.packed})
	}
	return f
}

// Read is as in Queue, but a record is valid only during its visit.
func (f *Frozen) Read(after hlc.Timestamp, visit func(stamp hlc.Timestamp, content []byte) bool) {
	after = max(after, f.trimmed)
	going := true
	readChunk := func(packed []byte) {
		r := wire.NewReader(packed)
		r.Stamp()
		r.Uint()
		for going && r.More() {
			stamp := r.Stamp()
			content := r.Blob()
			if stamp > after {
				after = stamp
				going = visit(stamp, content)
			}
		}
		r.Must()
	}
	if after < f.older {
		rows := disk.Span{Start: f.stored.rowKey(after + 1), End: f.stored.rowKey(f.older + 1)}
		f.stored.space.Scan(rows, disk.Ascending, func(_, row []byte) bool {
			readChunk(row)
			return going
		})
	}
	for _, recent := range f.recent {
		if going && recent.last > after {
			readChunk(recent.packed)
		}
	}
}
