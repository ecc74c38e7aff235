// Package node is the protocol core of one machine. It ties the machine's
// replicas to its peers, and routes each request to a replica that can serve it.
//
// The core does no I/O, reads no clock and starts no goroutine. Given the same
// events and the same randomness it does the same things, which is how the
// simulator runs it.
package node

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/core/call"
	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/directory"
	"github.com/quayside/tidemark/internal/core/frontier"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/keyed"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// Timers run at every busyTick while anything is happening, and slow to idleTick soon after.
const (
	busyTick  = 5 * time.Millisecond
	idleTick  = 20 * time.Millisecond
	idleAfter = 50 * time.Millisecond
)

// Config is everything that a node is handed.
type Config struct {
	Self topology.NodeID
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
	Send func(to topology.NodeID, frame []byte)
	// Random must be seeded differently at every start, and so that no client can predict it.
	Random *rand.Rand
	// DigestKey is the cluster's key for the digests in stored rows. It must be secret, and never change.
	DigestKey keyed.Key
	Logger    *slog.Logger
	Limits    Limits
	// Memory, if not nil, supplies the cache with pieces that it keeps for good.
	Memory func(size int) []byte
	// Mementos, if not nil, is consensus.MementoBytes of memory that outlasts the process. It
	// must be all zero, or just as this node's last process left it, whatever has become of the stores.
	Mementos []byte
	// SaveMemento, if not nil, is what makes Mementos outlast the process. It is given each part as it changes.
	SaveMemento func(offset int, part []byte)
	// HostID is the same after a reboot, whatever has become of the disks, and differs on any other host.
	HostID recovery.HostID
	// Newest, unless zero, stands in for version.Newest, so that a simulated machine can run another release.
	Newest version.Number
	// CopyStores keeps a copy of both stores where an operator can find it, and then calls done as an event of the core.
	// A node that was struck waits for that before it gives up any of its logs.
	CopyStores func(done func())
	// AskRemoved is as in consensus.Host. The other machine answers with Node.CopyOf.
	AskRemoved func(machine topology.NodeID, log peers.Address, done func(*recovery.Copy))
	// CheckWrite, unless nil, may refuse a causal or eventual write at the last
	// moment before this node submits it. DrainWrites waits out those that it let pass.
	CheckWrite func(*command.Request) *command.Error
}

// Limits bounds what a node keeps. Tests shrink them to reach rare paths.
type Limits struct {
	CacheBytes         int           // keys held in memory; the least used are dropped
	LogBytes           int           // log kept per group for a lagging member, which past it gets a snapshot
	BacklogBytes       int           // stream kept per shard for an absent region, which past it copies whole state
	ChunkBytes         int           // one piece of a stream, snapshot or copy
	Requests           int           // requests in progress; more are OVERLOADED
	CheckpointInterval time.Duration // how often applied state is written out
	OnceWindow         time.Duration // the least time for which a ONCE id is remembered
	DeadAfter          time.Duration // the silence after which a node's replicas are rebuilt elsewhere
	TombstoneGrace     time.Duration // extra time for which a deletion is kept once every region has it
}

// DefaultLimits suits a machine with 2 GiB to spare.
func DefaultLimits() Limits {
	return Limits{
		CacheBytes:         1120 << 20,
		LogBytes:           128 << 20,
		BacklogBytes:       4 << 30,
		ChunkBytes:         256 << 10,
		Requests:           32 << 10,
		CheckpointInterval: 10 * time.Second,
		OnceWindow:         20 * time.Minute, // the 15 that are promised, and LongestAttempt for a last repeat
		DeadAfter:          10 * time.Minute,
		TombstoneGrace:     5 * time.Second,
	}
}

// Time is a reading of the machine's two clocks.
type Time struct {
	Monotonic time.Duration // since any fixed moment; never goes back
	Wall      time.Time     // may be wrong, and may jump
}

