package host

import (
	"testing"

	"github.com/quayside/tidemark/internal/shell/server"
)

func TestDescriptorsAreSharedWithinTheLimit(t *testing.T) {
	for _, nodes := range []int{3, 9, 180} {
		started := false
		for limit := 1; limit <= mostDescriptors; limit += 1 + limit/100 {
			budget, err := shareDescriptors(limit, nodes)
			if err != nil && (started || limit >= 2048) {
				t.Fatalf("%d nodes: %v", nodes, err)
			}
			started = err == nil
			if started && (budget.total() > limit || budget.peers < 2*nodes || budget.adminCallers < 3) {
				t.Fatalf("%d nodes share %d descriptors as %+v", nodes, limit, budget)
			}
		}
		budget, _ := shareDescriptors(advisedDescriptors, nodes)
		if budget.clients != server.MostConnections || budget.stateFiles < 2*19_000 {
			t.Errorf("%d nodes share the advised limit as %+v", nodes, budget)
		}
	}
}

func TestLanesTakeDescriptorsFromClientsAndNotFromStores(t *testing.T) {
	const nodes, lanes = 9, 12
	for _, limit := range []int{1024, advisedDescriptors} {
		before, _ := shareDescriptors(limit, nodes)
		after := before.withLanes(nodes, lanes, lanes)
		if after.total() != before.total() || after.peers < 2*(nodes-1)*lanes || after.stateFiles != before.stateFiles {
			t.Errorf("%+v became %+v", before, after)
		}
	}
}
