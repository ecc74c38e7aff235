package regional

import (
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// gaps marks the stretches of streams in which writes may have been destroyed, until that can mislead nobody.
//
// A region that has reconciled closes its stream over whatever it has lost. That may include the publication of a
// strong write, which is all that the write's token names. The write itself is still in the strong log. So a token that
// reaches into a gap or past it is not covered, in any region, until that region has swept the strong log again.
type gaps struct {
	// gapFrom is, for each origin, the first time that is in doubt, or zero.
	gapFrom hlc.Vector
	// gapEpoch is, for each origin, the epoch that the gap follows. Whatever still arrives from that one is whole.
	gapEpoch hlc.Vector
	// gapsOpened counts them, so that a sweep closes only those from before it began.
	gapsOpened uint64
	// kept is how much of each stream the log still had, with no gap, when it last began to reconcile.
	kept hlc.Vector
	// fencedAt is where each stream ended when it was last fenced, and fencePassed the last fence that it had gone beyond by then.
	fencedAt, fencePassed hlc.Vector
	// resumedIn is the last epoch that this region began by closing its stream over whatever it had lost.
	resumedIn hlc.Timestamp
}

// excused, as the start of a gap, means that no token waits for it. It is still swept when the strong log allows.
const excused = hlc.Max

// openGap starts a gap where an origin's stream now ends, unless an earlier one is open.
func (s *streams) openGap(origin hlc.Region) {
	if !s.HasGap(origin) || s.Excused(origin) {
		s.gapFrom[origin], s.gapEpoch[origin] = s.positions[origin].Closed+1, s.positions[origin].Epoch
	}
	s.gapsOpened++
}

// openAllGaps is for a region that has lost history of its own, which may have had gaps open in any stream.
func (g *gaps) openAllGaps() {
	for origin := range g.gapFrom {
		g.gapFrom[origin], g.gapEpoch[origin] = 1, hlc.Max
	}
	g.gapsOpened++
}

// narrowGap must be called when an origin's stream has been closed further.
func (s *streams) narrowGap(origin hlc.Region) {
	if position := &s.positions[origin]; s.HasGap(origin) && !s.Excused(origin) && position.Epoch == s.gapEpoch[origin] {
		s.gapFrom[origin] = position.Closed + 1
	}
}

// beforeGaps returns the part of a past that is earlier than every gap.
func (g *gaps) beforeGaps(past hlc.Vector) hlc.Vector {
	for origin, from := range g.gapFrom {
		if from != 0 {
			past[origin] = min(past[origin], from-1)
		}
	}
	return past
}

// Whole returns a past within which no stream has lost a write.
func (s *streams) Whole() hlc.Vector {
	whole := s.beforeGaps(hlc.Vector{hlc.Never, hlc.Never, hlc.Never})
	for origin := range hlc.Region(hlc.Regions) {
		if s.HasGap(origin) && s.gapEpoch[origin] == hlc.Max {
			whole[origin] = s.kept[origin]
		} else if s.Excused(origin) { // the sweep does not rely on the word
			whole[origin] = s.fencedAt[origin]
		}
	}
	return whole
}

// SpansGap reports whether a past may name a strong write that the table lacks, though its streams have passed it.
func (s *streams) SpansGap(past hlc.Vector) bool { return s.beforeGaps(past) != past }

// HasGap reports whether a gap is open in an origin's stream.
func (s *streams) HasGap(origin hlc.Region) bool { return s.gapFrom[origin] != 0 }

// Gaps returns how many gaps have been opened, and whether any still is.
func (s *streams) Gaps() (opened uint64, anyOpen bool) {
	return s.gapsOpened, s.gapFrom != hlc.Vector{}
}

// Fenced returns, for each origin, the latest epoch that this region has fenced off.
func (s *streams) Fenced() hlc.Vector {
	return hlc.Vector{s.positions[0].Fenced, s.positions[1].Fenced, s.positions[2].Fenced}
}

// noteFence must be called just before an origin's stream is fenced.
func (s *streams) noteFence(origin hlc.Region) {
	if position := &s.positions[origin]; position.Closed != s.fencedAt[origin] {
		s.fencedAt[origin], s.fencePassed[origin] = position.Closed, position.Fenced
	}
}

// FencesFor returns the fences of the histories whose destroyed writes a past may name. The latest
// fence of another region's stream is not among them unless the past reaches beyond it.
func (s *streams) FencesFor(past hlc.Vector) hlc.Vector {
	fences := s.Fenced()
	for _, origin := range s.region.Others() {
		if past[origin] <= s.fencedAt[origin] || s.Excused(origin) {
			fences[origin] = s.fencePassed[origin]
		}
	}
	return fences
}

// ResumedIn returns the last epoch that may have begun after a loss. Every later one began by an operator's word, or with no doubt.
func (s *streams) ResumedIn() hlc.Timestamp { return s.resumedIn }

// MayExcuse reports whether nothing was lost in an origin's gap, given what ResumedIn returns there now that it serves.
// The gaps that this region opened for its own recovery say nothing of what they follow.
func (s *streams) MayExcuse(origin hlc.Region, resumedIn hlc.Timestamp) bool {
	return s.gapEpoch[origin] != hlc.Max && resumedIn <= s.gapEpoch[origin]
}

// Excuse encodes the command that lets tokens span an origin's gap, unless there has been a later fence than this one.
func Excuse(origin hlc.Region, fenced hlc.Timestamp) []byte {
	w := wire.Writer{Bytes: []byte{excuseCommand, byte(origin)}}
	w.Stamp(fenced)
	return w.Bytes
}

func (s *streams) applyExcuse(origin hlc.Region, fenced hlc.Timestamp) {
	if s.HasGap(origin) && s.gapEpoch[origin] != hlc.Max && s.positions[origin].Fenced == fenced {
		s.gapFrom[origin] = excused
	}
}

// Excused reports whether an origin's gap holds up no token.
func (s *streams) Excused(origin hlc.Region) bool { return s.gapFrom[origin] == excused }

// AcrossGaps wraps a command from Write whose key lacked no strong write when so many gaps had been opened.
// A write with an id needs that while the region's own gap is open, whatever its token, and its key must have lacked no orphan.
func AcrossGaps(opened uint64, write []byte) []byte {
	w := wire.Writer{Bytes: []byte{acrossGapsCommand}}
	w.Uint(opened)
	w.Raw(write)
	return w.Bytes
}

// CloseGaps encodes the command that ends a sweep which began after so many gaps had been opened.
// Past names the strong writes that the sweep could not see, and must be within the frontier.
func CloseGaps(opened uint64, past hlc.Vector) []byte {
	w := wire.Writer{Bytes: []byte{closeGapsCommand}}
	w.Uint(opened)
	w.Vector(past)
	return w.Bytes
}
