package regional

import (
	"time"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// The first byte of a command. Each kind's encoder sits with the part that it changes.
// A released number keeps its meaning and its encoding, and a new one goes in hasCommand.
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
	seenUncleanTermCommand
	writeOffCommand
	vetCommand
	purgeCommand
	voidCommand
	chainCommand
	lapseCommand
	reclaimCommand
	receiveSpanCommand
	foldCommand
	feedCommand
	retractRemnantsCommand
	redoCommand
	bundleCommand
	settleHolesCommand
	correctCommand
	endOfCommands
)

// preamble is what a leader says at the head of each entry.
type preamble struct {
	clock, lease hlc.Timestamp
	frontier     hlc.Vector
	trim         hlc.Vector // of each stream, what no region needs any more
	elapsed      time.Duration
	reading      hlc.Reading // from version.Fourth on
	// changeover is only decoded. The leader appends it, as a footer.
	changeover table.Changeover
}

func (p preamble) encode(w *wire.Writer) {
	w.Stamp(p.clock)
	w.Stamp(p.lease)
	w.Vector(p.frontier)
	w.Vector(p.trim)
	w.Int(int64(p.elapsed))
	w.LastReading(p.reading)
}

func decodePreamble(encoded []byte) preamble {
	encoded, changeover := table.CutChangeover(encoded)
	r := wire.NewReader(encoded)
	p := preamble{r.Stamp(), r.Stamp(), r.Vector(), r.Vector(), time.Duration(r.Int()), r.LastReading(), changeover}
	r.Must()
	return p
}

// Begin implements consensus.Machine.
func (m *Machine) Begin(term uint64, encoded []byte) {
	p := decodePreamble(encoded)
	m.data.changeover.Adopt(p.changeover)
	m.data.effort = table.Effort{}
	if m.reading = p.reading; m.version < version.Fourth {
		m.reading = hlc.Reading{}
	}
	m.streams.beginEntry(term, p.clock, p.lease)
	m.repair.endStop(p.clock)
	m.data.feed.age(p.elapsed)
	m.advance(p.clock, p.frontier)
	m.data.age(p.elapsed)
	if m.repair.Stages() { // which will replay the streams, so they are not trimmed
		m.repair.stagedLedger.Age(p.elapsed)
	} else {
		m.streams.trim(p.trim)
	}
	m.spans.trimSpans(p.trim)
	m.reviewSpans()
	m.reviewFeed()
	m.streams.checkPromises()
}

// Apply implements consensus.Machine.
func (m *Machine) Apply(encoded []byte) error {
	m.outcome = Outcome{}
	r := wire.NewReader(encoded)
	kind := r.Byte()
	if !m.hasCommand(kind) {
		return m.refuseUnknown(kind)
	}
	var err error
	switch kind {
	case writeCommand:
		err = m.applyWrite(r, encoded, false)
	case acrossGapsCommand:
		opened, write := r.Uint(), r.Rest()
		r = wire.NewReader(write[1:])
		err = m.applyWrite(r, write, opened == m.streams.gapsOpened)
	case chainCommand:
		err = m.applyChain(r.Rest())
	case publishCommand:
		m.applyPublish(r)
	case bundleCommand:
		m.applyBundle(decodeBundle(r))
	case coverCommand:
		m.advance(r.Stamp(), r.Vector())
	case receiveCommand:
		m.applyReceive(DecodeBatch(r))
	case receiveSpanCommand:
		m.outcome = m.applyReceiveSpan(DecodeSpanPart(r))
	case foldCommand:
		m.spans.applyFold(decodeSize(r))
	case feedCommand:
		m.applySetFeed(r.Fixed(), topology.DecodeFeed(r))
	case collectCommand:
		m.applyCollect(r.Stamp(), r.Stamp(), r.Stamp())
	case lapseCommand:
		m.applyToKeys(r, m.markIfDue)
	case retractRemnantsCommand:
		m.applyToKeys(r, m.retractRemnantsIfHeard)
	case correctCommand:
		m.applyCorrect(r)
	case reclaimCommand:
		m.applyReclaim(r)
	case redoCommand:
		m.applyRedo(redoStep(r.Byte()), r.Stamp(), r.Rest())
	case settleHolesCommand:
		m.repair.applySettleHoles(r.Stamp())
	case resumeCommand:
		m.repair.applyResume(r.Fixed(), r.Stamp(), DecodeHistory(r))
	case fenceCommand:
		m.repair.applyFence(r.Region(), r.Stamp())
	case trustCommand:
		m.repair.applyTrust(topology.NodeID(r.Uint()), r.Stamp())
	case renewCommand:
		m.repair.applyRenew(r.Stamp())
	case haltCommand:
		m.repair.applyHalt(DecodePosition(r))
	case excuseCommand:
		m.streams.applyExcuse(r.Region(), r.Stamp())
	case closeGapsCommand:
		m.applyCloseGaps(r.Uint(), r.Vector())
	case beginCopyCommand:
		m.outcome = m.applyBeginCopy(r.Uint(), r.Blob(), decodeRewinds(r))
	case continueCopyCommand:
		m.outcome = m.repair.applyContinueCopy(r.Uint(), r.Blob(), r.Blob())
	case copyRowsCommand:
		m.outcome = m.repair.applyCopyRows(r.Uint(), r.Blob(), r.Blob(), m.version)
	case copyOwnRowsCommand:
		m.outcome = m.repair.applyCopyOwnRows(r.Uint(), r.Blob(), r.Blob())
	case foreseeIDsCommand:
		m.outcome = m.repair.applyForeseeIDs(r.Uint(), r.Blob(), r.Blob(), r.Blob())
	case seenUncleanTermCommand:
		m.repair.seenUncleanTerm = r.Uint()
	case writeOffCommand:
		m.repair.applyWriteOff(DecodeWriteOffs(r))
	case vetCommand:
		m.repair.vetted = max(m.repair.vetted, r.Uint())
	case purgeCommand:
		m.outcome = m.repair.applyPurge(r)
	case voidCommand:
		m.outcome = m.repair.applyVoid(r.Fixed(), r.Stamp())
	case abandonCopyCommand:
		m.repair.abandonCopy()
	default:
		r.Fail()
	}
	if err == nil {
		r.Must()
	}
	m.reviewSpans()
	m.reviewFeed()
	m.streams.checkPromises()
	return err
}

