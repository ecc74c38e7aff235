package node

import (
	"maps"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// A write that has taken this long means that its disk is stuck.
const (
	logStuckAfter   = 250 * time.Millisecond
	stateStuckAfter = 5 * time.Second
)

// hungAfter is how much longer than that it takes for the disk to count as hung.
const hungAfter = 3 * time.Second

// watchedStore times a store's writes. Raft's heartbeats do not wait for the
// disk, so without this a leader with a stuck one would lead for ever.
type watchedStore struct {
	disk.Store
	clock      *hlc.Clock
	name       string
	stuckAfter time.Duration
	started    []time.Duration // when each unfinished write began
	typical    time.Duration
	latest     time.Duration // how long the latest to finish took
	finishedAt time.Duration
	// onStart, unless nil, may add to each write.
	onStart func(*disk.Batch)
	// onFinish is called as each write ends, before its own callback.
	onFinish func()
}

func watch(store disk.Store, clock *hlc.Clock, name string, stuckAfter time.Duration, onFinish func()) *watchedStore {
	return &watchedStore{Store: store, clock: clock, name: name, stuckAfter: stuckAfter, onFinish: onFinish}
}

func (s *watchedStore) Write(batch *disk.Batch, done func()) {
	if s.onStart != nil {
		s.onStart(batch)
	}
	s.started = append(s.started, s.clock.Elapsed())
	s.Store.Write(batch, func() {
		const smoothing = 16
		s.latest = s.clock.Since(s.started[0])
		s.typical += (min(s.latest, s.stuckAfter) - s.typical) / smoothing
		s.started, s.finishedAt = s.started[1:], s.clock.Elapsed()
		if s.onFinish(); done != nil {
			done()
		}
	})
}

func (s *watchedStore) slow() bool {
	if len(s.started) > 0 && s.clock.Since(s.started[0]) > s.stuckAfter {
		return true
	}
	return s.typical > s.stuckAfter/2 && s.clock.Since(s.finishedAt) < s.stuckAfter
}

// delay returns how long a write may be expected to take. One slow write is forgotten in a few times its own
// length, so that a stall which is long past does not slow the next election of a quiet cluster.
func (s *watchedStore) delay() (delay time.Duration) {
	const remembered = 4
	if s.clock.Since(s.finishedAt) < remembered*s.latest {
		delay = s.latest
	}
	if len(s.started) > 0 {
		delay = max(delay, s.clock.Since(s.started[0]))
	}
	return delay
}

func (s *watchedStore) hung() bool {
	return len(s.started) > 0 && s.clock.Since(s.started[0]) > s.stuckAfter+hungAfter
}

// noteDisks runs at ticks, and also as writes end. A node that still counted as hung would not acknowledge them.
func (n *Node) noteDisks() {
	n.Peers.SetHung(slices.ContainsFunc(n.disks[:], (*watchedStore).hung))
	n.Peers.SetDiskDelay(n.disks[0].delay())
}

// complaint gives this node's own reason to avoid leading, if it has one.
func (n *Node) complaint() string {
	for _, store := range n.disks {
		if store.slow() {
			return "writes to its " + store.name + " are slow or stuck"
		}
	}
	switch {
	case n.Retiring:
		return "it is stopping"
	case n.diskFull:
		return "its disk is full"
	}
	return ""
}

// SetDiskFull makes the node refuse new writes with OVERLOADED, or accept them again.
func (n *Node) SetDiskFull(full bool) { n.setRoom(&n.diskFull, full) }

// SetDiskExhausted makes the node sit out of the groups that can do without it, and the rest take no more writes, or ends that.
func (n *Node) SetDiskExhausted(exhausted bool) { n.setRoom(&n.diskExhausted, exhausted) }

// SetDiskSpent makes the node fetch nothing that it has missed, but for a snapshot that frees room, or ends that.
func (n *Node) SetDiskSpent(spent bool) { n.setRoom(&n.diskSpent, spent) }

// SetDiskBare makes the node keep its last room even from a strong log that its region needs in order to recover, or ends that.
func (n *Node) SetDiskBare(bare bool) { n.setRoom(&n.diskBare, bare) }

// SetDiskCramped says whether the disk may have too little room for a compaction. If it is exhausted too, it then takes no other region's writes at all.
func (n *Node) SetDiskCramped(cramped bool) { n.DiskCramped = cramped }

func (n *Node) setRoom(shortage *bool, holds bool) {
	switch *shortage = holds; {
	case n.diskBare:
		n.Peers.SetRoom(peers.Bare)
	case n.diskSpent:
		n.Peers.SetRoom(peers.Spent)
	case n.diskExhausted:
		n.Peers.SetRoom(peers.Exhausted)
	case n.diskFull:
		n.Peers.SetRoom(peers.Full)
	default:
		n.Peers.SetRoom(peers.Ample)
	}
}

// Strike lets blocked groups go on without a silent machine, accepting the
// loss of writes that only it still holds. It lasts until that machine is heard from.
func (n *Node) Strike(dead topology.NodeID) { n.Struck[dead] = true }

// GiveUpDamaged is a strike of what this node has set aside, in each group that waits for it. It reports whether any did.
func (n *Node) GiveUpDamaged() (waited bool) {
	for _, held := range n.held {
		for _, log := range held.Logs() {
			if report := log.Status(n.Cluster); report.Damaged && len(report.WaitingFor) > 0 {
				log.GiveUpDamaged()
				waited = true
			}
		}
	}
	return waited
}

// StrikePoweredOff is Strike with the operator's word that the machine is not running. A group needs
// that to go on without machines that, if they were only cut off, could go on without it too.
func (n *Node) StrikePoweredOff(dead topology.NodeID) {
	n.Strike(dead)
	n.PoweredOff[dead] = true
}

// StrikePredecessor takes that word for the hosts that had a name before the one that now runs with it.
// It holds only while the name is on that successor, of which it says nothing. It also lapses, in case
// the name leaves the successor and comes back.
func (n *Node) StrikePredecessor(successor recovery.Hosting) {
	maps.DeleteFunc(n.PredecessorOffUntil, func(earlier recovery.Hosting, _ time.Duration) bool {
		return earlier.Machine == successor.Machine
	})
	n.PredecessorOffUntil[successor] = n.Clock.Elapsed() + 2*time.Minute
	n.Peers.Work()
}

// TrustDisks takes an operator's word that this machine's disk was not restored from an earlier time.
// A regional log in which a majority has that word then serves again, with no need of the other regions.
// It counts in the strong logs only with inStrongLogs, since a false word there gives wrong answers in every region.
//
// The word does nothing for a disk that is empty or is known to have gone back. If it is false, the
// operator's clock keeps new writes from taking the timestamps of those that were lost.
func (n *Node) TrustDisks(operatorClock hlc.Timestamp, inStrongLogs bool) {
	// It lapses, so that it does not also excuse the absence of a machine that fails much later.
	const lasts = 2 * time.Minute
	n.TrustedUntil[peers.RegionalLog] = n.Clock.Elapsed() + lasts
	if inStrongLogs {
		n.TrustedUntil[peers.StrongLog] = n.Clock.Elapsed() + lasts
	}
	n.Clock.Observe(operatorClock)
	n.Peers.Work()
}

// Retire makes the node hand over what it leads and finish what others have
// forwarded to it, and reports whether it is done.
func (n *Node) Retire() bool {
	const noticePeriod = 300 * time.Millisecond // by when the whole region has heard
	if !n.Retiring {
		n.Retiring, n.retiringSince = true, n.Clock.Elapsed()
	}
	return n.Clock.Since(n.retiringSince) > noticePeriod && n.forwarder.serving == 0 && !slices.ContainsFunc(n.held, func(held *replica.Replica) bool {
		regional, strong := held.Leaders()
		return regional == n.self || strong == n.self
	})
}

// Status describes the node.
func (n *Node) Status() status.Node {
	report := status.Node{
		Name: n.Cluster.Name(n.self), Region: n.Cluster.Regions[n.region],
		ActiveVersion: n.Peers.Version(), MapVersion: n.Cluster.Version, Ready: true, Unwell: n.Peers.Complaint(),
		EstrangedFrom:      n.Cluster.Name(n.directory.Estranged()),
		BehindMilliseconds: map[string]int64{}, ClockErrorMilliseconds: n.Peers.ClockError().Milliseconds(),
		InProgress: n.inProgress, SyncMicroseconds: map[string]int64{}, Counters: maps.Clone(n.Counters),
	}
	holder, abandoned := n.directory.Unbacked()
	report.UnbackedFrom = n.Cluster.Name(holder)
	for _, id := range abandoned {
		report.Abandoned = append(report.Abandoned, n.Cluster.Name(id))
	}
	for _, store := range n.disks {
		report.SyncMicroseconds[store.name] = store.typical.Microseconds()
	}
	n.describeLinks(&report)
	for _, other := range n.region.Others() {
		report.BehindMilliseconds[n.Cluster.Regions[other]] = n.behind(other).Milliseconds()
	}
	for _, kept := range n.leftovers {
		report.Leftovers = append(report.Leftovers, int(kept.shard))
	}
	for _, held := range n.held {
		replica, ready := held.Status()
		report.Replicas, report.Ready = append(report.Replicas, replica), report.Ready && ready
	}
	return report
}

func (n *Node) describeLinks(report *status.Node) {
	report.Linked = map[string]bool{}
	for _, id := range n.Peers.Neighbours() {
		name := n.Cluster.Name(id)
		switch {
		case !n.hears(id):
			report.Silent = append(report.Silent, name)
		case n.Peers.Detours(id) && n.Peers.Near(id):
			report.Relayed = append(report.Relayed, name)
		case n.Peers.Detours(id):
			report.RelayedAbroad = append(report.RelayedAbroad, name)
		}
		if !n.Peers.Near(id) {
			region := n.Cluster.Regions[n.Cluster.Nodes[id].Region]
			report.Linked[region] = report.Linked[region] || n.Peers.LinkedDirectly(id)
		}
	}
}

// Locate says where a shard lives and who leads it.
func (n *Node) Locate(shard topology.ShardID) status.Location {
	location := status.Location{Shard: int(shard)}
	for _, roster := range n.Cluster.Shards[shard].Rosters {
		for _, id := range roster {
			location.Replicas = append(location.Replicas, n.Cluster.Name(id))
		}
	}
	location.RegionalLeader = n.Cluster.Name(n.regionalLeader(shard))
	if held := n.Replica(shard); held != nil {
		_, strong := held.Leaders()
		location.StrongLeader = n.Cluster.Name(strong)
	}
	return location
}
