package consensus

import (
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// If all of a shard's machines return on empty disks, nothing that they have tells them from those of a new cluster. So from
// version 5 every other machine notes on its own disk that the shard's strong log has had a leader, and says so in a census.
// The strong log then waits for its lost disks. The regional logs cannot be founded without it.

const askFoundedEvery = time.Second

// FoundedShards is what a lane knows in that way, of the shards that it does not hold.
type FoundedShards struct {
	host  *Host
	known map[topology.ShardID]bool // caches the rows
	round time.Duration             // the period of askFoundedEvery in which it last asked
}

// FoundedShards returns the lane's.
func (h *Host) FoundedShards() *FoundedShards {
	if h.founded.host == nil {
		h.founded = FoundedShards{host: h, known: map[topology.ShardID]bool{}}
	}
	return &h.founded
}

// foundedRow is in the log's store, beyond every shard's prefix.
func foundedRow(shard topology.ShardID) []byte {
	return append([]byte("\xfffounded"), shardPrefix(shard)...)
}

func (f *FoundedShards) has(shard topology.ShardID) bool {
	found, cached := f.known[shard]
	if !cached {
		_, found = f.host.Log.Get(foundedRow(shard))
		f.known[shard] = found
	}
	return found
}

// Tick probes one holder in this region of each of the lane's shards that is held elsewhere, until it is known to have been founded.
func (f *FoundedShards) Tick(cluster *topology.Map, shards func(yield func(topology.ShardID) bool)) {
	h := f.host
	round := h.Clock.Elapsed() / askFoundedEvery
	if round == f.round || h.Peers.Version() < version.Fifth {
		return
	}
	f.round = round
	self := h.Peers.Self()
	for shard := range shards {
		if !cluster.Holds(self, shard) && !f.has(shard) {
			holders := cluster.HoldersIn(shard, cluster.Nodes[self].Region)
			h.sendAt(peers.Address{Channel: peers.StrongLog, Shard: shard}, holders[int(round)%len(holders)], probeMessage, nil)
		}
	}
}

func (f *FoundedShards) hear(log peers.Address, a recovery.Answer) {
	if log.Channel != peers.StrongLog || !a.Led || f.host.Peers.Version() < version.Fifth || f.has(log.Shard) {
		return
	}
	f.known[log.Shard] = true
	batch := new(disk.Batch)
	batch.Put(foundedRow(log.Shard), []byte{1})
	f.host.Log.Write(batch, nil)
}

// vouchesFor reports whether a census of a log should be told that the log has been founded.
func (f *FoundedShards) vouchesFor(log peers.Address) bool {
	return log.Channel == peers.StrongLog && f.host.Peers.Version() >= version.Fifth && f.has(log.Shard)
}
