package consensus

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/quayside/tidemark/internal/raftlog"
)

// A memento is what a machine's latest ID to speak has promised. It is kept in memory
// that outlasts the process but not the power, where no restore of a disk reaches it.
//
// After a restart it tells for certain whether the log has gone back. If not, the ID may be revived.
type memento struct {
	id    uint64 // zero once it has been silenced for good
	term  uint64
	since raftlog.Point // as in rejoin
	// How far the log was durable, and committed by then.
	stored raftlog.Point
	commit uint64
}

const mementoBytes = 64

// MementoBytes returns the size of Host.Mementos for a cluster with this many shards.
func MementoBytes(shards int) int { return shards * 2 * mementoBytes }

func (m *memento) fields() [7]*uint64 {
	return [...]*uint64{&m.id, &m.term, &m.since.Term, &m.since.Index, &m.stored.Term, &m.stored.Index, &m.commit}
}

// mementoSlot returns this group's part of Host.Mementos: a checksum, and what it covers.
func (g *Group) mementoSlot() (checksum, body []byte) {
	slot := g.Mementos[MementoBytes(int(g.config.Address.Shard))+int(g.config.Address.Channel)*mementoBytes:]
	return slot[:4], slot[8:mementoBytes]
}

// loadMemento finds none if the process was killed in the middle of saving it.
func (g *Group) loadMemento() {
	if checksum, body := g.mementoSlot(); binary.LittleEndian.Uint32(checksum) == crc32.ChecksumIEEE(body) {
		for index, field := range g.memento.fields() {
			*field = binary.LittleEndian.Uint64(body[8*index:])
		}
	}
}

// saveMemento must come before any message that relies on the change.
func (g *Group) saveMemento() {
	checksum, body := g.mementoSlot()
	for index, field := range g.memento.fields() {
		binary.LittleEndian.PutUint64(body[8*index:], *field)
	}
	binary.LittleEndian.PutUint32(checksum, crc32.ChecksumIEEE(body))
}

// wentBack reports whether the log is known to be older than one that this machine has had.
func (g *Group) wentBack() bool { return g.log.Last().Before(g.memento.stored) }

// keptPromises reports whether the log has all that the memento's ID acknowledged, and nothing from after its time.
func (g *Group) keptPromises() bool {
	stored := g.memento.stored
	return (g.log.Holds(stored) || stored.Before(g.log.Base())) && g.log.Last().Term <= g.memento.term
}

// silenceMemento keeps its ID from ever speaking again.
func (g *Group) silenceMemento() {
	g.memento.id = 0
	g.saveMemento()
}
