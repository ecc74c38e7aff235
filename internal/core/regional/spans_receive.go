package regional

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/span"
	"github.com/quayside/tidemark/internal/storage/table"
)

const (
	// maxSpans bounds the spans that a machine holds, and so the memory that their indexes take.
	maxSpans = 64
	// MaxWidestBytes bounds what one origin's spans may bring to one key, since that is folded in one event.
	// Past either bound a span is refused, and its stream goes on in batches.
	MaxWidestBytes = 2 * table.EntryEffort
	// ShortLeapShare is how many times shorter than the longest a leap must be, to come during another's fold.
	// Such leaps have that share of the spans' memory to themselves.
	ShortLeapShare = 12
)

// SpanPart is some consecutive blocks of a span.
type SpanPart struct {
	Span
	// These two are as in Batch.
	Fenced     hlc.Timestamp
	WrittenOff uint64
	First      int
	Content    [][]byte
}

// Took returns the part's share of the time that the span stands for.
func (p *SpanPart) Took() time.Duration {
	return p.End.Sub(p.After) / time.Duration(max(1, p.Blocks)) * time.Duration(len(p.Content))
}

// Encode writes the part.
func (p *SpanPart) Encode(w *wire.Writer) {
	size := 160
	for _, block := range p.Content {
		size += 4 + len(block)
	}
	w.Bytes = slices.Grow(w.Bytes, size)
	p.Span.encode(w)
	w.Stamp(p.Fenced)
	w.Uint(p.WrittenOff)
	w.Count(p.First)
	w.Count(len(p.Content))
	for _, block := range p.Content {
		w.Blob(block)
	}
}

// DecodeSpanPart reads what Encode wrote.
func DecodeSpanPart(r *wire.Reader) *SpanPart {
	p := &SpanPart{Span: decodeSpan(r), Fenced: r.Stamp(), WrittenOff: r.Uint(), First: decodeSize(r)}
	for range r.Count() {
		p.Content = append(p.Content, r.Blob())
	}
	return p
}

// Readable is as in Batch.
func (p *SpanPart) Readable() bool {
	if p.ID == 0 || p.After >= p.End || p.Vector.Latest() > p.End || p.First+len(p.Content) > p.Blocks {
		return false
	}
	var delta cell.Delta
	for _, block := range p.Content {
		fragments := wire.NewReader(block)
		for fragments.More() {
			if !readableFragment(span.NextFragment(fragments), &delta) {
				return false
			}
		}
		if len(block) == 0 || fragments.Err() != nil {
			return false
		}
	}
	return true
}

func readableFragment(fragment span.Fragment, scratch *cell.Delta) bool {
	for receipts := wire.NewReader(fragment.Receipts); receipts.More(); {
		r := wire.NewReader(receipts.Blob())
		decodeStampedReceipt(r)
		if r.Err() != nil {
			return false
		}
	}
	_, err := fragment.DecodeCells(scratch)
	return err == nil
}

// ReceiveSpan encodes the command that stores a part of a span.
func ReceiveSpan(part *SpanPart) []byte {
	w := wire.Writer{Bytes: []byte{receiveSpanCommand}}
	part.Encode(&w)
	return w.Bytes
}

// FoldsSafely reports whether a leader may bring spans into the log, or leap by those that are there.
// See mayRepeatCollected.
func (m *Machine) FoldsSafely() bool { return m.version >= version.Fourth }

// TakesSpans reports whether the machine and an origin's stream are in the plain state that a span needs.
func (m *Machine) TakesSpans(origin hlc.Region) bool {
	r := &m.repair
	repairing := r.Reconciling() || r.forked || r.NeedsTable() || r.standIn.active ||
		!r.awaited.Within(m.streams.frontier)
	return m.version >= version.Third && origin != m.region && !repairing && !m.streams.positions[origin].InFencedEpoch()
}

func (m *Machine) admitsSpan(offered *Span, fenced hlc.Timestamp, writtenOff uint64) bool {
	position := &m.streams.positions[offered.Origin]
	sameHistory := offered.Epoch == position.Epoch && fenced == position.Fenced
	return sameHistory && writtenOff >= m.repair.writtenOff[offered.Origin] && m.TakesSpans(offered.Origin)
}

// AdmitsSpan reports whether a part belongs to its stream as that now is, and there is room for its span.
func (m *Machine) AdmitsSpan(part *SpanPart) bool {
	repeated := slices.ContainsFunc(m.spans.held, func(held *heldSpan) bool { return held.ID == part.ID && held.whole() })
	return !repeated && m.spans.fitsBeside(&part.Span, (*heldSpan).whole) && m.admitsSpan(&part.Span, part.Fenced, part.WrittenOff)
}

