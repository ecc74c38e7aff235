package regional

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/backlog"
	"github.com/quayside/tidemark/internal/storage/bloom"
)

// eachHidden visits, in order, the keys of an origin's writes that frontier would reveal, until visit returns false.
func (s *streams) eachHidden(origin hlc.Region, frontier hlc.Vector, visit func(key []byte) bool) {
	s.queues[origin].Read(s.positions[origin].Revealed, func(_ hlc.Timestamp, record []byte) bool {
		r := wire.NewReader(record)
		return decodeStreamed(r).vector.Without(s.region).Within(frontier) && eachKey(*r, visit)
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

// tooManyHidden is a past that would reveal more writes than hidesNoWriteTo examines, and so would any that includes it.
// Behind a backlog, thousands of requests ask at every tick. This only saves them the reading.
type tooManyHidden struct {
	past     hlc.Vector
	queues   [hlc.Regions]*backlog.Queue
	revealed hlc.Vector // it holds until either of these changes
}

// hidesNoWriteTo reports whether it is sure that past would reveal no other region's write to a key.
func (s *streams) hidesNoWriteTo(key []byte, past hlc.Vector) bool {
	const mostExamined = 256
	found := tooManyHidden{queues: s.queues, revealed: revealed(s.positions)}
	if known := &s.tooManyHidden; known.queues == found.queues && known.revealed == found.revealed && known.past.Within(past) {
		return false
	}
	examined, hidden := 0, false
	for _, origin := range s.region.Others() {
		// Vectors grow only within an epoch. If an operator vouched for disks that had gone
		// back, a write from the lost history may stand ahead of a new one that depends on less.
		if position := &s.positions[origin]; position.Revealed < min(position.Epoch, past[origin]) {
			return false
		}
		s.queues[origin].Read(s.positions[origin].Revealed, func(_ hlc.Timestamp, record []byte) bool {
			r := wire.NewReader(record)
			needed := decodeStreamed(r).vector.Without(s.region)
			if !needed.Within(past) {
				return false
			}
			found.past.Raise(&needed)
			return eachKey(*r, func(written []byte) bool {
				examined++
				hidden = hidden || examined > mostExamined || bytes.Equal(written, key)
				return !hidden
			})
		})
	}
	if examined > mostExamined {
		s.tooManyHidden = found
	}
	return !hidden
}

// hiddenIndex lists by key those of a stream's hidden writes that MayHide may be asked about. It is no part of the
// replicated state, and only saves reading. A queue never changes a record, so what it says of one stays true.
//
// A quick pass lists the writes that could matter. A slower one, which may read another table for each, sifts out those that do.
type hiddenIndex struct {
	queue *backlog.Queue
	// It has looked at every write after from, and up to through.
	from, through hlc.Timestamp
	bytes         int // of those writes
	// These are by a hash of the key, so that long keys take no more room. Keys that share one only cost a read.
	unsifted, kept map[uint64][]hlc.Timestamp
	order          []listedWrite // of the unsifted
	keptCount      int
	// surplus has the keys of the writes that matter, and for which kept had no room.
	surplus bloom.Filter
	// lastThatMatters is the latest write that the sifting has not dropped.
	lastThatMatters hlc.Timestamp
	// full means that the quick pass waits until all is sifted, so that the two do not take turns at the disk.
	full bool
}

type listedWrite struct {
	hash  uint64
	stamp hlc.Timestamp
}

const (
	// mostListed bounds each of an index's lists.
	mostListed = 1 << 16
	// mostExamined bounds the hidden writes that one call reads of a stream, and mostIndexedBytes their size in either pass.
	mostExamined     = 1024
	mostIndexedBytes = 64 << 10
	// mostSifted bounds those about which one call of SiftHidden asks.
	mostSifted = 64
)

// hiddenIn returns the index of an origin's stream, which is begun again if it says nothing of the first hidden write.
func (s *streams) hiddenIn(origin hlc.Region) *hiddenIndex {
	return s.renewed(&s.hidden[origin], origin)
}

func (s *streams) renewed(index *hiddenIndex, origin hlc.Region) *hiddenIndex {
	if revealed := s.positions[origin].Revealed; index.queue != s.queues[origin] || revealed < index.from || revealed >= index.through {
		*index = hiddenIndex{queue: s.queues[origin], from: revealed, through: revealed}
	}
	return index
}

// IndexHidden reads a few more of the hidden writes up to a time in each stream, and lists those that could matter to MayHide.
// CouldMatter must always give the same answer for a write. With zero times it frees the indexes.
func (s *streams) IndexHidden(through hlc.Vector, couldMatter func(cell.Delta) bool) {
	for _, origin := range s.region.Others() {
		if through[origin] == 0 {
			s.hidden[origin] = hiddenIndex{}
			continue
		}
		s.hiddenIn(origin).listMore(through[origin], couldMatter)
	}
}

func (h *hiddenIndex) listMore(through hlc.Timestamp, couldMatter func(cell.Delta) bool) {
	if !h.lists(through) || h.queue.Fetching(h.through, mostIndexedBytes) {
		return
	}
	examined, readBytes := 0, 0
	h.queue.Read(h.through, func(stamp hlc.Timestamp, record []byte) bool {
		for _, written := range deltasIn(record) {
			if couldMatter(written) {
				h.list(written.Key, stamp)
			}
		}
		h.through, h.bytes = stamp, h.bytes+len(record)
		examined, readBytes = examined+1, readBytes+len(record)
		return h.lists(through) && examined < mostExamined && readBytes < mostIndexedBytes
	})
}

// lists reports whether the quick pass has work to do.
func (h *hiddenIndex) lists(through hlc.Timestamp) bool {
	return !h.full && h.through < min(through, h.queue.Last())
}

func (h *hiddenIndex) list(key []byte, stamp hlc.Timestamp) {
	if h.unsifted == nil {
		h.unsifted, h.kept = map[uint64][]hlc.Timestamp{}, map[uint64][]hlc.Timestamp{}
	}
	hash := xxhash.Sum64(key)
	h.unsifted[hash] = append(h.unsifted[hash], stamp)
	h.order = append(h.order, listedWrite{hash, stamp})
	h.full = len(h.order) >= mostListed
}

// SiftHidden drops a few more of the listed writes that do not matter. If such a write may have come to matter, the indexes must be freed.
func (s *streams) SiftHidden(through hlc.Vector, matters func(cell.Delta) bool) {
	for _, origin := range s.region.Others() {
		if len(s.hidden[origin].order) == 0 {
			continue
		}
		index, examined, readBytes := s.hiddenIn(origin), 0, 0
		index.dropThrough(s.positions[origin].Revealed)
		if len(index.order) == 0 || index.lists(through[origin]) || index.queue.Fetching(index.order[0].stamp-1, mostIndexedBytes) {
			continue
		}
		enough := max(0, len(index.order)-mostSifted)
		index.queue.Read(index.order[0].stamp-1, func(stamp hlc.Timestamp, record []byte) bool {
			if stamp == index.order[0].stamp {
				anyMatters := slices.ContainsFunc(deltasIn(record), matters)
				for len(index.order) > 0 && stamp == index.order[0].stamp { // a bundle is listed for each key
					index.siftFirst(anyMatters)
				}
			}
			examined, readBytes = examined+1, readBytes+len(record)
			return len(index.order) > enough && examined < mostExamined && readBytes < mostIndexedBytes
		})
	}
}

// dropThrough forgets the unsifted writes that have been revealed, and may have left the queue.
func (h *hiddenIndex) dropThrough(revealed hlc.Timestamp) {
	for len(h.order) > 0 && h.order[0].stamp <= revealed {
		h.siftFirst(false)
	}
}

func (h *hiddenIndex) siftFirst(matters bool) {
	first := h.order[0]
	h.order = h.order[1:]
	h.full = h.full && len(h.order) > 0
	if h.unsifted[first.hash] = h.unsifted[first.hash][1:]; len(h.unsifted[first.hash]) == 0 {
		delete(h.unsifted, first.hash)
	}
	if !matters {
		return
	}
	if h.lastThatMatters = first.stamp; h.keptCount == mostListed {
		h.surplus.Add(first.hash)
		return
	}
	h.kept[first.hash] = append(h.kept[first.hash], first.stamp)
	h.keptCount++
}

// HidesWhatMatters reports whether SiftHidden has found a write of an origin's that is still hidden.
func (s *streams) HidesWhatMatters(origin hlc.Region) bool {
	return s.hiddenIn(origin).lastThatMatters > s.positions[origin].Revealed
}

// mayHide is Machine.MayHide for the writes that wait in a queue, after a time.
func (s *streams) mayHide(index *hiddenIndex, origin hlc.Region, from, through hlc.Timestamp, key []byte, matters func(cell.Delta) bool) bool {
	const mostDecodedBytes = 16 << 10
	hides := false
	examined, decodedBytes := 0, 0
	passes := func(encoded wire.Reader) bool {
		if examined++; examined > mostExamined {
			return false
		}
		if start := encoded; !bytes.Equal(cell.KeyOf(&start), key) {
			return true
		}
		if decodedBytes += encoded.Remaining(); decodedBytes > mostDecodedBytes {
			return false
		}
		var written cell.Delta
		written.Decode(&encoded)
		return !matters(written)
	}
	mayMatter := func(record []byte) bool { return !eachDelta(*wire.NewReader(cellsIn(record)), passes) }
	search := func(after, last hlc.Timestamp) {
		if after = max(after, from, s.positions[origin].Revealed); hides || after >= last {
			return
		}
		s.queues[origin].Read(after, func(stamp hlc.Timestamp, record []byte) bool {
			hides = stamp <= last && mayMatter(record)
			return stamp < last && !hides
		})
	}
	hash := xxhash.Sum64(key)
	hides = index.lastThatMatters > s.positions[origin].Revealed && index.surplus.MayHold(hash)
	for _, stamps := range [...][]hlc.Timestamp{index.kept[hash], index.unsifted[hash]} {
		for _, stamp := range stamps {
			search(stamp-1, min(stamp, through))
		}
	}
	search(index.through, through)
	return hides
}
