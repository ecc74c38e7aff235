package world

import (
	"bytes"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
)

// Image is the durable content of a machine's two stores at one moment.
type Image struct {
	log, state *memory.Store
	takenFrom  *boot // nil unless the node was running
	takenAt    time.Duration
	logLost    bool
	// besideIdentity is the map that a host keeps outside its stores. Nil stands for the founding one.
	besideIdentity *topology.Map
	floor          version.Number // which it keeps there too
}

// EmptyImage returns a new disk.
func EmptyImage() Image { return Image{log: memory.New(), state: memory.New()} }

// A drive is a store that syncs in groups, each taking a random time.
type drive struct {
	*memory.Store
	boot            *boot
	written, synced int // batches since the boot
	syncing         bool
	syncs           int
	reading         int // in the background
	scanned         int // bytes of rows
	scannedLater    int // of those, in the background
}

// Contains reports whether some row of either store has the text in it.
func (i Image) Contains(text string) (found bool) {
	for _, store := range [...]*memory.Store{i.log, i.state} {
		store.Scan(disk.Span{End: []byte{0xff, 0xff}}, disk.Ascending, func(_, value []byte) bool {
			found = found || bytes.Contains(value, []byte(text))
			return !found
		})
	}
	return found
}

// mount gives a drive that shows its writes either as early or as late as a store may.
func (b *boot) mount(image *memory.Store) *drive {
	store := image.Image(0)
	if b.lateReads {
		store.ShowOnlyDurable()
	}
	return &drive{Store: store, boot: b}
}

// Write implements disk.Store.
func (d *drive) Write(batch *disk.Batch, done func()) {
	d.Store.Write(batch, done)
	d.written++
	d.startSync()
}

// Scan implements disk.Store.
func (d *drive) Scan(span disk.Span, order disk.Order, visit func(key, value []byte) bool) {
	d.Store.Scan(span, order, func(key, value []byte) bool {
		d.scanned += len(value)
		return visit(key, value)
	})
}

// ReadLater implements disk.Store. Other events come both before the read and between it and done.
func (d *drive) ReadLater(read, done func()) {
	w := d.boot.machine.world
	usual := w.SyncTime + d.boot.machine.DiskDelay + d.boot.machine.ReadDelay
	d.reading++
	w.After(w.Between(0, 2*usual), func() {
		before := d.scanned
		read()
		d.scannedLater += d.scanned - before
		w.After(w.Between(0, 2*usual), func() {
			d.reading--
			d.boot.run(done)
		})
	})
}

func (d *drive) startSync() {
	if d.syncing || d.synced == d.written {
		return
	}
	d.syncing = true
	d.syncs++
	m, count := d.boot.machine, d.written-d.synced
	usual := m.world.SyncTime + m.DiskDelay
	if d == d.boot.state {
		usual += m.StateDelay
	}
	m.world.After(m.world.Between(usual/2, usual*3/2), func() { d.finishSync(count) })
}

func (d *drive) finishSync(count int) {
	m := d.boot.machine
	if m.hang != nil {
		m.hang.hold(m.world.now, func() { d.finishSync(count) })
		return
	}
	if stuckFor := m.diskStuckUntil - m.world.now; stuckFor > 0 {
		m.world.After(stuckFor, func() { d.finishSync(count) })
		return
	}
	d.boot.run(func() {
		d.Sync(count)
		d.synced += count
		d.syncing = false
		d.startSync()
	})
}

// afterPowerLoss keeps a random prefix of the unsynced writes, most often none.
func (d *drive) afterPowerLoss() *memory.Store {
	w := d.boot.machine.world
	if w.Chance(0.5) {
		return d.Image(0)
	}
	return d.Image(w.Random.IntN(d.Unsynced() + 1))
}

// StickDisk keeps every sync from finishing for a while.
func (m *Machine) StickDisk(duration time.Duration) {
	m.diskStuckUntil = max(m.diskStuckUntil, m.world.now+duration)
}

// Backup returns what a power loss would leave on the disk now.
func (m *Machine) Backup() Image {
	if m.boot == nil {
		return m.image
	}
	return Image{m.boot.log.afterPowerLoss(), m.boot.state.afterPowerLoss(), m.boot, m.world.now, m.boot.logLost, m.boot.besideIdentity, m.boot.floor}
}

