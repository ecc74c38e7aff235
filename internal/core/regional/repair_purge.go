package regional

import (
	"bytes"
	"slices"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// A struck region can return with publications of strong writes that the strong log has lost. No merge can undo those, but no
// other region has them yet. So it destroys them, and then recovers as any region does whose publications were destroyed:
//
//  1. It reconciles. Both other regions fence its stream, open a gap in it, and say how much of it they hold.
//  2. Every publication beyond that becomes void: it keeps its place, stamp and vector, and has no cells.
//  3. It copies another region's table afresh, and replays its own stream over that.
//  4. It resumes in a new epoch, and only then sends its stream. The gaps' sweeps publish again whatever the agreed state still has.
//
// Its weaker writes keep their stamps, their order and their ids, so every token that names one still finds it.
type purge struct {
	step purgeStep
	// number is the write-off that is being vetted.
	number uint64
	// voids is in the order of the stream. The latest is that of the purge under way, if there is one.
	voids []void
}

type purgeStep uint8

const (
	notPurging purgeStep = iota
	awaitingAnswers
	awaitingTable
	awaitingEpoch
)

// void is a stretch of the region's own stream whose publications are void.
type void struct {
	after, through hlc.Timestamp
	resets         []Reset
}

// Reset names a count of which a lost publication reset this region's increments. Its later
// increments carry that reset too, and would otherwise bring half of the lost write back.
type Reset struct {
	stamp hlc.Timestamp
	key   []byte
	name  string
}

// Resets returns those that a publication made.
func (w OwnWrite) Resets() (resets []Reset) {
	for _, part := range w.Parts {
		if w.resets {
			resets = append(resets, Reset{w.Stamp, bytes.Clone(w.Key), part.Name})
		}
	}
	return resets
}

func encodeResets(w *wire.Writer, resets []Reset) {
	w.Count(len(resets))
	for _, reset := range resets {
		w.Stamp(reset.stamp)
		w.Blob(reset.key)
		w.String(reset.name)
	}
}

func decodeResets(r *wire.Reader) (resets []Reset) {
	for count := r.Count(); count > 0 && r.More(); count-- {
		resets = append(resets, Reset{r.Stamp(), bytes.Clone(r.Blob()), string(r.Blob())})
	}
	return resets
}

func (p *purge) encode(w *wire.Writer) {
	w.Byte(byte(p.step))
	w.Uint(p.number)
	w.Count(len(p.voids))
	for _, v := range p.voids {
		w.Stamp(v.after)
		w.Stamp(v.through)
		encodeResets(w, v.resets)
	}
}

func decodePurge(r *wire.Reader) purge {
	p := purge{step: purgeStep(r.Byte()), number: r.Uint()}
	for count := r.Count(); count > 0 && r.More(); count-- {
		p.voids = append(p.voids, void{r.Stamp(), r.Stamp(), decodeResets(r)})
	}
	return p
}

// Purging reports whether a purge is under way. The region's own stream must not leave it meanwhile.
func (r *repair) Purging() bool { return r.purge.step != notPurging }

// AwaitsVetting reports whether there is a write-off of this region that no vetting or purge has dealt with.
func (r *repair) AwaitsVetting() bool { return r.writtenOff[r.region] > max(r.vetted, r.purge.number) }

// AwaitsVoid reports whether a purge needs to know how much of the stream has left the region.
func (r *repair) AwaitsVoid() bool { return r.purge.step == awaitingAnswers }

// Tainted reports whether the table may still have lost writes in it. It must not be copied then.
func (r *repair) Tainted() bool {
	return r.purge.step == awaitingAnswers || r.purge.step == awaitingTable
}

// Purifies reports whether a copy from a region at these positions would end that.
// Its rows must have every publication that had left, since the stream here may not have it as the others do.
func (r *repair) Purifies(source [hlc.Regions]Position) bool {
	return r.purge.step == awaitingTable && source[r.region].Revealed >= r.purge.voids[len(r.purge.voids)-1].after
}

// Purge encodes the command that begins one, for a write-off.
func Purge(number uint64, resets []Reset) []byte {
	w := wire.Writer{Bytes: []byte{purgeCommand}}
	w.Uint(number)
	encodeResets(&w, resets)
	return w.Bytes
}

func (r *repair) applyPurge(number uint64, resets []Reset) Outcome {
	if number <= max(r.vetted, r.purge.number) {
		return refused
	}
	r.Bootstrap(r.streams.term, recovery.Doubt{Needed: 1})
	r.abandonCopy()
	trimmed := r.streams.queues[r.region].Trimmed()
	voids := slices.DeleteFunc(slices.Clone(r.purge.voids), func(v void) bool { return v.through <= trimmed })
	r.purge = purge{awaitingAnswers, number, append(voids, void{resets: resets})}
	return Outcome{}
}

// Void encodes the second step. Sent is the last write of this region's that either answer has. It holds only in the term of the answers.
func Void(term uint64, sent hlc.Timestamp) []byte {
	w := wire.Writer{Bytes: []byte{voidCommand}}
	w.Fixed(term)
	w.Stamp(sent)
	return w.Bytes
}

func (r *repair) applyVoid(term uint64, sent hlc.Timestamp) Outcome {
	if term != r.streams.term || !r.AwaitsVoid() {
		return refused
	}
	r.abandonCopy()
	latest := &r.purge.voids[len(r.purge.voids)-1]
	latest.after, latest.through = sent, r.streams.LastWrite(r.region)
	r.streams.kept[r.region] = min(r.streams.kept[r.region], sent)
	r.purge.step, r.vetted = awaitingTable, max(r.vetted, r.purge.number)
	return Outcome{}
}

// voided returns a record of the region's own stream as its readers must see it.
func (r *repair) voided(stamp hlc.Timestamp, record []byte) []byte {
	for _, v := range r.purge.voids {
		if v.after < stamp && stamp <= v.through {
			record = v.amend(r.streams, stamp, record)
		}
	}
	return record
}

func (v void) amend(own *streams, stamp hlc.Timestamp, record []byte) []byte {
	r, delta := wire.NewReader(record), cell.Delta{}
	write := decodeStreamed(r)
	delta.Decode(r)
	answered := decodeReceipt(r)
	if own.isPublication(stamp, delta, answered) {
		delta.Parts, answered = nil, receipt{}
	}
	for index, part := range delta.Parts {
		if slices.ContainsFunc(v.resets, func(lost Reset) bool {
			return lost.stamp < stamp && lost.name == part.Name && bytes.Equal(lost.key, delta.Key)
		}) {
			delta.Parts[index].Cell = part.Cell.WithoutReset()
		}
	}
	var w wire.Writer
	write.encode(&w)
	delta.Encode(&w)
	answered.encode(&w)
	return w.Bytes
}
