package world

import (
	"bytes"
	"cmp"
	"encoding/json"
	"log/slog"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// Machine hosts one node. Its faults outlast a restart, except for a pause.
type Machine struct {
	// Configured means that every node's configuration lists the machine, even if its map does not.
	Configured bool
	ID         topology.NodeID
	Name       string
	Region     hlc.Region
	// Skew is how far the wall clock is ahead. Changing it makes the clock jump.
	Skew time.Duration
	// UptimeMissed is how much its uptime has not counted, as in a suspension that a hypervisor hides.
	UptimeMissed time.Duration
	// Lag delays all that the machine hears from other nodes.
	Lag time.Duration
	// CopyLag is added to the time that it takes to set a copy of its stores aside.
	CopyLag time.Duration
	// DiskDelay is added to each sync.
	DiskDelay time.Duration
	// StateDelay is added to those of the state store alone.
	StateDelay time.Duration
	// ReadDelay is added to each read in the background.
	ReadDelay time.Duration
	// Lanes, unless zero, is how many the node has from its next start. Otherwise each start draws a number.
	Lanes int
	release

	world    *World
	boot     *boot  // nil while switched off
	image    Image  // the disk, while switched off
	mementos []byte // lost with the power
	// host tells the hardware from the others that have had this name, of which there have been hosts.
	host, hosts uint64
	// folder tells the disk from the others that the name has had, of which there have been folders. A restored copy is another.
	folder, folders uint64
	misledBy        time.Duration
	diskFull        bool
	room            peers.Room
	diskStuckUntil  time.Duration
	hang            *hang // nil unless the disk has hung
	history         History
	setAside        []Image
}

// History counts what has been done to a machine.
type History struct{ Starts, PowerLosses, Trusts, DiskLosses int }

// History returns the counts so far.
func (m *Machine) History() History { return m.history }

// A boot is one life of a machine. Events for an earlier one are dropped.
type boot struct {
	machine        *Machine
	node           *node.Node // its first lane
	lanes          []*lane
	log, state     *drive
	origin         time.Duration // when the monotonic clock read zero
	pausedUntil    time.Duration
	frozenUntil    time.Duration
	lateReads      bool
	logLost        bool // until the node has noted that in its log store
	calls          []*call
	besideIdentity *topology.Map
	floor          version.Number
	glanced        table.Record // reused, as a connection's is
}

const never = time.Duration(math.MaxInt64)

var wallEpoch = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

func newMachine(w *World, id topology.NodeID) *Machine {
	described := w.Map.Nodes[id]
	return &Machine{ID: id, Name: described.Name, Region: described.Region, world: w, image: EmptyImage(), mementos: make([]byte, consensus.MementoBytes(len(w.Map.Shards)))}
}

func (m *Machine) String() string { return m.Name }

// Up reports whether the machine is switched on, even if paused.
func (m *Machine) Up() bool { return m.boot != nil }

// Start runs a new node on whatever the disk holds, unless one is running.
func (m *Machine) Start() {
	if m.Up() {
		return
	}
	w := m.world
	b := &boot{machine: m, origin: w.now, floor: m.image.floor}
	if b.floor > m.installed() {
		m.replaceRelease(disk.ErrFormat)
	}
	if b.lateReads = w.Chance(0.5); w.Chance(0.5) {
		b.origin -= w.Between(0, time.Hour)
	}
	if int(m.ID) >= len(w.founded.Nodes) {
		m.GiveMap()
	}
	b.log, b.state = b.mount(m.image.log), b.mount(m.image.state)
	config := node.Config{
		Self: m.ID, Map: cmp.Or(m.image.besideIdentity, w.founded), OnMap: b.noteMap, Log: b.log, State: b.state, Limits: w.Limits, Logger: m.logger(), Mementos: m.mementos,
		AskRemoved: b.askRemoved, Unlisted: b, HostID: recovery.HostID(m.host), LocalDisk: m.declareDisk(),
		Boot: uint64(m.host)<<32 + uint64(m.history.PowerLosses) + 1, Uptime: w.now - m.UptimeMissed,
		LogLost: m.image.logLost, Newest: m.installed(),
		Send:      m.send,
		DigestKey: w.digestKey, CopyStores: b.copyStores,
		Random: rand.New(rand.NewPCG(w.Random.Uint64(), w.Random.Uint64())),
	}
	b.addLanes(&config)
	var err error
	b.node, err = node.New(config, b.time())
	if m.replaceRelease(err) {
		m.Start()
		return
	}
	if err != nil {
		w.Failf("node cannot start", "%s: %v", m, err)
		w.halted = true
		return
	}
	if b.logLost = m.image.logLost; b.logLost {
		b.log.Write(new(disk.Batch), func() { b.logLost = false })
	}
	for index, l := range b.lanes {
		l.node = b.node.Lanes()[index]
		l.node.SetTime(b.time())
		l.node.Cache.OnChange = m.noteChange
		l.node.Cache.OnBorrow = m.checkLoan
		l.recordLogs()
	}
	if m.misled() {
		b.node.Clock.Observe(hlc.At(b.time().Wall))
	}
	m.boot = b
	m.history.Starts++
	m.SetDiskFull(m.diskFull)
	if m.room != peers.Ample {
		m.SetRoom(m.room)
	}
	for _, l := range b.lanes {
		l.flushBy(w.now)
	}
}

func (m *Machine) send(to topology.NodeID, over peers.Connection, frame []byte) {
	m.world.Network.send(m, m.world.Machines[to], sentFrame{over, bytes.Clone(frame)})
}

// StartWithPeersMap is Start on a host that has heard from a peer in time, and so gives its node the latest map.
func (m *Machine) StartWithPeersMap() {
	m.image.besideIdentity = m.world.Map
	m.Start()
}

// StartWithMapOf is Start on a host that has been given the map of another disk, by a machine that has stopped again.
func (m *Machine) StartWithMapOf(image Image) {
	m.image.besideIdentity = image.besideIdentity
	m.Start()
}

func (b *boot) noteMap(taken *topology.Map) {
	b.besideIdentity = taken
	b.noteGate(taken)
	b.machine.world.noteMap(taken)
}

// Crash cuts the power. Each store keeps its own prefix of its unsynced writes.
func (m *Machine) Crash() {
	m.stop()
	clear(m.mementos)
	m.history.PowerLosses++
}

// Kill is Crash for the process alone, so the machine's memory survives, and its peers see its connections close.
func (m *Machine) Kill() {
	for _, peer := range m.world.Machines {
		if m.Up() && peer != m {
			m.world.Network.disconnect(m, peer)
		}
	}
	m.stop()
}

func (m *Machine) stop() {
	if !m.Up() {
		return
	}
	m.collectCounters()
	m.image = m.Backup()
	for _, call := range m.boot.calls {
		call.disconnect()
	}
	m.boot = nil
}

// Pause stops the node, but not its clocks. Its events wait for it. After a long pause it restarts, as its host would have it.
func (m *Machine) Pause(duration time.Duration) {
	if m.Up() {
		m.boot.pausedUntil = max(m.boot.pausedUntil, m.world.now+duration)
	}
}

// Suspend is Pause with the monotonic clock stopped too, as for a virtual machine.
func (m *Machine) Suspend(duration time.Duration) {
	if m.Awake() {
		m.Pause(duration)
		m.boot.origin += duration
	}
}

// Freeze is a Pause that clients do not wait out. Each gives up after its timeout, and its request stays in the socket.
func (m *Machine) Freeze(duration time.Duration) {
	if m.Up() {
		m.Pause(duration)
		m.boot.frozenUntil = m.world.now + duration
		for _, call := range m.boot.calls {
			call.giveUpLater()
		}
	}
}

// SetRoom is SetDiskFull for every degree of shortage.
func (m *Machine) SetRoom(room peers.Room) {
	m.room = room
	m.SetDiskFull(room >= peers.Full)
	if b := m.boot; b != nil {
		b.lanes[0].run(func() {
			b.node.SetDiskExhausted(m.room >= peers.Exhausted)
			b.node.SetDiskSpent(m.room >= peers.Spent)
			b.node.SetDiskBare(m.room >= peers.Bare)
		})
	}
}

// SetDiskFull tells this node, and later ones, whether the disk is full.
func (m *Machine) SetDiskFull(full bool) {
	m.diskFull = full
	if b := m.boot; b != nil {
		b.lanes[0].run(func() { b.node.SetDiskFull(m.diskFull) })
	}
}

// TrustDisk gives the node an operator's word for its disk, in all of its logs, with a clock that is right.
func (m *Machine) TrustDisk() { m.trustDisk(true) }

// TrustDiskInRegion is TrustDisk without the word for the strong logs.
func (m *Machine) TrustDiskInRegion() { m.trustDisk(false) }

func (m *Machine) trustDisk(inStrongLogs bool) {
	m.Visit(func(n *node.Node) {
		n.Peers.TakeOperatorClock(hlc.At(m.world.Wall()), hlc.At(m.world.Wall()))
		n.TrustDisks(hlc.At(m.world.Wall()), inStrongLogs)
	})
}

// SetAside returns the copies of its disk that the machine has kept because a strike or a recovery went on without it.
func (m *Machine) SetAside() []Image { return m.setAside }

func (b *boot) copyStores(done func()) {
	const takes = 50 * time.Millisecond
	w, m := b.machine.world, b.machine
	w.agenda.add(w.now+takes+m.CopyLag, func() {
		b.run(func() {
			m.setAside = append(m.setAside, m.Backup())
			done()
		})
	})
}

// askRemoved passes where only the transport's refusal of a removed node stops frames.
func (b *boot) askRemoved(id topology.NodeID, log peers.Address, done func(*recovery.Copy)) {
	const takes = 250 * time.Millisecond
	w, from, to := b.machine.world, b.machine, b.machine.world.Machines[id]
	w.agenda.add(w.now+takes, func() {
		var theirs *recovery.Copy
		if out, back := w.Network.link(from, to), w.Network.link(to, from); out.cuts == out.shut && back.cuts == back.shut {
			to.Visit(func(n *node.Node) { theirs = new(n.CopyOf(log)) })
		}
		b.run(func() { done(theirs) })
	})
}

func (b *boot) time() node.Time {
	now := b.machine.world.now
	b.machine.world.noteSkew(b.harmfulSkew())
	return node.Time{Monotonic: now - b.origin, Wall: wallEpoch.Add(now + b.machine.Skew)}
}

func (m *Machine) collectCounters() {
	if m.Up() {
		for name, count := range m.boot.status().Counters {
			m.world.Counters[name] += count
		}
	}
}

func (m *Machine) traceStatus() {
	if m.Up() && m.world.Trace != nil {
		report, _ := json.Marshal(m.boot.status()) // plain data cannot fail
		m.world.Tracef(m.Name, "status %s", report)
	}
}

func (m *Machine) logger() *slog.Logger {
	if m.world.Trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	withoutRealTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return attribute
	}
	options := &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: withoutRealTime}
	return slog.New(slog.NewTextHandler(traceWriter{m}, options))
}

type traceWriter struct{ machine *Machine }

func (t traceWriter) Write(line []byte) (int, error) {
	t.machine.world.Tracef(t.machine.Name, "%s", strings.TrimSpace(string(line)))
	return len(line), nil
}
