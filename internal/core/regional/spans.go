package regional

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/span"
	"github.com/quayside/tidemark/internal/storage/table"
)

// spans lets a region take a long backlog in one step, where replaying it would take minutes.
//
// A span stands for all of an origin's writes in (After, End]. It has one entry for each key: the merged cells, the
// joined vector, and every ONCE receipt. Its life has five steps.
//
//  1. Merge (spans_merge.go). The cluster picks a target time, and each origin merges its stream up to exactly that.
//     A long stretch makes a chain of spans. Only plain history is merged: one epoch, an unbroken count, no orphan.
//     A backlog whose spans would not fit in memory takes several targets, each after the fold of the last.
//     What was written while they were on their way takes a short leap of its own, during their fold.
//  2. Wait (spans_receive.go). The span comes through the log, and is stored beside its stream. It counts for nothing
//     yet: Closed does not move, and batches are still taken beneath it. So a second cut cannot leave a region with
//     half of something that it must show whole.
//  3. Leap (package frontier). Once every shard can reach exactly one time T in both streams, by whole spans or by
//     batches, the frontier jumps to T in both entries. A write is stamped above its causes, so that past is closed.
//  4. Switch (spans_fold.go). The entry that brings such a frontier closes and reveals both streams up to T at once.
//     Their spans become layers over the table, which folds each key from all of them before any use of it. So from
//     here on every caller sees what a replay would have given. No read is answered until the batches' writes within
//     T show too.
//  5. Fold. Commands move a cursor through the spans, which folds the remaining keys. Only it queues deletions and
//     files receipts, so replicas stay alike. The span is then kept until the third region has passed it, and is
//     relayed as it is if that region cannot get the writes from their origin.
//
// Three rules cover all that is unusual.
//
//   - A span that is not being folded is discarded by any repair, and by a fence, a write-off or a new epoch in its
//     stream. If the frontier had already leapt, the shard is then like one that has stopped: it refuses the tokens
//     that it cannot cover.
//   - A fold is never undone, and needs only this log. Whatever would drop a cell, or send or replace the stored rows,
//     waits for its end: collection, and a copy in either direction. Settled stays where it was. A scan or a backup
//     reads an Image, which folds for itself.
//   - The switch leaves a stream's queue as a finished copy does: empty, and trimmed to the last write. Recovery
//     therefore meets no new state. A region that can take neither batches nor the span copies a table.
//
// Replicas fold a key at different times, so their rows differ until the cursor ends. Their headers never do.
type spans struct {
	region  hlc.Region
	data    *data
	streams *streams

	spansHeader
	// folding is those of held that lie over the table. It decides what is discarded, so it must follow from the header
	// alone, and be the same in a replica that has just been restored.
	folding []*heldSpan
	// The rest is no part of the replicated state.
	lastStep FoldStep
	expected leapForecast
}

// spansHeader is spans' share of the header, from version.Third on.
type spansHeader struct {
	held     []*heldSpan // in the order of their ends
	lastSlot uint64
	// leapt is the time of the latest switch, until the spans are gone.
	leapt hlc.Timestamp
}

// Span describes one.
type Span struct {
	Origin hlc.Region
	// ID is a checksum of all the rest, and is not zero. So a new leader that merges the same
	// writes goes on where the last one stopped.
	ID         uint64
	After, End hlc.Timestamp
	// AtTarget means that End is a target, and not only the end of a link in a chain.
	AtTarget bool
	Epoch    hlc.Timestamp
	// Number and Vector are those of its last write, or zero if it has none.
	Number uint64
	Vector hlc.Vector
	// WidestBytes is the size of the largest key's cells.
	Blocks, Bytes, WidestBytes int
	// Checksum is that of the blocks, as span.Checksum gives it.
	Checksum uint32
}

