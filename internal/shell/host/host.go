// Package host turns the protocol core into a process. It gives the core a
// clock, two stores, peers and clients, and runs each of its lanes on one goroutine, in turns.
//
// A host refuses a data folder that is not its own, and changes nothing in it.
// When a store proves damaged it moves that one aside, never deleting it,
// and starts again with the other, to be refilled by its peers. While its disk hangs it
// withdraws from its peers and clients, so that they go on as if it were dead.
package host

import (
	"cmp"
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/meter"
	"github.com/quayside/tidemark/internal/model/sampler"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/backup/service"
	"github.com/quayside/tidemark/internal/security/access"
	"github.com/quayside/tidemark/internal/security/certificate"
	"github.com/quayside/tidemark/internal/security/token"
	"github.com/quayside/tidemark/internal/shell/config"
	"github.com/quayside/tidemark/internal/shell/identity"
	"github.com/quayside/tidemark/internal/shell/server"
	"github.com/quayside/tidemark/internal/shell/transport"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/logstore"
	"github.com/quayside/tidemark/internal/storage/disk/pebblestore"
	"github.com/quayside/tidemark/internal/storage/disk/runs"
	"github.com/quayside/tidemark/internal/sys/durable"
	"github.com/quayside/tidemark/internal/sys/hostid"
	"github.com/quayside/tidemark/internal/sys/logqueue"
	"github.com/quayside/tidemark/internal/sys/memento"
	"github.com/quayside/tidemark/internal/sys/names"
	"github.com/quayside/tidemark/internal/sys/reactor"
	"github.com/quayside/tidemark/internal/sys/tuning"
)

const (
	// retireTimeout bounds the wait for others to take over what the node leads.
	retireTimeout = 2 * time.Second
	// stopTimeout bounds a whole stop, which a stuck disk could otherwise hang.
	stopTimeout = 5 * time.Second
)

// Options says which node to run.
type Options struct {
	Config *config.Config
	Name   string
	Folder string
	// Logger must write through LogQueue, since every part of a node logs, and most of all when a disk is slow.
	Logger   *slog.Logger
	LogQueue *logqueue.Queue
	// Insecure lets the node listen beyond loopback without certificates or users.
	Insecure bool

	// The rest is for a local cluster's supervisor.

	// Identity is the cluster that the node must belong to. If nil, its peers say.
	Identity *identity.Identity
	// Surroundings is nil for the real network, clock and disk.
	Surroundings Surroundings
	// Listening, if not nil, is called when clients can first connect.
	Listening func()
}

// Surroundings stands between a node and its network, clock and disk.
type Surroundings interface {
	Skew() time.Duration
	// RebootedAt returns the computer's Uptime when this node's machine was last played to reboot, or zero.
	RebootedAt() time.Duration
	Reaches(peer topology.NodeID) bool
	// Files returns the file system for the stores.
	Files() vfs.FS
	// Delay returns a way to deliver frames late, and one to release those that are
	// due, which says how soon to call it again.
	Delay(deliver transport.ReceiveFunc) (receive transport.ReceiveFunc, release func() time.Duration)
}

type realWorld struct{}

func (realWorld) Skew() time.Duration          { return 0 }
func (realWorld) RebootedAt() time.Duration    { return 0 }
func (realWorld) Reaches(topology.NodeID) bool { return true }
func (realWorld) Files() vfs.FS                { return vfs.Default }

func (realWorld) Delay(deliver transport.ReceiveFunc) (transport.ReceiveFunc, func() time.Duration) {
	return deliver, nothingHeld
}

