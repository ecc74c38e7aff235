package regional

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// maxEndings bounds a lineage, which forgets its oldest endings. Of two streams that are then too far apart to be
// compared, the one with fewer epochs behind it counts as given up.
const maxEndings = 32

// Lineage lists the epochs that a stream went through before its present one. It is never changed, and nil is empty.
//
// An epoch is named by a time, but times from two histories say nothing of which came later, since either may
// have had fast clocks. So epochs are compared here only for equality.
type Lineage struct {
	forgotten int
	endings   []ending
}

// ending says how far an epoch's stream went, for the epoch that followed it.
type ending struct {
	epoch, closed hlc.Timestamp
	// final means that the origin had asked both other regions for more, and so gave up whatever lay beyond.
	final bool
	// rewrittenFrom is not zero if a purge ended the epoch. The writes from then on left the origin only in later
	// epochs, and as the purge had rewritten them. Such an ending is final.
	rewrittenFrom hlc.Timestamp
	// These are from version.Sixth (see holes.go). Unasked means that no operator had accepted what a final ending gave up.
	// Settles means that no earlier ending leaves a hole any more. Redoes means that the next epoch begins with a redo under way.
	unasked, settles, redoes bool
}

// The kinds of ending, as they are encoded. Version.First has no purged one.
const (
	openEnding byte = iota
	finalEnding
	purgedEnding
)

// The marks that are added to a kind.
const (
	unaskedMark byte = 0x10 << iota
	settlesMark
	redoesMark
	endingMarks = unaskedMark | settlesMark | redoesMark
)

func (e ending) marks() (marks byte) {
	for index, marked := range [...]bool{e.unasked, e.settles, e.redoes} {
		if marked {
			marks |= unaskedMark << index
		}
	}
	return marks
}

func (e ending) encode(w *wire.Writer) {
	w.Stamp(e.epoch)
	w.Stamp(e.closed)
	switch {
	case e.rewrittenFrom != 0:
		w.Byte(purgedEnding | e.marks())
		w.Stamp(e.rewrittenFrom)
	case e.final:
		w.Byte(finalEnding | e.marks())
	default:
		w.Byte(openEnding | e.marks())
	}
}

func decodeEnding(r *wire.Reader) ending {
	e := ending{epoch: r.Stamp(), closed: r.Stamp()}
	kind := r.Byte()
	e.unasked, e.settles, e.redoes = kind&unaskedMark != 0, kind&settlesMark != 0, kind&redoesMark != 0
	kind &^= endingMarks
	e.final = kind != openEnding
	if kind == purgedEnding {
		e.rewrittenFrom = r.Stamp()
	}
	return e
}

func (l *Lineage) value() Lineage {
	if l == nil {
		return Lineage{}
	}
	return *l
}

func (l *Lineage) then(last ending) *Lineage {
	old := l.value()
	excess := max(0, len(old.endings)+1-maxEndings)
	endings := append(slices.Clone(old.endings[excess:]), last)
	// A stream that was taken back may bear the name of an epoch that it never reached.
	for index := range endings {
		if e := &endings[index]; e.closed > last.closed {
			e.closed, e.final = last.closed, e.final || last.final
		}
	}
	return &Lineage{old.forgotten + excess, endings}
}

// NeverRecovered reports whether the stream is still in the epoch that its unclean recovery began. Its origin has then never
// gone on from disks that may have lost anything.
func (l *Lineage) NeverRecovered() bool {
	whole := l.value()
	return whole.forgotten+len(whole.endings) <= 1
}

// Encode writes the lineage.
func (l *Lineage) Encode(w *wire.Writer) {
	whole := l.value()
	if w.Count(len(whole.endings)); len(whole.endings) > 0 {
		w.Uint(uint64(whole.forgotten))
	}
	for _, e := range whole.endings {
		e.encode(w)
	}
}

// DecodeLineage reads what Encode wrote.
func DecodeLineage(r *wire.Reader) *Lineage {
	count := r.Count()
	if count > maxEndings {
		r.Fail()
	}
	if count == 0 || r.Err() != nil {
		return nil
	}
	l := &Lineage{forgotten: int(uint32(r.Uint()))}
	for range count {
		l.endings = append(l.endings, decodeEnding(r))
	}
	return l
}

// ClosedLineage is the way by which a stream came to where it is closed.
type ClosedLineage struct {
	Lineage
	epoch, closed hlc.Timestamp
}

// ClosedLineage returns that of a stream at this position. A backlog bears its sender's
// epoch, so this leaves out the epochs that the stream has yet to reach.
func (p Position) ClosedLineage(lineage *Lineage) ClosedLineage {
	h := ClosedLineage{lineage.value(), p.Epoch, p.Closed}
	if index := slices.IndexFunc(h.endings, func(e ending) bool { return e.closed >= p.Closed }); index >= 0 {
		h.epoch, h.endings = h.endings[index].epoch, h.endings[:index]
	}
	return h
}

// Named is like History, but goes as far as the epoch that the stream bears, even if it has yet to reach that.
func (p Position) Named(lineage *Lineage) ClosedLineage {
	return ClosedLineage{lineage.value(), p.Epoch, p.Closed}
}