func (s *Span) encode(w *wire.Writer) {
	w.Byte(byte(s.Origin))
	w.Fixed(s.ID)
	w.Stamp(s.After)
	w.Stamp(s.End)
	w.Bool(s.AtTarget)
	w.Stamp(s.Epoch)
	w.Uint(s.Number)
	w.Vector(s.Vector)
	w.Count(s.Blocks)
	w.Count(s.Bytes)
	w.Count(s.WidestBytes)
	w.Uint(uint64(s.Checksum))
}

func decodeSpan(r *wire.Reader) Span {
	return Span{
		Origin: r.Region(), ID: r.Fixed(), After: r.Stamp(), End: r.Stamp(), AtTarget: r.Bool(), Epoch: r.Stamp(),
		Number: r.Uint(), Vector: r.Vector(), Blocks: decodeSize(r), Bytes: decodeSize(r), WidestBytes: decodeSize(r),
		Checksum: uint32(r.Uint()),
	}
}

// decodeSize reads a count of things that are not in the message itself.
func decodeSize(r *wire.Reader) int { return int(uint32(r.Uint())) }

// heldSpan is a span that is here, whole or in part.
type heldSpan struct {
	Span
	table.Layer
	slot uint64 // which names its rows
	// fenced and writtenOff are the stream's, when the span began to arrive.
	fenced     hlc.Timestamp
	writtenOff uint64
	received   int    // blocks
	checksum   uint32 // of those
	// shown means that it has been switched on, and from is how far its stream had been revealed by then.
	shown bool
	from  hlc.Timestamp

	// foreseen is the first block whose keys have not been sent for. It is no part of the replicated state.
	foreseen int
}

func (h *heldSpan) whole() bool { return h.received == h.Blocks }

func (h *heldSpan) waits() bool { return h.whole() && !h.shown }

func (h *heldSpan) folds() bool { return h.shown && h.Passed < h.Blocks }

func (h *spansHeader) encode(w *wire.Writer, in version.Number) {
	w.Uint(h.lastSlot)
	w.Uint(uint64(h.leapt))
	w.Count(len(h.held))
	for _, held := range h.held {
		held.Span.encode(w)
		w.Uint(held.slot)
		w.Stamp(held.fenced)
		w.Uint(held.writtenOff)
		w.Count(held.received)
		w.Uint(uint64(held.checksum))
		w.Bool(held.shown)
		w.Stamp(held.from)
		w.Stamp(held.Horizon)
		w.Count(held.Passed)
		if in >= version.Fourth {
			w.Bool(held.Cancels)
		}
	}
}

func decodeSpansHeader(r *wire.Reader, in version.Number) spansHeader {
	h := spansHeader{lastSlot: r.Uint(), leapt: r.ShortStamp()}
	for range r.Count() {
		h.held = append(h.held, &heldSpan{
			Span: decodeSpan(r), slot: r.Uint(), fenced: r.Stamp(), writtenOff: r.Uint(), received: decodeSize(r),
			checksum: uint32(r.Uint()), shown: r.Bool(), from: r.Stamp(),
			Layer: table.Layer{Horizon: r.Stamp(), Passed: decodeSize(r), Cancels: in >= version.Fourth && r.Bool()},
		})
	}
	return h
}

func (s *spans) spaceOf(held *heldSpan) disk.Space { return held.spaceIn(s.data.space) }

func (h *heldSpan) spaceIn(machine disk.Space) disk.Space {
	return machine.Sub(binary.AppendUvarint([]byte{spanSpace}, h.slot)...)
}

// open starts from a header, once data has.
func (s *spans) open(h spansHeader) {
	s.spansHeader = h
	for _, held := range s.held {
		held.Rows = span.Open(s.spaceOf(held))
	}
	s.layOver()
}

// restore fails the reader if the rows are not those that the header describes.
func (s *spans) restore(r *wire.Reader) {
	for _, held := range s.held {
		if held.Rows.Len() != held.received {
			r.Fail()
		}
	}
}

