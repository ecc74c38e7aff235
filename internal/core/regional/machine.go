// Package regional owns a region's copy of one shard: the state machine that
// its regional log builds.
//
// The log is the only input. Local writes are stamped and evaluated as they
// are applied; other regions' writes arrive in streams and are revealed when an
// entry says that the frontier has passed them. So a shard's replicas are
// identical at every index, and whatever can be read here has all of its causal
// past somewhere in this region.
package regional

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/backlog"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/once"
	"github.com/quayside/tidemark/internal/storage/table"
)

// The parts of the machine's space.
const (
	deletionsSpace = 'g'
	heavySpace     = 'h' // each table's list of its heavy keys, which another region does not copy
	streamSpace    = 's'
	tableSpace     = 't'
)

// The parts of one table's space, in the order in which a copy takes them. No ONCE id is confirmed before its write has come.
const (
	keyRows    = 'k'
	ledgerRows = 'o'
	// foreseenRows is not stored. It begins the names under which a merge asks for ids ahead of their writes.
	foreseenRows = 'p'
)

// Machine implements consensus.Machine.
type Machine struct {
	// OnWrite, unless nil, is told of each command from Write that changes a key. It is for the simulator.
	OnWrite func(command []byte, by cell.Author)

	region     hlc.Region
	cache      *table.Cache
	onceWindow time.Duration

	header
	space     disk.Space
	table     *table.Table
	old       *table.Table                // of the stand-in
	ledger    *once.Ledger                // the receipts of the table's writes
	queues    [hlc.Regions]*backlog.Queue // each origin's writes that some region still needs
	hidden    [hlc.Regions]hiddenIndex
	deletions *backlog.Queue // deletions, in the order in which they may be collected
	retired   []disk.Span    // tables to delete at the next checkpoint

	// These fill while a copy is staged.
	staged       *table.Table
	stagedLedger *once.Ledger

	view        atomic.Pointer[view]
	withdrawals uint64

	// Of the present entry. Each has a share of its own, so that a drain and the region's clients cannot starve each other.
	revealEffort, effort table.Effort

	taps    taps
	outcome Outcome
	// Reused from one command to the next.
	command  command.Command
	delta    cell.Delta
	room     cell.Room
	writer   evaluate.Writer
	scratch  wire.Writer
	filing   wire.Writer
	name     []byte // of the command's id
	scopedID []byte
	ready    [hlc.Regions][maxReady]readyWrite
}

// header is the part of the state that a checkpoint writes whole.
type header struct {
	term       uint64        // of the latest entry
	entryClock hlc.Timestamp // of the latest entry
	clock      hlc.Timestamp // later writes are stamped above this
	lease      hlc.Timestamp // later terms' writes are stamped above this
	aged       time.Duration // all the time that the log has said has passed
	// markedUntil is the value of aged by which all marks for this region's orphans have ended. It spares looking for one.
	markedUntil time.Duration

	// frontier is the region's, as far as this shard has received. Every write
	// whose vector is within it, the local entry aside, has been revealed.
	frontier hlc.Vector
	// admitted is the frontier that entries have brought. It is ahead while there is more to reveal than one entry may.
	admitted hlc.Vector
	visible  hlc.Vector // the join of all revealed writes' vectors, and of those in any table that it began to copy
	written  hlc.Vector // of the latest local write
	streams  [hlc.Regions]Position
	lineages [hlc.Regions]*Lineage
	// lastRevealed is the stamp of each stream's last write that has been revealed.
	lastRevealed hlc.Vector

	// Tombstones up to horizon may be gone, as checked against the strong log at gcClock.
	horizon, gcClock hlc.Timestamp
	// seenFounding is the strong log's latest founding, as last noted.
	seenFounding uint64
	// vetted is the latest of this region's write-offs for which this copy has been vetted.
	writtenOff WriteOffs
	vetted     uint64
	purge      purge

	obstacles
	gaps
	copy                   copying
	standIn                standIn
	tableNumber, lastTable uint64
	collected              hlc.Vector
}

