package node

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/call"
	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/directory"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/keyed"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// Timers run at every busyTick while anything is happening, and slow to idleTick soon after.
const (
	busyTick  = 5 * time.Millisecond
	idleTick  = 20 * time.Millisecond
	idleAfter = 50 * time.Millisecond
)

// Config is everything that a node is handed. Several lanes may call its functions and use its stores at once.
type Config struct {
	Self topology.NodeID
	// Lanes is how many the node has. Zero means one, which needs none of the next three.
	Lanes int
	// Post has a lane run an event, after those that were posted to it earlier. The stores, CopyStores and AskRemoved
	// may then call back from anywhere. Without it they must do so as an event.
	Post func(lane int, event func())
	// Wake has a lane told the time soon, and flushed if it then needs to be. It must not block or call the node.
	Wake func(lane int)
	// OnMalformed is given the failures of Receive that come to light in another lane.
	OnMalformed func(from topology.NodeID, err error)
	// OnServed, if not nil, is shown each request from another node that had to wait, as it is answered. Any lane may
	// call it. It must not block or call the node. With it, a request that waits is given a Timeline if it has none.
	OnServed func(from topology.NodeID, request *command.Request, failure *command.Error)
	// Map is the layout to start from, unless the stores have a later one.
	Map *topology.Map
	// OnMap, if not nil, is given each map before the node acts on it.
	OnMap func(*topology.Map)
	// Log holds the Raft logs and State what has been applied from them.
	Log, State disk.Store
	// LogLost means that Log replaces a store that was damaged. The node notes that in Log, with its first writes.
	LogLost bool
	// Send passes a copy of a frame to the network. It must not block.
	// Frames may be lost, delayed, reordered or duplicated.
	Send func(to topology.NodeID, over peers.Connection, frame []byte)
	// Random must be seeded differently at every start, and so that no client can predict it.
	Random *rand.Rand
	// DigestKey is the cluster's key for the digests in stored rows. It must be secret, and never change.
	DigestKey keyed.Key
	Logger    *slog.Logger
	Limits    Limits
	// Memory, if not nil, returns a supply for one lane's cache, which keeps the pieces for good.
	Memory func(total int) (supply func(size int) []byte)
	// Mementos, if not nil, is consensus.MementoBytes of memory that outlasts the process. It
	// must be all zero, or just as this node's last process left it, whatever has become of the stores.
	Mementos []byte
	// SaveMemento, if not nil, is what makes Mementos outlast the process. It is given each part as it changes.
	SaveMemento func(offset int, part []byte)
	// HostID is the same after a reboot, whatever has become of the disks, and differs on any other host.
	HostID recovery.HostID
	// LocalDisk is not zero if an operator has declared that the stores never go back to an earlier state.
	LocalDisk consensus.DiskID
	// Boot names the machine's present boot, or is zero if that is not known.
	// Uptime is how long ago that was, as of a moment before the time that New is given.
	Boot   uint64
	Uptime time.Duration
	// Newest, unless zero, stands in for version.Newest, so that a simulated machine can run another release.
	Newest version.Number
	// StoredBytes, unless nil, returns the size of the state store. It lengthens Limits.DeadAfter for a machine that holds much.
	StoredBytes func() int64
	// CopyStores keeps a copy of both stores where an operator can find it, and then calls done as an event of the core.
	// A node that was struck waits for that before it gives up any of its logs.
	CopyStores func(done func())
	// AskRemoved is as in consensus.Host. The other machine answers with Node.CopyOf.
	AskRemoved func(machine topology.NodeID, log peers.Address, done func(*recovery.Copy))
	// Unlisted, unless nil, is as in consensus.Host. It may call back from anywhere if AskRemoved may.
	Unlisted consensus.Unlisted
	// CheckWrite, unless nil, may refuse a causal or eventual write at the last
	// moment before this node submits it. DrainWrites waits out those that it let pass.
	CheckWrite func(*command.Request) *command.Error
}

// Limits bounds what a node keeps. Tests shrink them to reach rare paths.
type Limits struct {
	CacheBytes         int           // keys held in memory; the least used are dropped
	LogBytes           int           // log kept per group for a lagging member, which past it gets a snapshot
	BacklogBytes       int           // stream kept per shard for an absent region, which past it copies whole state
	SpanWrites         int           // how many writes a stream must be behind, for backlogs to be sent merged by key
	LeapWrites         int           // about the most writes of a stream that one leap takes; a longer backlog takes several
	SpanBytes          int           // the memory of one merge; more writes make a chain of spans
	ChunkBytes         int           // one piece of a stream, snapshot or copy
	Requests           int           // requests in progress; more are OVERLOADED
	BusyPerSecond      int           // commands for a node's regional logs, from which its rounds are longer
	CrowdPerSecond     int           // those for one lane's, from which each round's writes also wait to share a sync
	CheckpointInterval time.Duration // how often applied state is written out
	OnceWindow         time.Duration // the least time for which a ONCE id is remembered
	TraceLife          time.Duration // the least time for which a region keeps what a redo may need
	DeadAfter          time.Duration // the silence after which a node's replicas are rebuilt elsewhere
	SpreadLeaders      bool          // even where topology.Map.SharesLeader, so that three nodes meet what larger regions do
	TombstoneGrace     time.Duration // extra time for which a deletion is kept once every region has it

	// ArchiveBytes bounds the archived logs that catch up a member which was long away, for all the node's logs together.
	ArchiveBytes int64
	// DownloadsAtOnce bounds a node's long snapshots, and its moves. Each has one reader at its source and one writer here.
	DownloadsAtOnce int
	// WindowBytes bounds the pages that the node has sent unasked, for all its copies together. They share their
	// connections with heartbeats, and a connection drops frames once 32 MiB wait.
	WindowBytes int64
}

