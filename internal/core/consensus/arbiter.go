package consensus

import (
	"slices"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

// An arbiter either excuses a member of an in-sync set or grants that it goes on alone, whichever is asked first, and never both.
// One arbiter's excusal is enough, and a grant takes all of them, so no member gets both from different ones either.
// A set names each arbiter's process. So the rulings need no disk, and a later process, which has forgotten them, gives none.

// petition asks that members of a set be excused, or, if it claims, that they may go on alone.
type petition struct {
	set     recovery.InSync
	members []uint64
	claims  bool
}

func (p petition) encode(w *wire.Writer) {
	w.Bool(p.claims)
	recovery.EncodeIDs(w, p.members)
	p.set.Encode(w)
}

func decodePetition(r *wire.Reader) petition {
	return petition{claims: r.Bool(), members: recovery.DecodeIDs(r), set: recovery.DecodeInSync(r)}
}

// ruling is all that one process has decided about one set.
type ruling struct {
	since            raftlog.Point
	excused, granted []uint64
}

func (r ruling) encode(w *wire.Writer) {
	r.since.Encode(w)
	recovery.EncodeIDs(w, r.excused)
	recovery.EncodeIDs(w, r.granted)
}

func decodeRuling(r *wire.Reader) ruling {
	return ruling{raftlog.DecodePoint(r), recovery.DecodeIDs(r), recovery.DecodeIDs(r)}
}

// docket is what an arbiter keeps for one shard.
type docket struct {
	latest ruling
	// lastGranted is the latest set in which it has granted anything.
	lastGranted raftlog.Point
}

// rule decides a petition. Of earlier sets it grants nothing, and so may excuse whoever it cannot already have granted.
func (d *docket) rule(p petition) ruling {
	if d.latest.since.Before(p.set.Since) {
		d.latest = ruling{since: p.set.Since}
	}
	if p.set.Since != d.latest.since {
		if p.claims || !d.lastGranted.Before(p.set.Since) {
			return ruling{since: p.set.Since}
		}
		return ruling{since: p.set.Since, excused: p.members}
	}
	for _, member := range p.members {
		switch decided := slices.Contains(d.latest.excused, member) || slices.Contains(d.latest.granted, member); {
		case decided || !slices.Contains(p.set.Members, member):
		case p.claims:
			d.latest.granted = append(d.latest.granted, member)
			d.lastGranted = p.set.Since
		default:
			d.latest.excused = append(d.latest.excused, member)
		}
	}
	return d.latest
}

// arbiter is a lane's part as the arbiter of its shards' sets.
type arbiter struct{ dockets map[topology.ShardID]*docket }

// hear rules on a petition, if its set names this process.
func (a *arbiter) hear(h *Host, log peers.Address, from topology.NodeID, p petition) {
	if !slices.Contains(p.set.Arbiters, recovery.Arbiter{Machine: h.Peers.Self(), Boot: h.Peers.Boot()}) {
		return
	}
	if a.dockets == nil {
		a.dockets = map[topology.ShardID]*docket{}
	}
	if a.dockets[log.Shard] == nil {
		a.dockets[log.Shard] = new(docket)
	}
	announceRuling(h, log, from, p.set, a.dockets[log.Shard].rule(p))
}

// announceRuling also tells the members that did not ask, so that the leader learns when its set has lost one.
func announceRuling(h *Host, log peers.Address, asker topology.NodeID, set recovery.InSync, r ruling) {
	h.sendAt(log, asker, rulingMessage, r.encode)
	for _, member := range set.Members {
		if machine := machineOf(member); machine != asker && machine != h.Peers.Self() {
			h.sendAt(log, machine, rulingMessage, r.encode)
		}
	}
}
