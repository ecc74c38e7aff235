package node

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// orders is what a node has been told by its host and its operators. The methods in this file may be called in any one
// lane, and hold for all. Orders that have been posted never change: amend posts a copy.
type orders struct {
	// These are as in consensus.Host.
	struck, poweredOff  map[topology.NodeID]bool
	predecessorOffUntil map[recovery.Hosting]time.Duration
	disks               consensus.DiskOrders
	trustedUntil        [2]time.Duration
	retiring            bool

	operatorClock hlc.Timestamp
	retiringSince time.Duration

	mostLogBytes int

	diskFull, diskExhausted, diskSpent, diskBare, diskCramped bool
	diskBehind, diskRoomy, readsHung                          bool
}

func newOrders() *orders {
	return &orders{
		struck: map[topology.NodeID]bool{}, poweredOff: map[topology.NodeID]bool{},
		predecessorOffUntil: map[recovery.Hosting]time.Duration{}, disks: consensus.DiskOrders{},
	}
}

func (n *Node) amend(change func(*orders)) {
	n.shared.amending.Lock()
	next := *n.shared.orders.Load()
	next.struck = maps.Clone(next.struck)
	next.poweredOff = maps.Clone(next.poweredOff)
	next.predecessorOffUntil = maps.Clone(next.predecessorOffUntil)
	next.disks = maps.Clone(next.disks)
	change(&next)
	n.shared.orders.Store(&next)
	n.shared.amending.Unlock()
	n.followOrders()
	n.wakeOthers()
}

func (n *Node) followOrders() {
	latest := n.shared.orders.Load()
	if latest == n.orders {
		return
	}
	n.orders = latest
	n.Struck = latest.struck
	n.Peers.SetStruck(latest.struck)
	n.PoweredOff = latest.poweredOff
	n.PredecessorOffUntil = latest.predecessorOffUntil
	n.DiskOrders = latest.disks
	n.TrustedUntil = latest.trustedUntil
	n.Retiring = latest.retiring
	n.DiskCramped = latest.diskCramped
	n.DiskRoomy = latest.diskRoomy
	n.MostLogBytes = latest.mostLogBytes
	n.Clock.Observe(latest.operatorClock)
	n.Peers.SetRoom(latest.room())
}

func (o *orders) room() peers.Room {
	switch {
	case o.diskBare:
		return peers.Bare
	case o.diskSpent:
		return peers.Spent
	case o.diskExhausted:
		return peers.Exhausted
	case o.diskFull:
		return peers.Full
	}
	return peers.Ample
}

// SetDiskFull makes the node refuse new writes with OVERLOADED, or accept them again.
func (n *Node) SetDiskFull(full bool) { n.amend(func(o *orders) { o.diskFull = full }) }

// SetDiskBehind says whether a disk that counts as full has room, and is only far behind with its writes. That changes the refusal's text.
func (n *Node) SetDiskBehind(behind bool) { n.amend(func(o *orders) { o.diskBehind = behind }) }

// SetDiskExhausted makes the node sit out of the groups that can do without it, and the rest take no more writes, or ends that.
func (n *Node) SetDiskExhausted(exhausted bool) {
	n.amend(func(o *orders) { o.diskExhausted = exhausted })
}

// SetDiskSpent makes the node fetch nothing that it has missed, but for a snapshot that frees room, or ends that.
func (n *Node) SetDiskSpent(spent bool) { n.amend(func(o *orders) { o.diskSpent = spent }) }

// SetDiskBare makes the node keep its last room even from a strong log that its region needs in order to recover, or ends that.
func (n *Node) SetDiskBare(bare bool) { n.amend(func(o *orders) { o.diskBare = bare }) }

// SetDiskCramped says whether the disk may have too little room for a compaction. If it is exhausted too, it then takes no other region's writes at all.
func (n *Node) SetDiskCramped(cramped bool) { n.amend(func(o *orders) { o.diskCramped = cramped }) }

// SetDiskRoomy says whether the disk has room for backlogs beyond Limits.BacklogBytes. At first it has not.
func (n *Node) SetDiskRoomy(roomy bool) { n.amend(func(o *orders) { o.diskRoomy = roomy }) }

// SetMostLogBytes bounds what each log keeps for a member that lags, whatever the reason. Zero lifts the bound.
func (n *Node) SetMostLogBytes(most int) { n.amend(func(o *orders) { o.mostLogBytes = most }) }

