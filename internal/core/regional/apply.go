package regional

import (
	"time"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/once"
	"github.com/quayside/tidemark/internal/storage/table"
)

// The first byte of a command. Each kind's encoder sits beside the code that applies it.
const (
	writeCommand byte = iota + 1
	publishCommand
	coverCommand
	receiveCommand
	collectCommand
	resumeCommand
	beginCopyCommand
	copyRowsCommand
	abandonCopyCommand
	continueCopyCommand
	fenceCommand
	trustCommand
	renewCommand
	haltCommand
	closeGapsCommand
	acrossGapsCommand
	excuseCommand
	foreseeIDsCommand
	copyOwnRowsCommand
	seenFoundingCommand
	writeOffCommand
	vetCommand
	purgeCommand
	voidCommand
)

// preamble is what a leader says at the head of each entry.
type preamble struct {
	clock, lease hlc.Timestamp
	frontier     hlc.Vector
	trim         hlc.Vector // of each stream, what no region needs any more
	elapsed      time.Duration
}

func (p preamble) encode(w *wire.Writer) {
	w.Stamp(p.clock)
	w.Stamp(p.lease)
	w.Vector(p.frontier)
	w.Vector(p.trim)
	w.Int(int64(p.elapsed))
}

// Begin implements consensus.Machine.
func (m *Machine) Begin(term uint64, encoded []byte) {
	r := wire.NewReader(encoded)
	p := preamble{r.Stamp(), r.Stamp(), r.Vector(), r.Vector(), time.Duration(r.Int())}
	r.Must()
	if term != m.term {
		m.beginTerm(term)
	}
	m.revealEffort, m.effort = table.Effort{}, table.Effort{}
	m.entryClock, m.lease = p.clock, max(m.lease, p.lease)
	m.advance(p.clock, p.frontier)
	for origin, queue := range m.queues {
		if !m.Stages() { // which will replay the streams
			queue.Trim(min(p.trim[origin], m.streams[origin].Revealed))
		}
	}
	m.age(p.elapsed)
}

func (m *Machine) beginTerm(term uint64) {
	m.term = term
	// Earlier leaders may have promised that nothing more would come up to their leases.
	m.clock = max(m.clock, m.lease)
}

// advance closes local time up to clock, and reveals what frontier admits.
func (m *Machine) advance(clock hlc.Timestamp, frontier hlc.Vector) {
	m.clock = max(m.clock, clock)
	if !m.Reconciling() {
		m.streams[m.region].Closed = m.clock
	}
	// What has been admitted is finished first, or the frontier might never catch up with it.
	if m.Revealing() {
		if m.reveal(); m.Revealing() {
			return
		}
	}
	m.admitted = m.admitted.Join(frontier.Meet(m.Closed()).Without(m.region))
	m.reveal()
	if m.standIn.active && m.awaited.Within(m.frontier) {
		m.dropStandIn()
	}
}

// Apply implements consensus.Machine.
func (m *Machine) Apply(encoded []byte) {
	m.outcome = Outcome{}
	r := wire.NewReader(encoded)
	switch r.Byte() {
	case writeCommand:
		m.applyWrite(r, encoded, false)
	case acrossGapsCommand:
		opened, write := r.Uint(), r.Rest()
		r = wire.NewReader(write[1:])
		m.applyWrite(r, write, opened == m.gapsOpened)
	case publishCommand:
		m.applyPublish(r)
	case coverCommand:
		m.advance(r.Stamp(), r.Vector())
	case receiveCommand:
		m.receive(DecodeBatch(r))
	case collectCommand:
		m.applyCollect(r)
	case resumeCommand:
		m.applyResume(r.Fixed(), r.Stamp(), DecodeHistory(r))
	case fenceCommand:
		m.applyFence(r.Region(), r.Stamp())
	case trustCommand:
		m.applyTrust(topology.NodeID(r.Uint()), r.Stamp())
	case renewCommand:
		m.applyRenew(r.Stamp())
	case haltCommand:
		m.applyHalt(DecodePosition(r))
	case excuseCommand:
		m.applyExcuse(r.Region(), r.Stamp())
	case closeGapsCommand:
		m.applyCloseGaps(r.Uint(), r.Vector())
	case beginCopyCommand:
		m.applyBeginCopy(r.Uint(), r.Blob(), decodeRewinds(r))
	case continueCopyCommand:
		m.applyContinueCopy(r.Uint(), r.Blob(), r.Blob())
	case copyRowsCommand:
		m.applyCopyRows(r)
	case copyOwnRowsCommand:
		m.applyCopyOwnRows(r.Uint(), r.Blob(), r.Blob())
	case foreseeIDsCommand:
		m.applyForeseeIDs(r.Uint(), r.Blob(), r.Blob(), r.Blob())
	case seenFoundingCommand:
		m.seenFounding = r.Uint()
	case writeOffCommand:
		m.applyWriteOff(DecodeWriteOffs(r))
	case vetCommand:
		m.vetted = max(m.vetted, r.Uint())
	case purgeCommand:
		m.applyPurge(r.Uint(), decodeResets(r))
	case voidCommand:
		m.applyVoid(r.Fixed(), r.Stamp())
	case abandonCopyCommand:
		m.abandonCopy()
	default:
		r.Fail()
	}
	r.Must()
}

