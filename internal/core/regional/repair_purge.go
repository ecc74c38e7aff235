package regional

import (
	"cmp"
	"slices"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

// A struck region can return with publications of strong writes that the strong log has lost. No merge can undo those,
// but no other region has them yet. So it destroys them, and then recovers as any region does whose publications were
// destroyed:
//
//  1. It reconciles. Both other regions fence its stream, open a gap in it, and say how much of it they hold.
//  2. It copies afresh the table of one that shows that much.
//  3. It rewrites the rest of its stream without the publications, and replays that (see repair_rewrite.go).
//     The new table and the new stream take the place of the old ones together, and until then nothing has changed.
//  4. It resumes in a new epoch, and only then sends its stream. The gaps' sweeps publish again whatever the agreed
//     state still has.
//
// Its weaker writes keep their stamps, their order and their ids, so every token that names one still finds it.
//
// An answer may come from older disks, and the newer ones may return with records that have since been rewritten.
// So the region says from where it has rewritten: in its reports until step 4, and in its lineage from then on.
//
// From version.Fourth on, a purge may have a bound: the region's own log is in no doubt, and the two accounts that were given in its
// place still say how much of its stream can have left. One region that holds that much then answers for a silent one too.
// The silent one takes nothing of the new epoch until it has fenced the stream, as if the question had reached it late.
//
// From that version on, a purge also spares the publications that another region's writes depend on, if it keeps those writes.
// They had left, though whoever had them may since have lost its disks. That region cannot serve, and so gives no account, before it
// has taken back its writes and their past. So no strong request has been answered without them.
type purge struct {
	step purgeStep
	// number is the write-off that is being vetted.
	number uint64
	// sent is the last write of this region's that either answer has. After the rewrite, it is the last that no purge has changed.
	sent hlc.Timestamp
	// lost is how many publications the latest purge's vetting found that the agreed state lacked.
	lost uint64
	// bound, unless zero, is a time from which no write of this region's had left it. It stays until the log is next in doubt.
	bound hlc.Timestamp
	// followed is, for each other origin, how much of this region's stream its writes here depended on when the purge began.
	// Those that come later do not count: they may follow an earlier purge, which these disks are too old to know of.
	followed hlc.Vector
	// lostDeadline is the stamp of the first strong deadline that the rewrite has taken out so far, or zero. It begins with version.Sixth.
	lostDeadline hlc.Timestamp
}

type purgeStep uint8

const (
	notPurging purgeStep = iota
	awaitingAnswers
	awaitingTable
	awaitingEpoch
)

// These are added to the step, as that is encoded, for the fields that are not zero.
const (
	bounded     purgeStep = 0x80
	hasFollowed purgeStep = 0x40
	hasDeadline purgeStep = 0x20
)

func (p *purge) encode(w *wire.Writer) {
	step := p.step
	if p.bound != 0 {
		step |= bounded
	}
	if p.followed != (hlc.Vector{}) {
		step |= hasFollowed
	}
	if p.lostDeadline != 0 {
		step |= hasDeadline
	}
	w.Byte(byte(step))
	if step&bounded != 0 {
		w.Stamp(p.bound)
	}
	if step&hasFollowed != 0 {
		w.Vector(p.followed)
	}
	if step&hasDeadline != 0 {
		w.Stamp(p.lostDeadline)
	}
	w.Uint(p.number)
	w.Uint(uint64(p.sent))
	w.Uint(p.lost)
}

func decodePurge(r *wire.Reader) (p purge) {
	if p.step = purgeStep(r.Byte()); p.step&bounded != 0 {
		p.step, p.bound = p.step&^bounded, r.Stamp()
	}
	if p.step&hasFollowed != 0 {
		p.step, p.followed = p.step&^hasFollowed, r.Vector()
	}
	if p.step&hasDeadline != 0 {
		p.step, p.lostDeadline = p.step&^hasDeadline, r.Stamp()
	}
	p.number, p.sent, p.lost = r.Uint(), r.ShortStamp(), r.Uint()
	return p
}

// Purging reports whether a purge is under way. The region's stream and table must not leave it meanwhile.
func (r *repair) Purging() bool { return r.purge.step != notPurging }

// LostPublications returns how many the latest purge was begun for, or zero if there has been none.
func (r *repair) LostPublications() uint64 { return r.purge.lost }

// PurgeBound returns the bound of the purge under way, or zero.
func (r *repair) PurgeBound() hlc.Timestamp {
	if !r.Purging() {
		return 0
	}
	return r.purge.bound
}

// MissedPurge returns when the last purge began that another copy of an origin's stream has gone through, if this region
// has neither done so nor fenced the stream for it. Otherwise it returns zero. A region that reconciles opens every gap anyway.
func (r *repair) MissedPurge(origin hlc.Region, theirs ClosedLineage) (at hlc.Timestamp) {
	position := r.streams.positions[origin]
	ours := position.Named(r.streams.lineages[origin])
	if origin == r.region || r.Reconciling() || !theirs.Continues(ours) {
		return 0
	}
	for _, e := range theirs.endings[ours.depth()-theirs.forgotten:] {
		if e.rewrittenFrom != 0 && e.closed > position.Fenced {
			at = e.closed
		}
	}
	return at
}

// HistoriesIn returns those that the streams bear in the checkpoint with this header.
func HistoriesIn(saved []byte) (histories [hlc.Regions]ClosedLineage) {
	from, _ := decodeSource(saved) // no copy begins from one that is unreadable
	for origin, position := range from.streams {
		histories[origin] = position.Named(from.lineages[origin])
	}
	return histories
}

// AwaitsVetting reports whether there is a write-off of this region that no vetting or purge has dealt with.
func (r *repair) AwaitsVetting() bool { return r.writtenOff[r.region] > max(r.vetted, r.purge.number) }

// AwaitsVoid reports whether a purge has yet to be told how much of the stream has left the region.
func (r *repair) AwaitsVoid() bool { return r.purge.step == awaitingAnswers }

// VoidsAfter reports whether a purge awaits a table, and has been told that the stream has left the region this far.
func (r *repair) VoidsAfter(sent hlc.Timestamp) bool {
	return r.purge.step == awaitingTable && r.purge.sent == sent
}

// RewrittenFrom returns the time from which the purge under way has rewritten the stream, or zero if it has yet to.
func (r *repair) RewrittenFrom() hlc.Timestamp {
	if r.purge.step != awaitingEpoch {
		return 0
	}
	return r.purge.sent + 1
}

// endRewrite takes the lineage of this region's stream in the table that has been copied. That may tell of a purge which
// these disks are too old to know of. Their next epoch will replace it, and so must speak for what it rewrote too.
func (r *repair) endRewrite(copied *Lineage) {
	r.purge.step = awaitingEpoch
	ours, theirs := r.streams.lineages[r.region].value(), copied.value()
	for index, e := range theirs.endings {
		known := theirs.forgotten+index < ours.forgotten || slices.ContainsFunc(ours.endings, func(own ending) bool {
			return own.epoch == e.epoch && own.rewrittenFrom == e.rewrittenFrom
		})
		if e.rewrittenFrom != 0 && !known && *r.data.logVersion >= version.Fourth {
			r.purge.sent = min(r.purge.sent, e.rewrittenFrom-1)
		}
	}
}

// HoldsRewritten reports whether an origin's stream here has a record as it was before a purge that another copy of
// the stream knows of. That copy bears a history. If it is the origin's own, pending is its RewrittenFrom.
func (s *streams) HoldsRewritten(origin hlc.Region, theirs ClosedLineage, pending hlc.Timestamp) bool {
	ours := s.positions[origin].Named(s.lineages[origin])
	from := cmp.Or(theirs.rewrittenFrom(ours), pending)
	return from != 0 && theirs.Continues(ours) && s.LastWrite(origin) >= from
}

// Tainted reports whether the table may still have lost writes in it.
func (r *repair) Tainted() bool {
	return r.purge.step == awaitingAnswers || r.purge.step == awaitingTable
}

// Purifies reports whether a copy from a region at these positions would end that.
// Its rows must have every publication that had left, since the stream here may not have it as the others do.
func (r *repair) Purifies(source [hlc.Regions]Position) bool {
	return r.purge.step == awaitingTable && source[r.region].Revealed >= r.purge.sent
}

// Purge encodes the command that begins one, for a write-off whose vetting has found so many lost publications.
// The bound must be zero before version.Fourth.
func Purge(number, lost uint64, bound hlc.Timestamp) []byte {
	w := wire.Writer{Bytes: []byte{purgeCommand}}
	w.Uint(number)
	w.Uint(lost)
	if bound != 0 {
		w.Stamp(bound)
	}
	return w.Bytes
}

func (r *repair) applyPurge(command *wire.Reader) Outcome {
	number, lost, bound := command.Uint(), command.Uint(), hlc.Timestamp(0)
	if command.More() {
		bound = command.Stamp()
	}
	if r.Reconciling() {
		bound = 0
	}
	if number <= max(r.vetted, r.purge.number) {
		return refused
	}
	r.Recovered(r.streams.term, recovery.Doubt{Needed: 1})
	r.abandonCopy()
	r.purge = purge{step: awaitingAnswers, number: number, lost: lost, bound: bound, followed: r.followed()}
	return Outcome{}
}

// followed returns that field for a purge that is about to begin, perhaps in place of one that is under way.
func (r *repair) followed() (through hlc.Vector) {
	if r.Tainted() || *r.data.logVersion < version.Fourth {
		return r.purge.followed
	}
	for _, origin := range r.region.Others() {
		// Vectors grow along a stream. If the last record is trimmed, any table that may be copied shows its past.
		queue := r.streams.queues[origin]
		queue.Read(max(queue.Last(), 1)-1, func(_ hlc.Timestamp, record []byte) bool {
			through[origin] = decodeStreamed(wire.NewReader(record)).vector[r.region]
			return false
		})
	}
	return through
}

// spares reports whether a write of this region's is in the past of one that the copy under way keeps of another's.
func (r *repair) spares(stamp hlc.Timestamp) bool {
	others := r.region.Others()
	return slices.ContainsFunc(others[:], func(origin hlc.Region) bool {
		return stamp <= r.purge.followed[origin] && !r.copy.rewinds[origin]
	})
}

// Void encodes the command that ends the first step. Sent is the last write of this region's that either answer has.
// It holds only in the term of the answers. It is sent again if later ones differ, as when a region has lost its disks.
func Void(term uint64, sent hlc.Timestamp) []byte {
	w := wire.Writer{Bytes: []byte{voidCommand}}
	w.Fixed(term)
	w.Stamp(sent)
	return w.Bytes
}

func (r *repair) applyVoid(term uint64, sent hlc.Timestamp) Outcome {
	if term != r.streams.term || !r.Tainted() || r.VoidsAfter(sent) {
		return refused
	}
	r.abandonCopy()
	r.streams.kept[r.region] = min(r.streams.kept[r.region], sent)
	r.purge.step = awaitingTable
	r.purge.sent = sent
	r.vetted = max(r.vetted, r.purge.number)
	return Outcome{}
}
