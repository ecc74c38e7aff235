package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
)

// surveyShards does what SCAN, a backup and a change of policy ask of the core.
func (r *run) surveyShards() {
	machine := pick(r.Random, r.Machines...)
	pick(r.Random, r.scan, r.scan, r.beginBackup, r.compareBackups, r.drainWrites)(machine)
	r.Sleep(r.Between(0, 300*time.Millisecond))
}

// scan lists a region's keys. If it gets to the end, it must have missed none that was there throughout.
func (r *run) scan(machine *world.Machine) {
	const mostSteps = 40
	level := pick(r.Random, command.Eventual, command.Causal)
	owed, past := r.lastingKeys(machine.Region, level == command.Causal)
	for step, cursor := 0, "0"; step < mostSteps && !r.stopping; step++ {
		request := parse(level, "SCAN", cursor, "COUNT", pick(r.Random, "2", "20"))
		request.Past = past
		response := pick(r.Random, r.in(machine.Region)...).Call(&request)
		if response.Error != nil {
			step += mostSteps / 4
			continue
		}
		reply, _ := resp.NewReader(bytes.NewReader(response.Reply)).Read() // the core wrote it
		for _, key := range reply.Elements[1].Elements {
			delete(owed, key.String())
		}
		if cursor = reply.Elements[0].String(); cursor == "0" {
			r.Counters["simulator: scans finished"]++
			r.forgiveDestroyed(owed)
			if len(owed) > 0 {
				r.Failf("SCAN missed a key", "%v, in %s: %q", level, r.Map.Regions[machine.Region], slices.Sorted(maps.Keys(owed)))
			}
			return
		}
	}
}

// forgiveDestroyed removes the keys of whose writes none has a copy left.
func (r *run) forgiveDestroyed(owed map[string][]int) {
	if len(owed) == 0 {
		return
	}
	writes := r.recordedWrites()
	maps.DeleteFunc(owed, func(_ string, ids []int) bool {
		return all(ids, func(id int) bool { return writes[id] != nil && writes[id].DestroyedAt > 0 })
	})
}

// lastingKeys returns the keys that are never deleted, with the writes to them that a region has
// acknowledged. With others, it adds those of the other regions, and a token for them.
func (r *run) lastingKeys(region hlc.Region, others bool) (keys map[string][]int, past command.Past) {
	keys = map[string][]int{}
	for _, operation := range r.traffic.History().Operations {
		adds := operation.Words[0] == "XADD" || operation.Words[0] == "INCRBY" && shapeOf(operation.Key()) != "reset"
		if adds && operation.Answered() && (others || operation.Region == r.Map.Regions[region]) {
			keys[operation.Key()] = append(keys[operation.Key()], operation.ID)
			past = past.Merge(r.tokens[operation.ID].past)
		}
	}
	past.Complete = 0
	return keys, past
}

func (r *run) beginBackup(machine *world.Machine) {
	shard := topology.ShardID(r.Random.IntN(r.shape.Shards))
	machine.Visit(func(n *node.Node) {
		if held := n.Replica(shard); held != nil {
			held.Mark(time.Second, func(command.Response) { held.Freeze((*regional.Image).Close) })
		}
	})
}

func (r *run) drainWrites(machine *world.Machine) {
	machine.VisitLanes(func(n *node.Node) { n.DrainWrites(time.Second, func([]status.Progress, error) {}) })
}

// awaitOneHistory requires that a shard's replicas come to have the same lineages, which backups and fences wait for.
func (r *run) awaitOneHistory() bool {
	var odd string
	alike := r.Until(recoveryBound, func() bool {
		odd = ""
		for shard := range topology.ShardID(r.shape.Shards) {
			seen := map[[hlc.Regions]status.Lineage]string{}
			for _, machine := range r.machines(r.Map.Holders(shard)) {
				machine.Visit(func(n *node.Node) {
					if held := n.Replica(shard); held != nil {
						seen[held.Progress().Lineages] = machine.Name
					}
				})
			}
			if len(seen) > 1 {
				odd = fmt.Sprintf("shard %d: %v", shard, seen)
			}
		}
		return odd == ""
	})
	if !alike {
		r.Failf("stuck: lineages differ", "%s", odd)
	}
	return alike
}
