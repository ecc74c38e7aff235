package node

import (
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// A machine that is suspended with its clocks cannot tell, and may wake with an attempt whose ONCE id is forgotten.
// An id ages only while most members of its log run. So either one of those can tell the machine how long it was away,
// or the attempt must go no further:
//
//   - A member of the log is heard by all the others, which keep their reckonings of its clock on disk. A restart
//     loses them only the time since the last save, and the time for which they were down, in which others reckon.
//   - Any other node is heard only in its region, which may be down while the strong log goes on. So it passes
//     an attempt only to a process that knew it before that began.
//   - A process that nobody has yet heard has no clock record at all, so what it took before then is refused.

var errAgeUnknown = command.Errorf(command.Overloaded, "this node has met a new process of a peer since the write began, and cannot tell how long that took; retry it")

// reckoningsRow is in the log's store, beyond every shard's prefix.
var reckoningsRow = []byte("\xffreckonings")

// timeRow is saved with it, and has a time that had come. The logs of an idle cluster have only much earlier ones.
var timeRow = []byte("\xfftime")

// A restart forgets the time since the last save. Ids age only by entries, so a log that is written saves more often.
const saveWithWritesEvery, saveAloneEvery = time.Second, 10 * time.Second

// clockRecord says when the reckonings were last saved.
type clockRecord struct {
	savedAt time.Duration
	boots   uint64 // that had been heard by then
	sure    bool   // of the time, and so of the steps
	steps   peers.Steps
	word    hlc.Timestamp // of the last trust-disks
}

// savedTimeMisleads reports whether a successor would judge an outage worse by the saved row than by a new one.
// That is so once this process has become sure of the time, after each step of the wall clocks, and after an operator's word.
func (n *Node) savedTimeMisleads() bool {
	if !n.Clock.Reading().Sure {
		return n.clockRecord.word != n.orders.operatorClock
	}
	return !n.clockRecord.sure || n.Peers.Steps().FarFrom(n.clockRecord.steps)
}

func (n *Node) reckoningsDue(every time.Duration) bool {
	return n.clockRecord.boots != n.Peers.BootsHeard() || n.Clock.Since(n.clockRecord.savedAt) >= every
}

// saveReckonings adds them to a write that the log is making anyway. One of their own would hold up commits on a slow disk.
func (n *Node) saveReckonings(batch *disk.Batch) {
	if n.reckoningsDue(saveWithWritesEvery) || n.savedTimeMisleads() {
		n.clockRecord = clockRecord{
			savedAt: n.Clock.Elapsed(), boots: n.Peers.BootsHeard(),
			sure: n.Clock.Reading().Sure, steps: n.Peers.Steps(), word: n.orders.operatorClock,
		}
		batch.Put(reckoningsRow, n.Peers.Reckonings())
		if kept := n.Peers.KeptTime(n.shared.config.Boot, n.uptime()); kept != nil {
			batch.Put(timeRow, kept)
		}
	}
}

func (n *Node) uptime() time.Duration { return n.shared.config.Uptime + n.Clock.Elapsed() }

// recallClocks takes up what an earlier process has saved.
func (n *Node) recallClocks(log disk.Store) error {
	if saved, found := log.Get(timeRow); found {
		if err := n.Peers.RecallTime(saved, n.shared.config.Boot, n.uptime()); err != nil {
			return err
		}
	}
	reckonings, _ := log.Get(reckoningsRow)
	return n.Peers.Recall(reckonings)
}

// tickReckonings makes a write for them if the log is quiet, or at once if the saved time misleads.
// The first lane saves them for all.
func (n *Node) tickReckonings() {
	const quietAfter = 2 * time.Second
	log := n.disks[0]
	if n.lane != 0 || len(log.started) > 0 {
		return
	}
	quiet := n.Clock.Since(log.finishedAt) > quietAfter
	if (quiet && n.reckoningsDue(saveAloneEvery)) || n.savedTimeMisleads() {
		log.Write(new(disk.Batch), nil)
	}
}

// ageUnknown reports whether a call is a write with an id that may be too old to give to a node, which may be this one.
func (n *Node) ageUnknown(c *replica.Call, shard topology.ShardID, to topology.NodeID) bool {
	if len(c.Once) == 0 || !c.Operation.Writes() {
		return false
	}
	if n.Replica(shard) == nil {
		return !n.Peers.KnownBy(to, c.BeganAt)
	}
	// Until it is known this process has no leader, so its own replica can do nothing with the call. Another's could.
	return c.BeganAt < n.Peers.FirstKnownAt() || n.Peers.FirstKnownAt() == 0 && to != n.self
}