// Expect implements consensus.Machine.
func (m *Machine) Expect(store disk.Store, encoded []byte) {
	switch r := wire.NewReader(encoded); r.Byte() {
	case writeCommand:
		var c command.Command
		decodeWrite(r, &c)
		m.table.Expect(store, c.Key)
	case publishCommand:
		_, _, _, _ = r.Vector(), r.Stamp(), r.Stamp(), r.Uint()
		m.table.Expect(store, cell.KeyOf(r))
	case receiveCommand:
		// These are revealed too much later for the processor's cache, but not for the node's.
		for records := wire.NewReader(DecodeBatch(r).Records); records.More() && m.table.Strained(); {
			record := wire.NewReader(records.Blob())
			decodeStreamed(record)
			m.table.Expect(store, cell.KeyOf(record))
		}
	}
}

// Cover encodes a command that closes local time up to clock and applies a frontier.
func Cover(clock hlc.Timestamp, frontier hlc.Vector) []byte {
	var w wire.Writer
	w.Byte(coverCommand)
	w.Stamp(clock)
	w.Vector(frontier)
	return w.Bytes
}

// Write encodes a causal or eventual write. Both are stamped above their token.
// Only one that needs its past depends on that, which must then be within the frontier.
func Write(request *command.Request) []byte {
	w := wire.Writer{Bytes: make([]byte, 0, 40+len(request.Once)+request.Size())}
	w.Byte(writeCommand)
	w.Stamp(request.Past.Vector.Latest())
	if w.Bool(request.NeedsPast()); request.NeedsPast() {
		w.Vector(request.Past.Vector)
	}
	w.Blob(request.Once)
	request.Command.Encode(&w)
	return w.Bytes
}

func decodeWrite(r *wire.Reader, c *command.Command) (above hlc.Timestamp, dependencies hlc.Vector, id []byte) {
	if above = r.Stamp(); r.Bool() {
		dependencies = r.Vector()
	}
	id = r.Blob()
	c.Decode(r)
	return above, dependencies, id
}

func (m *Machine) applyWrite(r *wire.Reader, encoded []byte, acrossGaps bool) {
	c := &m.command
	above, dependencies, id := decodeWrite(r, c)
	if !m.admit(above, dependencies) || (m.SpansGap(dependencies) || len(id) > 0 && m.HasGap(m.region)) && !acrossGaps {
		m.outcome.Refused = true
		return
	}
	if c.Operation == command.Import && m.horizon > hlc.Timestamp(c.Number) {
		m.outcome.Reply = evaluate.ReplyLateImport
		return
	}
	record := m.Record(c.Key)
	defer m.effort.Add(record)
	m.name = once.AppendName(m.name[:0], id, c.Operation)
	reply, repeated := m.recall(c.Key, m.name)
	if !repeated {
		author := m.author(record)
		var parts []cell.Part
		if parts, reply = m.writer.Write(record, c, author); evaluate.Crowded(reply) {
			m.outcome = Outcome{Refused: true, Crowded: true}
			return
		}
		answered := receipt{id: m.name, reply: reply}
		m.commit(record, cell.Delta{Key: c.Key, Parts: parts}, answered, author.Stamp, dependencies)
		if m.OnWrite != nil && len(parts) > 0 {
			m.OnWrite(encoded, author)
		}
	}
	m.outcome = Outcome{Reply: reply, Vector: record.Vector()}
}

// admit brings the state up to what a local write depends on, or refuses the write.
func (m *Machine) admit(above hlc.Timestamp, dependencies hlc.Vector) bool {
	m.advance(above, dependencies)
	m.outcome.Refused = !m.Serving() || !dependencies.Without(m.region).Within(m.shownFrontier())
	if m.Serving() && (m.effort.Spent() || m.outcome.Refused && m.Revealing()) {
		m.outcome = deferred
	}
	return !m.outcome.Refused
}

var deferred = Outcome{Refused: true, Deferred: true}

// author stamps a write above its token, its key's past and the stream's, which is all that it depends on.
// Other regions rely on that when they reveal it.
func (m *Machine) author(record *table.Record) cell.Author {
	stamp := max(m.clock, record.Vector().Latest(), m.written.Latest()) + 1
	return cell.Author{Origin: cell.Origin(m.region), Stamp: stamp, Epoch: m.streams[m.region].Epoch}
}