// Strike lets blocked groups go on without a silent machine, accepting the
// loss of writes that only it still holds. It lasts until that machine is heard from, and covers nothing that the machine
// commits later (see recovery/strikes.go).
func (n *Node) Strike(dead topology.NodeID) {
	n.amend(func(o *orders) {
		o.struck[dead] = true
		delete(o.poweredOff, dead) // it may have been started since an earlier word, which this order must not renew
	})
}

// StrikePoweredOff is Strike with the operator's word that the machine is not running. A group needs
// that to go on without machines that, if they were only cut off, could go on without it too.
func (n *Node) StrikePoweredOff(dead topology.NodeID) {
	n.amend(func(o *orders) {
		o.struck[dead] = true
		o.poweredOff[dead] = true
	})
}

func (n *Node) liftStrike(heard topology.NodeID) {
	n.amend(func(o *orders) {
		delete(o.struck, heard)
		delete(o.poweredOff, heard)
	})
}

// StrikePredecessor takes that word for the hosts that had a name before the one that now runs with it.
// It holds only while the name is on that successor, of which it says nothing. It also lapses, in case
// the name leaves the successor and comes back.
func (n *Node) StrikePredecessor(successor recovery.Hosting) {
	n.amend(func(o *orders) {
		maps.DeleteFunc(o.predecessorOffUntil, func(earlier recovery.Hosting, _ time.Duration) bool {
			return earlier.Machine == successor.Machine
		})
		o.predecessorOffUntil[successor] = n.Clock.Elapsed() + 2*time.Minute
	})
	n.StrikeEarlierDisks(successor.Machine)
}

// StrikeEarlierDisks gives up the disks that a running machine had before its present one, with any writes that only they hold.
// It counts until either of the two processes ends.
func (n *Node) StrikeEarlierDisks(machine topology.NodeID) {
	n.amend(func(o *orders) {
		o.disks[machine] = n.BootOf(machine)
	})
	n.Peers.Work()
}

// VetOperatorClock returns the time to give TrustDisks. It is never later than the nodes' own clocks allow, since
// a leap would end lifetimes early. A node that is unsure of the time cannot tell whose clock is wrong, and so refuses.
// Any node refuses one that is a day ahead. One that is not refused is from then on a witness of how long an outage was.
func (n *Node) VetOperatorClock(operatorClock hlc.Timestamp) (hlc.Timestamp, error) {
	now := n.Clock.Reading()
	confirmed, ahead := n.Peers.JudgeClock(operatorClock)
	if !now.Sure && ahead > peers.OperatorTolerance || operatorClock > hlc.LatestCredible(n.Peers.Wall(), now.Latest) {
		return 0, fmt.Errorf("your clock is %v ahead of this node's; set whichever is wrong, and try again", ahead.Round(time.Second))
	}
	n.Peers.TakeOperatorClock(operatorClock, confirmed)
	return confirmed, nil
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
	n.amend(func(o *orders) {
		o.trustedUntil[peers.RegionalLog] = n.Clock.Elapsed() + lasts
		if inStrongLogs {
			o.trustedUntil[peers.StrongLog] = n.Clock.Elapsed() + lasts
		}
		o.operatorClock = max(o.operatorClock, operatorClock)
	})
	n.Peers.Work()
}

// Retire makes the node hand over what it leads and finish what others have
// forwarded to it, and reports whether it is done.
func (n *Node) Retire() bool {
	if !n.Retiring {
		n.amend(func(o *orders) {
			o.retiring = true
			o.retiringSince = n.Clock.Elapsed()
		})
	}
	stillWorks := func(other *Node) bool { return other != n && !other.pulse.retired.Load() }
	return n.retired() && !slices.ContainsFunc(n.shared.lanes, stillWorks)
}

func (n *Node) retired() bool {
	const noticePeriod = 300 * time.Millisecond // by when the whole region has heard
	if !n.Retiring || n.Clock.Since(n.orders.retiringSince) <= noticePeriod || n.forwarder.serving > 0 {
		return false
	}
	return !slices.ContainsFunc(n.held, func(held *replica.Replica) bool {
		regional, strong := held.Leaders()
		return regional == n.self || strong == n.self
	})
}
