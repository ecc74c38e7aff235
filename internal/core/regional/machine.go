package regional

import (
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/once"
	"github.com/quayside/tidemark/internal/storage/table"
)

// The parts of the machine's space.
const (
	countSpace     = 'c' // each table's count of its keys, which another region does not copy
	deadlinesSpace = 'd' // each table's index of its deadlines, which another region does not copy
	feedSpace      = 'f'
	deletionsSpace = 'g'
	heavySpace     = 'h' // each table's list of its heavy keys, which another region does not copy
	spanSpace      = 'm'
	streamSpace    = 's'
	tableSpace     = 't'
	verdictsSpace  = 'v'
)

// Machine implements consensus.Machine. Its parts are embedded so that their exported methods are its own.
// Code in this package names the part that it uses.
type Machine struct {
	// OnWrite, unless nil, is told of each command from Write that changes a key. It is for the simulator.
	OnWrite func(command []byte, by cell.Author)

	region  hlc.Region
	version version.Number
	data
	streams
	repair
	spans

	reading hlc.Reading // of the present entry's leader; zero before version.Fourth
	outcome Outcome
	chain   chain
	// Reused from one command to the next.
	command  command.Command
	expected command.Command // apart from that, as an entry may enter the log while another is applied
	writer   evaluate.Writer
	attempt  once.Attempt

	expectedAttempt once.Attempt
	expectedID      []byte // as the ledger names it
}

// Outcome is the result of a command.
type Outcome struct {
	// Refused means that the machine was in no state to take the command, which did nothing.
	Refused bool
	// Deferred means that it was Refused only because its entry had done enough, and may be sent again.
	Deferred bool
	// Crowded means that it was Refused only because its key's tombstones left it no room.
	Crowded bool
	// Unheard, unless zero, is the deadline for which it was Refused: the write would destroy a key that may have been extended.
	Unheard hlc.Timestamp
	Reply   []byte
	Vector  hlc.Vector // the key's, afterwards
	Keys    int        // how many a Lapse, a RetractRemnants, a Reclaim or a Redo changed
}

var (
	refused  = Outcome{Refused: true}
	deferred = Outcome{Refused: true, Deferred: true}
)

// New returns the machine of one of region's replicas. Restore gives it a state.
func New(region hlc.Region, cache *table.Cache, onceWindow time.Duration) *Machine {
	m := &Machine{region: region}
	m.data = data{TraceLife: UsualTraceLife, region: region, cache: cache, onceWindow: onceWindow, logVersion: &m.version}
	m.streams = streams{region: region, into: &m.data, logVersion: &m.version}
	m.repair = repair{region: region, data: &m.data, streams: &m.streams}
	m.spans = spans{region: region, data: &m.data, streams: &m.streams}
	m.data.traces.owed = func() *Holes { return &m.repair.indexOfHoles().owed }
	return m
}

// Outcome returns the result of the command just applied.
func (m *Machine) Outcome() Outcome { return m.outcome }

// Close gives up the machine's state.
func (m *Machine) Close() {
	m.data.RevokeView()
	m.streams.taps.spoil()
	if m.data.table != nil {
		m.repair.abandonCopy()
		m.repair.dropStandIn()
		m.repair.endRedo()
		m.data.table.Close()
	}
}

// Restore implements consensus.Machine.
func (m *Machine) Restore(space disk.Space, saved []byte) error {
	m.Close()
	h := header{version: version.Newest}
	h.doubt = recovery.Doubt{Needed: 1} // an empty machine cannot know that its region has never written
	saved, m.data.changeover = table.CutChangeover(saved)
	r := wire.NewReader(saved)
	if saved != nil {
		h.decode(r)
	}
	m.version = h.version
	m.data.open(space, h.dataHeader)
	m.data.openFeed(h.feed)
	m.data.traces.open(h.traces)
	m.streams.open(space, h.streamsHeader)
	m.repair.open(h.repairHeader)
	m.spans.open(h.spansHeader)
	if saved != nil {
		m.data.restore(r)
		m.streams.restore(r)
		m.repair.restore(r)
		m.spans.restore(r)
	}
	return r.Err()
}

// Checkpoint implements consensus.Machine.
func (m *Machine) Checkpoint(batch *disk.Batch, w *wire.Writer) (saved func()) {
	m.header().encode(w)
	dataSaved := m.data.checkpoint(batch, w)
	m.streams.checkpoint(batch, w)
	repairSaved := m.repair.checkpoint(batch, w)
	spansSaved := m.spans.checkpoint(batch)
	m.data.changeover.AppendFooter(w)
	return func() {
		spansSaved()
		repairSaved()
		dataSaved()
	}
}

// Summarize writes the header that a checkpoint would, and changes nothing.
func (m *Machine) Summarize(w *wire.Writer) {
	m.header().encode(w)
	m.data.summarize(w)
	m.streams.summarize(w)
	m.repair.summarize(w)
	m.data.changeover.AppendFooter(w)
}

// FillsCache implements consensus.Machine.
func (m *Machine) FillsCache() bool { return m.data.table.FillsCache() }

// Waits implements consensus.Machine.
func (m *Machine) Waits() int { return m.data.table.Waits() + m.data.ledger.Waits() }

// Unsaved implements consensus.Machine.
func (m *Machine) Unsaved() int {
	unsaved := m.data.table.Unsaved() + m.data.ledger.Unsaved() + m.data.feed.unsaved() + m.spans.unsaved()
	unsaved += len(m.data.traces.unsaved) * traceBytes
	if m.repair.Stages() { // a page of a few bytes can bring much of a stream with it
		unsaved += m.repair.staged.Unsaved() + m.repair.stagedLedger.Unsaved()
	}
	return unsaved + m.repair.lost.unsaved()
}

// ReadAhead starts, in the background, reads that would soon hold up the core.
func (m *Machine) ReadAhead(store disk.Store) {
	m.data.ledger.ReadAhead(store)
	if m.repair.Stages() {
		m.repair.stagedLedger.ReadAhead(store)
	}
	m.data.deletions.ReadAhead(store)
	m.readAheadOfRedo(store)
	m.data.table.Allow(table.EntryEffort, func() { m.spans.readAhead(store) })
	for _, queue := range m.streams.queues {
		queue.ReadAhead(store)
	}
}
