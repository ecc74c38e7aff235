// Package stream owns the exchange of one shard's writes between regions.
//
// Each region's leader tells the other two how much of every stream it has,
// and sends them what they lack: its own stream always, a third region's when
// they cannot get it at the source, and their own when they may have lost it.
// A region that no stream can bring up to date copies another's table.
//
// All that must last is in the regional log. A new leader starts from nothing
// but the other regions' reports, and any span that it has merged in a recent term.
package stream

import (
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/frontier"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

const (
	reportEvery = 200 * time.Millisecond
	// silentAfter is how long a region's leader may be quiet before it counts as gone.
	silentAfter = 600 * time.Millisecond
	// commitPatience bounds the wait for this region's own log, unless its quorum is slow.
	commitPatience = 2 * time.Second
)

// Config is what an exchange works with.
type Config struct {
	Cluster  *topology.Map
	Shard    topology.ShardID
	Group    *consensus.Group
	Machine  *regional.Machine
	Lease    *regional.Lease
	Frontier *frontier.Tracker
	Pace     *Pace   // shared by all of the node's exchanges
	Merges   *Merges // likewise
	// SpanWrites is how many writes a stream must be behind for spans to be used. SpanBytes bounds the records in one.
	SpanWrites, SpanBytes int
	// LeapWrites is about the most writes of a stream that one target should be ahead of any region.
	LeapWrites int
	// BacklogBytes bounds a stream kept for a region that is making no progress.
	BacklogBytes int
	// FencedInStrongLog returns the latest epoch of each region whose operations the strong log refuses.
	FencedInStrongLog func() hlc.Vector
	// HistoryInStrongLog returns the latest history of a region's stream that the agreed state depends on.
	HistoryInStrongLog func(origin hlc.Region) regional.ClosedLineage
	// WrittenOffInStrongLog returns the write-offs in the agreed state here.
	WrittenOffInStrongLog func() regional.WriteOffs
	// SecondhandInStrongLog returns the last write of an origin's that the other two regions have told the strong log
	// of, if this one has given such an account and the origin has yet to be vetted.
	SecondhandInStrongLog func(origin hlc.Region) (through hlc.Timestamp, given bool)
	// Accounted returns how far this region must have each stream, shown or not, before it serves strong writes with ids.
	Accounted func() hlc.Vector
	// Room says how short this disk is, or those that the shard cannot do without, whichever is worse.
	Room func() peers.Room
	// DiskCramped reports whether this disk may have too little room both for a compaction and for a step of other regions' writes.
	DiskCramped func() bool
	// DiskRoomy reports whether backlogs may grow past BacklogBytes on this disk.
	DiskRoomy func() bool
	// StrongLogCaughtUp reports whether this replica can publish what the strong log has.
	StrongLogCaughtUp func() bool
}

// Exchange is one replica's part. It is active only while the replica leads.
type Exchange struct {
	Config
	*consensus.Host
	region  hlc.Region
	address peers.Address
	source  transfer.Source
	closed  bool
	own     *ownSpan
	mark    asideMark
	// awaitingFold is those who have called Freeze. Each kind of caller bounds its own.
	awaitingFold []func(transfer.Frozen)
	tenure
}

// tenure is what a leader knows in one term.
type tenure struct {
	awaitedVoid bool // at the last tick
	sentBacklog bool // likewise
	term        uint64
	startedAt   time.Duration
	remotes     [hlc.Regions]remote
	intakes     [hlc.Regions]intake
	trims       [hlc.Regions]trim
	relays      [hlc.Regions]relay
	detours     [hlc.Regions]detour
	merging     merging
	cursor      cursor
	leap        leap
	// overflowed is, for each stream, a target whose spans have no room here. The region stops asking for them, or their
	// sender would rest its batches until its patience ran out.
	overflowed [hlc.Regions]hlc.Timestamp

	round      frontier.Round
	reports    uint64
	reported   report
	reportedAt time.Duration
	repair     repair
	// question tells the answers that this leader asked for, while reconciling, from any earlier ones.
	question   uint64
	secondCopy secondCopy
}

// remote is another region's leader.
type remote struct {
	report
	sequence   uint64 // of the report, within its term
	node       topology.NodeID
	reportedAt time.Duration
	heardAt    time.Duration // the same, but moving on while it dozes
	returnedAt time.Duration // when it was first heard after a silence
	// suppliedAt is when it last sent any of its own stream, which shows it to be there while its reports are held up.
	suppliedAt time.Duration
	flows      [hlc.Regions]flow
	// keepUntil is how long all that it lacks is kept, whatever the bound, for the sake of a copy.
	keepUntil time.Duration
	// answered is its latest question for which this region has committed a fence, and fencing says that one is on its way.
	answered uint64
	fencing  bool
	// flowedAt is when its stream last did not wait for the strong log.
	flowedAt time.Duration

	// Once this region has revealed the remote's stream up to claim.after, it
	// has all that the remote wrote before it had settled up to claim.settled.
	claim   struct{ settled, after hlc.Timestamp }
	settled hlc.Timestamp
}

// New returns a replica's exchange.
func New(config Config) *Exchange {
	e := &Exchange{Config: config, Host: config.Group.Host, address: peers.Address{Channel: peers.Stream, Shard: config.Shard}}
	e.region = config.Cluster.Nodes[e.Peers.Self()].Region
	e.source = transfer.Source{Clock: e.Clock, Store: e.State, PageBytes: 4 * e.ChunkBytes, Freeze: e.freezeTable, Send: e.sendPage}
	e.source.Allowance = &e.Disk.Allowance
	e.source.Ship, e.source.Passed = e.shipPage, e.Peers.Passed
	return e
}

// Close gives up what the exchange holds of the disk.
func (e *Exchange) Close() {
	e.closed = true
	e.dropOwnSpan()
	e.source.Close()
}

// active reports whether this replica leads, and starts afresh if the term is new.
func (e *Exchange) active() bool {
	if !e.Group.Leads() {
		return false
	}
	if e.term != e.Group.Term() {
		e.withdrawAll()
		e.tickDeposed()
		e.tenure = tenure{term: e.Group.Term(), startedAt: e.Clock.Elapsed(), question: e.Random.Uint64() | 1}
	}
	return true
}

// commitDeadline is when to give up on a command that is submitted now.
func (e *Exchange) commitDeadline() time.Duration {
	return e.Clock.Elapsed() + commitPatience + e.Group.Slowness()
}

// heard reports whether a region's leader has reported lately.
func (e *Exchange) heard(region hlc.Region) bool {
	r := &e.remotes[region]
	return r.term != 0 && e.Clock.Since(r.heardAt) < silentAfter
}

// hasJustReturned reports whether a silence has ended so lately that its region may have yet to hear the others.
func (e *Exchange) hasJustReturned(r *remote) bool { return e.Clock.Since(r.returnedAt) <= silentAfter }

// Flowing returns the regions whose streams are reaching this one, if this replica leads. A stream
// that is waiting for room in its window, or has nothing to carry, still counts. This region is
// among them whenever the shard works here, so that it does not count as stopped for another's fault.
func (e *Exchange) Flowing() (origins frontier.Origins) {
	if !e.active() || e.Machine.Reconciling() {
		return origins
	}
	if e.Machine.Copying() || e.repair.wanted {
		if e.Machine.Serving() { // from its old table, which would have to refuse whatever the frontier had passed
			origins = origins.With(e.region)
		}
		return origins
	}
	origins = origins.With(e.region)
	for _, region := range e.region.Others() {
		if e.heard(region) && !e.remotes[region].reconciling() && !e.awaitsStrongFence(region) && !e.awaitsVetting(region) {
			origins = origins.With(region)
		}
	}
	return origins
}

// Exported reports whether this replica leads, and has heard that another region holds this one's stream up to a time.
func (e *Exchange) Exported(through hlc.Timestamp) bool {
	if !e.active() {
		return false
	}
	for _, region := range e.region.Others() {
		r := &e.remotes[region]
		if !r.reconciling() && r.streams[e.region].Closed >= through {
			return true
		}
	}
	return false
}

// Tick sends what the other regions lack, and moves any repair along.
func (e *Exchange) Tick() {
	e.source.Tick()
	e.resumeFreezes()
	e.markAsides()
	if !e.active() {
		e.withdrawAll()
		e.tickDeposed()
		return
	}
	for _, region := range e.region.Others() {
		if r := &e.remotes[region]; r.term != 0 && e.Peers.Dozing(r.node) && e.Clock.Since(r.reportedAt) < 3*peers.RestingBeat {
			r.heardAt = e.Clock.Elapsed()
		}
	}
	e.sentBacklog = false
	e.tickSpans()
	e.tickRepair()
	e.tickLeap()
	e.tickReconcile()
	for origin := range e.intakes {
		e.feed(hlc.Region(origin))
	}
	newRound := e.Frontier.Begins(&e.round)
	if newRound {
		e.report()
	}
	for _, region := range e.region.Others() {
		if e.ships(region) {
			e.ship(region, newRound)
		}
	}
}

// Draining reports whether this replica is sending a backlog, taking one in or folding one. Each goes a step a tick.
func (e *Exchange) Draining() bool {
	if !e.active() {
		return false
	}
	for origin := range e.intakes {
		if e.intakes[origin].waitingBytes >= e.ChunkBytes {
			return true
		}
	}
	return e.sentBacklog || e.Machine.Folding()
}

// ships reports whether a region may be sent any stream.
func (e *Exchange) ships(region hlc.Region) bool {
	return e.heard(region) && e.mayShip(region) && !e.awaitsVetting(region)
}

func (e *Exchange) tickSpans() {
	e.aim()
	e.aimPastCopies()
	e.tickMerge()
	for _, origin := range e.region.Others() {
		e.tickDetour(origin)
		e.tickRelay(origin)
	}
	e.tickFold()
}

func (e *Exchange) report() {
	if own, beat := e.ownReport(), e.Peers.Beat(reportEvery); own != e.reported || beat != e.reportedAt {
		e.reported, e.reportedAt = own, beat
		for _, region := range e.region.Others() {
			e.sendReport(region)
		}
	}
}

// Receive handles a message from another replica of the shard.
func (e *Exchange) Receive(from topology.NodeID, body []byte) error {
	r, region := wire.NewReader(body), e.Cluster.Nodes[from].Region
	if region == e.region {
		return e.receiveFromMember(from, r)
	}
	switch messageKind(r.Byte()) {
	case reportMessage:
		if sequence, theirs := r.Uint(), decodeReport(r); r.Err() == nil && e.active() {
			e.onReport(from, sequence, theirs)
		}
	case batchMessage:
		if batch := regional.DecodeBatch(r); !batch.Readable() {
			r.Fail()
		} else if r.Err() == nil && e.active() && !e.awaitsVetting(region) {
			e.noteSupply(region, batch.Origin)
			e.onBatch(&e.remotes[region], batch)
		}
	case spanMessage:
		if part := regional.DecodeSpanPart(r); !part.Readable() {
			r.Fail()
		} else if r.Err() == nil && e.active() && !e.awaitsVetting(region) {
			e.noteSupply(region, part.Origin)
			e.onSpanPart(&e.remotes[region], part)
		}
	case pageRequestMessage:
		if request := transfer.DecodeRequest(r); r.Err() == nil && e.mayBeCopied() && !(e.active() && e.awaitsVetting(region)) {
			e.source.Serve(from, request)
		}
	case pageMessage:
		if page := transfer.DecodePage(r); r.Err() == nil && e.active() && !e.awaitsVetting(region) {
			e.onPage(page)
		}
	default:
		r.Fail()
	}
	return r.Err()
}

func (e *Exchange) noteSupply(sender, origin hlc.Region) {
	if sender == origin {
		e.remotes[sender].suppliedAt = e.Clock.Elapsed()
	}
}

// Horizon returns a time such that every region shows all writes up to it, and
// this one shows all that they wrote before they did. No write can still come
// that is concurrent with a deletion from before it.
func (e *Exchange) Horizon() hlc.Timestamp {
	if !e.active() {
		return 0
	}
	horizon := e.Machine.SettledForGood()
	for _, region := range e.region.Others() {
		r := &e.remotes[region]
		// The first pass proves an earlier claim, the second perhaps the latest.
		for range 2 {
			if e.Machine.Position(region).Revealed >= r.claim.after {
				r.settled = r.claim.settled
				r.claim.settled, r.claim.after = r.report.settled, r.streams[region].last
			}
		}
		horizon = min(horizon, r.settled)
	}
	return horizon
}
