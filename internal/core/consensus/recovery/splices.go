package recovery

import (
	"slices"

	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Splice is where a recovery with a Doubt began to add to a log. A disk that it did not hear may have entries beyond.
type Splice struct {
	Term uint64 // the recovery's
	// Kept is the end of the log that it went on from, and UncleanTerm the unclean recovery that began that log's history.
	Kept        raftlog.Point
	UncleanTerm uint64 `json:"Founding"` // nodes exchange a Copy as JSON, under this name
}

// Splices lists those in one log, oldest first, from version.Fourth on. It is a value, as a History is.
type Splices []Splice

// then forgets the oldest beyond mostUncleanTerms.
func (s Splices) then(next Splice) Splices {
	return append(slices.Clone(s[max(0, len(s)+1-mostUncleanTerms):]), next)
}

// Dropped reports whether this history's log may lack an entry that was committed in another, which ends at last and has
// a history of its own. If the splices cannot tell, known is false, and RecoveredWithout must do.
//
// The first splice that the other log lacks decides. As in a Raft election, a log of the same history that is no less
// up to date has all of another's committed entries. Every later splice kept that much.
func (h History) Dropped(own History, last raftlog.Point) (dropped, known bool) {
	since := h.Splices
	for index, splice := range h.Splices {
		if slices.Contains(own.Splices, splice) {
			since = h.Splices[index+1:]
		}
	}
	switch {
	case len(since) == 0:
		return false, false
	case since[0].Kept.Before(last):
		return true, true
	}
	isRival := len(own.Splices) > 0 && !slices.Contains(h.Splices, own.Splices[len(own.Splices)-1])
	return false, since[0].UncleanTerm == own.UncleanTerm() && !isRival
}

// splicesFollow opens a History that has any, as hostsFollow does one that names hosts.
const splicesFollow = 0x7e

func (s Splices) encode(w *wire.Writer) {
	if len(s) == 0 {
		return
	}
	w.Byte(splicesFollow)
	w.Count(len(s))
	for _, splice := range s {
		w.Uint(splice.Term)
		splice.Kept.Encode(w)
		w.Uint(splice.UncleanTerm)
	}
}

func decodeSplices(r *wire.Reader) (s Splices) {
	ahead := *r
	if ahead.Byte() != splicesFollow {
		return nil
	}
	*r = ahead
	for count := r.Count(); count > 0 && r.More(); count-- {
		s = append(s, Splice{r.Uint(), raftlog.DecodePoint(r), r.Uint()})
	}
	return s
}
