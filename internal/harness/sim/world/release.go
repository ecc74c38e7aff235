package world

import (
	"time"

	"cmp"
	"errors"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// LaterVersion is the one that an upgrade of this cluster leads to. That of a cluster which is founded on Newest is the
// next, so that a test can switch on a version that is still being built.
func (w *World) LaterVersion() version.Number { return max(version.Newest, w.founded.Gate.Active+1) }

// release is what a machine's host knows of versions.
type release struct {
	// Newest, unless zero, is that of the release which the machine runs from its next start. Otherwise the world's is.
	Newest version.Number
	// everFloor is the highest floor that any of its disks has saved.
	everFloor version.Number
}

// Support is what the node's report would say. It is zero unless the machine is awake.
func (m *Machine) Support() topology.Support {
	if !m.Awake() {
		return topology.Support{}
	}
	return topology.Support{Newest: m.boot.node.Peers.Newest(), Floor: max(m.boot.floor, version.Oldest)}
}

// installed lets a cluster that is founded on a version which is switched off run that.
func (m *Machine) installed() version.Number {
	return cmp.Or(m.Newest, m.world.Newest, max(version.Newest, m.world.founded.Gate.Active))
}

// replaceRelease does what an operator would when a release refuses a disk. It reports whether that was the trouble.
func (m *Machine) replaceRelease(refusal error) bool {
	w := m.world
	if !errors.Is(refusal, disk.ErrFormat) || m.installed() >= w.LaterVersion() {
		return false
	}
	if w.gate.Floor < w.LaterVersion() {
		w.Failf("a machine cannot go back before the floor has risen", "%v: %v", m, refusal)
	}
	w.Counters["simulator: releases that refused a disk"]++
	m.Newest = w.LaterVersion()
	return true
}

// noteGate saves the floor as a host does, and holds the gate to its rule.
func (b *boot) noteGate(taken *topology.Map) {
	m, w := b.machine, b.machine.world
	b.floor = max(b.floor, taken.Gate.Floor)
	m.everFloor = max(m.everFloor, b.floor)
	if taken.Gate.Active > w.gate.Active {
		for id, node := range taken.Nodes[:min(len(taken.Nodes), len(w.Machines))] {
			if node.State != topology.Removed && w.Machines[id].everFloor < taken.Gate.Active &&
				!w.Machines[id].cameLate() {
				w.Failf("a version is active too soon", "%s has never saved the floor %d", node.Name, taken.Gate.Active)
			}
		}
	}
	for number := w.gate.Active + 1; number <= taken.Gate.Active; number++ {
		w.activatedAt[number] = w.now
	}
	w.gate = topology.Gate{Floor: max(w.gate.Floor, taken.Gate.Floor), Active: max(w.gate.Active, taken.Gate.Active)}
}

// cameLate reports whether the machine was added to the cluster, which may have been after a version became active.
func (m *Machine) cameLate() bool { return int(m.ID) >= len(m.world.founded.Nodes) }

func (l *lane) checkVersion() {
	b := l.boot
	w := b.machine.world
	if spoken := l.node.Peers.Version(); spoken > max(w.gate.Active, version.Oldest) {
		w.Failf("a version is in use before it is active", "%v speaks %d", b.machine, spoken)
	}
}

// shutOutBy reports whether the handshake would keep a sender from this node, or the frame is of a version that it
// cannot read. Either befalls only an earlier release, once the floor has risen.
func (b *boot) shutOutBy(from *Machine, frame []byte) bool {
	w := b.machine.world
	if w.gate.Floor <= w.founded.Gate.Floor {
		return false
	}
	_, readable := peers.Format.Version(int(frame[0]), b.node.Peers.Newest())
	return !readable || (from.Up() && !b.runs().Overlaps(from.boot.runs()))
}

func (b *boot) runs() version.Range {
	return version.Range{Oldest: max(version.Oldest, b.node.Cluster.Gate.Floor), Newest: b.node.Peers.Newest()}
}

// GateEver returns the highest floor and active version that any node has taken, even in a map that has since been
// lost.
func (w *World) GateEver() topology.Gate { return w.gate }

// ActiveSince returns when the first node took a version for active, if any has.
func (w *World) ActiveSince(number version.Number) (since time.Duration, active bool) {
	return w.activatedAt[number], w.gate.Active >= number
}

// ForgetMaps takes a disk that is switched off back to the founding map, and to no floor. It leaves the logs as they
// are.
func (m *Machine) ForgetMaps() {
	batch := new(disk.Batch)
	batch.Delete([]byte("\xffmap"))
	m.image.log = m.image.log.Image(0) // a backup may share the old one
	m.image.log.Write(batch, nil)
	m.image.log.Sync(1)
	m.image.besideIdentity = nil
	m.image.floor = 0
}
