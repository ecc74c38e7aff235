package consensus

import (
	"log/slog"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Replayer gives a machine the entries of a log just as a member would, with no Raft, peers or disk.
type Replayer struct{ group *Group }

// NewReplayer takes a machine in the empty state, and a node's newest version.
func NewReplayer(machine Machine, newest version.Number) Replayer {
	machine.UseVersion(version.First)
	return newReplayer(machine, newest)
}

func newReplayer(machine Machine, newest version.Number) Replayer {
	host := &Host{Peers: peers.None(), Counters: status.Counters{}}
	host.Peers.SetNewest(newest)
	return Replayer{&Group{
		membership: membership{Host: host, config: Config{Machine: machine}, logger: slog.New(slog.DiscardHandler)},
		version:    version.First, member: &member{leader: topology.Nobody},
	}}
}

// Apply takes the next entry.
func (p Replayer) Apply(entry *raftpb.Entry) {
	g := p.group
	if !changesVoters(entry) {
		g.apply(entry)
		return
	}
	g.moveTo(pointOf(entry))
	if entry.GetType() == raftpb.EntryNormal && !changesInSync(entry) {
		_, doubt, history := decodeRecovery(wire.NewReader(entry.Data[1:]))
		g.reportRecovery(doubt, history)
	}
}