// commit makes a local write visible and adds it to the region's stream.
//
// Its vector includes the previous local write's. Vectors thus only grow along a
// stream, and other regions can reveal it strictly in order.
//
// A write that changes nothing, as when its reply is an error, is streamed only for its receipt.
func (m *Machine) commit(record *table.Record, delta cell.Delta, answered receipt, stamp hlc.Timestamp, dependencies hlc.Vector) {
	if len(delta.Parts) == 0 && len(answered.id) == 0 {
		return
	}
	vector := m.written.Join(dependencies).Join(record.Vector())
	vector[m.region] = stamp
	m.written, m.clock = vector, stamp

	own := &m.streams[m.region]
	own.Number++
	own.Closed, own.Revealed, own.RevealedNumber = stamp, stamp, own.Number
	m.lastRevealed[m.region] = stamp
	m.scratch.Bytes = m.scratch.Bytes[:0]
	streamed{own.Number, vector}.encode(&m.scratch)
	delta.Encode(&m.scratch)
	answered.encode(&m.scratch)
	m.queues[m.region].Append(stamp, m.scratch.Bytes)
	m.taps.note(m.region, m.scratch.Bytes)
	m.mergeLocal(record, delta, vector)
	m.remember(m.region, stamp, delta.Key, answered)
}

func (m *Machine) merge(record *table.Record, delta cell.Delta, vector hlc.Vector) {
	m.visible = m.visible.Join(vector)
	if len(delta.Parts) > 0 && record.Merge(delta.Parts, vector) {
		m.queueDeletion(m.tableNumber, record, delta)
	}
}

// Publication is the part of a strong outcome that the region lacked.
type Publication struct {
	Delta cell.Delta
	// Vector is the agreed state's, and must be within the frontier.
	Vector hlc.Vector
	// How far the two states had come when they were compared.
	Settled, StrongClock hlc.Timestamp
	// WrittenOff is this region's latest write-off in the agreed state.
	WrittenOff uint64
	// Receipts are the agreed state's for the key. Without them, an orphan is marked.
	Receipts once.List
}

// Encode encodes the command that commits the publication as a local write.
func (p Publication) Encode() []byte {
	var w wire.Writer
	w.Byte(publishCommand)
	w.Vector(p.Vector)
	w.Stamp(p.Settled)
	w.Stamp(p.StrongClock)
	w.Uint(p.WrittenOff)
	p.Delta.Encode(&w)
	p.Receipts.Encode(&w)
	return w.Bytes
}

func (m *Machine) applyPublish(r *wire.Reader) {
	vector, settled, strongClock, writtenOff := r.Vector(), r.Stamp(), r.Stamp(), r.Uint()
	m.delta.Decode(r)
	receipts := once.DecodeList(r)
	if settled < m.horizon || strongClock < m.gcClock {
		m.outcome.Refused = true // it may hold a value whose tombstone is gone
		return
	}
	if m.outcome.Refused = !m.admitsPublication(writtenOff); m.outcome.Refused {
		return
	}
	// Revealing decodes into m.delta too.
	offered := m.delta
	m.delta = cell.Delta{}
	if !m.admit(max(strongClock, vector.Latest()), vector) {
		return
	}
	record := m.Record(offered.Key)
	defer m.effort.Add(record)
	news := cell.Delta{Key: offered.Key, Parts: offered.Parts[:0]}
	spare := command.MaxDeltaBytes - table.SizeOf(offered.Parts...)
	record.LookAheadTo(offered.Parts)
	var orphans cell.Origins
	resets := false
	for _, part := range offered.Parts {
		held := record.Cell(part.Name)
		if held.Includes(part.Cell) {
			continue
		}
		orphans |= m.orphansIn(part.Cell, held)
		resets = resets || part.Cell.Resets(held, cell.Origin(m.region))
		// Stream the merged cell: another region may have collected what this one still knows of it.
		// But the outcome can no longer be refused, and must fit in one record or other regions would show it in part.
		merged := held.Merge(part.Cell)
		if merged.Size()-part.Cell.Size() > spare {
			merged = merged.NarrowedTo(part.Cell)
		}
		spare -= merged.Size() - part.Cell.Size()
		news.Parts = append(news.Parts, cell.Part{Name: part.Name, Cell: merged.LessWeakerWritesOf(held)})
	}
	answered := receipt{orphans: orphans}
	if orphans != 0 && receipts.Whole {
		answered = receipt{returned: receipts}
	}
	answered.published, answered.resets = true, resets
	m.commit(record, news, answered, m.author(record).Stamp, vector)
	m.outcome.Vector = record.Vector()
}