func (s *spans) checkpoint(batch *disk.Batch) (saved func()) {
	var each []func()
	for _, held := range s.held {
		each = append(each, held.Rows.Checkpoint(batch))
	}
	return func() {
		for _, saved := range each {
			saved()
		}
	}
}

func (s *spans) unsaved() (size int) {
	for _, held := range s.held {
		size += held.Rows.Unsaved()
	}
	return size
}

// discardIf gives up the spans that unwanted names, but for those that lie over the table.
func (s *spans) discardIf(unwanted func(*heldSpan) bool) {
	kept := s.held[:0]
	for _, held := range s.held {
		if !unwanted(held) || slices.Contains(s.folding, held) {
			kept = append(kept, held)
		} else {
			s.data.discard(s.spaceOf(held))
		}
	}
	clear(s.held[len(kept):])
	s.held = kept
	if len(kept) == 0 {
		s.leapt = 0
	}
}

func (s *spans) add(held *heldSpan) {
	s.lastSlot++
	held.slot = s.lastSlot
	held.Rows = span.New(s.spaceOf(held), s.data.cache.MemoryKey())
	s.held = append(s.held, held)
	slices.SortStableFunc(s.held, func(a, b *heldSpan) int { return cmp.Compare(a.End, b.End) })
}

// trimSpans drops the folded spans that no region needs any more.
func (s *spans) trimSpans(through hlc.Vector) {
	if len(s.held) > 0 {
		s.discardIf(func(held *heldSpan) bool { return held.shown && held.End <= through[held.Origin] })
	}
}

// HoldsSpans reports whether some writes are stored in spans, and may not be in the table.
func (m *Machine) HoldsSpans() bool { return len(m.spans.held) > 0 }

// WouldTrim reports whether trimming the streams this far would remove anything, now or once it has been folded.
func (m *Machine) WouldTrim(through hlc.Vector) bool {
	return m.streams.wouldTrim(through) || slices.ContainsFunc(m.spans.held, func(held *heldSpan) bool {
		return held.shown && held.End <= through[held.Origin]
	})
}

// Leapt returns a past that the region's frontier is known to have reached in a leap.
func (s *spans) Leapt() hlc.Vector { return s.both(s.leapt) }

// both returns the past that goes up to a time in both other regions' streams.
func (s *spans) both(through hlc.Timestamp) hlc.Vector {
	return hlc.Vector{through, through, through}.Without(s.region)
}

// Relayable returns the stretch of an origin's stream that the latest chain of shown spans stands for, or zeros.
func (s *spans) Relayable(origin hlc.Region) (after, end hlc.Timestamp) {
	for _, held := range slices.Backward(s.held) {
		switch {
		case held.Origin != origin || !held.shown:
		case end == 0:
			after = held.After
			end = held.End
		case held.End >= after:
			after = min(after, held.After)
		}
	}
	return after, end
}

// SpanToRelay returns the first shown span that goes on from a time in an origin's stream.
// Its rows are nil if none does.
func (s *spans) SpanToRelay(origin hlc.Region, from hlc.Timestamp) (Span, *span.Rows) {
	for _, held := range s.held {
		if held.Origin == origin && held.shown && held.After <= from && from < held.End {
			return held.Span, held.Rows
		}
	}
	return Span{}, nil
}

// SpanProgress is how far the spans that are here have come, in bytes.
type SpanProgress struct {
	// Received is a part of Arriving, which is the size of those that have yet to be switched on.
	Received, Arriving int
	// Folded is a part of Folding, which is the size of those that lie over the table.
	Folded, Folding int
}

// SpanProgress is for operators.
func (s *spans) SpanProgress() (p SpanProgress) {
	for _, held := range s.held {
		if !held.shown {
			p.Received += held.Bytes * held.received / max(1, held.Blocks)
			p.Arriving += held.Bytes
		}
	}
	for _, held := range s.folding {
		p.Folded += held.Bytes * held.Passed / held.Blocks
		p.Folding += held.Bytes
	}
	return p
}
