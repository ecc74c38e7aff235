package regional

import (
	"bytes"
	"hash/crc32"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/backlog"
)

// eachHidden visits, in order, the keys of an origin's writes that frontier would reveal, until visit returns false.
func (s *streams) eachHidden(origin hlc.Region, frontier hlc.Vector, visit func(key []byte) bool) {
	s.queues[origin].Read(s.positions[origin].Revealed, func(_ hlc.Timestamp, record []byte) bool {
		r := wire.NewReader(record)
		return decodeStreamed(r).vector.Without(s.region).Within(frontier) && visit(cell.KeyOf(r))
	})
}

// hidesAny reports whether frontier would reveal a write.
func (s *streams) hidesAny(frontier hlc.Vector) (hides bool) {
	for origin := range hlc.Region(hlc.Regions) {
		s.eachHidden(origin, frontier, func([]byte) bool {
			hides = true
			return false
		})
	}
	return hides
}

// hidesNoWriteTo reports whether it is sure that past would reveal no other region's write to a key.
func (s *streams) hidesNoWriteTo(key []byte, past hlc.Vector) bool {
	const mostExamined = 256
	examined, hidden := 0, false
	for _, origin := range s.region.Others() {
		// Vectors grow only within an epoch. If an operator vouched for disks that had gone
		// back, a write from the lost history may stand ahead of a new one that depends on less.
		if position := &s.positions[origin]; position.Revealed < min(position.Epoch, past[origin]) {
			return false
		}
		s.eachHidden(origin, past, func(written []byte) bool {
			examined++
			hidden = hidden || examined > mostExamined || bytes.Equal(written, key)
			return !hidden
		})
	}
	return !hidden
}

// hiddenIndex lists by key those of a stream's hidden writes that MayHide may be asked about. It is no part of the
// replicated state, and only saves reading. A queue never changes a record, so what it says of one stays true.
type hiddenIndex struct {
	queue *backlog.Queue
	// It has looked at every write after from, and up to through.
	from, through hlc.Timestamp
	// stamps is by a checksum of the key, so that long keys take no more room. Keys that share one only cost a read.
	stamps map[uint32][]hlc.Timestamp
	listed int
}

const (
	// mostListed bounds an index. A full one goes no further until all that it has looked at is revealed.
	mostListed = 1 << 16
	// mostExamined bounds the hidden writes that one call reads of a stream.
	mostExamined = 1024
)

// hiddenIn returns the index of an origin's stream, which is begun again if it says nothing of the first hidden write.
func (s *streams) hiddenIn(origin hlc.Region) *hiddenIndex {
	index, revealed := &s.hidden[origin], s.positions[origin].Revealed
	if index.queue != s.queues[origin] || revealed < index.from || revealed >= index.through {
		*index = hiddenIndex{queue: s.queues[origin], from: revealed, through: revealed}
	}
	return index
}

// IndexHidden reads a few more of the hidden writes up to a time in each stream, and lists those that could matter to MayHide.
// CouldMatter must always give the same answer for a write. With zero times it frees the indexes.
func (s *streams) IndexHidden(through hlc.Vector, couldMatter func(cell.Delta) bool) {
	const mostReadBytes = 64 << 10
	for _, origin := range s.region.Others() {
		if through[origin] == 0 {
			s.hidden[origin] = hiddenIndex{}
			continue
		}
		index, examined, readBytes := s.hiddenIn(origin), 0, 0
		if index.through >= min(through[origin], index.queue.Last()) || index.queue.Fetching(index.through, mostReadBytes) {
			continue
		}
		index.queue.Read(index.through, func(stamp hlc.Timestamp, record []byte) bool {
			if index.listed == mostListed {
				return false
			}
			var written cell.Delta
			if written.Decode(wire.NewReader(cellsIn(record))); couldMatter(written) {
				index.list(written.Key, stamp)
			}
			index.through, examined, readBytes = stamp, examined+1, readBytes+len(record)
			return stamp < through[origin] && examined < mostExamined && readBytes < mostReadBytes
		})
	}
}

func (h *hiddenIndex) list(key []byte, stamp hlc.Timestamp) {
	if h.stamps == nil {
		h.stamps = map[uint32][]hlc.Timestamp{}
	}
	checksum := crc32.ChecksumIEEE(key)
	h.stamps[checksum], h.listed = append(h.stamps[checksum], stamp), h.listed+1
}

// mayHide is Machine.MayHide for the writes that wait in a queue.
func (s *streams) mayHide(origin hlc.Region, through hlc.Timestamp, key []byte, matters func(cell.Delta) bool) bool {
	const mostDecodedBytes = 16 << 10
	hides := false
	examined, decodedBytes := 0, 0
	mayMatter := func(record []byte) bool {
		if examined++; examined > mostExamined {
			return true
		}
		encoded := cellsIn(record)
		if !bytes.Equal(cell.KeyOf(wire.NewReader(encoded)), key) {
			return false
		}
		if decodedBytes += len(encoded); decodedBytes > mostDecodedBytes {
			return true
		}
		var written cell.Delta
		written.Decode(wire.NewReader(encoded))
		return matters(written)
	}
	search := func(after, last hlc.Timestamp) {
		if after = max(after, s.positions[origin].Revealed); hides || after >= last {
			return
		}
		s.queues[origin].Read(after, func(stamp hlc.Timestamp, record []byte) bool {
			hides = stamp <= last && mayMatter(record)
			return stamp < last && !hides
		})
	}
	index := s.hiddenIn(origin)
	for _, stamp := range index.stamps[crc32.ChecksumIEEE(key)] {
		search(stamp-1, min(stamp, through))
	}
	search(index.through, through)
	return hides
}
