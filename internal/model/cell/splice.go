package cell

import (
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Splice is a merge that was worked out on two encodings: the held cell's, with one stretch replaced by a part of the
// write's. It is a shortcut for the two commonest writes, each of which six replicas merge and never look at.
type Splice struct {
	// From and To count bytes from the start of the held cell.
	From, To int
	With     []byte
	// OldSize and NewSize are the cell's Size before and after.
	OldSize, NewSize int
}

// Find reads a held cell and a write. It reports true if the write replaces a value, or advances a live tally that the cell has,
// and neither has anything of expiry, removals or scores. The merged cell then differs from the held one, and both are live.
// So a splice never changes how many keys exist.
func (s *Splice) Find(held, written *wire.Reader) bool {
	heldAll, writtenAll := held.Unread(), written.Unread()
	var ours, theirs Cell
	ourTallies, simple := ours.decodeSimpleStart(held)
	theirTallies, alsoSimple := theirs.decodeSimpleStart(written)
	switch {
	case !simple || !alsoSimple:
		return false
	case theirs.present && ourTallies == 0 && theirTallies == 0:
		if !ours.present || ours.stamp == 0 || !theirs.supersedes(&ours) {
			return false
		}
		s.OldSize, s.NewSize = len(held.Blob()), len(written.Blob())
		s.From, s.To = 0, len(heldAll)-held.Remaining()
		s.With = writtenAll[:len(writtenAll)-written.Remaining()]
	case !theirs.present && theirs.stamp == 0 && theirs.origin == 0 && theirTallies == 1:
		if !s.findTotal(held, written, ourTallies, len(heldAll)) {
			return false
		}
		s.OldSize = len(held.Blob()) + tallyBytes*ourTallies
		s.NewSize = s.OldSize
	default:
		return false
	}
	return held.Err() == nil && written.Err() == nil
}

// decodeSimpleStart reads a cell up to its tallies, unless its flags say that there is more than those and a value.
func (c *Cell) decodeSimpleStart(r *wire.Reader) (tallies int, simple bool) {
	c.stamp = hlc.Timestamp(r.Uint())
	c.origin = Origin(r.Byte())
	flags := r.Byte()
	c.present = flags == hasValue
	return int(r.Uint()), flags&^hasValue == 0
}

// findTotal reads the rest of an increment, and the held cell's tallies.
func (s *Splice) findTotal(held, written *wire.Reader, tallies, heldBytes int) (found bool) {
	born, origin := written.Fixed(), written.Byte()
	s.With = written.Unread()
	total, _ := written.Uint(), written.Uint()
	s.With = s.With[:max(0, len(s.With)-written.Remaining())]
	reset, _ := written.Uint(), written.Uint()
	if !tallyKind(origin>>kindShift).counts() || len(written.Blob()) > 0 {
		return false
	}
	for ; tallies > 0 && held.More(); tallies-- {
		heldBorn, heldOrigin := held.Fixed(), held.Byte()
		if !tallyKind(heldOrigin >> kindShift).counts() {
			return false
		}
		if heldBorn != born || heldOrigin != origin {
			held.SkipUints(4)
			continue
		}
		s.From = heldBytes - held.Remaining()
		heldTotal, _ := held.Uint(), held.Uint()
		s.To = heldBytes - held.Remaining()
		heldReset, _ := held.Uint(), held.Uint()
		found = total > heldTotal && heldTotal > heldReset && reset <= heldReset
	}
	return found
}

// PlainValue returns the Value of an encoded cell without decoding it, if it is live and has nothing but a value.
func PlainValue(encoded []byte) (value []byte, plain bool) {
	r := wire.NewReader(encoded)
	r.Uint()
	r.Byte()
	if r.Byte() != hasValue || r.Byte() != 0 {
		return nil, false
	}
	return r.Blob(), true
}
