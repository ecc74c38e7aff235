package world

import (
	"bytes"
	"slices"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// AddMachine adds a machine that the founding map does not have. It is switched off, and no link may be held.
// It must be the next that is added to the map. The world adds one by itself once a map names it.
func (w *World) AddMachine(described topology.Node) *Machine {
	before := len(w.Machines)
	m := &Machine{
		ID: topology.NodeID(before), Name: described.Name, Region: described.Region,
		world: w, image: EmptyImage(), mementos: make([]byte, len(w.Machines[0].mementos)),
	}
	links := make([]link, (before+1)*(before+1))
	for from := range before {
		copy(links[from*(before+1):], w.Network.links[from*before:][:before])
	}
	w.Machines, w.Network.links = append(w.Machines, m), links
	return m
}

// GiveMap puts the latest map on a disk that is switched off and has none, as a new node has it from its peers.
func (m *Machine) GiveMap() {
	key := []byte("\xffmap")
	if _, found := m.image.log.Get(key); found {
		return
	}
	batch := new(disk.Batch)
	batch.Put(key, m.world.Map.Encode())
	m.image.log = m.image.log.Image(0) // a backup may share the old one
	m.image.log.Write(batch, nil)
	m.image.log.Sync(1)
}

// Hosting returns the machine's name and the host that has it now.
func (m *Machine) Hosting() recovery.Hosting {
	return recovery.Hosting{Machine: m.ID, Host: recovery.HostID(m.host)}
}

// Shelve has a new machine, with an empty disk and no memento, take the name of this one, whose process must have ended.
// With that one off in its turn, putBack brings back the first, which has kept its disk and its power.
func (m *Machine) Shelve() (putBack func()) {
	mementos, host := bytes.Clone(m.mementos), m.host
	m.hosts++
	m.host = m.hosts
	putDiskBack := m.DetachDisk()
	m.mementos = make([]byte, len(mementos))
	return func() {
		putDiskBack()
		m.mementos, m.host = mementos, host
	}
}

// ShelveForClone is Shelve, for a successor that has the same host identity.
func (m *Machine) ShelveForClone() (putBack func()) {
	host := m.host
	putBack = m.Shelve()
	m.host = host
	return putBack
}

// Names implements consensus.Unlisted.
func (b *boot) Names() (names []string) {
	for _, other := range b.machine.world.Machines {
		if other.Configured && int(other.ID) >= len(b.node.Cluster.Nodes) {
			names = append(names, other.Name)
		}
	}
	return names
}

// Ask implements consensus.Unlisted.
func (b *boot) Ask(name string, log peers.Address, done func(*recovery.Copy)) {
	asked := slices.IndexFunc(b.machine.world.Machines, func(other *Machine) bool { return other.Name == name })
	b.askRemoved(topology.NodeID(asked), log, done)
}

// Strike implements consensus.Unlisted. A script gives a machine up by ending its being Configured.
func (b *boot) Strike(string) bool { return false }