// Node is not safe for concurrent use: its methods, and the callbacks that it
// gives to its stores, are its events and must run one at a time. Only TryRead, Ticket and Reached are not.
type Node struct {
	replica.Host
	self   topology.NodeID
	region hlc.Region
	limits Limits

	held      []*replica.Replica
	replicas  []atomic.Pointer[replica.Replica] // by shard; nil where this node has none
	leftovers []*leftover
	directory *directory.Directory
	onMap     func(*topology.Map)
	disks     [2]*watchedStore
	pacers    [2]pacer // for the regional logs and the strong logs

	inProgress int
	strain     strain
	arrivals   call.Waitlist // for the frontier
	polled     hlc.Vector
	parked     call.Waitlist // for somewhere to go
	breakers   []breaker     // by shard
	forwarder  forwarder
	lulls      [hlc.Regions]lull
	catchUp    catchUp

	running      bool // it has been told the time since New, which may itself take long
	lapse        error
	clockRecord  clockRecord
	reached      atomic.Uint64 // an hlc.Timestamp
	shownVersion atomic.Uint32 // a version.Number that is known to be active

	tickedAt, busyAt, flushAt, retiringSince     time.Duration
	diskFull, diskExhausted, diskSpent, diskBare bool
}

// New starts a node on whatever its stores hold. It fails if they are damaged.
func New(config Config, now Time) (*Node, error) {
	if config.DigestKey == (keyed.Key{}) {
		panic("node: the configuration has no digest key")
	}
	newest := cmp.Or(config.Newest, version.Newest)
	layout, err := directory.Load(config.Log, config.Map, newest)
	if err != nil {
		return nil, err
	}
	if config.Mementos == nil {
		config.Mementos = make([]byte, consensus.MementoBytes(len(layout.Shards)))
	}
	clock := new(hlc.Clock)
	clock.Advance(now.Monotonic)
	others := peers.New(config.Self, layout, clock, config.Random.Uint64()|1, config.Send)
	others.SetNewest(newest)
	reckonings, _ := config.Log.Get(reckoningsRow)
	if err := others.Recall(reckonings); err != nil {
		return nil, fmt.Errorf("the stored reckonings of the peers' clocks are unreadable (%w): %w", err, disk.ErrFormat)
	}
	n := &Node{self: config.Self, region: layout.Nodes[config.Self].Region, limits: config.Limits, onMap: config.OnMap, busyAt: now.Monotonic}
	n.disks = [...]*watchedStore{
		watch(config.Log, clock, "log", logStuckAfter, n.noteDisks), watch(config.State, clock, "state", stateStuckAfter, n.noteDisks),
	}
	n.disks[0].onStart = n.saveReckonings
	secrets := table.Secrets{Digest: config.DigestKey, Memory: keyed.NewKey(config.Random)}
	n.Host = replica.Host{
		Host: &consensus.Host{
			Clock: clock, Peers: others, Log: n.disks[0], State: n.disks[1],
			Random: config.Random, Logger: config.Logger, Mementos: config.Mementos, SaveMemento: config.SaveMemento, LogLost: config.LogLost,
			Counters: status.Counters{}, Struck: map[topology.NodeID]bool{}, PoweredOff: map[topology.NodeID]bool{}, CopyStores: config.CopyStores,
			AskRemoved: config.AskRemoved, HostID: config.HostID,
			PredecessorOffUntil: map[recovery.Hosting]time.Duration{},
			LogBytes:            n.limits.LogBytes, ChunkBytes: n.limits.ChunkBytes, CheckpointInterval: n.limits.CheckpointInterval,
		},
		Cluster: layout, Frontier: frontier.New(layout, others, clock), Cache: table.NewCache(n.limits.CacheBytes, secrets, config.Memory),
		BacklogBytes: n.limits.BacklogBytes, OnceWindow: n.limits.OnceWindow, TombstoneGrace: n.limits.TombstoneGrace,
		CheckWrite: config.CheckWrite,
	}
	n.pacers = [...]pacer{{every: regionalPace}, {every: strongPace}}
	n.forwarder = newForwarder(len(layout.Shards))
	n.breakers = make([]breaker, len(layout.Shards))
	n.Peers.SetWall(now.Wall)
	n.replicas = make([]atomic.Pointer[replica.Replica], len(layout.Shards))
	if err := n.openReplicas(); err != nil {
		return nil, err
	}
	if err := n.findLeftovers(); err != nil {
		return nil, err
	}
	n.LogLost = false // a replica that moves here later has lost nothing
	n.directory = directory.New(n.Host.Host, layout, holdings{n}, n.limits.DeadAfter)
	return n, nil
}

// roster lists a shard's holders in this region.
func (n *Node) roster(shard topology.ShardID) []topology.NodeID {
	return n.Cluster.HoldersIn(shard, n.region)
}

