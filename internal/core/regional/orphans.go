package regional

import (
	"bytes"
	"hash/crc32"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/backlog"
	"github.com/quayside/tidemark/internal/storage/once"
	"github.com/quayside/tidemark/internal/storage/table"
)

// An orphan is a weaker write that a strong request put in the agreed state, and whose receipt was then destroyed with every
// copy of its stream. The barrier has two regions hold that stream, so it takes the disks of two. Nothing says what its id
// was. So for one window its region applies no write to that key whose id it does not know, since any could be the repeat.
//
//   - A publication is admitted only once the table has every write in its past that a stream can bring. So a weaker
//     write in it that the table lacks is an orphan, and the publication then carries a mark in place of a receipt.
//   - A mark is filed under the empty id, and so travels, ages and is given up as a receipt is.
//   - A publication streams no other weaker write, which could otherwise outlive its own stream with no mark.
//   - A region that has recovered takes a write with an id only once it has published that key's orphans (see AcrossGaps).

var replyOrphaned = []byte("-UNKNOWN two regions lost their disks, and a write to this key came back without its ONCE id; this attempt did nothing, " +
	"but may be a repeat of that one; read the key to find out, and for the next 20 minutes write it at STRONG or with no id\r\n")

// orphansIn returns the regions that have writes in an agreed cell of which the table's has no trace.
// Up to the horizon that means a deletion whose tombstone is gone.
func (m *Machine) orphansIn(agreed, held cell.Cell) cell.Origins {
	return agreed.Unseen(held, m.horizon).Without(cell.Strong)
}

// HasOrphan reports whether a key's agreed state has a write of this region's that the table lacks.
func (m *Machine) HasOrphan(key []byte, agreed *table.Record) bool {
	ours, own := m.Record(key), cell.Origin(m.region)
	if agreed.Elements() == 0 { // which spares reading a large cart
		return m.orphansIn(agreed.Cell(""), ours.Cell("")).Has(own)
	}
	for _, part := range agreed.Beyond(ours) {
		if m.orphansIn(part.Cell, ours.Cell(part.Name)).Has(own) {
			return true
		}
	}
	return false
}

// isMark reports whether a name in a ledger is only a region's, with no id.
func isMark(scopedID []byte) bool { return len(scopedID) == 1 }

// markAll files the marks of a publication that has just entered a table.
func (m *Machine) markAll(in *once.Ledger, key []byte, orphans cell.Origins) {
	for region := range hlc.Region(hlc.Regions) {
		if orphans.Has(cell.Origin(region)) {
			m.mark(in, key, region, m.aged+m.onceWindow)
		}
	}
}

// mark notes that a key has an orphan of an origin's, whose id may be in use until the log has aged so far.
func (m *Machine) mark(in *once.Ledger, key []byte, origin hlc.Region, until time.Duration) {
	if until > m.markOn(in, key, origin) {
		m.file(in, key, m.scoped(origin, nil), filed{until: until})
	}
	if origin == m.region {
		m.markedUntil = max(m.markedUntil, until)
	}
}

// markOn returns when a key's mark ends, or zero.
func (m *Machine) markOn(in *once.Ledger, key []byte, origin hlc.Region) (until time.Duration) {
	row, _ := in.Recall(key, m.scoped(origin, nil))
	f, _ := decodeFiled(row) // file wrote it, if it was found
	return f.until
}

// marked reports whether an id that this region does not know may have been used on a key all the same.
func (m *Machine) marked(key []byte) bool {
	return m.aged < m.markedUntil && m.aged < m.markOn(m.ledger, key, m.region)
}

// HasPassed reports whether the table that answers has, or hides, all that is left of an origin's stream up to a time in one of its epochs.
// A stream that has never been in that epoch has not passed it, however late its times: they may be of another history.
func (m *Machine) HasPassed(origin hlc.Region, epoch, through hlc.Timestamp) bool {
	position := m.streams[origin]
	if origin != m.region {
		position.Closed = min(position.Closed, m.Showable()[origin])
	}
	h := position.History(m.lineages[origin])
	return h.epoch == epoch && h.closed >= through || slices.ContainsFunc(h.endings, func(e ending) bool { return e.epoch == epoch })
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
func (m *Machine) hiddenIn(origin hlc.Region) *hiddenIndex {
	index, revealed := &m.hidden[origin], m.streams[origin].Revealed
	if index.queue != m.queues[origin] || revealed < index.from || revealed >= index.through {
		*index = hiddenIndex{queue: m.queues[origin], from: revealed, through: revealed}
	}
	return index
}

// IndexHidden reads a few more of the hidden writes up to a time in each stream, and lists those that could matter to MayHide.
// CouldMatter must always give the same answer for a write. With zero times it frees the indexes.
func (m *Machine) IndexHidden(through hlc.Vector, couldMatter func(cell.Delta) bool) {
	const mostReadBytes = 64 << 10
	for _, origin := range m.region.Others() {
		if through[origin] == 0 {
			m.hidden[origin] = hiddenIndex{}
			continue
		}
		index, examined, readBytes := m.hiddenIn(origin), 0, 0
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

// cellsIn returns the encoded delta in a stream's record.
func cellsIn(record []byte) []byte {
	r := wire.NewReader(record)
	decodeStreamed(r)
	return r.Rest()
}

// MayHide reports whether the table that answers fails to show a write to a key, from up to a time in another region's stream, that
// matters. Only one that IndexHidden would list may matter. It is asked for each request, so past a bound on its work it says yes.
func (m *Machine) MayHide(origin hlc.Region, through hlc.Timestamp, key []byte, matters func(cell.Delta) bool) (hides bool) {
	const mostDecodedBytes = 16 << 10
	if m.standIn.active && m.standIn.frontier[origin] < min(through, m.awaited[origin]) {
		return true
	}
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
		if after = max(after, m.streams[origin].Revealed); hides || after >= last {
			return
		}
		m.queues[origin].Read(after, func(stamp hlc.Timestamp, record []byte) bool {
			hides = stamp <= last && mayMatter(record)
			return stamp < last && !hides
		})
	}
	index := m.hiddenIn(origin)
	for _, stamp := range index.stamps[crc32.ChecksumIEEE(key)] {
		search(stamp-1, min(stamp, through))
	}
	search(index.through, through)
	return hides
}

// MayHideAnyKey reports whether MayHide says yes whatever the key.
func (m *Machine) MayHideAnyKey(origin hlc.Region, through hlc.Timestamp) bool {
	return m.MayHide(origin, through, nil, func(cell.Delta) bool { return false })
}
