package directory

import (
	"errors"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/placement"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

const (
	reportEvery = 250 * time.Millisecond
	// A report counts for this long.
	reportLife    = 2 * time.Second
	offerPatience = 2 * time.Second
	// mostRecoveries bounds those that a map lists. A node that has missed more holds the map back for a moment.
	mostRecoveries = 16
)

// ErrElsewhere and ErrContended are the reasons for which a change may be tried again.
var (
	ErrElsewhere = errors.New("this node does not hold the first shard; ask one that does")
	ErrContended = errors.New("the map changed meanwhile, or the first shard has no majority; try again")
)

// report is what a node has to say of one version of the map. Most have nothing, and send none.
type report struct {
	version uint64
	placed  []topology.ShardID
	// misjudged lists the nodes of its region that the map wrongly calls dead, or alive.
	misjudged []topology.NodeID
	// rival, unless zero, is a version of another history, which the map must be numbered past.
	rival uint64
	// running means that each of the node's logs has a leader. It is said only while a removal is due, and so from version 6.
	running bool
	heardAt time.Duration
}

type planner struct {
	reports  map[topology.NodeID]report
	offering bool
	// settled is a version that placement has found nothing to do with.
	settled uint64
}

func (d *Directory) report() {
	self := d.Peers.Self()
	own := report{version: d.layout.Version}
	if d.rival.version > d.layout.Version {
		own.rival = d.rival.version
	} else if len(d.Peers.Ahead()) == 0 {
		own.rival = d.node.PlacedBy()
	}
	own.placed = d.node.Placed()
	own.running = len(dueForRemoval(d.layout, d.layout.Nodes[self].Region)) > 0 && d.node.Running()
	for _, id := range d.layout.NodesIn(d.layout.Nodes[self].Region) {
		silent := min(d.Peers.WaitedFor(id), d.Clock.Since(d.Peers.MetAt(id))) > d.patienceWith(id)
		if dead := d.layout.Nodes[id].Dead; dead && d.Peers.Alive(id) || !dead && silent {
			own.misjudged = append(own.misjudged, id)
		}
	}
	if len(own.placed) == 0 && len(own.misjudged) == 0 && own.rival == 0 && !own.running || d.layout.Nodes[self].State == topology.Removed {
		return
	}
	var w wire.Writer
	w.Uint(own.version)
	topology.EncodeIDs(&w, own.placed)
	topology.EncodeIDs(&w, own.misjudged)
	w.Uint(own.rival)
	if own.running {
		w.Bool(true)
	}
	for _, holder := range d.layout.Holders(Shard) {
		if holder == self {
			d.hear(self, own)
		} else {
			d.send(holder, reportMessage, w.Bytes)
		}
	}
}

// patienceWith returns the silence after which a node is dead. One that is being drained is to go anyway, and only a dead node's
// replicas move without waiting for the moves under way. Those may be waiting for it, since no vote moves beside its vacant slot.
func (d *Directory) patienceWith(id topology.NodeID) time.Duration {
	const whileDraining = 15 * time.Second
	if d.layout.Nodes[id].State.Drains() && len(d.layout.Held(id)) > 0 {
		return min(d.deadAfter(), whileDraining)
	}
	return d.deadAfter()
}

func decodeReport(r *wire.Reader) report {
	return report{
		version: r.Uint(), placed: topology.DecodeIDs[topology.ShardID](r), misjudged: topology.DecodeIDs[topology.NodeID](r),
		rival: r.Uint(), running: r.More() && r.Bool(),
	}
}

func (d *Directory) hear(from topology.NodeID, theirs report) {
	theirs.heardAt = d.Clock.Elapsed()
	d.planner.reports[from] = theirs
}

// Change has the map changed, and calls done with the reason if it was not, or may not have been.
func (d *Directory) Change(change placement.Change, done func(error)) {
	register, next := d.node.Register(), d.layout.Clone()
	if register == nil {
		done(ErrElsewhere)
		return
	}
	next.Version, next.Renumbered = next.Version+1, false
	if term, _ := register.Doubted(); term != 0 && !slices.Contains(next.Recoveries, term) {
		// A term ranks this map above those of most lost histories, which saves holding them back. Nothing relies on that.
		next.Version = max(d.numberPast(next.Version), term)
		next.Recoveries = slices.Insert(next.Recoveries[:min(len(next.Recoveries), mostRecoveries-1)], 0, term)
	}
	if err := change(next); err != nil {
		done(err)
		return
	}
	register.OfferMap(d.layout.Version, next.Version, next.Encode(), d.Clock.Elapsed()+offerPatience, func(agreed bool) {
		if agreed {
			done(nil)
		} else {
			done(ErrContended)
		}
	})
}

// numberPast skips at random, so that this history and one that it cannot see do not give one number to two maps.
func (d *Directory) numberPast(version uint64) uint64 { return version + 1 + d.Random.Uint64N(1<<32) }

// renumber has the present map agreed again after a recovery that may have lost later ones, and when a rival is heard of.
// In the first case a node that is heard with a later map is believed: its disk has not gone back, and that map's moves may have been made.
// A new cluster cannot be told from one whose log had only empty disks, and its founding map is left as it is.
func (d *Directory) renumber(register Register) (needed bool) {
	var rival uint64
	for _, heard := range d.planner.reports {
		if heard.version == d.layout.Version {
			rival = max(rival, heard.rival)
		}
	}
	term, wasEmpty := register.Doubted()
	unlisted := !slices.Contains(d.layout.Recoveries, term) && (!wasEmpty || d.layout.Version > 0)
	if rival == 0 && (!unlisted || len(d.Peers.Ahead()) > 0) {
		return false
	}
	d.planner.offering = true
	d.Change(func(next *topology.Map) error {
		if next.Renumbered = d.layout.AsFounded(); rival > 0 {
			// A log that the rival has placed would move no vote for a map with an older placement.
			next.Version = d.numberPast(max(next.Version, rival))
			for index := range next.Shards {
				next.Shards[index].Since = next.Version
			}
		}
		return nil
	}, func(error) { d.planner.offering = false })
	return true
}

var errNothingToDo = errors.New("the map needs no change")

func (d *Directory) plan(register Register) {
	p := &d.planner
	for id, kept := range p.reports {
		if d.Clock.Since(kept.heardAt) > reportLife {
			delete(p.reports, id)
		}
	}
	if p.offering || d.changing.Load() || d.renumber(register) || len(p.reports) == 0 && (p.settled == d.layout.Version || d.layout.AsFounded()) {
		return
	}
	p.offering = true
	d.Change(func(next *topology.Map) error {
		removed := d.finishRemovals(next)
		judged, finished := d.judgeNodes(next), d.finishMoves(next)
		if placement.ImproveBy(next, d.DownloadsAtOnce) || removed || judged || finished {
			return nil
		}
		p.settled = d.layout.Version
		return errNothingToDo
	}, func(error) { p.offering = false })
}

// judgeNodes calls a node dead when most of its region says so, and alive again when most of the living do.
func (d *Directory) judgeNodes(next *topology.Map) (changed bool) {
	witnesses := map[topology.NodeID]int{}
	for _, heard := range d.planner.reports {
		for _, id := range heard.misjudged {
			if heard.version == d.layout.Version {
				witnesses[id]++
			}
		}
	}
	for region := range hlc.Region(hlc.Regions) {
		members := next.NodesIn(region)
		living := slices.DeleteFunc(slices.Clone(members), func(id topology.NodeID) bool { return next.Nodes[id].Dead })
		// Machines that are being replaced, and are silent here too, have no say. Their successors could never outvote them.
		voters := slices.DeleteFunc(slices.Clone(members), func(id topology.NodeID) bool {
			return next.Nodes[id].State.Drains() && d.Peers.WaitedFor(id) > d.patienceWith(id)
		})
		for _, id := range members {
			// One that has returned is a witness for itself.
			if node := &next.Nodes[id]; !node.Dead && witnesses[id] > len(voters)/2 || node.Dead && witnesses[id] > (len(living)+1)/2 {
				node.Dead, changed = !node.Dead, true
			}
		}
	}
	return changed
}

// finishMoves lets go of a shard's leavers once those who stay have seen them replaced. It does
// not wait for a node that is itself to go, which may be down, and would be waiting for this move.
func (d *Directory) finishMoves(next *topology.Map) (changed bool) {
	for index := range next.Shards {
		shard, confirmed, awaited := &next.Shards[index], 0, 0
		for _, leaver := range shard.Leaving {
			for _, id := range shard.Rosters[next.Nodes[leaver].Region] {
				if heard := d.planner.reports[id]; heard.version >= shard.Since && heard.version <= d.layout.Version && slices.Contains(heard.placed, topology.ShardID(index)) {
					confirmed++
				} else if next.Nodes[id].Usable() {
					awaited++
				}
			}
		}
		if awaited == 0 && confirmed > len(shard.Leaving) {
			shard.Leaving, shard.Since, changed = nil, next.Version, true
		}
	}
	return changed
}
