package regional

import (
	"github.com/cespare/xxhash/v2"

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
	index.listMore(hlc.Max, isExtension)
	for len(index.order) > 0 {
		index.siftFirst(true)
	}
}

// MayHideOver reports whether an origin's hidden writes may take more than so many bytes. It needs IndexExtensions to say no.
func (s *streams) MayHideOver(origin hlc.Region, bytes int) bool {
	index := s.renewed(&s.extensions[origin], origin)
	return index.bytes > bytes || index.through < s.queues[origin].Last()
}

// MayHideExtension reports whether a hidden write has extended a key before its deadline, and the latest deadline has yet to come.
// Past a bound on its work it says yes.
func (s *streams) MayHideExtension(key []byte, held cell.Deadline, now hlc.Timestamp) bool {
	timely := false
	for _, origin := range s.region.Others() {
		timely = timely || s.mayHide(s.renewed(&s.extensions[origin], origin), origin, 0, held.At, key, isExtension)
	}
	if !timely {
		return false
	}
	latest := held
	note := func(written cell.Delta) bool {
		latest = latest.Later(extensionIn(written))
		return false
	}
	for _, origin := range s.region.Others() {
		// An origin's last deadline beats its earlier ones.
		index, from := s.renewed(&s.extensions[origin], origin), hlc.Timestamp(0)
		if stamps := index.kept[xxhash.Sum64(key)]; len(stamps) > 0 {
			from = stamps[len(stamps)-1] - 1
		}
		if s.mayHide(index, origin, from, hlc.Max, key, note) {
			return true
		}
	}
	return latest.At == 0 || latest.At > now
}

func isExtension(written cell.Delta) bool { return extensionIn(written).Phase != 0 }

func extensionIn(written cell.Delta) cell.Deadline {
	for _, part := range written.Parts {
		if part.Name == "" {
			return part.Cell.Extension()
		}
	}
	return cell.Deadline{}
}