// Outcome is the result of a command.
type Outcome struct {
	// Refused means that the machine was in no state to take the command, which did nothing.
	Refused bool
	// Deferred means that it was Refused only because its entry had done enough, and may be sent again.
	Deferred bool
	// Crowded means that it was Refused only because its key's tombstones left it no room.
	Crowded bool
	Reply   []byte
	Vector  hlc.Vector // the key's, afterwards
}

// New returns the machine of one of region's replicas. Restore gives it a state.
func New(region hlc.Region, cache *table.Cache, onceWindow time.Duration) *Machine {
	return &Machine{region: region, cache: cache, onceWindow: onceWindow}
}

// Record returns a key's visible state.
func (m *Machine) Record(key []byte) *table.Record { return m.Table().Record(key) }

// Table returns the visible keys, to be read. A repair may replace it.
func (m *Machine) Table() *table.Table {
	if m.standIn.active {
		return m.old
	}
	return m.table
}

// Outcome returns the result of the command just applied.
func (m *Machine) Outcome() Outcome { return m.outcome }

// Latest returns the timestamp up to which every stream of the region should
// close, so that all that is visible here can become visible everywhere.
func (m *Machine) Latest() hlc.Timestamp {
	own := &m.streams[m.region]
	return max(m.visible.Latest(), own.Epoch, own.StrayedAt)
}

// Remembers reports whether there are ONCE ids that need time to pass.
func (m *Machine) Remembers() bool { return !m.ledger.Empty() }

// Close gives up the machine's state.
func (m *Machine) Close() {
	m.RevokeView()
	if m.taps.spoil(); m.table != nil {
		m.abandonCopy()
		m.dropStandIn()
		m.table.Close()
	}
}

// Restore implements consensus.Machine.
func (m *Machine) Restore(space disk.Space, saved []byte) error {
	m.Close()
	m.space, m.header, m.retired = space, header{}, nil
	m.doubt = recovery.Doubt{Needed: 1} // an empty machine cannot know that its region has never written
	m.deletions = backlog.New(space.Sub(deletionsSpace))
	for origin := range m.queues {
		m.queues[origin] = m.openQueue(hlc.Region(origin))
	}
	r := wire.NewReader(saved)
	if saved != nil {
		m.header.decode(r)
	}
	m.ledger = m.openLedger(m.tableNumber)
	if saved != nil {
		m.ledger.Restore(r)
		m.deletions.Restore(r)
		for _, queue := range m.queues {
			queue.Restore(r)
		}
	}
	m.table = m.openTable(m.tableNumber)
	if m.standIn.active {
		m.openStandIn()
	}
	if m.table.Collected = m.collected; m.Stages() {
		m.openStaged()
		m.stagedLedger.Restore(r)
	}
	return r.Err()
}

// copyName is the prefix of what another region copies: a table and its ledger.
func copyName(number uint64) []byte { return binary.AppendUvarint([]byte{tableSpace}, number) }

func tableName(number uint64) []byte { return append(copyName(number), keyRows) }

func heavyName(number uint64) []byte { return binary.AppendUvarint([]byte{heavySpace}, number) }

func (m *Machine) openTable(number uint64) *table.Table {
	return table.OpenListed(m.space.Sub(tableName(number)...), m.space.Sub(heavyName(number)...), m.cache)
}

// TableRow returns a row's name in its table, given that in the machine's space, or nil.
func TableRow(name []byte) []byte {
	if len(name) > 0 && name[0] == tableSpace {
		if _, size := binary.Uvarint(name[1:]); size > 0 && len(name) > 1+size && name[1+size] == keyRows {
			return name[2+size:]
		}
	}
	return nil
}

// Waits implements consensus.Machine.
func (m *Machine) Waits() int { return m.table.Waits() + m.ledger.Waits() }

// Unsaved implements consensus.Machine.
func (m *Machine) Unsaved() int {
	unsaved := m.table.Unsaved() + m.ledger.Unsaved()
	if m.Stages() { // a page of a few bytes can bring much of a stream with it
		unsaved += m.staged.Unsaved() + m.stagedLedger.Unsaved()
	}
	return unsaved
}