type host struct {
	Options
	addresses   config.Node
	bound       config.Node // with the IP addresses to listen on
	book        *names.Book
	descriptors descriptorBudget
	caches      cacheBudget
	keeper      *identity.Keeper
	layout      atomic.Pointer[topology.Map]
	self        topology.NodeID
	removal     removal
	unlisted    chan config.Node // a caller that the map lacks
	tokens      *token.Signer

	guard     access.Guard
	keyring   *certificate.Keyring // nil without TLS
	reloading sync.Mutex
	checking  sync.Mutex
	sizing    sync.Mutex

	computer      hostid.Host
	seal          *hostid.Seal // nil unless the disk is local
	cores         int
	lanesAskedFor int // zero for as many as suit the cores
	lanes         []*lane
	// These are the first lane's, which takes what is said to the whole node.
	loop        *loop
	core        *node.Node
	coreStarted chan struct{} // closed once every lane runs
	malformed   atomic.Uint64
	frontUsage  func() []reactor.Usage

	memento   *memento.Memento // nil if the node does without
	backups   *service.Service
	eraser    *eraser
	endpoint  *transport.Endpoint
	log       *logstore.Store
	state     *runs.Store
	diskFull  atomic.Bool
	stuck     atomic.Bool               // the core has been stalled for some seconds
	diskUsage atomic.Pointer[diskUsage] // the latest reading, since taking one can hang
	struck    atomic.Pointer[[]string]  // likewise, the folders struck-N
	damaged   atomic.Pointer[[]string]  // and damaged-N
	watchdog  diskWatchdog
	started   atomic.Bool // all of the above are set
	meter     meter.Meter
	sampler   *sampler.Sampler
	failed    chan error
}

// Run runs a node until ctx ends, and is the last thing that its process does.
// If a store fails or the core has had a long pause, Run replaces the process with a new one of the same pid.
func Run(ctx context.Context, options Options) error {
	addresses, err := options.Config.Find(options.Name)
	if err != nil {
		return err
	}
	if err := checkVolume(options.Folder); err != nil {
		return err
	}
	lock, err := durable.LockFolder(options.Folder)
	if err != nil {
		return err
	}
	defer lock.Close()
	if options.Surroundings == nil {
		options.Surroundings = realWorld{}
	}
	if options.Listening == nil {
		options.Listening = func() {}
	}
	options.Listening = sync.OnceFunc(options.Listening)
	h := &host{Options: options, addresses: addresses, loop: newLoop(reactor.New(), options.Surroundings.Skew), failed: make(chan error, 1)}
	h.computer = hostid.Local()
	h.coreStarted = make(chan struct{})
	h.unlisted = make(chan config.Node, 1)
	if err := h.countCores(); err != nil {
		return err
	}
	if err := h.secure(); err != nil {
		return err
	}
	h.reloadOnHangup()
	if err := h.budgetDescriptors(); err != nil {
		return err
	}

	// The node lives on another goroutine because a failed store never lets its caller go.
	ended := make(chan error, 1)
	go func() { ended <- h.live(ctx) }()
	overdue := make(chan struct{})
	context.AfterFunc(ctx, func() { time.AfterFunc(stopTimeout, func() { close(overdue) }) })
	select {
	case failure := <-h.failed:
		return h.restart(ctx, failure)
	case <-overdue:
		return fmt.Errorf("gave up on a clean stop after %v; is the disk stuck or full? Nothing acknowledged is lost", stopTimeout)
	case err := <-ended:
		if errors.Is(err, pebblestore.ErrDamaged) {
			return h.restart(ctx, err)
		} else if errors.Is(err, context.Canceled) {
			return nil
		}
		return err
	}
}

// live is a node's life from start to stop.
func (h *host) live(ctx context.Context) error {
	if err := h.resolveAddresses(ctx); err != nil {
		return err
	}
	if err := h.checkExposure(ctx); err != nil {
		return err
	}
	go h.watchExpiry(ctx)
	stopMonitor, err := h.startMonitor()
	if err != nil {
		return err
	}
	defer stopMonitor()
	cluster, err := h.establishIdentity(ctx)
	if err != nil {
		return err
	}
	defer h.endpoint.Close()
	h.makeLanes(cluster.Map)
	h.sampler = sampler.New()
	if err := h.apologizeDuring(slowOpen, "this node is still opening its data folder, whose disk may be full or hung", h.openStores); err != nil {
		return err
	}
	if err := h.startCore(cluster); err != nil {
		return err
	}
	// No sooner, since only a running core would notice for how long a request had waited in a socket.
	clients, err := h.listenForClients()
	if err != nil {
		h.stopLanes()
		return err
	}
	h.tokens.Trust(h.core.Reached)
	h.backups = service.New(cluster.ID, h.layout.Load, h.self, h.core, h.inLane)
	front := server.New(server.Config{
		Backend: h, Tokens: h.tokens, Map: h.layout.Load, Self: h.self, Guard: &h.guard,
		Logger: h.Logger, Meter: &h.meter, Limits: h.descriptors.clientLimits(),
		Sampler: h.sampler, Started: h.loop.origin, Slept: h.slept, Prefetch: h.prefetch, Reach: h.core.Reach, Load: h.core,
		LooseWatches: h.core.Peers,
		Reactors:     server.ReactorsFor(h.cores),
		Now:          h.loop.date,
		Quicker:      h.core.Peers.Quicker,
	})
	h.frontUsage = front.Usage
	h.measureDisk()
	h.started.Store(true)
	served := make(chan error, 1)
	go func() { served <- front.Serve(clients) }()
	go h.watchCore(ctx, front.FailOverdue)
	go h.watchDisk(ctx)
	go h.watchStruckFolders(ctx)
	go h.eraser.run(ctx)
	go h.watchForHang(ctx)
	go h.watchMemento(ctx)
	go h.renewSeal(ctx)
	go h.saveAddresses(ctx)
	go h.watchForSuccessors(ctx)
	h.Logger.Info("serving", "clients", h.addresses.Client, "peers", h.addresses.Peer, "cluster", cluster.ID, "lanes", len(h.lanes))
	h.Listening()
	go keepThreadsForReaders(h.state)

	select {
	case <-ctx.Done():
	case err = <-served:
	}
	h.retire()
	front.Close()
	h.backups.Close()
	h.stopLanes()
	return errors.Join(err, h.log.Close(), h.state.Close())
}