// SetTime tells the node the time. Call it once before any client can connect, and before each run of events.
func (n *Node) SetTime(now Time) {
	if pause := now.Monotonic - n.Clock.Elapsed(); n.running && pause > peers.LongestDelay {
		n.giveUp(fmt.Errorf("this process stood still for %v", pause.Round(time.Second)))
	}
	n.running = true
	n.Clock.Advance(now.Monotonic)
	n.Peers.SetWall(now.Wall)
}

// Lapse says why the node must be given no more events, or is nil. Ask after each SetTime and Receive.
//
// What waits in the sockets and queues of a process that has been away for long may have been carried out elsewhere,
// under ONCE ids that are now forgotten. Only a new process is sure to be rid of it all, so start one.
func (n *Node) Lapse() error { return n.lapse }

// giveUp leaves the disk unproven, as a reboot does. A process that has been away cannot tell
// whether it was paused, or resumed from a snapshot of the machine, which has the mementos too.
func (n *Node) giveUp(reason error) {
	n.lapse = reason
	if clear(n.Mementos); n.SaveMemento != nil {
		n.SaveMemento(0, n.Mementos)
	}
}

// Receive takes ownership of a frame from another node. It fails if the frame is malformed.
func (n *Node) Receive(frame []byte) error {
	err := n.Peers.Receive(frame, n.deliver)
	if reason := n.Peers.Lapse(); reason != nil {
		n.giveUp(reason)
	}
	return err
}

func (n *Node) deliver(from topology.NodeID, address peers.Address, body []byte) error {
	switch {
	case address.Channel == peers.Frontier:
		return n.Frontier.Receive(from, body)
	case address.Channel == peers.Directory:
		return n.directory.Receive(from, body)
	case int(address.Shard) >= len(n.replicas):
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
		n.arrivalsDue() || slices.ContainsFunc(n.held, (*replica.Replica).Dirty)
}

func (n *Node) idle() bool { return n.Clock.Since(n.busyAt) > idleAfter }

func (n *Node) busy() bool { return n.inProgress > 0 || n.Frontier.Untold() }

func (n *Node) arrivalsDue() bool { return !n.arrivals.Empty() && n.Frontier.Frontier() != n.polled }

// Flush runs due timers and sends and writes, in batches, what events have
// queued. It returns the monotonic time at which it is next due, unless
// NeedsFlush says so sooner.
func (n *Node) Flush() (next time.Duration) {
	now := n.Clock.Elapsed()
	// Applying takes longest, so the region's disks and peers get their work first.
	n.pacers[peers.RegionalLog].dispatch(now)
	n.Peers.FlushNear()
	n.flushReplicas()
	if n.busy() {
		n.busyAt = now
		n.Peers.Work()
	}
	if tick := now.Truncate(busyTick); tick != n.tickedAt {
		n.tickedAt = tick
		n.tick()
		n.flushReplicas()
	}
	for index := range n.pacers {
		if n.pacers[index].propose(now) {
			n.flushReplicas()
		}
	}
	n.Peers.Flush()
	n.Cache.Advance()
	n.Cache.Trim()
	n.reached.Store(uint64(n.Clock.Latest()))
	n.flushAt = n.nextFlush()
	return n.flushAt
}

func (n *Node) nextFlush() time.Duration {
	next := n.tickedAt + busyTick
	if n.idle() && n.Peers.Resting() {
		next = n.tickedAt.Truncate(peers.RestingBeat) + peers.RestingBeat
	} else if n.idle() {
		next = n.tickedAt.Truncate(idleTick) + idleTick
	}
	for index := range n.pacers {
		next = n.pacers[index].earlier(next)
	}
	return n.Peers.Earlier(next)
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
	n.Peers.Tick(n.complaint())
	n.tickReckonings()
	for dead := range n.Struck {
		if n.Peers.Alive(dead) {
			delete(n.Struck, dead)
			delete(n.PoweredOff, dead)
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
	n.Frontier.Tick()
	n.tickLulls()
	n.tickCatchUp()
	n.directory.Tick()
	n.tickLeftovers()
	if n.Cache.Warm() || n.Cache.BuildKeyFilter(n.State) || n.Rations.Owing() || slices.ContainsFunc(n.held, (*replica.Replica).Applying) {
		n.busyAt = n.Clock.Elapsed()
	}
}
