package consensus

import (
	"iter"
	"slices"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

// An arbiter either excuses a member of an in-sync set or grants that it goes on alone, whichever is asked first, and never both.
// One arbiter's excusal is enough, and a grant takes all of them, so no member gets both from different ones either.
// A set names each arbiter's process. So an excusal needs no disk, and a later process, which has forgotten it, grants nothing.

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
	// lastGranted is the latest set in which it has granted anything. Recorded is the latest that this process has written, and recording that it has begun to.
	lastGranted, recorded, recording raftlog.Point
}

// rule decides a petition to this process.
func (d *docket) rule(p petition) ruling {
	if d.latest.since.Before(p.set.Since) {
		d.latest = ruling{since: p.set.Since}
	}
	if p.set.Since != d.latest.since {
		return d.ruleOnClosed(p)
	}
	for _, member := range p.members {
		switch decided := slices.Contains(d.latest.excused, member) || slices.Contains(d.latest.granted, member); {
		case decided || !slices.Contains(p.set.Members, member):
		case p.claims:
			d.latest.granted = append(d.latest.granted, member)
		default:
			d.latest.excused = append(d.latest.excused, member)
		}
	}
	if len(d.latest.granted) > 0 && d.lastGranted.Before(d.latest.since) {
		d.lastGranted = d.latest.since
	}
	return d.latest
}

// ruleOnClosed is for an earlier set, or an earlier process's. Nothing more is granted in those,
// so it excuses any member unless something may have been granted already.
func (d *docket) ruleOnClosed(p petition) ruling {
	if p.claims || !d.lastGranted.Before(p.set.Since) {
		return ruling{since: p.set.Since}
	}
	return ruling{since: p.set.Since, excused: p.members}
}

// Arbiter is a lane's part as the arbiter of its shards' sets.
type Arbiter struct {
	dockets map[topology.ShardID]*docket
	record  arbiterRecord
}

// Tick keeps the arbiter's record, for the lane's shards.
func (a *Arbiter) Tick(h *Host, shards iter.Seq[topology.ShardID]) { a.record.open(h, shards) }

func (a *Arbiter) docketOf(h *Host, shard topology.ShardID) *docket {
	if a.dockets == nil {
		a.dockets = map[topology.ShardID]*docket{}
	}
	if a.dockets[shard] == nil {
		a.dockets[shard] = &docket{lastGranted: readGranted(h, shard)}
	}
	return a.dockets[shard]
}

// hear rules on a petition, if its set names this process or one that it may speak for.
func (a *Arbiter) hear(h *Host, log peers.Address, from topology.NodeID, p petition) {
	index := slices.IndexFunc(p.set.Arbiters, func(named recovery.Arbiter) bool { return named.Machine == h.Peers.Self() })
	if index < 0 {
		return
	}
	d := a.docketOf(h, log.Shard)
	if boot := p.set.Arbiters[index].Boot; boot != h.Peers.Boot() {
		if a.record.speaksFor(h, log.Shard, boot) {
			announceRuling(h, log, from, p.set, d.ruleOnClosed(p))
		}
		return
	}
	given := d.rule(p)
	if since := d.lastGranted; len(given.granted) > 0 && d.recording != since {
		d.recording = since
		writeGranted(h, log.Shard, since, func() { d.recorded = since })
	}
	if d.recorded.Before(given.since) {
		given.granted = nil // the member asks again
	}
	announceRuling(h, log, from, p.set, given)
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
