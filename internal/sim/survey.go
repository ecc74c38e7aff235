package sim

import (
	"bytes"
	"time"

	"github.com/quayside/tidemark/internal/command"
	"github.com/quayside/tidemark/internal/node"
	"github.com/quayside/tidemark/internal/regional"
	"github.com/quayside/tidemark/internal/resp"
	"github.com/quayside/tidemark/internal/sim/world"
	"github.com/quayside/tidemark/internal/status"
	"github.com/quayside/tidemark/internal/topology"
)

// surveyShards does what SCAN, a backup and a change of policy ask of the core.
// Scripts check what those return. Here they must only do no harm to anything else.
func (r *run) surveyShards() {
	machine := pick(r.Random, r.Machines...)
	pick(r.Random, r.scanAWhile, r.scanAWhile, r.beginBackup, r.fence)(machine)
	r.Sleep(r.Between(0, 300*time.Millisecond))
}

func (r *run) scanAWhile(machine *world.Machine) {
	const mostSteps = 6
	for step, cursor := 0, "0"; step == 0 || step < mostSteps && cursor != "0"; step++ {
		request := parse(pick(r.Random, command.Eventual, command.Causal), "SCAN", cursor, "COUNT", "20")
		response := machine.Call(&request)
		if response.Error != nil {
			return
		}
		reply, _ := resp.NewReader(bytes.NewReader(response.Reply)).Read() // the core wrote it
		cursor = reply.Elements[0].String()
	}
}

func (r *run) beginBackup(machine *world.Machine) {
	shard := topology.ShardID(r.Random.IntN(r.shape.Shards))
	machine.Visit(func(n *node.Node) {
		if held := n.Replica(shard); held != nil {
			held.Mark(time.Second, func(command.Response) { held.Freeze((*regional.Image).Close) })
		}
	})
}

func (r *run) fence(machine *world.Machine) {
	machine.Visit(func(n *node.Node) { n.Fence(time.Second, func([]status.Progress, error) {}) })
}
