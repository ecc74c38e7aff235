package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/storage/table"
)

// frozenShard is one replica's part in a backup.
type frozenShard struct {
	machine *world.Machine
	replica *replica.Replica
	tap     *regional.Tap
	image   *regional.Image
}

// compareBackups backs up a shard from two replicas, frozen at different moments, with
// one cut. A backup is exactly the writes within its cut, so unless one is refused they are alike.
func (r *run) compareBackups(*world.Machine) {
	r.compareBackupsOf(topology.ShardID(r.Random.IntN(r.shape.Shards)))
}

func (r *run) compareBackupsOf(shard topology.ShardID) {
	began := r.Now()
	var frozen [2]frozenShard
	var cut hlc.Vector
	for index := range frozen {
		f := &frozen[index]
		f.machine = pick(r.Random, r.machines(r.Map.Holders(shard))...)
		defer f.release()
		if !r.freeze(f, shard) {
			return
		}
		cut = cut.Join(f.image.Visible)
		r.Sleep(r.Between(0, 300*time.Millisecond))
	}
	var contents [2]map[string]string
	for index := range frozen {
		if contents[index] = r.readAt(&frozen[index], shard, cut); contents[index] == nil {
			return
		}
		r.noteBackup(shard, contents[index])
	}
	// The first backup rightly has a write that was destroyed before the second was read.
	destroyedMeanwhile := func(write *world.Write) bool {
		return write.Shard == shard && write.DestroyedAt >= began && write.Stamp <= cut[write.Region]
	}
	if slices.ContainsFunc(r.Writes(), destroyedMeanwhile) {
		return
	}
	// Likewise that of a struck region has its lost writes, until it has purged them.
	for _, f := range frozen {
		lost := r.mayShowLostWrites[f.machine.Region]
		if lost.from <= r.Now() && began < lost.until {
			return
		}
	}
	r.Counters["simulator: backups compared"]++
	if !maps.Equal(contents[0], contents[1]) {
		r.Failf("backups differ", "shard %d at %v:\n  only %v has %.600q\n  only %v has %.600q", shard, cut,
			frozen[0].machine, without(contents[0], contents[1]), frozen[1].machine, without(contents[1], contents[0]))
	}
}

func (r *run) freeze(f *frozenShard, shard topology.ShardID) bool {
	f.machine.Visit(func(n *node.Node) {
		if f.replica = n.Replica(shard); f.replica != nil {
			f.tap = f.replica.OpenTap(1 << 20)
			f.replica.Freeze(func(image *regional.Image) { f.image = image })
		}
	})
	return f.replica != nil && r.Until(time.Second, func() bool { return f.image != nil })
}

func (f *frozenShard) release() {
	if f.replica != nil {
		f.replica.CloseTap(f.tap)
	}
	if f.image != nil {
		f.image.Close()
	}
}

// readAt returns the live cells within a cut by their places, or nil if the replica cannot say.
func (r *run) readAt(f *frozenShard, shard topology.ShardID, cut hlc.Vector) map[string]string {
	var settled *command.Response
	f.machine.Visit(func(n *node.Node) {
		if n.Replica(shard) == f.replica {
			f.replica.Settle(cut, time.Second, func(response command.Response) { settled = &response })
		}
	})
	if !r.Until(time.Second, func() bool { return settled != nil }) || settled.Error != nil {
		return nil
	}
	later, err := f.tap.Between(f.image, cut)
	if err != nil {
		return nil
	}
	cells := map[string]cell.Cell{}
	merge := func(key []byte, part cell.Part) bool {
		place := table.Place(key, part.Name)
		cells[place] = cells[place].Merge(part.Cell)
		return true
	}
	f.image.Cells("", merge)
	for _, write := range later {
		for _, part := range write.Parts {
			merge(write.Key, part)
		}
	}
	live := map[string]string{}
	for place, merged := range cells {
		if merged.Live() {
			live[place] = string(merged.Value())
		}
	}
	return live
}

func without(ours, theirs map[string]string) map[string]string {
	rest := maps.Clone(ours)
	maps.DeleteFunc(rest, func(place, value string) bool {
		other, found := theirs[place]
		return found && other == value
	})
	return rest
}
