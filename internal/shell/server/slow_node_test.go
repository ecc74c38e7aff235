package server

import (
	"slices"
	"testing"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

func TestASlowNodeRedirectsOnlyTheRefusalsOfClusterClients(t *testing.T) {
	quicker := func() []topology.NodeID { return []topology.NodeID{us2} }
	h := startWith(t, Config{Backend: backend(failAsNamed), Tokens: signer, Quicker: quicker})
	h.dial().script(
		"SET NOQUORUM v", "(error) NOQUORUM as asked",
		"CAUSAL - GET OVERLOADED", "(error) OVERLOADED as asked",
		"READONLY", "OK",
		"GET k", "CAUSAL k…",
		"CAUSAL - GET NOQUORUM", "(error) MOVED 7786 host:2",
		"SET NOQUORUM v", "(error) MOVED 7786 host:2",
		"SET k v", "(error) MOVED …", // or it would overtake the one that is sent again
	)
	h.dial().script("READONLY", "OK", "INCR UNKNOWN", "(error) UNKNOWN as asked")
}

func TestTheClientsOfANodeThatDoesNotServeAreSplitEvenly(t *testing.T) {
	var nodes []topology.Node
	for index := range 3 * hlc.Regions {
		nodes = append(nodes, topology.Node{Region: hlc.Region(index / 3)})
	}
	layout := topology.New([hlc.Regions]string{"us", "eu", "ap"}, 0, nodes, 6)
	for absent := range topology.NodeID(3) {
		r := routes{layout: layout, serving: slices.Delete(layout.NodesIn(0), int(absent), int(absent)+1)}
		shards := map[topology.NodeID]int{}
		for shard := range topology.ShardID(6) {
			shards[r.primary(shard)]++
		}
		if shards[r.serving[0]] != 3 || shards[r.serving[1]] != 3 {
			t.Errorf("without node %d the others have %v shards", absent, shards)
		}
	}
}