func (h *host) startCore(cluster *identity.Identity) error {
	limits := node.DefaultLimits()
	limits.CacheBytes = h.caches.keyBytes
	fitting := h.measureDisk().mostBacklogBytes(shardsPerNode(cluster.Map, h.self), limits.BacklogBytes)
	limits.BacklogBytes = cmp.Or(h.Config.BacklogKiB<<10, fitting)
	limits.DeadAfter = cmp.Or(h.Config.DeadAfter, limits.DeadAfter)
	storedBytes := h.sizeRepairs(&limits)
	setMemoryPolicy()
	ensureThreads(len(h.lanes))
	tuning.CalmMonitor()
	var seed [32]byte
	crand.Read(seed[:])
	var mementos []byte
	var err error
	var saveMemento func(int, []byte)
	if h.memento, mementos, err = memento.Open(cluster.ID, h.Name, consensus.MementoBytes(len(cluster.Map.Shards))); err == nil {
		saveMemento = h.memento.Save
	} else if errors.Is(err, memento.ErrInUse) {
		return fmt.Errorf("%w; stop that one first", err)
	} else {
		h.Logger.Warn("cannot keep notes in shared memory; this node's next restart will count as a loss of power", "error", err)
	}
	h.tokens = token.NewSigner(cluster.ID, cluster.Map.TokenKeys)
	h.tokens.SignWith(cluster.Map.TokenKeys, tokenAlgorithm(cluster.Map))
	logLost := h.has(logLostFile)
	h.endpoint.Join(cluster.ID, h.Config.Readdress(cluster.Map), h.reader)
	err = h.startLanes(node.Config{
		Self: h.self, Map: cluster.Map, OnMap: h.followMap, Log: h.log, State: h.state, Send: h.send,
		Random: rand.New(rand.NewChaCha8(seed)), Logger: h.Logger, Limits: limits, Memory: tuning.Reserve,
		StoredBytes: storedBytes, LocalDisk: h.localDisk(),
		HostID: recovery.HostID(h.computer.ID), AskRemoved: h.askRemoved, OnServed: h.noteServed,
		Mementos: mementos, SaveMemento: saveMemento, DigestKey: cluster.DigestKey, LogLost: logLost, CopyStores: h.copyStores,
		CheckWrite: func(request *command.Request) *command.Error {
			return h.guard.Policy().CheckLevel(request, request.Key)
		},
	})
	switch {
	case err == nil && logLost:
		h.forgetLogLost()
	case err == nil || errors.Is(err, disk.ErrFormat):
	case errors.Is(err, consensus.ErrState):
		return storeFailure{stateStore, fmt.Errorf("%w: %w", pebblestore.ErrDamaged, err)}
	default:
		return storeFailure{logStore, fmt.Errorf("%w: %w", pebblestore.ErrDamaged, err)}
	}
	return err
}

func (h *host) retire() {
	h.Logger.Info("stopping")
	for deadline := time.Now().Add(retireTimeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		retired := true
		if h.loop.run(func() { retired = h.core.Retire() }); retired {
			return
		}
	}
	h.Logger.Warn("no other node took over in time; stopping anyway")
}
