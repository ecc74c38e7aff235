package regional

import (
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Rewinds marks the origins of whose streams a machine that is reconciling holds something that has been given up.
// A copy afresh replaces those streams with its source's, though they are closed further.
type Rewinds [hlc.Regions]bool

// Any reports whether any origin is marked.
func (r Rewinds) Any() bool { return r != Rewinds{} }

func (r Rewinds) encode(w *wire.Writer) {
	for _, marked := range r {
		w.Bool(marked)
	}
}

func decodeRewinds(r *wire.Reader) Rewinds { return Rewinds{r.Bool(), r.Bool(), r.Bool()} }

// Rewinding returns the streams that the copy under way will replace.
func (r *repair) Rewinding() Rewinds { return r.copy.rewinds }

// reach is the last write of one origin's that a table's rows may have.
type reach struct {
	last hlc.Timestamp
	// The write is of this epoch, or of one in this lineage. If that is nil, it is of the table's own stream.
	epoch   hlc.Timestamp
	lineage *Lineage
}

func (r reach) encode(w *wire.Writer) {
	w.Stamp(r.last)
	if r.lineage.Encode(w); r.lineage != nil {
		w.Stamp(r.epoch)
	}
}

func decodeReach(r *wire.Reader) reach {
	decoded := reach{last: r.Stamp(), lineage: DecodeLineage(r)}
	if decoded.lineage != nil {
		decoded.epoch = r.Stamp()
	}
	return decoded
}

// hasEntered reports whether an origin's stream is in the epoch of some rows, or has gone through it.
func (h *streamsHeader) hasEntered(origin hlc.Region, rows reach) bool {
	stream := ClosedLineage{Lineage: h.lineages[origin].value(), epoch: h.positions[origin].Epoch}
	return rows.lineage == nil || stream.Continues(ClosedLineage{Lineage: rows.lineage.value(), epoch: rows.epoch})
}

// reachOf returns how far a table goes in an origin's writes, in a form that means the same in any region.
// Rows is how far its copied rows do.
func (h *streamsHeader) reachOf(origin hlc.Region, rows reach) reach {
	if h.hasEntered(origin, rows) || rows.last < h.lastRevealed[origin] {
		return reach{max(rows.last, h.lastRevealed[origin]), h.positions[origin].Epoch, h.lineages[origin]}
	}
	return rows
}

func (r *repair) reachIn(origin hlc.Region) reach { return r.streams.reachOf(origin, r.reach[origin]) }

// extendReach notes how far a source's rows go. A merge brings them before its stream has entered the source's epoch, and may never end.
func (r *repair) extendReach(origin hlc.Region, rows reach) {
	if r.streams.hasEntered(origin, rows) {
		rows = reach{last: rows.last}
	}
	if rows.last >= r.reach[origin].last {
		r.reach[origin] = rows
	}
}

// RowsGivenUp reports whether a recovery in another region's history of an origin went on without writes that this table has ahead of
// that stream. The origin copies such writes before it resumes, and so does whoever follows it. But it hears of them only as
// strays, from the disks that answer it. So they were kept if they were claimed, and that region has copied that claim.
func (r *repair) RowsGivenUp(origin hlc.Region, theirs ClosedLineage, source [hlc.Regions]Position) bool {
	rows, closed := r.reachIn(origin), r.streams.positions[origin].Closed
	if rows.last <= closed || r.ahead[origin] <= closed && !r.HasStraysBeyond(source) && !r.hasOtherClaim(source[r.region]) {
		return false
	}
	return theirs.GaveUp(Position{Epoch: rows.epoch, Closed: rows.last}.ClosedLineage(rows.lineage))
}

// hasOtherClaim reports whether a region's count of this one's strays ends with a claim that these disks have not made.
func (r *repair) hasOtherClaim(theirs Position) bool {
	own := r.streams.positions[r.region]
	return own.Strays > 0 && theirs.Strays > 0 && own.StrayedAt != theirs.StrayedAt
}

// GivenUpBy reports whether a recovery in a history of an origin's stream went on without something that this machine holds of it.
// Rows that are ahead of the stream may have been kept as strays, but a history alone does not show that.
func (r *repair) GivenUpBy(origin hlc.Region, later ClosedLineage) bool {
	ours, rows := r.streams.ClosedLineage(origin), r.reachIn(origin)
	if ours.Continues(later) {
		return false
	}
	// Rows that the stream has brought are judged with it. Their own epoch may be too old for either history to remember.
	inStream := rows.last <= ours.closed && r.streams.hasEntered(origin, rows)
	return later.GaveUp(ours) || !inStream && later.GaveUp(Position{Epoch: rows.epoch, Closed: rows.last}.ClosedLineage(rows.lineage))
}

// KeepsAllFor reports whether a region at these positions has every write of an origin's that is here, and that a later history kept.
// It says no if this history has had a recovery of its own since the two parted, for nothing then shows which is the later.
func (r *repair) KeepsAllFor(origin hlc.Region, later ClosedLineage, source [hlc.Regions]Position) bool {
	ours, theirs, queue := r.streams.ClosedLineage(origin), source[origin].Closed, r.streams.queues[origin]
	depth, known := later.shared(ours)
	if !known || depth == later.depth() || ours.GaveUp(later) || r.HasStraysBeyond(source) {
		return false
	}
	kept := later.endings[depth-later.forgotten].closed
	if theirs >= kept {
		return true
	}
	keeps := queue.Trimmed() <= theirs && r.ahead[origin] <= ours.closed
	queue.Read(theirs, func(stamp hlc.Timestamp, _ []byte) bool {
		keeps = keeps && stamp > kept
		return false
	})
	return keeps
}

// HasStraysBeyond reports whether the table has strays that a region at these positions lacks.
// It may have those of a merge's source from the first row on, though it counts them only with the last.
func (r *repair) HasStraysBeyond(source [hlc.Regions]Position) (has bool) {
	for origin, theirs := range source {
		strays := r.streams.positions[origin].Strays
		if r.merging() {
			strays = max(strays, r.copy.source.streams[origin].Strays)
		}
		has = has || strays > max(0, theirs.Strays)
	}
	return has
}

// fits reports whether a checkpoint has given up nothing that a machine which is reconciling means to keep.
// The leader went by a report, which may be older than the checkpoint.
func (r *repair) fits(from source, rewinds Rewinds) bool {
	for origin := range hlc.Region(hlc.Regions) {
		theirs := from.streams[origin].ClosedLineage(from.lineages[origin])
		if r.Reconciling() && !rewinds[origin] && theirs.GaveUp(r.streams.ClosedLineage(origin)) {
			return false
		}
	}
	return true
}

// rewind forgets some streams, and all that was known on the strength of them. The table is about to be replaced.
func (r *repair) rewind(origins Rewinds) {
	if !origins.Any() {
		return
	}
	for origin, marked := range origins {
		if marked {
			r.data.discard(r.streams.spaceOf(hlc.Region(origin)))
			r.streams.forget(hlc.Region(origin))
		}
	}
	r.awaited = hlc.Vector{}
	r.ahead = hlc.Vector{}
	r.reach = [hlc.Regions]reach{}
	r.streams.kept = hlc.Vector{}
	r.data.horizon = 0
	r.data.gcClock = 0
}
