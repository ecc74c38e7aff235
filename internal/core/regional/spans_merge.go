package regional

import (
	"hash/crc64"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/invariant"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/backlog"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/span"
)

// Merge makes one span of the region's own stream. It reads a frozen queue, so its steps may run outside the core.
type Merge struct {
	// These two are whole once Step has reported the end, unless there is an Obstacle.
	Span    Span
	Content [][]byte
	// Obstacle, unless zero, is a time up to which the stream must go in batches.
	Obstacle hlc.Timestamp

	queue      *backlog.Frozen
	merger     span.Merger
	reached    hlc.Timestamp
	writes     uint64
	mostBytes  int // of memory
	blockBytes int

	// Reused from one write to the next.
	delta   cell.Delta
	room    cell.Room
	receipt wire.Writer
}

// BeginMerge starts on a span of the writes in (after, target], or of as many as fit in mostBytes of memory.
// The stream must be retained from after, which must be in its present epoch, and closed up to target.
// The view must just have been taken.
//
// With a target of Never the merge is open. It takes what the stream has now, and makes no span until it is continued.
func (s *streams) BeginMerge(view disk.View, after, target hlc.Timestamp, mostBytes, blockBytes int) *Merge {
	return &Merge{
		Span:  Span{Origin: s.region, After: after, End: target, AtTarget: true, Epoch: s.positions[s.region].Epoch},
		queue: s.queues[s.region].Freeze(view), reached: after, mostBytes: mostBytes, blockBytes: blockBytes,
	}
}

// ContinueMerge gives an open merge more steps, after its last. The target must not be before Reached.
// The rest is as in BeginMerge.
func (s *streams) ContinueMerge(m *Merge, view disk.View, target hlc.Timestamp) {
	invariant.Check(32, m.Span.End == hlc.Never && m.reached <= target, "a merge went past its target")
	m.Span.End = target
	m.queue = s.queues[s.region].Freeze(view)
}

// Reached returns the time up to which the stream has been merged.
func (m *Merge) Reached() hlc.Timestamp { return m.reached }

// NumberBefore returns that of the last write before those that have been merged, if any have.
func (m *Merge) NumberBefore() uint64 { return m.Span.Number - m.writes }

// Step merges about mostBytes of records, and reports whether that was the last step.
func (m *Merge) Step(mostBytes int) (ended bool) {
	ended = true
	open := m.Span.End == hlc.Never
	m.queue.Read(m.reached, func(stamp hlc.Timestamp, record []byte) bool {
		full := m.merger.Size() >= m.mostBytes
		switch {
		case stamp > m.Span.End || (full && open):
			return false
		case full:
			m.Span.End = m.reached
			m.Span.AtTarget = false
			return false
		case mostBytes <= 0:
			ended = false
			return false
		}
		m.add(stamp, record)
		m.reached = stamp
		mostBytes -= len(record)
		return m.Obstacle == 0
	})
	if ended {
		m.queue = nil
	}
	if ended && !open && m.Obstacle == 0 {
		m.finish()
	}
	return ended
}

func (m *Merge) add(stamp hlc.Timestamp, record []byte) {
	r := wire.NewReader(record)
	write := decodeStreamed(r)
	m.room.Reset()
	m.delta.DecodeIn(&m.room, r)
	answered := decodeReceipt(r)
	r.Must()
	// A break in the count tells of strays. An orphan's mark or receipt may be for the receiver's own ids,
	// and so must be filed as soon as it shows.
	countBreaks := m.Span.Number != 0 && write.number != m.Span.Number+1
	orphans := answered.orphans
	for _, ofKey := range answered.bundled.encoded {
		orphans |= ofKey
	}
	if countBreaks || orphans != 0 || len(answered.returned.Rows) > 0 {
		m.Obstacle = stamp
		return
	}
	m.receipt.Bytes = m.receipt.Bytes[:0]
	if len(answered.id) > 0 {
		m.receipt.Stamp(stamp)
		m.receipt.Blob(answered.id)
		m.receipt.Raw(answered.reply)
	}
	m.merger.Add(m.delta, write.vector, m.receipt.Bytes)
	for delta := range answered.bundled.deltas {
		m.merger.Add(delta, write.vector, nil)
	}
	m.writes++
	m.Span.Number = write.number
	m.Span.Vector = write.vector
}

// decodeStampedReceipt reads a receipt as a span has it, with the stamp of its write.
func decodeStampedReceipt(r *wire.Reader) (hlc.Timestamp, receipt) {
	return r.Stamp(), receipt{id: r.Blob(), reply: r.Rest()}
}

func (m *Merge) finish() {
	m.Content, m.Span.WidestBytes = m.merger.Finish(m.blockBytes)
	m.Span.Blocks = len(m.Content)
	for _, block := range m.Content {
		m.Span.Bytes += len(block)
	}
	m.Span.Checksum = span.Checksum(0, m.Content)
	var w wire.Writer
	m.Span.encode(&w)
	m.Span.ID = crc64.Checksum(w.Bytes, crc64.MakeTable(crc64.ECMA)) | 1
	if m.Span.WidestBytes > MaxWidestBytes {
		m.Obstacle = m.Span.End
	}
}
