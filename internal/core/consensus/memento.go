package consensus

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
)

// A memento is what a machine has told others that its disk holds. It is kept in memory
// that outlasts the process but not the power, where no restore of a disk reaches it.
// After a restart it tells for certain whether the disk has gone back.
//
// Each change is saved before any message that relies on it is sent.
type memento struct {
	// stored is how far the log must reach to be proven, which is normally how far it is durable.
	// It is zero until the machine has voted since it last lost power.
	stored raftlog.Point
	// promised is the term of the latest recovery that the machine has promised.
	promised uint64
	// mapVersion is that of the latest placement which the machine has acted on.
	mapVersion uint64
	// written is the term of the latest entry or snapshot that the machine has begun to write.
	written uint64
	// life is as in recovery.Answer.
	life uint64
	// promisedWith is PromisedWith in recovery.Answer, followed by zeros. A hung member promises without writing to its disk.
	// It has room for more machines than a strong log has in a move, and past that keeps the latest.
	promisedWith [24]uint64
	// rivalAt is as in recovery.Answer.
	rivalAt uint64
	// promisedTo, which is followed by zeros, and unlistedThrough are as in recovery.Answer. No log has them: only a machine with a memento has proof.
	promisedTo      [7]uint64
	unlistedThrough uint64
}

// Each log has a slot: a checksum, the number of the layout, and the fields.
//
// An upgrade would count as a reboot of each machine unless both releases read what the other leaves. So no field may move, and
// new ones go in a second area, after the last slot. A slot with another number is passed over, as if the power had been cut.
const (
	mementoBytes  = 320
	mementoLayout = 0
	// voidLayout marks the slots of a process that may have been resumed from a snapshot. No row stands in for those (see local_disk.go).
	voidLayout       = math.MaxUint32
	mementoBodyBytes = mementoBytes - 8
)

// VoidMementos returns what such a process leaves, if its disk has been declared local.
func VoidMementos(size int) []byte {
	mementos := make([]byte, size)
	for slot := range slices.Chunk(mementos, mementoBytes) {
		binary.LittleEndian.PutUint32(slot[4:], voidLayout)
	}
	return mementos
}

func (m *memento) encode(body []byte) {
	for index, field := range m.fields() {
		binary.LittleEndian.PutUint64(body[8*index:], *field)
	}
}

func (m *memento) decode(body []byte) {
	for index, field := range m.fields() {
		*field = binary.LittleEndian.Uint64(body[8*index:])
	}
}

// MementoBytes returns the size of Host.Mementos for a cluster with this many shards.
func MementoBytes(shards int) int { return logsBytes(shards) + shards*mementoBytes }

// logsBytes returns the size of the first area. The second has a slot for each shard's arbiterMemento.
func logsBytes(shards int) int { return shards * 2 * mementoBytes }

func (m *memento) fields() [39]*uint64 {
	fields := [39]*uint64{&m.stored.Term, &m.stored.Index, &m.promised, &m.mapVersion, &m.written, &m.life, &m.rivalAt, &m.unlistedThrough}
	for index := range m.promisedWith {
		fields[len(fields)-1-index] = &m.promisedWith[index]
	}
	for index := range m.promisedTo {
		fields[len(fields)-1-len(m.promisedWith)-index] = &m.promisedTo[index]
	}
	return fields
}

// mementoSlot returns this group's part of Host.Mementos. The checksum covers the body.
func (g *Group) mementoSlot() (checksum, layout, body []byte) {
	slot := g.Mementos[g.mementoOffset():]
	return slot[:4], slot[4:8], slot[8:mementoBytes]
}

func (g *Group) mementoOffset() int {
	return logsBytes(int(g.config.Address.Shard)) + int(g.config.Address.Channel)*mementoBytes
}

// loadMemento finds none in memory after a loss of power, or if the last process was killed in the middle of saving it.
func (g *Group) loadMemento() {
	checksum, layout, body := g.mementoSlot()
	kept, valid := g.kept.open()
	switch {
	case binary.LittleEndian.Uint32(layout) != mementoLayout:
	case binary.LittleEndian.Uint32(checksum) == crc32.ChecksumIEEE(body):
		g.memento.decode(body)
	case valid:
		g.memento = kept
	}
}

// examineDisk holds the disk against the memento.
func (g *Group) examineDisk() recovery.Disk {
	if g.log.Promised() > g.memento.promised {
		g.memento.unlistedThrough = g.log.Promised()
	}
	last := g.log.Last()
	switch {
	case last == raftlog.Genesis || last.Before(g.memento.stored) || g.config.Version < g.memento.mapVersion:
		return recovery.Behind
	case g.memento.stored == raftlog.Point{}:
		return recovery.Unproven
	case last.Term > max(g.memento.stored.Term, g.memento.written):
		return recovery.Behind // it is of another history, with higher terms
	}
	return recovery.Proven
}