// Expect implements consensus.Machine.
func (m *Machine) Expect(store disk.Store, encoded []byte) {
	switch r := wire.NewReader(encoded); r.Byte() {
	case writeCommand:
		m.expectWrite(store, r)
	case chainCommand:
		for r.More() {
			m.Expect(store, r.Blob())
		}
	case publishCommand:
		m.expectReveals(store, decodeBasis(r).Vector)
		delta := *r
		expectDelta(store, m.data.table.Expect(store, cell.KeyOf(r)), delta)
	case coverCommand:
		r.Stamp()
		m.expectReveals(store, r.Vector())
	case bundleCommand:
		m.expectBundle(store, decodeBundle(r))
	case lapseCommand, retractRemnantsCommand, reclaimCommand:
		r.Stamp()
		m.expectKeys(store, r)
	case correctCommand:
		m.expectCorrections(store, r)
	case receiveCommand:
		m.foreseeBatch(store, DecodeBatch(r))
	case foldCommand:
		m.spans.expectFold(store, decodeSize(r))
	case collectCommand:
		m.data.expectCollection(store, r.Stamp())
	}
}

// ExpectEntry implements consensus.Machine.
func (m *Machine) ExpectEntry(store disk.Store, encoded []byte) {
	m.streams.beginForecast()
	m.spans.expected = leapForecast{}
	m.expectReveals(store, decodePreamble(encoded).frontier)
}

// expectReveals sends for the keys of the writes that a frontier admits, if the entry that brings it is the next.
func (m *Machine) expectReveals(store disk.Store, frontier hlc.Vector) {
	if !m.data.table.Awaiting() {
		return
	}
	m.spans.expectLeap(frontier)
	m.streams.eachAdmitted(frontier, m.spans.both(m.spans.expected.end), func(delta wire.Reader) bool {
		start := delta
		expectDelta(store, m.data.table.ExpectForeseen(store, cell.KeyOf(&start)), delta)
		m.data.table.Charge(0, delta.Remaining())
		return m.data.table.MayExpect()
	})
}

// Cover encodes a command that closes local time up to clock and applies a frontier.
func Cover(clock hlc.Timestamp, frontier hlc.Vector) []byte {
	var w wire.Writer
	w.Byte(coverCommand)
	w.Stamp(clock)
	w.Vector(frontier)
	return w.Bytes
}

func (m *Machine) applyCollect(place, horizon, gcClock hlc.Timestamp) {
	// A fence has told the region that reconciles how far tombstones are gone.
	_, fenced := m.streams.Gaps()
	if fenced || m.spans.Folding() || m.Settled() < horizon {
		m.outcome = refused
		return
	}
	m.data.collect(place, horizon, gcClock)
}

func (m *Machine) applyBeginCopy(id uint64, saved []byte, rewinds Rewinds) Outcome {
	if m.spans.Folding() {
		return refused
	}
	return m.repair.applyBeginCopy(id, saved, rewinds)
}

// Admits reports whether a batch belongs to its stream as that now is, wherever it starts.
func (m *Machine) Admits(batch Batch) bool { return m.streams.admits(batch, m.repair.Reconciling()) }

// applyReceive takes from a batch what continues the stream. Batches may repeat and overlap.
func (m *Machine) applyReceive(batch Batch) {
	closed := m.streams.positions[batch.Origin].Closed
	if batch.WrittenOff < m.repair.writtenOff[batch.Origin] || batch.After > closed || !m.Admits(batch) {
		m.outcome = refused
		return
	}
	if batch.Closed <= closed {
		return
	}
	tookWrites := m.streams.extend(batch)
	if tookWrites && batch.Origin == m.region {
		m.repair.noteLoss()
	}
	if m.streams.lacking() {
		m.data.RevokeView() // what is revealed from here on may depend on writes that only a copy can bring
	}
	m.streams.reveal(m.repair.merging())
}

func (m *Machine) applyCloseGaps(opened uint64, past hlc.Vector) {
	if opened == m.streams.gapsOpened && m.admit(0, past) {
		m.streams.gapFrom = hlc.Vector{}
		m.streams.taps.require(m.Visible())
	}
}
