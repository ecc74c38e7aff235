package regional

import (
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// A stream can arrive and stay hidden for long, as beside a stopped shard. A key that has expired here may have been
// extended in it, and must then not be destroyed (rule 6 in evaluate/expiry.go).

// IndexExtensions lists a few more of an origin's hidden extensions, or frees the list if that is not wanted.
func (s *streams) IndexExtensions(origin hlc.Region, wanted bool) {
	if !wanted {
		s.extensions[origin] = hiddenIndex{}
		return
	}
	index := s.renewed(&s.extensions[origin], origin)
	index.listMore(hlc.Max, extendsBeyond(0))
	for len(index.order) > 0 {
		index.siftFirst(true)
	}
}

// MayHideExtension reports whether a hidden write has extended a key before its deadline, and the key may have lasted until now.
// Past a bound on its work it says yes.
func (s *streams) MayHideExtension(key []byte, deadline, now hlc.Timestamp) bool {
	var timely, lasting bool
	for _, origin := range s.region.Others() {
		timely = timely || s.mayHide(s.renewed(&s.extensions[origin], origin), origin, deadline, key, extendsBeyond(deadline))
	}
	for _, origin := range s.region.Others() {
		lasting = lasting || timely && s.mayHide(s.renewed(&s.extensions[origin], origin), origin, hlc.Max, key, extendsBeyond(now))
	}
	return lasting
}

func extendsBeyond(at hlc.Timestamp) func(cell.Delta) bool {
	return func(written cell.Delta) bool {
		for _, part := range written.Parts {
			if part.Name == "" {
				return part.Cell.ExtendsBeyond(at)
			}
		}
		return false
	}
}
