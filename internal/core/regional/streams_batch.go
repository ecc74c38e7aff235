package regional

import (
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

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
		if answered := decodeReceipt(r); r.Err() != nil || !answered.bundled.readable() {
			return false
		}
	}
	return true
}

// Cut returns the two batches that a sender would have made if it had stopped after mostBytes or mostWrites. It reports
// false if there is no more than that. The batch must be Readable.
func (b Batch) Cut(mostBytes, mostWrites int) (first, rest Batch, cut bool) {
	var last []byte
	records := wire.NewReader(b.Records)
	for writes := 0; records.More() && writes < mostWrites && len(b.Records)-records.Remaining() < max(mostBytes, 1); writes++ {
		last = records.Blob()
	}
	if !records.More() {
		return b, rest, false
	}
	write, at := decodeStreamed(wire.NewReader(last)), len(b.Records)-records.Remaining()
	first, rest = b, b
	first.Closed, first.Number, first.Records = write.vector[b.Origin], write.number, b.Records[:at]
	rest.After, rest.Records = first.Closed, b.Records[at:]
	return first, rest, true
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
func (s *streams) ReadBatch(origin hlc.Region, theirs Position, after, closed hlc.Timestamp, mostBytes int) (batch Batch, last hlc.Timestamp) {
	batch = Batch{
		Origin: origin, After: after, Closed: closed, Number: s.positions[origin].Number, Epoch: s.positions[origin].Epoch,
		Fenced: theirs.Fenced,
	}
	if batch.Epoch != theirs.Epoch {
		batch.Lineage = s.lineages[origin]
	}
	records := &s.scratch
	records.Bytes = records.Bytes[:0]
	var lastRecord []byte
	s.queues[origin].Read(after, func(stamp hlc.Timestamp, record []byte) bool {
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

// admits is Machine.Admits. The region's own writes may come back only while it is reconciling.
func (s *streams) admits(batch Batch, reconciling bool) bool {
	position := &s.positions[batch.Origin]
	if batch.Fenced != position.Fenced || (batch.Origin == s.region && !reconciling) {
		return false
	}
	if batch.Epoch == position.Epoch {
		return true
	}
	// To go on from writes that were given up would hide them from every later comparison.
	theirs := Position{Epoch: batch.Epoch, Closed: batch.Closed}.ClosedLineage(batch.Lineage)
	return batch.Lineage != nil && !(reconciling && theirs.GaveUp(s.ClosedLineage(batch.Origin)))
}

// extend adds to a stream the part of a batch that lies beyond it, and reports whether that had any write.
func (s *streams) extend(batch Batch) (tookWrites bool) {
	position := &s.positions[batch.Origin]
	if batch.Epoch != position.Epoch {
		position.Epoch = batch.Epoch
		s.lineages[batch.Origin] = batch.Lineage
	}
	for records := wire.NewReader(batch.Records); records.More(); records.Must() {
		record := records.Blob()
		var write streamed
		write.decode(wire.NewReader(record))
		stamp := write.vector[batch.Origin]
		if stamp <= position.Closed {
			continue
		}
		position.renumber(write.number-1, stamp)
		position.Number = write.number
		position.Closed = stamp
		s.queues[batch.Origin].Append(stamp, record)
		if batch.Origin == s.region {
			s.written = s.written.Join(write.vector)
		}
		tookWrites = true
	}
	if batch.Closed > position.Closed {
		position.renumber(batch.Number, batch.Closed)
		position.Closed = batch.Closed
	}
	s.narrowGap(batch.Origin)
	return tookWrites
}
