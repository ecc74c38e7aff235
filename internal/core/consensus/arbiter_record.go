package consensus

import (
	"iter"
	"slices"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// After a region has lost power, no arbiter's process is left. If a member then stays off and the register is out of reach, the other
// two could not rule out that it had gone on alone. So an arbiter also writes each grant to its disk, which lists the processes that
// have used it. A later one may then excuse for them, if the disk is declared local or an operator vouches for it.
// While the power stays on, the same is kept in memory (arbiter_memento.go).

// mostProcesses bounds that list. An arbiter that has been forgotten only makes a recovery wait.
const mostProcesses = 16

// These rows are in the log's store, beyond every shard's prefix.
var processesRow = []byte("\xffprocesses")

func grantedRow(shard topology.ShardID) []byte {
	return append([]byte("\xffgranted"), shardPrefix(shard)...)
}

// process is one that has used the disk. Disk is zero unless that has been declared local ever since.
type process struct {
	boot uint64
	disk DiskID
}

// arbiterRecord is a lane's copy of that list. Every lane works out the same one.
type arbiterRecord struct{ processes []process }

// open adds this process, once no earlier release can run on the disk again.
func (a *arbiterRecord) open(h *Host, shards iter.Seq[topology.ShardID]) {
	if a.processes != nil || !h.InSyncSets || h.Peers.Version() < version.Fifth || !mayArbitrate(h) {
		return
	}
	for shard := range shards {
		remembered := loadArbiterMemento(h, shard)
		remembered.add(h.Peers.Boot())
		remembered.save(h, shard)
	}
	row, _ := h.Log.Get(processesRow)
	for r := wire.NewReader(row); r.More(); {
		earlier := process{r.Fixed(), DiskID(r.Fixed())}
		if earlier.disk != h.LocalDisk {
			earlier.disk = 0
		}
		if earlier.boot != h.Peers.Boot() {
			a.processes = append(a.processes, earlier)
		}
	}
	a.processes = append(a.processes[max(0, len(a.processes)+1-mostProcesses):], process{h.Peers.Boot(), h.LocalDisk})
	var w wire.Writer
	for _, listed := range a.processes {
		w.Fixed(listed.boot)
		w.Fixed(uint64(listed.disk))
	}
	putRow(h, processesRow, w.Bytes, nil)
}

// mayArbitrate reports whether the region has two machines to spare for a shard.
func mayArbitrate(h *Host) bool {
	machines := 1
	for _, other := range h.Peers.Neighbours() {
		if h.Peers.Near(other) {
			machines++
		}
	}
	return machines >= topology.CopiesPerRegion+2
}

// speaksFor reports whether readGranted covers every grant that an earlier process gave.
func (a *arbiterRecord) speaksFor(h *Host, shard topology.ShardID, boot uint64) bool {
	if remembered := loadArbiterMemento(h, shard); remembered.lists(boot) {
		return true
	}
	trusted := h.Clock.Elapsed() < h.TrustedUntil[peers.RegionalLog]
	return slices.ContainsFunc(a.processes, func(earlier process) bool { return earlier.boot == boot && (trusted || earlier.disk != 0) })
}

// readGranted returns the latest set of a shard in which the disk or the memory has a grant.
func readGranted(h *Host, shard topology.ShardID) raftlog.Point {
	latest := loadArbiterMemento(h, shard).lastGranted
	if row, found := h.Log.Get(grantedRow(shard)); found {
		if written := raftlog.DecodePoint(wire.NewReader(row)); latest.Before(written) {
			latest = written
		}
	}
	return latest
}

func writeGranted(h *Host, shard topology.ShardID, since raftlog.Point, done func()) {
	remembered := loadArbiterMemento(h, shard)
	remembered.lastGranted = since
	remembered.save(h, shard)
	var w wire.Writer
	since.Encode(&w)
	putRow(h, grantedRow(shard), w.Bytes, done)
}

func putRow(h *Host, key, value []byte, done func()) {
	batch := new(disk.Batch)
	batch.Put(key, value)
	h.Log.Write(batch, done)
}
