package consensus

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/quayside/tidemark/internal/raftlog"
	"github.com/quayside/tidemark/internal/topology"
)

// A memento is what a machine's latest ID to speak has promised. It is kept in memory
// that outlasts the process but not the power, where no restore of a disk reaches it.
//
// After a restart it tells for certain whether the log has gone back. If not, the
// restart was no more than a pause, and the ID may speak again. That is a last resort,
// for a group that an absent machine would otherwise block.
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

// tickRevival takes up the ID from before the restart, if the group needs its vote.
func (g *Group) tickRevival() {
	m, old := g.member, g.memento
	const patience = 8 // heartbeats, in which the rest of the roster may yet answer
	if m.raft != nil || old.id == 0 || g.Clock.Since(g.openedAt) < patience*g.config.Heartbeat {
		return
	}
	answers, absent := g.poll()
	blocked := len(absent) > 0 && len(answers) > g.config.Seats/2 && !electable(answers)
	if !blocked || g.download != nil || g.suspect || !g.keptPromises() || !g.stillWanted(old) {
		return
	}
	g.logger.Info("the log is as the last process left it, so its vote counts again")
	g.Counters["revivals"]++
	g.becomeMember(old.id)
	// The last process's count of appends is lost, and no fence made from it may match.
	g.member.rejoin.since, g.member.appends = old.since, g.Random.Uint64()>>1
	// In a new term the ID has not voted, and whatever the last process sent is void.
	g.startRaft(old.term+1, max(old.commit, g.applied.Index))
}

// stillWanted reports whether a running member counts an ID as a voter, and nobody may know better.
// Machines that the group has gone on without would otherwise revive one another, as its rival.
func (g *Group) stillWanted(old memento) (wanted bool) {
	for machine, a := range g.member.rejoin.answers {
		running := g.Peers.Alive(machine) && a.lists(a.id)
		if running && a.leads || a.version > g.config.Version || a.omits(old.id, old.since) {
			return false
		}
		wanted = wanted || running && a.lists(old.id)
	}
	outsider := func(machine topology.NodeID) bool { return !slices.Contains(g.config.Roster, machine) }
	return wanted && len(g.Peers.Ahead()) == 0 && !slices.ContainsFunc(g.silentWitnesses(), outsider)
}
