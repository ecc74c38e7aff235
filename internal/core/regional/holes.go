package regional

import (
	"cmp"
	"slices"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Disks that were restored from snapshots can look just like disks that lost power, so a region may go on without
// acknowledged writes that no operator has given up. Their tokens are the only trace of them.
//
// Between two epochs a stream is silent: it has no write there. A token's time for a region is the stamp of one of that
// region's writes, in any shard, or a time at which one of its streams was closed. So a time at which every shard is
// silent is that of a write which this history lacks. A loss of power alone leaves no such token, and no clock decides that.
//
// A silence is a hole if nobody has accepted the loss of what it may have held. Only a token in a hole is looked into
// (replica/holes.go). A hole is settled when its writes have been redone (redo.go), or an operator gives them up.
//
// The time for which all of a log's processes were stopped is a hole too, though only the region itself knows of it.
// Other machines may have had their names meanwhile, and while the region is cut off nothing else tells of that.

// Silence is a stretch of a stream that has no write. It includes neither end.
type Silence struct{ From, Until hlc.Timestamp }

// Silences is a list of them, the earliest first. It is never changed in place.
type Silences []Silence

// Around returns the one that a time is in. It is quick for a time after them all.
func (s Silences) Around(at hlc.Timestamp) (around Silence, found bool) {
	for index := len(s) - 1; index >= 0 && at < s[index].Until; index-- {
		if s[index].From < at {
			return s[index], true
		}
	}
	return Silence{}, false
}

// Encode writes the list.
func (s Silences) Encode(w *wire.Writer) {
	w.Count(len(s))
	for _, silence := range s {
		w.Stamp(silence.From)
		w.Stamp(silence.Until)
	}
}

// DecodeSilences reads what Encode wrote.
func DecodeSilences(r *wire.Reader) (s Silences) {
	for count := r.Count(); count > 0 && r.More(); count-- {
		s = append(s, Silence{r.Stamp(), r.Stamp()})
	}
	return s
}

// Holes has those of each origin's stream.
type Holes [hlc.Regions]Silences

// Touch reports whether a past names a time in one of them.
func (h *Holes) Touch(past hlc.Vector) bool {
	for origin := range h {
		if _, found := h[origin].Around(past[origin]); found {
			return true
		}
	}
	return false
}

// mostStops bounds the stops that a log remembers. The oldest are forgotten.
const mostStops = 16

// noteStop is for a recovery that has lost nothing. The last leader may have closed time as far as its lease.
func (r *repair) noteStop() {
	if *r.data.logVersion < version.Sixth || r.Reconciling() || r.Stopped() {
		return
	}
	stop := Silence{From: max(r.streams.clock, r.streams.lease), Until: hlc.Max}
	r.stops = append(slices.Clone(r.stops[max(0, len(r.stops)+1-mostStops):]), stop)
	r.holes.current = false
}

// Stopped reports whether the log has had no entry since such a recovery, so that it cannot yet say how long it stood still.
func (r *repair) Stopped() bool { return len(r.stops) > 0 && r.stops[len(r.stops)-1].Until == hlc.Max }

// endStop takes the clock of an entry, above which its writes are stamped.
func (r *repair) endStop(clock hlc.Timestamp) {
	if !r.Stopped() {
		return
	}
	last := len(r.stops) - 1
	r.stops, r.holes.current = slices.Clone(r.stops), false
	if r.stops[last].Until = clock; clock <= r.stops[last].From {
		r.stops = r.stops[:last]
	}
}

// holeIndex is derived from the lineages and the stops, and is no part of the replicated state.
type holeIndex struct {
	current  bool
	lineages [hlc.Regions]*Lineage
	epochs   hlc.Vector

	era      command.Era
	holes    *Holes
	owed     Holes // those of the lineages alone
	silences [hlc.Regions]Silences
	redos    [hlc.Regions]Silence // not silent: the latest run of epochs in which writes were redone
}

func (r *repair) indexOfHoles() *holeIndex {
	s, index := r.streams, &r.holes
	epochs := hlc.Vector{s.positions[0].Epoch, s.positions[1].Epoch, s.positions[2].Epoch}
	if index.current && index.lineages == s.lineages && index.epochs == epochs {
		return index
	}
	*index = holeIndex{current: true, lineages: s.lineages, epochs: epochs, holes: new(Holes)}
	for origin, lineage := range s.lineages {
		index.silences[origin], index.holes[origin] = lineage.silences(epochs[origin])
		index.redos[origin] = lineage.lastRedo()
		for place, e := range lineage.value().endings {
			if e.settles {
				index.era = max(index.era, command.EraAt(index.silences[origin][place].Until))
			}
		}
	}
	index.owed = *index.holes
	index.silences[r.region] = joinSilences(index.silences[r.region], r.stops)
	index.holes[r.region] = joinSilences(index.holes[r.region], r.stops)
	return index
}

func joinSilences(a, b Silences) Silences {
	return slices.SortedFunc(slices.Values(slices.Concat(a, b)), func(a, b Silence) int { return cmp.Compare(a.Until, b.Until) })
}

// silences returns those of a stream that is in an epoch, and which of them are holes.
func (l *Lineage) silences(epoch hlc.Timestamp) (all, holes Silences) {
	endings := l.value().endings
	for index, e := range endings {
		silence := Silence{From: e.closed, Until: epoch}
		if index+1 < len(endings) {
			silence.Until = endings[index+1].epoch
		}
		if e.settles {
			holes = nil
		}
		if all = append(all, silence); e.unasked {
			holes = append(holes, silence)
		}
	}
	return all, holes
}

// Holes returns those that the streams have now. The result is never changed.
func (r *repair) Holes() *Holes { return r.indexOfHoles().holes }

// Owes reports whether the region's stream has a hole whose writes would be redone, if their disks returned.
func (r *repair) Owes() bool {
	lineage := r.streams.lineages[r.region]
	_, holes := lineage.silences(r.streams.positions[r.region].Epoch)
	return len(holes) > 0 && !lineage.Redoing()
}

// Era returns the latest that this copy has been in, or is known to have outlasted.
func (r *repair) Era() command.Era { return max(r.indexOfHoles().era, r.outlasted) }

// Outlast notes that the copy had not been given up when an era began.
func (r *repair) Outlast(era command.Era) { r.outlasted = max(r.outlasted, era) }

// Silences returns, for each origin's stream, all that are remembered. They are complete as far as it is closed.
func (r *repair) Silences() [hlc.Regions]Silences { return r.indexOfHoles().silences }

// SettleHoles encodes the command that passes on an operator's word to give up whatever the holes in this region's
// stream may have held. It holds only in the epoch in which the word was taken.
func SettleHoles(epoch hlc.Timestamp) []byte {
	w := wire.Writer{Bytes: []byte{settleHolesCommand}}
	w.Stamp(epoch)
	return w.Bytes
}

func (r *repair) applySettleHoles(epoch hlc.Timestamp) {
	if r.Serving() && !r.Redoing() && r.streams.positions[r.region].Epoch == epoch {
		r.beginEpoch(0, ending{settles: true})
	}
}

// endingOfDoubt returns how an epoch ends when the region has taken back all that it could.
func (r *repair) endingOfDoubt() ending {
	last := ending{final: true, rewrittenFrom: r.RewrittenFrom()}
	switch {
	case *r.data.logVersion < version.Sixth || r.streams.positions[r.region].Epoch == 0:
	case r.doubt.Accepted:
		last.settles = !r.Redoing() // which does that as it ends
	default:
		last.unasked = !r.Purging() // which follows a strike
	}
	return last
}
