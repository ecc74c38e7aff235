package node

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/directory"
	"github.com/quayside/tidemark/internal/core/frontier"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/keyed"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// New starts a node on whatever its stores hold, and returns its first lane. It fails if they are damaged.
// No lane may be given an event until it returns.
func New(config Config, now Time) (*Node, error) {
	if config.DigestKey == (keyed.Key{}) {
		panic("node: the configuration has no digest key")
	}
	config.Newest = cmp.Or(config.Newest, version.Newest)
	config.Lanes = min(max(config.Lanes, 1), MostLanes)
	layout, err := directory.Load(config.Log, config.Map, config.Newest)
	if err != nil {
		return nil, err
	}
	if config.Mementos == nil {
		config.Mementos = make([]byte, consensus.MementoBytes(len(layout.Shards)))
	}
	config.Uptime -= now.Monotonic // see uptime
	all := newShared(config, layout, now)
	first := all.lanes[0]
	if err := first.recallClocks(config.Log); err != nil {
		return nil, fmt.Errorf("the stored reckonings of the peers' clocks are unreadable (%w): %w", err, disk.ErrFormat)
	}
	first.disks[0].onStart = first.saveReckonings
	for _, n := range all.lanes {
		n.Peers.SetWall(now.Wall)
		if err := n.openReplicas(); err != nil {
			return nil, err
		}
		if err := n.findLeftovers(); err != nil {
			return nil, err
		}
		n.LogLost = false // a replica that moves here later has lost nothing
	}
	keeper := first.LaneOf(directory.Shard)
	all.directory = directory.New(keeper.Host.Host, keeper.Cluster, holdings{keeper}, config.deadAfter)
	for _, n := range all.lanes {
		n.followPostedMap()
	}
	return first, nil
}

// deadAfter is how long a silent machine is waited for. To give up on one costs a copy of all that it holds, which is about
// what this one does. So it is given as long as that would take at a refill's slowest, within bounds.
func (c *Config) deadAfter() time.Duration {
	const slowestBytesPerSecond, longest = 64 << 20, 90 * time.Minute
	if c.StoredBytes == nil {
		return c.Limits.DeadAfter
	}
	copying := time.Duration(c.StoredBytes()/slowestBytesPerSecond) * time.Second
	return max(c.Limits.DeadAfter, min(copying, longest))
}

func newShared(config Config, layout *topology.Map, now Time) *shared {
	all := &shared{
		config: config, deal: dealShards(config.Lanes, layout, config.Self), mementos: bytes.Clone(config.Mementos),
		replicas: make([]replicaPointer, len(layout.Shards)),
	}
	all.disk.Allowance.MostBytes = config.Limits.WindowBytes
	all.orders.Store(newOrders())
	lanes := make([]peers.Lane, config.Lanes)
	for index := range lanes {
		lanes[index] = peers.Lane{Map: layout.Clone(), Clock: new(hlc.Clock)}
		lanes[index].Clock.Advance(now.Monotonic)
	}
	views := peers.New(peers.Config{
		Self: config.Self, Boot: config.Random.Uint64() | 1, Send: all.send,
		Lanes: lanes, LaneOf: all.deal.ofAddress, Wake: all.wake,
	})
	board := frontier.NewBoard(len(layout.Shards))
	for index, own := range lanes {
		n := newLane(all, index, own, views[index])
		if config.Lanes > 1 {
			n.Frontier.Join(board, index == all.deal.speaker(), n.Owns)
		}
		all.lanes = append(all.lanes, n)
	}
	return all
}

