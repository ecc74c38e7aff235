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

// proof keeps a member's memento, and with it the verdict on whether the disk still holds all that it has acknowledged.
// It outlasts the member's Raft IDs. Of the log it changes only the record of a promise.
type proof struct {
	*membership
	log     *raftlog.Log
	writes  *writeQueue
	applied *raftlog.Point

	disk    recovery.Disk
	memento memento
	kept    keptMemento
}

// mementoSlot returns this group's part of Host.Mementos. The checksum covers the body.
func (p *proof) mementoSlot() (checksum, layout, body []byte) {
	slot := p.Mementos[p.mementoOffset():]
	return slot[:4], slot[4:8], slot[8:mementoBytes]
}

func (p *proof) mementoOffset() int {
	return logsBytes(int(p.config.Address.Shard)) + int(p.config.Address.Channel)*mementoBytes
}

// load finds none in memory after a loss of power, or if the last process was killed in the middle of saving it.
func (p *proof) load() {
	checksum, layout, body := p.mementoSlot()
	kept, valid := p.kept.open()
	switch {
	case binary.LittleEndian.Uint32(layout) != mementoLayout:
	case binary.LittleEndian.Uint32(checksum) == crc32.ChecksumIEEE(body):
		p.memento.decode(body)
	case valid:
		p.memento = kept
	}
}

// examineDisk holds the disk against the memento.
func (p *proof) examineDisk() recovery.Disk {
	if p.log.Promised() > p.memento.promised {
		p.memento.unlistedThrough = p.log.Promised()
	}
	last := p.log.Last()
	switch {
	case last == raftlog.Genesis || last.Before(p.memento.stored) || p.config.Version < p.memento.mapVersion:
		return recovery.Behind
	case p.memento.stored == raftlog.Point{}:
		return recovery.Unproven
	case last.Term > max(p.memento.stored.Term, p.memento.written):
		return recovery.Behind // it is of another history, with higher terms
	}
	return recovery.Proven
}

func (p *proof) save() {
	checksum, layout, body := p.mementoSlot()
	binary.LittleEndian.PutUint32(layout, mementoLayout)
	p.memento.encode(body)
	binary.LittleEndian.PutUint32(checksum, crc32.ChecksumIEEE(body))
	if offset := p.mementoOffset(); p.SaveMemento != nil {
		p.SaveMemento(offset, p.Mementos[offset:offset+mementoBytes])
	}
	p.kept.save()
}

// noteStored records, for a member that votes, how far its log is durable.
func (p *proof) noteStored(durable raftlog.Point) {
	p.memento.stored = durable
	p.kept.retreated = p.log.Last().Before(durable)
	p.memento.promised = p.promised()
	p.noteMap(p.config.Version)
}

// noteWritten is called before the log's end moves to a point.
func (p *proof) noteWritten(end raftlog.Point) {
	if end.Before(p.memento.stored) {
		p.kept.retreated = true
		p.kept.save()
	}
	if end.Term != p.memento.written {
		p.memento.written = end.Term
		p.save()
	}
}

func (p *proof) noteMap(version uint64) {
	p.memento.mapVersion = max(p.memento.mapVersion, version)
	p.save()
}

// promised returns the term of the latest recovery that this machine is known to have promised.
func (p *proof) promised() uint64 { return max(p.log.Promised(), p.memento.promised) }

// promiseTerm binds this machine to take part in no recovery with an earlier term.
func (p *proof) promiseTerm(term uint64, proposer topology.NodeID, lives []uint64) {
	p.noteProposer(recovery.VoterOn(lives, proposer))
	p.memento.promised = term
	// If the right disk came back, its log could show a vacant slot that this recovery has filled.
	if p.disk == recovery.Behind && p.memento.stored != (raftlog.Point{}) {
		p.memento.stored = raftlog.Point{Term: term}
	}
	lives, changed := recovery.WithRivals(p.promisedWith(), lives)
	if changed {
		p.memento.rivalAt = term
	}
	copy(p.memento.promisedWith[:], lives[max(0, len(lives)-len(p.memento.promisedWith)):])
	p.save()
	p.log.Promise(term, p.rivalAt(), lives, p.writes.start(p.Clock.Elapsed()))
}

// noteProposer comes before a promise to the machine with this life. The list starts afresh if the log
// has passed all that it speaks of, or if it is full. To forget it can only make a recovery wait.
func (p *proof) noteProposer(life uint64) {
	m, listed := &p.memento, p.promisedTo()
	if p.promised() <= p.applied.Term || len(listed) == len(m.promisedTo) && !slices.Contains(listed, life) {
		clear(m.promisedTo[:])
		m.unlistedThrough, listed = p.promised(), nil
	}
	if !slices.Contains(listed, life) {
		m.promisedTo[len(listed)] = life
	}
}

// promisedTo is PromisedTo in the member's answer.
func (p *proof) promisedTo() []uint64 {
	return slices.DeleteFunc(slices.Clone(p.memento.promisedTo[:]), func(proposer uint64) bool { return proposer == 0 })
}

func (p *proof) rivalAt() uint64 { return max(p.log.RivalAt(), p.memento.rivalAt) }

// promisedWith is PromisedWith in the member's answer.
func (p *proof) promisedWith() []uint64 {
	remembered := slices.DeleteFunc(slices.Clone(p.memento.promisedWith[:]), func(life uint64) bool { return life == 0 })
	return recovery.WithLives(p.log.PromisedWith(), remembered)
}

// forfeit is for a machine that has been replaced, and is about to be named again in a swap, a promise or the register.
// That erases the sign of its successor, and may be all that happens. So it counts as behind until it has caught up.
func (p *proof) forfeit() {
	if p.disk == recovery.Proven {
		p.disk, p.memento.stored = recovery.Behind, forfeited
		p.save()
	}
}

// forfeited is a point that no log reaches.
var forfeited = raftlog.Point{Term: math.MaxUint64}

// forget is for a machine that gives the log up. A later copy here starts with no proof.
func (p *proof) forget() {
	p.memento = memento{}
	p.save()
}