// DefaultLimits suits a machine with 2 GiB to spare.
func DefaultLimits() Limits {
	return Limits{
		CacheBytes:         1120 << 20,
		LogBytes:           128 << 20,
		BacklogBytes:       4 << 30,
		SpanWrites:         30_000,
		LeapWrites:         2_000_000,
		SpanBytes:          128 << 20,
		ChunkBytes:         256 << 10,
		Requests:           32 << 10,
		BusyPerSecond:      8000,
		CrowdPerSecond:     35000,
		CheckpointInterval: 10 * time.Second,
		OnceWindow:         20 * time.Minute, // the 15 that are promised, and LongestAttempt for a last repeat
		TraceLife:          regional.UsualTraceLife,
		DeadAfter:          10 * time.Minute,
		TombstoneGrace:     5 * time.Second,
		ArchiveBytes:       1 << 30,
		DownloadsAtOnce:    6,
		WindowBytes:        16 << 20,
	}
}

// Time is a reading of the machine's two clocks.
type Time struct {
	Monotonic time.Duration // since any fixed moment; never goes back
	Wall      time.Time     // may be wrong, and may jump
}

// Node is one lane of a node, and is not safe for concurrent use: its methods, and what it gives to Config.Post, are its
// events and must run one at a time. Only those that say so are not.
type Node struct {
	replica.Host
	shared *shared
	lane   int
	self   topology.NodeID
	region hlc.Region
	limits Limits

	held      []*replica.Replica
	holdsAny  bool // in some lane
	leftovers []*leftover
	disks     [2]*watchedStore
	pacer     pacer

	inProgress   int
	inOtherLanes int
	shares       shares
	admission    admission
	arrivals     call.Waitlist // for the frontier
	polled       hlc.Vector
	parked       call.Waitlist // for somewhere to go
	breakers     []breaker     // by shard
	forwarder    forwarder
	blocking     blocking
	loads        loads
	lulls        [hlc.Regions]lull
	catchUp      catchUp
	behindSince  hlc.Timestamp // as in tickOutage
	absences     absences

	running     bool          // it has been told the time since New, which may itself take long
	toldAt      time.Duration // when it last was; its clock may since have caught up with another lane's
	clockRecord clockRecord

	tickedAt, busyAt, flushAt time.Duration

	// These are the latest that the lane has followed.
	orders       *orders
	postedMap    *postedMap
	confirmedFor [2]uint64

	pulse         pulse
	watches       []laneWatch // by lane
	watchedAt     time.Duration
	othersLateFor time.Duration
}

// roster lists a shard's holders in this region.
func (n *Node) roster(shard topology.ShardID) []topology.NodeID {
	return n.Cluster.HoldersIn(shard, n.region)
}

// SetTime tells the lane the time. Call it once before any client can connect, and before each run of events,
// once their frames and requests have arrived.
func (n *Node) SetTime(now Time) {
	if pause := now.Monotonic - n.toldAt; n.running && pause > peers.LongestDelay {
		n.shared.giveUp(fmt.Errorf("this process stood still for %v", pause.Round(time.Second)))
	}
	if !n.running {
		n.running = true
		n.pulse.dueAt.Store(int64(now.Monotonic))
	}
	n.toldAt = now.Monotonic
	n.Clock.Advance(now.Monotonic)
	n.noteStall()
	n.Peers.SetWall(now.Wall)
	if n.LongPause() == nil {
		n.hearOtherLanes()
	}
}

// LongPause says why every lane must be given no more events, or is nil. Ask after each SetTime and Receive.
//
// What waits in the sockets and queues of a process that has been away for long may have been carried out elsewhere,
// under ONCE ids that are now forgotten. Only a new process is sure to be rid of it all, so start one.
func (n *Node) LongPause() error {
	if reason := n.shared.longPause.Load(); reason != nil {
		return *reason
	}
	return nil
}

// Receive takes ownership of a frame from another node, whichever lanes it is for. It fails if the frame is malformed.
func (n *Node) Receive(frame []byte) error {
	if n.shared.silent() {
		return nil
	}
	n.takeParcels()
	err := n.Peers.Receive(frame, n.deliver)
	if reason := n.Peers.LongPause(); reason != nil {
		n.shared.giveUp(reason)
	}
	return err
}

// takeParcels delivers the messages that other lanes have read for this one.
func (n *Node) takeParcels() {
	if !n.Peers.HasParcels() {
		return
	}
	parcels := n.Peers.Collect()
	n.hearOtherLanes() // they may have come since this turn began
	for index := range parcels {
		err := n.Peers.Deliver(&parcels[index], n.deliver)
		if err != nil {
			n.shared.config.OnMalformed(parcels[index].From, err)
		}
	}
}

