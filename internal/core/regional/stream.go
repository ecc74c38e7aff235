package regional

import (
	"bytes"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// Position is how much of one origin's stream a region has.
type Position struct {
	// Closed is the time up to which it has every write, and Revealed the time
	// up to which they are all visible.
	Closed, Revealed hlc.Timestamp
	// Number and RevealedNumber are the origin's count of its writes at those times.
	Number, RevealedNumber uint64
	// Epoch is when the origin last resumed after reconciling, as of the latest batch. Its later writes are stamped above it.
	Epoch hlc.Timestamp
	// Fenced grows with each fence, and is no earlier than any epoch that the origin has been known to lose.
	Fenced hlc.Timestamp
	// Strays counts the writes held beyond the origin's count: ones that it sent
	// and then lost with its disks. A region with fewer must copy one with more.
	Strays    int64
	StrayedAt hlc.Timestamp
}

// Encode writes the position.
func (p Position) Encode(w *wire.Writer) {
	w.Stamp(p.Closed)
	w.Stamp(p.Revealed)
	w.Uint(p.Number)
	w.Uint(p.RevealedNumber)
	w.Stamp(p.Epoch)
	w.Stamp(p.Fenced)
	w.Int(p.Strays)
	w.Uint(uint64(p.StrayedAt))
}

// DecodePosition reads what Encode wrote.
func DecodePosition(r *wire.Reader) Position {
	return Position{r.Stamp(), r.Stamp(), r.Uint(), r.Uint(), r.Stamp(), r.Stamp(), r.Int(), r.ShortStamp()}
}

// InFencedEpoch reports whether the origin has said, since the stream entered its epoch, that it may have lost some of that.
func (p Position) InFencedEpoch() bool { return p.Epoch <= p.Fenced }

// renumber accepts the origin's word that, just before stamp, it had made count writes.
func (p *Position) renumber(count uint64, stamp hlc.Timestamp) {
	if count != p.Number {
		p.Strays, p.StrayedAt, p.Number = p.Strays+int64(p.Number-count), stamp, count
	}
}

// streamed starts each record of a stream. The write's delta follows, and then its receipt.
type streamed struct {
	number uint64
	vector hlc.Vector
}

func (s streamed) encode(w *wire.Writer) {
	w.Uint(s.number)
	w.Vector(s.vector)
}

func decodeStreamed(r *wire.Reader) streamed { return streamed{r.Uint(), r.Vector()} }

// Position returns how much of an origin's stream is here.
func (m *Machine) Position(origin hlc.Region) Position { return m.streams[origin] }

// Retained returns the time after which all of an origin's writes are still
// queued, the time of the latest of them, and their size.
func (m *Machine) Retained(origin hlc.Region) (after, last hlc.Timestamp, size uint64) {
	queue := m.queues[origin]
	return queue.Trimmed(), queue.Last(), queue.Size()
}

// LastWrite returns the time of the last of an origin's writes here. Unlike a
// closed time, it is one that every region reaches, even if nothing more is written.
func (m *Machine) LastWrite(origin hlc.Region) hlc.Timestamp { return m.queues[origin].Last() }

// ReadAhead starts, in the background, reads that would soon hold up the core.
func (m *Machine) ReadAhead(store disk.Store) {
	m.ledger.ReadAhead(store)
	if m.Stages() {
		m.stagedLedger.ReadAhead(store)
	}
	m.deletions.ReadAhead(store)
	for _, queue := range m.queues {
		queue.ReadAhead(store)
	}
}

// Fetching is as in backlog.Queue, for an origin's stream.
func (m *Machine) Fetching(origin hlc.Region, after hlc.Timestamp, size int) bool {
	return m.queues[origin].Fetching(after, size)
}

// InMemory is as in backlog.Queue, for an origin's stream.
func (m *Machine) InMemory(origin hlc.Region, after hlc.Timestamp) bool {
	return m.queues[origin].InMemory(after)
}

// TrimPoint returns how far an origin's queue must be trimmed to fit in limit bytes, but looks no further than latest.
func (m *Machine) TrimPoint(origin hlc.Region, limit uint64, latest hlc.Timestamp) (through hlc.Timestamp) {
	size := m.queues[origin].Size()
	m.queues[origin].Read(0, func(stamp hlc.Timestamp, record []byte) bool {
		if size <= limit || stamp > latest {
			return false
		}
		through, size = stamp, size-uint64(len(record))
		return true
	})
	return through
}

// Closed returns the time up to which this replica has each origin's writes.
func (m *Machine) Closed() hlc.Vector {
	return hlc.Vector{m.streams[0].Closed, m.streams[1].Closed, m.streams[2].Closed}
}

func revealed(streams [hlc.Regions]Position) hlc.Vector {
	return hlc.Vector{streams[0].Revealed, streams[1].Revealed, streams[2].Revealed}
}

// Batch is all of an origin's writes later than After, up to and including Closed.
type Batch struct {
	Origin        hlc.Region
	After, Closed hlc.Timestamp
	Number        uint64 // the origin's count at Closed
	Epoch         hlc.Timestamp
	// Lineage is needed only by a region that is in another epoch.
	Lineage *Lineage
	// Fenced is the receiver's, as the sender last heard. So a fence stops every batch that was sent before it.
	Fenced hlc.Timestamp
	// WrittenOff is the origin's latest write-off, as the receiver had it when it accepted the batch. A later one stops the batch too.
	WrittenOff uint64
	Records    []byte
}

// Encode writes the batch.
func (b Batch) Encode(w *wire.Writer) {
	w.Byte(byte(b.Origin))
	w.Stamp(b.After)
	w.Stamp(b.Closed)
	w.Uint(b.Number)
	w.Stamp(b.Epoch)
	b.Lineage.Encode(w)
	w.Stamp(b.Fenced)
	w.Uint(b.WrittenOff)
	w.Blob(b.Records)
}

// DecodeBatch reads what Encode wrote.
func DecodeBatch(r *wire.Reader) Batch {
	return Batch{r.Region(), r.Stamp(), r.Stamp(), r.Uint(), r.Stamp(), DecodeLineage(r), r.Stamp(), r.Uint(), r.Blob()}
}

// Readable reports whether every record decodes. One that did not would, once
// in the log, stop all of the shard's replicas at every start.
func (b Batch) Readable() bool {
	var delta cell.Delta
	var room cell.Room
	for records := wire.NewReader(b.Records); records.More(); room.Reset() {
		r := wire.NewReader(records.Blob())
		decodeStreamed(r)
		delta.DecodeIn(&room, r)
		if decodeReceipt(r); r.Err() != nil {
			return false
		}
	}
	return true
}

// Receive encodes the command that adds a batch to its stream.
func Receive(batch Batch) []byte {
	w := wire.Writer{Bytes: make([]byte, 0, 40+len(batch.Records))}
	w.Byte(receiveCommand)
	batch.Encode(&w)
	return w.Bytes
}

// ReadBatch returns about mostBytes of a stream for a region that is at a position, and the time of
// the last write in it, or zero. The stream must be retained from after and closed up to closed.
// The batch is valid until the machine is next used.
func (m *Machine) ReadBatch(origin hlc.Region, theirs Position, after, closed hlc.Timestamp, mostBytes int) (batch Batch, last hlc.Timestamp) {
	batch = Batch{
		Origin: origin, After: after, Closed: closed, Number: m.streams[origin].Number, Epoch: m.streams[origin].Epoch,
		Fenced: theirs.Fenced,
	}
	if batch.Epoch != theirs.Epoch {
		batch.Lineage = m.lineages[origin]
	}
	records := &m.scratch
	records.Bytes = records.Bytes[:0]
	var lastRecord []byte
	m.queues[origin].Read(after, func(stamp hlc.Timestamp, record []byte) bool {
		if len(records.Bytes) >= mostBytes {
			batch.Closed, batch.Number = last, decodeStreamed(wire.NewReader(lastRecord)).number
			return false
		}
		records.Blob(record)
		last, lastRecord = stamp, record
		return true
	})
	batch.Records = records.Bytes
	return batch, last
}

// Admits reports whether a batch belongs to its stream as that now is, wherever it starts.
func (m *Machine) Admits(batch Batch) bool {
	position := &m.streams[batch.Origin]
	if batch.Fenced != position.Fenced || batch.Origin == m.region && !m.Reconciling() {
		return false
	}
	if batch.Epoch == position.Epoch {
		return true
	}
	// To go on from writes that were given up would hide them from every later comparison.
	theirs := Position{Epoch: batch.Epoch, Closed: batch.Closed}.History(batch.Lineage)
	return batch.Lineage != nil && !(m.Reconciling() && theirs.GaveUp(m.History(batch.Origin)))
}

// receive takes from a batch what continues the stream. Batches may repeat and overlap.
func (m *Machine) receive(batch Batch) {
	position := &m.streams[batch.Origin]
	if batch.WrittenOff < m.writtenOff[batch.Origin] || batch.After > position.Closed || !m.Admits(batch) {
		m.outcome.Refused = true
		return
	}
	if batch.Closed <= position.Closed {
		return
	}
	if batch.Epoch != position.Epoch {
		position.Epoch, m.lineages[batch.Origin] = batch.Epoch, batch.Lineage
	}
	for records := wire.NewReader(batch.Records); records.More(); records.Must() {
		record := records.Blob()
		write := decodeStreamed(wire.NewReader(record))
		if stamp := write.vector[batch.Origin]; stamp > position.Closed {
			position.renumber(write.number-1, stamp)
			position.Number, position.Closed = write.number, stamp
			m.queues[batch.Origin].Append(stamp, record)
			if batch.Origin == m.region {
				m.written = m.written.Join(write.vector)
				m.noteLoss()
			}
		}
	}
	if batch.Closed > position.Closed {
		position.renumber(batch.Number, batch.Closed)
		position.Closed = batch.Closed
	}
	m.narrowGap(batch.Origin)
	if m.lacking() {
		m.RevokeView() // what is revealed from here on may depend on writes that only a copy can bring
	}
	m.reveal()
}

// maxReady is how many of a stream's keys are readied at a time, to be revealed while the processor's
// cache still has them.
const maxReady = 128

// readyWrite is a hidden write that the frontier admits.
type readyWrite struct {
	stamp  hlc.Timestamp
	record []byte // as in the origin's stream
}

// reveal makes visible the writes within the frontier, in the order of their stamps across all streams.
//
// TryRead may copy a key between any two of them, so each must find all that it depends on already
// visible. That holds in this order. A write's vector includes the vectors of all that it depends on,
// so the frontier admits those too, and it is stamped above every one of them (see author), so they
// come first. Writes with equal stamps are concurrent. What it depends on in this region was in the log
// before it could be sent anywhere.
//
// For the same reason it may stop between any two, as it does when the entry has done enough. The frontier
// moves only once all that was admitted has been revealed.
func (m *Machine) reveal() {
	var ready [hlc.Regions][]readyWrite
	for origin := range hlc.Region(hlc.Regions) {
		ready[origin] = m.nextReady(origin)
	}
	for origin, found := earliest(&ready); found && !m.revealEffort.Spent(); origin, found = earliest(&ready) {
		m.revealWrite(origin, ready[origin][0])
		ready[origin][0] = readyWrite{} // or it would keep a chunk of the queue in memory
		ready[origin] = ready[origin][1:]
		if len(ready[origin]) == 0 {
			ready[origin] = m.nextReady(origin)
		}
	}
	if _, more := earliest(&ready); !more {
		m.frontier = m.admitted
	}
	m.replaying = false
	for _, writes := range ready {
		if len(writes) > 0 && decodeStreamed(wire.NewReader(writes[0].record)).vector.Without(m.region).Within(m.frontier) {
			m.replaying = true
			m.RevokeView()
		}
		clear(writes)
	}
	for origin, queue := range m.queues {
		if position := &m.streams[origin]; position.Revealed >= queue.Last() {
			position.Revealed, position.RevealedNumber = position.Closed, position.Number
		}
	}
}

// Revealing reports whether writes that have been admitted wait for a later entry.
func (m *Machine) Revealing() bool { return m.admitted != m.frontier || m.replaying }

// nextReady returns the next few of an origin's writes that the frontier admits, and readies their keys.
// The list is valid until the next call for that origin.
func (m *Machine) nextReady(origin hlc.Region) []readyWrite {
	writes, size := m.ready[origin][:0], 0
	m.queues[origin].Read(m.streams[origin].Revealed, func(stamp hlc.Timestamp, record []byte) bool {
		r := wire.NewReader(record)
		write := decodeStreamed(r)
		if !write.vector.Without(m.region).Within(m.admitted) {
			return false
		}
		m.table.Touch(cell.KeyOf(r))
		writes = append(writes, readyWrite{stamp, record})
		size += len(record)
		return len(writes) < maxReady && size < command.MaxCommandBytes
	})
	if len(writes) > 0 {
		m.cache.Advance()
	}
	return writes
}

// earliest returns the origin whose next write has the least stamp.
func earliest(ready *[hlc.Regions][]readyWrite) (first hlc.Region, found bool) {
	for origin, writes := range ready {
		if len(writes) > 0 && (!found || writes[0].stamp < ready[first][0].stamp) {
			first, found = hlc.Region(origin), true
		}
	}
	return first, found
}

// decodeRecord reads a stream's record, and leaves its delta in m.delta.
func (m *Machine) decodeRecord(record []byte) (streamed, receipt) {
	r := wire.NewReader(record)
	write := decodeStreamed(r)
	m.room.Reset()
	m.delta.DecodeIn(&m.room, r)
	answered := decodeReceipt(r)
	r.Must()
	return write, answered
}

func (m *Machine) revealWrite(origin hlc.Region, next readyWrite) {
	write, answered := m.decodeRecord(next.record)
	record := m.table.Record(m.delta.Key)
	m.merge(record, m.delta, write.vector)
	m.revealEffort.Add(record)
	m.remember(origin, next.stamp, m.delta.Key, answered)
	m.taps.note(origin, next.record)
	position := &m.streams[origin]
	position.Revealed, position.RevealedNumber, m.lastRevealed[origin] = next.stamp, write.number, next.stamp
}

// eachHidden visits, in order, the keys of an origin's writes that frontier would reveal, until visit returns false.
func (m *Machine) eachHidden(origin hlc.Region, frontier hlc.Vector, visit func(key []byte) bool) {
	m.queues[origin].Read(m.streams[origin].Revealed, func(_ hlc.Timestamp, record []byte) bool {
		r := wire.NewReader(record)
		return decodeStreamed(r).vector.Without(m.region).Within(frontier) && visit(cell.KeyOf(r))
	})
}

// Step returns as much of frontier as one entry should apply, after one that had previous.
// A backlog is revealed a little at a time, so that requests are served in between.
func (m *Machine) Step(previous, frontier hlc.Vector) hlc.Vector {
	const mostRevealed = 1024 // of each stream
	for _, origin := range m.region.Others() {
		position, count := &m.streams[origin], 0
		if position.Number-position.RevealedNumber <= mostRevealed {
			continue
		}
		m.queues[origin].Read(max(position.Revealed, previous[origin]), func(stamp hlc.Timestamp, _ []byte) bool {
			if count++; count == mostRevealed {
				frontier[origin] = min(frontier[origin], stamp)
			}
			return count < mostRevealed
		})
	}
	return frontier
}

// Awaits reports whether an entry carrying frontier would reveal anything, or end a repair.
func (m *Machine) Awaits(frontier hlc.Vector) (awaits bool) {
	frontier = m.admitted.Join(frontier.Meet(m.Closed()).Without(m.region))
	for origin := range hlc.Region(hlc.Regions) {
		m.eachHidden(origin, frontier, func([]byte) bool {
			awaits = true
			return false
		})
	}
	return awaits || m.Revealing() || !m.awaited.Within(m.frontier) && m.awaited.Within(frontier)
}

// Shows reports whether every write to key from other regions that past may
// include is visible. Local writes are the business of Lease.
func (m *Machine) Shows(key []byte, past hlc.Vector) bool {
	past = past.Without(m.region)
	if past.Within(m.shownFrontier()) {
		return true
	}
	if m.standIn.active || !past.Within(m.Closed()) {
		return false
	}
	// The log's frontier trails the token. That matters only if one of the few
	// writes between the two is to this key.
	const mostExamined = 256
	examined, hidden := 0, false
	for _, origin := range m.region.Others() {
		// Vectors grow only within an epoch. If an operator vouched for disks that had gone
		// back, a write from the lost history may stand ahead of a new one that depends on less.
		if position := &m.streams[origin]; position.Revealed < min(position.Epoch, past[origin]) {
			return false
		}
		m.eachHidden(origin, past, func(written []byte) bool {
			examined++
			hidden = hidden || examined > mostExamined || bytes.Equal(written, key)
			return !hidden
		})
	}
	return !hidden
}

// WouldTrim reports whether trimming the streams this far would remove anything.
func (m *Machine) WouldTrim(through hlc.Vector) (would bool) {
	for origin, queue := range m.queues {
		queue.Read(0, func(stamp hlc.Timestamp, _ []byte) bool {
			would = would || stamp <= through[origin]
			return false
		})
	}
	return would
}
