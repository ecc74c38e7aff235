package host

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// watchInterval is how often the core and the disk are looked at.
	watchInterval = 250 * time.Millisecond
	// Writes are refused while there is still this much room, or a tenth of a
	// small disk, so that work under way can finish and compactions can free more.
	reserveBytes = 256 << 20
	// A compaction keeps all its input until it ends, so the reserve grows with the stores, up to this.
	mostReserveBytes = 16 << 30
	// compactionBytes is about the most that one compaction writes. A smaller state store can be rewritten whole.
	compactionBytes = 2 << 30
	// stepBytes is what may be on its way to one shard when it stops taking other regions' writes: a window of each of two streams, in its log and its state.
	stepBytes = 16 << 20
	// maxUnwrittenBytes is how far a stuck disk may fall behind before writes are refused.
	maxUnwrittenBytes = 256 << 20
	// maxSublevels is the same for compactions. Pebble's own limit does not hold for checkpoints, which come as tables.
	maxSublevels = 128
)

// watchCore has a goroutine of its own, since a stuck disk can hold up any other.
func (h *host) watchCore(ctx context.Context, stalled func()) {
	const stuckAfter = 2 * time.Second
	var stalledFor time.Duration
	var processors processorMeter
	for ; ctx.Err() == nil; time.Sleep(watchInterval) {
		h.reportProcessors(&processors)
		anyStalled := false
		for _, l := range h.lanes {
			anyStalled = l.loop.watch() || anyStalled
		}
		if anyStalled {
			stalled()
			stalledFor += watchInterval
		} else {
			stalledFor = 0
		}
		h.stuck.Store(stalledFor > stuckAfter)
	}
}

func (h *host) watchMemento(ctx context.Context) {
	for failing := false; ctx.Err() == nil && h.memento != nil; time.Sleep(watchInterval) {
		harmed, err := h.memento.Mend()
		if harmed && err == nil {
			h.Logger.Warn("something deleted or changed this node's notes in /dev/shm; they have been written again")
		} else if err != nil && !failing {
			h.Logger.Warn("this node has lost its notes in shared memory; until they can be written again, a restart will count as a loss of power", "error", err)
		}
		failing = err != nil
	}
}

func (h *host) watchDisk(ctx context.Context) {
	var exhausted, spent, bare, cramped, behind, roomy atomic.Bool
	var mostLog atomic.Int64
	var squeeze squeeze
	for ; ctx.Err() == nil; time.Sleep(watchInterval) {
		h.convertWhenAllowed()
		h.compressWhenAllowed()
		usage := h.measureDisk()
		full := usage.full(h.diskFull.Load())
		squeezed, sheds := squeeze.tick(usage.roomy(), usage.worthShedding())
		if full || sheds {
			h.log.Reclaim()
			h.state.Reclaim()
		} else {
			h.state.CollectGarbage()
		}
		if now := full && !usage.lacksRoom(h.diskFull.Load()); behind.Swap(now) != now {
			go h.loop.run(func() { h.core.SetDiskBehind(behind.Load()) })
		}
		shards := shardsPerNode(h.layout.Load(), h.self)
		if now := usage.cramped(shards); cramped.Swap(now) != now {
			go h.loop.run(func() { h.core.SetDiskCramped(cramped.Load()) })
		}
		if now := h.Config.BacklogKiB == 0 && !squeezed; roomy.Swap(now) != now {
			go h.loop.run(func() { h.core.SetDiskRoomy(roomy.Load()) })
		}
		if now := usage.mostLogBytes(shards); mostLog.Swap(now) != now {
			go h.loop.run(func() { h.core.SetMostLogBytes(int(mostLog.Load())) })
		}
		if now := usage.exhausted(); exhausted.Swap(now) != now {
			go h.loop.run(func() { h.core.SetDiskExhausted(exhausted.Load()) })
			if now {
				h.Logger.Error("the disk is nearly out of room; this node's replicas fall behind wherever their shards can do without them", "free_mib", usage.freeBytes>>20)
			}
		}
		if now := usage.spent(); spent.Swap(now) != now {
			go h.loop.run(func() { h.core.SetDiskSpent(spent.Load()) })
		}
		if now := usage.bare(); bare.Swap(now) != now {
			go h.loop.run(func() { h.core.SetDiskBare(bare.Load()) })
		}
		if h.diskFull.Swap(full) == full {
			continue
		}
		go h.loop.run(func() { // the core may be stalled
			h.core.SetDiskBehind(behind.Load())
			h.core.SetDiskFull(h.diskFull.Load())
		})
		if full {
			h.Logger.Error("the disk is full or stuck; refusing writes", "free_mib", usage.freeBytes>>20, "unwritten_mib", usage.unwrittenBytes>>20)
		} else {
			h.Logger.Info("the disk has room again; accepting writes")
		}
	}
}