// Overflows reports whether the next span on the way to a goal has no room, and would have none after any fold or trim.
func (s *spans) Overflows(offered *Span, goal hlc.Timestamp) bool {
	return offered.End > s.SpannedTo(offered.Origin, goal) && !s.fitsBeside(offered, (*heldSpan).waits)
}

// fitsBeside reports whether a span is within the bounds, together with the held ones that count.
func (s *spans) fitsBeside(offered *Span, counts func(*heldSpan) bool) bool {
	count, widestBytes := 1, offered.WidestBytes
	for _, held := range s.held {
		if !counts(held) {
			continue
		}
		count++
		if held.Origin == offered.Origin && (held.waits() || held.folds()) {
			widestBytes += held.WidestBytes
		}
	}
	return count <= maxSpans && widestBytes <= MaxWidestBytes
}

// arriving returns the one span of an origin's that is not whole, or nil.
func (s *spans) arriving(origin hlc.Region) *heldSpan {
	for _, held := range s.held {
		if held.Origin == origin && !held.whole() {
			return held
		}
	}
	return nil
}

// Arriving names the span of an origin's that is here only in part, and counts its blocks.
// Both are zero if there is none.
func (s *spans) Arriving(origin hlc.Region) (id uint64, blocks int) {
	held := s.arriving(origin)
	if held == nil {
		return 0, 0
	}
	return held.ID, held.received
}

// applyReceiveSpan takes from a part what continues its span. Parts may repeat and overlap.
func (m *Machine) applyReceiveSpan(part *SpanPart) Outcome {
	if !m.AdmitsSpan(part) {
		return refused
	}
	held := m.spans.arriving(part.Origin)
	if part.First == 0 && (held == nil || held.Span != part.Span) {
		replaced := held
		m.spans.discardIf(func(other *heldSpan) bool { return other == replaced })
		held = &heldSpan{Span: part.Span, fenced: part.Fenced, writtenOff: part.WrittenOff}
		m.spans.add(held)
	}
	if held == nil || held.Span != part.Span || part.First > held.received {
		return refused
	}
	repeated := min(held.received-part.First, len(part.Content))
	held.Rows.Append(part.Content[repeated:], m.spans.spareBytes(held))
	held.received = held.Rows.Len()
	held.checksum = span.Checksum(held.checksum, part.Content[repeated:])
	// The parts may come from several merges and relays, and a block may have been in the sender's memory for long.
	if held.whole() && held.checksum != held.Checksum {
		m.spans.discardIf(func(other *heldSpan) bool { return other == held })
		return refused
	}
	return Outcome{}
}

// spareBytes returns how much more of a span may stay in memory.
func (s *spans) spareBytes(held *heldSpan) int {
	allowed := s.data.cache.SpanBytes()
	if held.Bytes > allowed/ShortLeapShare {
		allowed -= allowed / ShortLeapShare
	}
	return allowed - s.keptBytes()
}

// keptBytes returns the size of the blocks that stay in memory for the fold. After a switch a busy shard needs
// thousands of them a second, in no order, and would stop for each that was on disk.
func (s *spans) keptBytes() (total int) {
	for _, held := range s.held {
		_, size := held.Rows.Kept()
		total += size
	}
	return total
}

// reviewSpans follows every command. It discards the spans that no longer belong, or that batches have overtaken.
func (m *Machine) reviewSpans() {
	if len(m.spans.held) == 0 {
		return
	}
	m.spans.discardIf(func(held *heldSpan) bool {
		overtaken := !held.shown && held.End <= m.streams.positions[held.Origin].Revealed
		return overtaken || !m.admitsSpan(&held.Span, held.fenced, held.writtenOff)
	})
}

// SpannedTo returns how near to a time the spans that wait could take an origin's stream, without passing it.
// They go on from what has been revealed, so that the switch need not replay the hidden writes beneath them.
func (s *spans) SpannedTo(origin hlc.Region, limit hlc.Timestamp) hlc.Timestamp {
	reached := s.streams.positions[origin].Revealed
	for _, held := range s.held {
		if held.Origin == origin && held.waits() && held.After <= reached && held.End <= limit {
			reached = max(reached, held.End)
		}
	}
	return reached
}

// mayLeapTo reports whether both streams can reach exactly a time, and one of them only by spans.
func (s *spans) mayLeapTo(end hlc.Timestamp) bool {
	needed := false
	for _, origin := range s.region.Others() {
		if s.streams.positions[origin].Closed >= end {
			continue
		}
		if s.SpannedTo(origin, end) != end {
			return false
		}
		needed = true
	}
	return needed
}

// LeapWithin returns the latest time to which a frontier would have the shard switch, or zero.
func (s *spans) LeapWithin(frontier hlc.Vector) hlc.Timestamp {
	for _, held := range slices.Backward(s.held) {
		if held.AtTarget && held.waits() && s.both(held.End).Within(frontier) && s.mayLeapTo(held.End) {
			return held.End
		}
	}
	return 0
}
