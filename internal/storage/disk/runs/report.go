package runs

import (
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/pebblestore"
)

// These methods add the runs' share to what Pebble's methods of the same names say.

// QueuedBytes returns the memory of the batches that are not yet durable.
func (s *Store) QueuedBytes() int64 { return s.queuedBytes.Load() }

// OutOfSpace reports whether the store is waiting for room on its disk.
func (s *Store) OutOfSpace() bool { return s.folder.files.Waiting() || s.pebble.OutOfSpace() }

// Progress reports whether a write is waiting for the disk, and gives a count that grows whenever the disk answers.
func (s *Store) Progress() (waiting bool, answers uint64) {
	waiting, answers = s.pebble.Progress()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return waiting || s.preparing > 0, answers + s.folder.files.Answers()
}

// WatchReads is that of patient.FS.
func (s *Store) WatchReads() (looks int) {
	return max(s.pebble.WatchReads(), s.folder.files.WatchReads())
}

// Bytes returns about how much of the disk the store takes.
func (s *Store) Bytes() int64 { return s.pebble.Bytes() + s.folder.bytes.Load() }

// RunBytes returns how much of that is in runs.
func (s *Store) RunBytes() int64 { return s.folder.bytes.Load() }

// SpanBytes returns about how much of the disk a span takes. It may read the disk.
func (s *Store) SpanBytes(span disk.Span) uint64 {
	total := s.pebble.SpanBytes(span)
	for _, each := range s.current.Load().tables {
		part, overlaps := each.namesIn(span)
		for position := 0; overlaps && position < len(each.runs); position++ {
			total += uint64(bytesOf(run{pieces: each.runs[position].overlapping(part)}))
		}
	}
	return total
}

// ThreadedReads counts the reads that have held a thread.
func (s *Store) ThreadedReads() uint64 {
	return s.pebble.ThreadedReads() + s.folder.threadedReads.Load()
}

// Shape counts runs' files as tables. Its Sublevels are Pebble's, or the runs that are overdue for a merge in any one table.
func (s *Store) Shape() pebblestore.Shape {
	shape := s.pebble.Shape()
	for _, each := range s.current.Load().tables {
		shape.Sublevels = max(shape.Sublevels, s.tuning.overdueRuns(each))
		shape.TableBytes += bytesOf(each.runs...)
		each.eachPiece(func(piece) { shape.Tables++ })
	}
	shape.AddedBytes += uint64(s.addedBytes.Load())
	shape.RewrittenBytes += uint64(s.rewrittenBytes.Load())
	return shape
}