// measureDisk takes a reading, and keeps it for reports.
func (h *host) measureDisk() diskUsage {
	usage := diskUsage{
		unwrittenBytes: h.log.QueuedBytes() + h.state.QueuedBytes(),
		storedBytes:    h.log.Bytes() + h.state.Bytes(),
		stateBytes:     h.state.Bytes(),
		runBytes:       h.state.RunBytes(),
		sublevels:      h.state.Shape().Sublevels,
		refusing:       h.log.OutOfSpace() || h.state.OutOfSpace(),
	}
	// Pebble knows in which unit each system counts blocks. On Linux it is Frsize, and not Bsize.
	volume, err := vfs.Default.GetDiskUsage(h.Folder)
	if err == nil {
		usage.freeBytes = int64(volume.AvailBytes)
		usage.totalBytes = int64(volume.TotalBytes)
	}
	h.diskUsage.Store(&usage)
	return usage
}

// diskUsage is one reading of how well the disk can take writes.
type diskUsage struct {
	freeBytes, totalBytes, unwrittenBytes, storedBytes, stateBytes int64
	refusing                                                       bool // the disk itself, perhaps for a quota
	sublevels                                                      int
	runBytes                                                       int64 // of stateBytes
}

// reserve is the room that clients' writes must leave. On a small disk it is twice the state, which also holds what
// has been acknowledged and has yet to reach that: the next checkpoint, and the other regions' writes.
func (u diskUsage) reserve() int64 { return u.reserveFor(min(u.stateBytes, compactionBytes)) }

// workingRoom is the part of the reserve that the stores need in order to free space.
func (u diskUsage) workingRoom() int64 { return u.reserveFor(u.compaction()) }

// reserveFor is at least twice what a compaction can need, since other regions' writes may take half of it.
func (u diskUsage) reserveFor(compaction int64) int64 {
	return min(u.totalBytes, max(min(reserveBytes, u.totalBytes/10), min(u.storedBytes*2/3, mostReserveBytes), 2*compaction))
}

// compaction is the most that one can write. It leaves out the runs, whose merges free their input in small steps.
func (u diskUsage) compaction() int64 { return min(max(0, u.stateBytes-u.runBytes), compactionBytes) }

// exhausted means that other regions' writes must wait too. They get half of the working room, since
// two regions that are both full of backlog for each other can free it only by taking some in.
// On a small disk they get less, so that it is exhausted before it is cramped, and can still go on in step.
func (u diskUsage) exhausted() bool {
	return u.freeBytes < max(u.workingRoom()/2, min(u.workingRoom()*3/4, u.compaction()*3/2))
}

// cramped means that other regions' writes must not come even in step: a compaction might then not fit, and neither would a step.
// Room for a step is enough, since tables that hold only trimmed backlog are deleted unread, and a compaction writes only what is left.
func (u diskUsage) cramped(shards int64) bool {
	return u.freeBytes < min(u.compaction()*5/4, shards*stepBytes)
}

// roomy means that backlogs may go on growing. What it leaves is for the heal, in which the spans lie beside them, and
// for the followers, whose disks a leader does not see until they are full.
func (u diskUsage) roomy() bool { return u.freeBytes > max(u.totalBytes/4, 2*u.reserve()) }

// spent means that the node must not even catch up for a shard that needs it.
func (u diskUsage) spent() bool { return u.freeBytes < u.workingRoom()/4 }

// bare means that it must not even catch up with a strong log that its region needs in order to recover.
func (u diskUsage) bare() bool { return u.freeBytes < u.workingRoom()/8 }

// full asks for more room to resume than to go on, so that the answer does not flap.
func (u diskUsage) full(wasFull bool) bool {
	backlog, sublevels := int64(maxUnwrittenBytes), maxSublevels
	if wasFull {
		backlog /= 2
		sublevels -= sublevels / 8
	}
	return u.lacksRoom(wasFull) || u.unwrittenBytes > backlog || u.sublevels > sublevels
}

func (u diskUsage) lacksRoom(wasFull bool) bool {
	reserve := u.reserve()
	if wasFull {
		reserve = reserve * 5 / 4
	}
	return u.refusing || u.freeBytes < reserve
}
