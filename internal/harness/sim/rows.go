package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

const checkpointsCompared, tablesAudited = "simulator: checkpoints compared", "simulator: tables audited"

// queueSpaces has the first bytes of the rows of queues: the feed, deletions, spans and streams, and the strong log's journal.
// Those are cut into rows wherever a member happens to take a checkpoint. The headers have their sizes.
var queueSpaces = [...]string{peers.RegionalLog: "fgms", peers.StrongLog: "j"}

// A checkpoint is what one member has stored of its state machine, as of a point in its log.
type checkpoint struct {
	machine *world.Machine
	at      raftlog.Point
	rows    map[string]string
}

// compareRows requires that the members of a log store the same rows at the same point of it (invariant 9).
// The world compares their headers at every point, but a row that differs may be one that no read of the run shows.
func (r *run) compareRows() {
	for shard := range topology.ShardID(len(r.Map.Shards)) {
		for region := range hlc.Region(hlc.Regions) {
			r.compareRowsOf(shard, peers.RegionalLog, r.machines(r.Map.HoldersIn(shard, region)))
		}
		r.compareRowsOf(shard, peers.StrongLog, r.machines(r.Map.Holders(shard)))
	}
}

func (r *run) compareRowsOf(shard topology.ShardID, log peers.Channel, members []*world.Machine) {
	// Members fold a span's keys into their tables at different times, so those are alike only once the fold has ended.
	folded := func() bool { return log == peers.StrongLog || !holdSpans(members, shard) }
	if !r.Until(5*time.Second, folded) {
		r.Counters["simulator: logs not compared, for a span"]++
		return
	}
	r.Until(time.Second, func() bool { return haveAppliedAlike(members, shard, log) })
	firstAt := map[raftlog.Point]checkpoint{}
	for _, ours := range r.takeCheckpoints(members, shard, log) {
		first, seen := firstAt[ours.at]
		if !seen {
			firstAt[ours.at] = ours
			continue
		}
		r.Counters[checkpointsCompared]++
		if extra, lacking := without(ours.rows, first.rows), without(first.rows, ours.rows); len(extra)+len(lacking) > 0 {
			r.Failf("replicas store different rows", "log %d of shard %d, at %+v:\n  only %v has %.600q\n  only %v has %.600q",
				log, shard, ours.at, ours.machine, extra, first.machine, lacking)
		}
	}
}

func holdSpans(members []*world.Machine, shard topology.ShardID) (hold bool) {
	for _, machine := range members {
		machine.Visit(func(n *node.Node) {
			held := n.Replica(shard)
			hold = hold || held != nil && held.Regional().HoldsSpans()
		})
	}
	return hold
}

func haveAppliedAlike(members []*world.Machine, shard topology.ShardID, log peers.Channel) bool {
	var points []raftlog.Point
	for _, machine := range members {
		machine.Visit(func(n *node.Node) {
			if held := n.Replica(shard); held != nil {
				points = append(points, held.Logs()[log].Applied())
			}
		})
	}
	return len(slices.Compact(points)) <= 1
}

// takeCheckpoints has all the members begin one at the same moment, and returns those that end soon.
func (r *run) takeCheckpoints(members []*world.Machine, shard topology.ShardID, log peers.Channel) (taken []checkpoint) {
	for _, machine := range members {
		machine.Visit(func(n *node.Node) {
			if held := n.Replica(shard); held != nil {
				held.Logs()[log].Freeze(func(frozen transfer.Frozen) {
					defer frozen.View.Close()
					r.auditTables(machine, frozen)
					taken = append(taken, readCheckpoint(machine, log, frozen))
				})
			}
		})
	}
	r.Until(2*time.Second, func() bool { return len(taken) == len(members) })
	return taken
}

func readCheckpoint(machine *world.Machine, log peers.Channel, frozen transfer.Frozen) checkpoint {
	// The row beside the machine's space has a format's number, and then the point.
	mark, _ := frozen.View.Get(append(slices.Clone(frozen.Prefix[:len(frozen.Prefix)-1]), 'a'))
	taken := checkpoint{machine: machine, at: raftlog.DecodePoint(wire.NewReader(mark[1:])), rows: map[string]string{}}
	frozen.View.Scan(disk.Prefixed(frozen.Prefix), disk.Ascending, func(key, value []byte) bool {
		if name := key[len(frozen.Prefix):]; !strings.Contains(queueSpaces[log], string(name[:1])) {
			taken.rows[string(name)] = string(value)
		}
		return true
	})
	return taken
}

// auditTables requires that each key's totals and index of scores are those that its cells give (invariants 50 and 51).
func (r *run) auditTables(machine *world.Machine, frozen transfer.Frozen) {
	var prefixes []string
	frozen.View.Scan(disk.Prefixed(frozen.Prefix), disk.Ascending, func(key, _ []byte) bool {
		if prefix := key[:replica.Layout.Table(key)]; len(prefix) > 0 && !slices.Contains(prefixes, string(prefix)) {
			prefixes = append(prefixes, string(prefix))
		}
		return true
	})
	for _, prefix := range prefixes {
		if err := (table.Stored{Space: disk.Space{Reader: frozen.View, Prefix: []byte(prefix)}}).Audit(); err != nil {
			r.Failf("a key's rows disagree", "%v, in %q: %.1000v", machine, prefix, err)
		}
		r.Counters[tablesAudited]++
	}
}
