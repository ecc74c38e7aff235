package consensus

import (
	"log/slog"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

// membership is a member's place in its group: who it is, who the others are, and how to reach them. It has none of the
// member's log or Raft state, so a part of the member that holds only this cannot touch those.
type membership struct {
	*Host
	config     Config
	self       topology.NodeID
	neighbours []topology.NodeID // the roster's members in this region, this one included
	logger     *slog.Logger
	openedAt   time.Duration
}

func (m *membership) send(to topology.NodeID, kind messageKind, encode func(*wire.Writer)) {
	m.sendAt(m.config.Address, to, kind, encode)
}

// regional reports whether the whole group is in one region.
func (m *membership) regional() bool { return len(m.neighbours) == len(m.config.Roster) }

// Leaving reports whether this member is about to be replaced.
func (m *membership) Leaving() bool { return !m.config.seated(m.self) }

// quietBesides returns how long it is since this machine can have answered a member that has none of these lives.
func (m *membership) quietBesides(lives []uint64) time.Duration {
	return m.Peers.Silence(slices.DeleteFunc(slices.Clone(m.config.Roster), func(machine topology.NodeID) bool {
		return recovery.VoterOn(lives, machine) != 0
	})...)
}