func (g *Group) saveMemento() {
	checksum, layout, body := g.mementoSlot()
	binary.LittleEndian.PutUint32(layout, mementoLayout)
	g.memento.encode(body)
	binary.LittleEndian.PutUint32(checksum, crc32.ChecksumIEEE(body))
	if offset := g.mementoOffset(); g.SaveMemento != nil {
		g.SaveMemento(offset, g.Mementos[offset:offset+mementoBytes])
	}
	g.kept.save()
}

// noteStored records, for a member that votes, how far its log is durable.
func (g *Group) noteStored(durable raftlog.Point) {
	g.memento.stored = durable
	g.kept.retreated = g.log.Last().Before(durable)
	g.memento.promised = g.promised()
	g.noteMap(g.config.Version)
}

// noteWritten is called before the log's end moves to a point.
func (g *Group) noteWritten(end raftlog.Point) {
	g.asidesAtChange = g.Asides()
	if end.Before(g.memento.stored) {
		g.kept.retreated = true
		g.kept.save()
	}
	if end.Term != g.memento.written {
		g.memento.written = end.Term
		g.saveMemento()
	}
}

func (g *Group) noteMap(version uint64) {
	g.memento.mapVersion = max(g.memento.mapVersion, version)
	g.saveMemento()
}

// promised returns the term of the latest recovery that this machine is known to have promised.
func (g *Group) promised() uint64 { return max(g.log.Promised(), g.memento.promised) }

// promiseTerm binds this machine to take part in no recovery with an earlier term.
func (g *Group) promiseTerm(term uint64, proposer topology.NodeID, lives []uint64) {
	g.noteProposer(recovery.VoterOn(lives, proposer))
	g.memento.promised = term
	// If the right disk came back, its log could show a vacant slot that this recovery has filled.
	if g.disk == recovery.Behind && g.memento.stored != (raftlog.Point{}) {
		g.memento.stored = raftlog.Point{Term: term}
	}
	lives, changed := recovery.WithRivals(g.promisedWith(), lives)
	if changed {
		g.memento.rivalAt = term
	}
	copy(g.memento.promisedWith[:], lives[max(0, len(lives)-len(g.memento.promisedWith)):])
	g.saveMemento()
	g.log.Promise(term, g.rivalAt(), lives, g.writes.start(g.Clock.Elapsed()))
}

// noteProposer comes before a promise to the machine with this life. The list starts afresh if the log
// has passed all that it speaks of, or if it is full. To forget it can only make a recovery wait.
func (g *Group) noteProposer(life uint64) {
	m, listed := &g.memento, g.promisedTo()
	if g.promised() <= g.applied.Term || len(listed) == len(m.promisedTo) && !slices.Contains(listed, life) {
		clear(m.promisedTo[:])
		m.unlistedThrough, listed = g.promised(), nil
	}
	if !slices.Contains(listed, life) {
		m.promisedTo[len(listed)] = life
	}
}

// promisedTo is PromisedTo in the member's answer.
func (g *Group) promisedTo() []uint64 {
	return slices.DeleteFunc(slices.Clone(g.memento.promisedTo[:]), func(proposer uint64) bool { return proposer == 0 })
}

func (g *Group) rivalAt() uint64 { return max(g.log.RivalAt(), g.memento.rivalAt) }

// promisedWith is PromisedWith in the member's answer.
func (g *Group) promisedWith() []uint64 {
	remembered := slices.DeleteFunc(slices.Clone(g.memento.promisedWith[:]), func(life uint64) bool { return life == 0 })
	return recovery.WithLives(g.log.PromisedWith(), remembered)
}

// forfeitProof is for a machine that has been replaced, and is about to be named again in a swap, a promise or the register.
// That erases the sign of its successor, and may be all that happens. So it counts as behind until it has caught up.
func (g *Group) forfeitProof() {
	if g.disk == recovery.Proven {
		g.disk, g.memento.stored = recovery.Behind, forfeited
		g.saveMemento()
	}
}

// forfeited is a point that no log reaches.
var forfeited = raftlog.Point{Term: math.MaxUint64}

// forgetMemento is for a machine that gives the log up. A later copy here starts with no proof.
func (g *Group) forgetMemento() {
	g.memento = memento{}
	g.saveMemento()
}
