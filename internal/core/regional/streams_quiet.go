package regional

import (
	"github.com/cespare/xxhash/v2"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/backlog"
)

// weakerIndex has the time of each key's latest weaker write in the recent part of one stream. It is no part of the
// replicated state, and is kept only while somebody asks. A queue never changes a record, so what it says stays true.
type weakerIndex struct {
	queue *backlog.Queue // nil unless it is kept
	// It has every such write after from, and up to through. Those after newerFrom are in newer.
	from, newerFrom, through hlc.Timestamp
	// These are by a hash of the key. Keys that share one only seem to have each other's writes.
	older, newer map[uint64]hlc.Timestamp
	// unasked counts the records that it has read since it was last asked.
	unasked int
}

const (
	// mostWeakerKeys bounds each of an index's maps.
	mostWeakerKeys = 1 << 13
	// mostWeakerRead bounds the records that it reads at once, and mostWeakerBytes their size. If more are new, it begins again after them.
	mostWeakerRead  = 1 << 12
	mostWeakerBytes = 4 << 20
	// mostUnasked is how many it reads for nobody before it is dropped.
	mostUnasked = 1 << 16
)

// Shown returns a past all of whose writes the table shows, and for each origin a time up to which it shows that
// origin's writes, whatever they depend on. The machine must hold every local write up to closed.
func (m *Machine) Shown(closed hlc.Timestamp) (past, through hlc.Vector) {
	past = m.repair.shownFrontier()
	if !m.repair.standIn.active { // whose frontier is no point in any stream
		through = m.ShownThrough()
	}
	past[m.region] = closed
	through[m.region] = closed
	return past, through
}

// QuietThrough returns, for each origin, a time up to which it is sure that the origin has made no weaker write to a key
// since after. That is never earlier than after. The machine must hold every local write up to closed.
//
// A publication does not count, since all that it brings is in the agreed state or in a weaker write's own record.
func (m *Machine) QuietThrough(key []byte, after hlc.Vector, closed hlc.Timestamp) hlc.Vector {
	if !m.repair.Serving() || m.repair.Copying() || m.repair.standIn.active || m.streams.lacking() {
		return after
	}
	received, hash := m.streams.Closed(), xxhash.Sum64(key)
	received[m.region] = closed
	for origin := range hlc.Region(hlc.Regions) {
		index := m.streams.indexWeaker(origin)
		index.unasked = 0
		if max(index.from, index.older[hash], index.newer[hash]) <= after[origin] {
			after[origin] = max(after[origin], received[origin])
		}
	}
	return after
}

// indexWeaker brings an origin's index up to the end of its stream.
func (s *streams) indexWeaker(origin hlc.Region) *weakerIndex {
	index, queue := &s.weaker[origin], s.queues[origin]
	if index.queue != queue || index.through < queue.Trimmed() {
		index.begin(queue, queue.Trimmed())
	}
	if queue.InMemory(index.through) {
		records, bytes := 0, 0
		queue.Read(index.through, func(stamp hlc.Timestamp, record []byte) bool {
			write := s.decodeRecord(origin, record)
			index.through = stamp
			if !s.isPublication(stamp, write.delta, write.receipt) && len(write.delta.Parts) > 0 {
				index.note(write.delta.Key)
			}
			records++
			bytes += len(record)
			return records < mostWeakerRead && bytes < mostWeakerBytes
		})
		index.unasked += records
	}
	if index.through < queue.Last() {
		index.begin(queue, queue.Last())
	}
	return index
}

func (w *weakerIndex) begin(queue *backlog.Queue, after hlc.Timestamp) {
	*w = weakerIndex{queue: queue, from: after, newerFrom: after, through: after, unasked: w.unasked}
}

// note adds the write that has just been read.
func (w *weakerIndex) note(key []byte) {
	if w.newer == nil {
		w.newer = map[uint64]hlc.Timestamp{}
	}
	w.newer[xxhash.Sum64(key)] = w.through
	if len(w.newer) == mostWeakerKeys {
		w.older, w.newer = w.newer, nil
		w.from, w.newerFrom = w.newerFrom, w.through
	}
}

// indexBeforeTrim lets an index that is kept read the records that are about to go.
func (s *streams) indexBeforeTrim(origin hlc.Region, through hlc.Timestamp) {
	index := &s.weaker[origin]
	if index.queue != nil && index.through < through && s.indexWeaker(origin).unasked > mostUnasked {
		*index = weakerIndex{}
	}
}