// Checkpoint implements consensus.Machine.
func (m *Machine) Checkpoint(batch *disk.Batch, w *wire.Writer) (saved func()) {
	for _, span := range m.retired {
		batch.DeleteSpan(span)
	}
	m.retired, m.header = nil, m.currentHeader()
	m.header.encode(w)
	tableSaved, ledgerSaved := m.table.Checkpoint(batch), m.ledger.Checkpoint(batch, w)
	m.deletions.Checkpoint(batch, w)
	for _, queue := range m.queues {
		queue.Checkpoint(batch, w)
	}
	stagedSaved, stagedLedgerSaved := func() {}, func() {}
	if m.staged != nil {
		stagedSaved, stagedLedgerSaved = m.staged.Checkpoint(batch), m.stagedLedger.Checkpoint(batch, w)
	}
	oldSaved := func() {}
	if m.standIn.active {
		oldSaved = m.old.Checkpoint(batch)
	}
	return func() {
		oldSaved()
		stagedSaved()
		stagedLedgerSaved()
		tableSaved()
		ledgerSaved()
	}
}

// currentHeader returns the header with what the tables leave to their owner to save.
func (m *Machine) currentHeader() header {
	current := m.header
	current.collected = m.table.Collected
	if m.Stages() {
		current.copy.staging.collected = m.staged.Collected
	}
	return current
}

// Summarize writes the header that a checkpoint would, and changes nothing.
func (m *Machine) Summarize(w *wire.Writer) {
	current := m.currentHeader()
	current.encode(w)
	m.ledger.Summarize(w)
	m.deletions.Summarize(w)
	for _, queue := range m.queues {
		queue.Summarize(w)
	}
	if m.staged != nil {
		m.stagedLedger.Summarize(w)
	}
}

func (h *header) stamps() []*hlc.Timestamp {
	return []*hlc.Timestamp{&h.entryClock, &h.clock, &h.lease, &h.horizon, &h.gcClock, &h.resumedIn}
}

func (h *header) vectors() []*hlc.Vector {
	return []*hlc.Vector{
		&h.frontier, &h.admitted, &h.visible, &h.written, &h.collected, &h.awaited, &h.kept, &h.lastRevealed, &h.ahead,
		&h.fencedAt, &h.fencePassed,
	}
}

func (h *header) encode(w *wire.Writer) {
	w.Uint(h.term)
	w.Uint(h.tableNumber)
	w.Uint(h.lastTable)
	h.copy.encode(w)
	h.standIn.encode(w)
	h.doubt.Encode(w)
	w.Bool(h.forked)
	w.Int(int64(h.aged))
	w.Int(int64(h.markedUntil))
	w.Bool(h.replaying)
	w.Uint(h.seenFounding)
	h.writtenOff.Encode(w)
	w.Uint(h.vetted)
	h.purge.encode(w)
	w.Uint(h.gapsOpened)
	w.Vector(h.gapFrom)
	w.Vector(h.gapEpoch)
	for _, stamp := range h.stamps() {
		w.Stamp(*stamp)
	}
	for _, vector := range h.vectors() {
		w.Vector(*vector)
	}
	for origin, position := range h.streams {
		position.Encode(w)
		h.lineages[origin].Encode(w)
		h.reach[origin].encode(w)
	}
}

func (h *header) decode(r *wire.Reader) {
	h.term, h.tableNumber, h.lastTable, h.copy = r.Uint(), r.Uint(), r.Uint(), decodeCopying(r)
	h.standIn = decodeStandIn(r)
	h.doubt, h.forked = recovery.DecodeDoubt(r), r.Bool()
	h.aged, h.markedUntil = time.Duration(r.Int()), time.Duration(r.Int())
	h.replaying, h.seenFounding = r.Bool(), r.Uint()
	h.writtenOff, h.vetted, h.purge = DecodeWriteOffs(r), r.Uint(), decodePurge(r)
	h.gapsOpened, h.gapFrom, h.gapEpoch = r.Uint(), r.Vector(), r.Vector()
	for _, stamp := range h.stamps() {
		*stamp = r.Stamp()
	}
	for _, vector := range h.vectors() {
		*vector = r.Vector()
	}
	for origin := range h.streams {
		h.streams[origin], h.lineages[origin], h.reach[origin] = DecodePosition(r), DecodeLineage(r), decodeReach(r)
	}
}