// Lineage returns that of an origin's stream here.
func (s *streams) Lineage(origin hlc.Region) *Lineage { return s.lineages[origin] }

// ClosedLineage returns that of an origin's stream here.
func (s *streams) ClosedLineage(origin hlc.Region) ClosedLineage {
	return s.positions[origin].ClosedLineage(s.lineages[origin])
}

// HistoryAt returns that of an origin's stream here, as far as a time in it.
func (s *streams) HistoryAt(origin hlc.Region, through hlc.Timestamp) ClosedLineage {
	return Position{Epoch: s.positions[origin].Epoch, Closed: through}.ClosedLineage(s.lineages[origin])
}

// NewsFor returns the history of an origin's stream as far as a time in it, unless one that is known already covers that.
//
// A time in the oldest epoch that is remembered here may be in one that a later history has forgotten. So the known
// history is also compared with the whole stream, lest it be replaced by its own distant past.
func (s *streams) NewsFor(known ClosedLineage, origin hlc.Region, through hlc.Timestamp) (news ClosedLineage, isNews bool) {
	news = s.HistoryAt(origin, through)
	return news, through != 0 && !known.Continues(news) && !known.Continues(s.ClosedLineage(origin))
}

// Epoch returns the one that the history has come to.
func (h ClosedLineage) Epoch() hlc.Timestamp { return h.epoch }

// Encode writes the history.
func (h ClosedLineage) Encode(w *wire.Writer) {
	h.Lineage.Encode(w)
	w.Stamp(h.epoch)
	w.Stamp(h.closed)
}

// DecodeHistory reads what Encode wrote.
func DecodeHistory(r *wire.Reader) ClosedLineage {
	return ClosedLineage{DecodeLineage(r).value(), r.Stamp(), r.Stamp()}
}

// depth counts the epochs before the present one.
func (h ClosedLineage) depth() int { return h.forgotten + len(h.endings) }

func (h ClosedLineage) epochAt(depth int) hlc.Timestamp {
	if depth == h.depth() {
		return h.epoch
	}
	return h.endings[depth-h.forgotten].epoch
}

// shared returns the depth of the last epoch that two histories have in common, unless one has forgotten it.
func (h ClosedLineage) shared(other ClosedLineage) (depth int, known bool) {
	for depth = min(h.depth(), other.depth()); depth >= max(h.forgotten, other.forgotten); depth-- {
		if h.epochAt(depth) == other.epochAt(depth) {
			return depth, true
		}
	}
	return 0, false
}

// Continues reports whether this history is in the other's epoch, or went through it.
func (h ClosedLineage) Continues(other ClosedLineage) bool {
	depth, known := h.shared(other)
	return known && depth == other.depth()
}

// GaveUp reports whether a recovery in this history went on without some of the other.
// If each gave up the other, neither recovery knew of its rival, and the histories alone cannot say which came later.
func (h ClosedLineage) GaveUp(other ClosedLineage) bool {
	depth, known := h.shared(other)
	if !known {
		return other.closed > 0 && h.depth() >= other.depth()
	}
	since := h.endings[depth-h.forgotten:]
	if depth == other.depth() {
		return len(since) > 0 && since[0].final && other.closed > since[0].closed
	}
	return slices.ContainsFunc(since, func(e ending) bool { return e.final })
}

// RecoveredSince reports whether this history has a recovery that the other never heard of, whatever that kept.
func (h ClosedLineage) RecoveredSince(other ClosedLineage) bool {
	other.closed = hlc.Max
	return h.GaveUp(other)
}

// rewrittenFrom returns the time from which purges in this history have rewritten a stream that bears the other's
// epoch, or zero if none has.
func (h ClosedLineage) rewrittenFrom(other ClosedLineage) hlc.Timestamp {
	if !h.Continues(other) {
		return 0
	}
	for _, e := range h.endings[other.depth()-h.forgotten:] {
		if e.rewrittenFrom != 0 {
			return e.rewrittenFrom
		}
	}
	return 0
}

// Contradicts reports whether a copy of an origin's stream, which is at a position and whose last write is last, is
// known to be no prefix of the one here. A deposed leader's last entries can make it so within one epoch, if its disk is the
// best that is left. As in Raft, two streams are the same up to a time if they have the same last write by then.
func (s *streams) Contradicts(origin hlc.Region, theirs Position, last hlc.Timestamp) bool {
	ours, queue := &s.positions[origin], s.queues[origin]
	if theirs.Closed > ours.Closed || theirs.Closed < queue.Trimmed() {
		return false
	}
	// Only the records from their last one on need be read, and of those the first two will do.
	ourLast := queue.Trimmed()
	queue.Read(last-1, func(stamp hlc.Timestamp, _ []byte) bool {
		if stamp <= theirs.Closed {
			ourLast = stamp
		}
		return stamp == last
	})
	// Strays are in one stream and not in the other, and copies bring them.
	return ourLast != last && max(ourLast, last) > max(ours.StrayedAt, theirs.StrayedAt)
}