func newLane(all *shared, index int, own peers.Lane, others *peers.Peers) *Node {
	config, limits := &all.config, all.config.Limits
	n := &Node{
		shared: all, lane: index, self: config.Self, region: own.Map.Nodes[config.Self].Region, limits: limits,
		busyAt: own.Clock.Elapsed(), watches: make([]laneWatch, config.Lanes),
	}
	n.pulse.dueAt.Store(int64(notStarted))
	others.SetNewest(config.Newest)
	n.disks = [...]*watchedStore{
		n.watch(config.Log, own.Clock, "log", logStuckAfter), n.watch(config.State, own.Clock, "state", stateStuckAfter),
	}
	random := config.Random
	if index > 0 {
		random = split(random)
	}
	n.pacer.gate.Store = n.disks[0]
	n.Host = replica.Host{
		Host: &consensus.Host{
			Clock: own.Clock, Peers: others, Log: &n.pacer.gate, State: n.disks[1], Disk: &all.disk,
			Random: random, Logger: config.Logger, Counters: status.Counters{}, HostID: config.HostID,
			Mementos: all.mementos, SaveMemento: all.saveMemento, LogLost: config.LogLost, LocalDisk: config.LocalDisk,
			LiftStrike: n.liftStrike, CopyStores: n.copyStores, AskRemoved: n.askRemoved,
			LogBytes: limits.LogBytes, ChunkBytes: limits.ChunkBytes, CheckpointInterval: limits.CheckpointInterval,
			ArchiveBytes: limits.ArchiveBytes, DownloadsAtOnce: limits.DownloadsAtOnce,
		},
		Cluster: own.Map, Frontier: frontier.New(own.Map, others, own.Clock), Cache: n.newCache(random),
		SpanWrites: limits.SpanWrites, LeapWrites: limits.LeapWrites, SpanBytes: limits.SpanBytes,
		BacklogBytes: limits.BacklogBytes, OnceWindow: limits.OnceWindow, TraceLife: limits.TraceLife, TombstoneGrace: limits.TombstoneGrace,
		SpreadLeaders: limits.SpreadLeaders,
		CheckWrite:    config.CheckWrite, Totals: &all.totals, ScanReaders: replica.ScanReaders{Lanes: config.Lanes},
	}
	n.AtLeisure = func() bool { return !n.Busy && n.inProgress <= 1 }
	if config.Unlisted != nil {
		n.Unlisted = unlistedInLane{config.Unlisted, n}
	}
	n.Crowded = func() bool { return n.load() > n.limits.Requests/2 }
	n.Foreseen = n.Cache.Foreseen
	n.forwarder = newForwarder(len(own.Map.Shards))
	n.blocking = newBlocking()
	n.Cache.OnShown = n.Watches.KeyChanged
	n.breakers = make([]breaker, len(own.Map.Shards))
	n.admission = newAdmission(len(own.Map.Shards))
	n.shares = newShares(len(own.Map.Shards))
	n.orders = all.orders.Load()
	return n
}

func (n *Node) newCache(random *rand.Rand) *table.Cache {
	config := &n.shared.config
	budget := n.shared.deal.share(n.lane, n.limits.CacheBytes)
	var supply func(size int) []byte
	if config.Memory != nil {
		supply = config.Memory(budget)
	}
	cache := table.NewCache(budget, table.Secrets{Digest: config.DigestKey, Memory: keyed.NewKey(random)}, supply)
	if !n.alone() { // clients that go to leaders read only one lane's shards
		cache.ShareWith(&n.shared.caches)
	}
	return cache
}

// split returns a source for another lane, which is as hard to predict as the one that it comes from.
func split(random *rand.Rand) *rand.Rand {
	var seed []byte
	for range 4 {
		seed = binary.LittleEndian.AppendUint64(seed, random.Uint64())
	}
	return rand.New(rand.NewChaCha8([32]byte(seed)))
}

// post has the lane run an event. Any goroutine may call it.
func (n *Node) post(event func()) {
	if n.shared.config.Post == nil {
		event()
		return
	}
	n.shared.config.Post(n.lane, event)
}

func (n *Node) copyStores(done func()) { n.shared.config.CopyStores(func() { n.post(done) }) }

func (n *Node) askRemoved(machine topology.NodeID, log peers.Address, done func(*recovery.Copy)) {
	n.shared.config.AskRemoved(machine, log, func(theirs *recovery.Copy) {
		n.post(func() { done(theirs) })
	})
}

// unlistedInLane makes each answer an event of the lane that asked.
type unlistedInLane struct {
	consensus.Unlisted
	lane *Node
}

func (u unlistedInLane) Ask(name string, log peers.Address, done func(*recovery.Copy)) {
	u.Unlisted.Ask(name, log, func(theirs *recovery.Copy) { u.lane.post(func() { done(theirs) }) })
}