func (n *Node) deliver(from topology.NodeID, address peers.Address, body []byte) error {
	switch {
	case address.Channel == peers.Frontier && address.Shard == absenceAddress:
		return n.receiveAbsences(body)
	case address.Channel == peers.Frontier:
		defer n.exchangeNews()
		return n.Frontier.Receive(from, body)
	case address.Channel == peers.Directory:
		return n.shared.directory.Receive(from, body)
	case int(address.Shard) >= len(n.shared.replicas):
		return wire.ErrMalformed
	case address.Channel == peers.Forwarding:
		return n.receiveForwarding(from, address.Shard, body)
	case n.Replica(address.Shard) == nil:
		return n.receiveWithoutReplica(from, address, body)
	}
	return n.Replica(address.Shard).Receive(from, address.Channel, body)
}

// NeedsFlush reports whether events have left work for Flush.
func (n *Node) NeedsFlush() bool {
	return n.nextFlush() < n.flushAt || n.flushAt <= n.Clock.Elapsed() || n.idle() && n.busy() ||
		n.arrivalsDue() || n.Peers.HasParcels() || slices.ContainsFunc(n.held, (*replica.Replica).Dirty)
}

func (n *Node) idle() bool { return n.Clock.Since(n.busyAt) > idleAfter }

func (n *Node) busy() bool { return n.inProgress > 0 || n.Frontier.Untold() }

func (n *Node) arrivalsDue() bool { return !n.arrivals.Empty() && n.Frontier.Frontier() != n.polled }

// Flush runs due timers and sends and writes, in batches, what events have
// queued. It returns the monotonic time at which it is next due, unless
// NeedsFlush says so sooner.
func (n *Node) Flush() (next time.Duration) {
	n.takeParcels()
	now := n.Clock.Elapsed()
	// Applying takes longest, so the region's disks and peers get their work first.
	n.pacer.dispatch(now)
	n.Peers.FlushNear()
	n.flushReplicas()
	if n.blocking.count > 0 {
		n.blocking.alarms.ringSome(now)
		n.flushReplicas()
	}
	if n.busy() {
		n.busyAt = now
		n.Peers.Work()
	}
	if tick := now.Truncate(busyTick); tick != n.tickedAt {
		n.tickedAt = tick
		n.tick()
		n.flushReplicas()
	}
	if n.pacer.dispatch(now) {
		n.flushReplicas()
	}
	n.Peers.Flush()
	n.Cache.Trim()
	n.exchangeNews()
	n.shareLoad()
	raise(&n.shared.reached, uint64(n.Clock.Latest()))
	n.flushAt = n.nextFlush()
	n.pulse.dueAt.Store(int64(max(n.flushAt, now)))
	return n.flushAt
}

func (n *Node) nextFlush() time.Duration {
	next := n.tickedAt + busyTick
	if n.idle() && n.Peers.Resting() {
		next = n.tickedAt.Truncate(peers.RestingBeat) + peers.RestingBeat
	} else if n.idle() {
		next = n.tickedAt.Truncate(idleTick) + idleTick
	}
	return n.Peers.Earlier(n.pacer.earlier(n.blocking.alarms.earlier(next)))
}

func (n *Node) flushReplicas() {
	for again := true; again; {
		again = false
		if n.arrivalsDue() {
			n.polled = n.Frontier.Frontier()
			n.arrivals.Review(n.Clock.Elapsed())
		}
		for _, held := range n.held {
			if held.Dirty() {
				held.Flush()
				again = true
			}
		}
	}
}

func (n *Node) tick() {
	n.noteDisks()
	n.tickLoad()
	n.Peers.Tick(n.complaint())
	n.tickOutage()
	n.tickReckonings()
	for dead := range n.Struck {
		if n.Peers.Alive(dead) {
			n.liftStrike(dead)
		}
	}
	for _, held := range n.held {
		held.Tick()
	}
	n.arrivals.Review(n.Clock.Elapsed())
	n.parked.Poll(n.Clock.Elapsed())
	n.Rations.Repay(busyTick/4, n.Clock.Elapsed())
	n.ScanReaders.Poll(n.Clock.Elapsed())
	n.tickForwards()
	n.tickBlocking()
	n.Frontier.Tick()
	n.tickLulls()
	n.tickCatchUp()
	n.tickAbsences()
	n.tickAdmission()
	n.tickAbandoned()
	if n.Owns(directory.Shard) {
		n.shared.directory.Tick()
	}
	n.tickLeftovers()
	n.FoundedShards().Tick(n.Cluster, n.shards)
	n.tickLanes()
	if n.Replaying() {
		n.ReplayDivisor = n.Pace.ReplayDivisor(n.Clock.Elapsed())
	}
	if n.Cache.Warm(n.State) || n.Rations.Owing() || slices.ContainsFunc(n.held, (*replica.Replica).NeedsTicks) {
		n.busyAt = n.Clock.Elapsed()
	}
}