// ReplaceDisk gives the machine another disk, after cutting its power if its node is running.
func (m *Machine) ReplaceDisk(image Image) {
	if !m.isPresentDisk(image) {
		m.history.DiskLosses++
	}
	if !m.isPresentDisk(image) && (m.Up() || image != m.image) {
		m.folders++
		m.folder = m.folders
	}
	if m.Up() {
		m.Crash()
	}
	m.image = image
}

// declareDisk returns what a node that starts is told of its disk.
func (m *Machine) declareDisk() consensus.DiskID {
	if share := m.world.LocalDisks; share == 0 || !m.world.Chance(share) {
		return 0
	}
	return consensus.DiskID(m.host<<32 + m.folder + 1)
}

// DetachDisk ends the node and gives the machine an empty disk. Unlike a copy, the one that is put back is the same disk as before.
func (m *Machine) DetachDisk() (putBack func()) {
	m.stop()
	image, folder := m.image, m.folder
	m.ReplaceDisk(EmptyImage())
	return func() {
		m.ReplaceDisk(image)
		m.folder = folder
	}
}

// isPresentDisk reports whether an image has just been taken of the running node. To restart on that is only to lose power.
// The image of a machine that is down does not count: it has fallen behind, and beside a real snapshot it looks like another.
func (m *Machine) isPresentDisk(image Image) bool {
	return m.boot != nil && image.takenFrom == m.boot && image.takenAt == m.world.now
}

// DamageLog kills the node, and sets its log store aside as its host would.
func (m *Machine) DamageLog() {
	m.Kill()
	m.image.log, m.image.logLost = memory.New(), true
	m.history.DiskLosses++
}

// DamageState is DamageLog for the state store.
func (m *Machine) DamageState() {
	m.Kill()
	m.image.state = memory.New()
	m.history.DiskLosses++
}

// Durability returns a test of whether all that the running node has written
// up to now is durable. It never passes if the machine crashes first, or already has.
func (m *Machine) Durability() func() bool {
	if !m.Up() {
		return func() bool { return false }
	}
	b := m.boot
	log, state := b.log.written, b.state.written
	return func() bool { return b.log.synced >= log && b.state.synced >= state }
}

// DurableEnd returns where one of the machine's logs ends, counting only what has been synced.
func (m *Machine) DurableEnd(address peers.Address) raftlog.Point {
	store := m.image.log
	if m.Up() {
		store = m.boot.log.Image(0)
	}
	log, err := raftlog.Open(store, consensus.Prefix(address))
	if err != nil {
		m.world.Failf("a log cannot be read", "%v: %v", m, err)
		return raftlog.Point{}
	}
	return log.Last()
}

// CrashLosingUnsynced is Crash with no luck.
func (m *Machine) CrashLosingUnsynced() {
	log, state := m.boot.log.Image(0), m.boot.state.Image(0)
	m.Crash()
	m.image.log, m.image.state = log, state
}

// State returns the running node's state store.
func (m *Machine) State() disk.Reader { return m.boot.state }

// BackgroundReads returns how many reads of the running node's state store are in progress.
func (m *Machine) BackgroundReads() int { return m.boot.state.reading }

// ScannedLogBytes is ScannedBytes for its log store.
func (m *Machine) ScannedLogBytes() int { return m.boot.log.scanned }

// ScannedBytes returns how much the running node has scanned of its state store.
func (m *Machine) ScannedBytes() int { return m.boot.state.scanned }

// ScannedInCore returns how much of each store the running node has scanned inside its events, while its requests waited.
func (m *Machine) ScannedInCore() (log, state int) {
	return m.boot.log.scanned - m.boot.log.scannedLater, m.boot.state.scanned - m.boot.state.scannedLater
}

// LogSyncs returns how many syncs the running node's log store has begun.
func (m *Machine) LogSyncs() int { return m.boot.log.syncs }

// Log returns the running node's log store, to be read.
func (m *Machine) Log() disk.Reader { return m.boot.log }

// LogBytes returns the size of the running node's log store.
func (m *Machine) LogBytes() int { return m.boot.log.Size() }

// StateBytes returns the size of the running node's state store.
func (m *Machine) StateBytes() int { return m.boot.state.Size() }
