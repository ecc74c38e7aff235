package backup

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/backup/service"
)

// During the restore, the only shard has moved from us to a new machine. The old one is cut off, and has not heard.
func TestARestoreWaitsForEveryNodeThatBelievesItHoldsAShard(t *testing.T) {
	node := func(name string, region hlc.Region) topology.Node {
		return topology.Node{Name: name, Region: region, ClientAddress: name}
	}
	before := topology.New([...]string{"us", "eu", "ap"}, 1, []topology.Node{node("us", 0), node("eu", 1), node("ap", 2)}, 1)
	after := before.Clone()
	after.Version, after.Nodes, after.Shards[0].Rosters[0] = 2, append(after.Nodes, node("new", 0)), []topology.NodeID{3}

	var mutex sync.Mutex
	var settled []string
	cluster := Cluster{layout: *before, Stopped: []string{"ap"}}
	cluster.Call = func(_ context.Context, address string, words ...string) (resp.Value, error) {
		mutex.Lock()
		defer mutex.Unlock()
		var reply service.Message
		if service.Verb(words[2]) == service.Settle {
			settled = append(settled, address)
		} else if address == "us" {
			reply.Data, _ = json.Marshal(before)
		} else {
			reply.Data, _ = json.Marshal(after)
		}
		return resp.Value{Bytes: []byte(reply.Encode())}, nil
	}
	err := cluster.awaitEveryCopy(t.Context(), hlc.Vector{})
	if slices.Sort(settled); err != nil || !slices.Equal(slices.Compact(settled), []string{"eu", "new", "us"}) {
		t.Errorf("it waited for %v: %v", settled, err)
	}
}

// A firewall that cuts a running node off may reject connections, just as a machine with no process does.
func TestARestoreWaitsForANodeThatRefusesConnections(t *testing.T) {
	nodes := []topology.Node{{Name: "us", ClientAddress: "us"}, {Name: "eu", Region: 1, ClientAddress: "eu"}, {Name: "ap", Region: 2, ClientAddress: "ap"}}
	layout := topology.New([...]string{"us", "eu", "ap"}, 1, nodes, 1)
	refusals, settled := 0, false
	cluster := Cluster{layout: *layout, Stopped: []string{"us", "eu"}}
	cluster.Call = func(_ context.Context, _ string, words ...string) (resp.Value, error) {
		if refusals++; refusals <= 2 {
			return resp.Value{}, syscall.ECONNREFUSED
		}
		settled = settled || service.Verb(words[2]) == service.Settle
		var reply service.Message
		reply.Data, _ = json.Marshal(layout)
		return resp.Value{Bytes: []byte(reply.Encode())}, nil
	}
	if err := cluster.awaitEveryCopy(t.Context(), hlc.Vector{}); err != nil || !settled {
		t.Errorf("the restore ended before the node had it all: %v", err)
	}
}

// The region has closed its time over what it lost, so only its epoch shows that anything happened.
func TestARestoreImportsAgainIfTheHomeRegionHasRecovered(t *testing.T) {
	nodes := []topology.Node{{Name: "us", ClientAddress: "us"}, {Name: "eu", Region: 1, ClientAddress: "eu"}, {Name: "ap", Region: 2, ClientAddress: "ap"}}
	layout := topology.New([...]string{"us", "eu", "ap"}, 1, nodes, 1)
	for recoveries := range hlc.Timestamp(mostAttempts + 1) {
		var marks hlc.Timestamp
		cluster := Cluster{layout: *layout, Progress: func(string, ...any) {}}
		cluster.Call = func(_ context.Context, _ string, words ...string) (resp.Value, error) {
			var reply service.Message
			if service.Verb(words[2]) == service.Mark {
				marks++
				reply.Data, _ = json.Marshal([hlc.Regions]status.Lineage{1: {Epoch: 1 + min(marks, recoveries)}})
			}
			return resp.Value{Bytes: []byte(reply.Encode())}, nil
		}
		_, err := cluster.writeEverywhere(t.Context(), pass{}, []lineages{{1: {1: {Epoch: 1}}}})
		if gaveUp := err != nil; marks != min(recoveries+1, mostAttempts) || gaveUp != (recoveries == mostAttempts) {
			t.Errorf("with %d recoveries it made %d attempts, and gave %v", recoveries, marks, err)
		}
	}
}

func TestARestoreWaitsUntilEveryRegionHasTrimmedIt(t *testing.T) {
	nodes := []topology.Node{{Name: "us", ClientAddress: "us"}, {Name: "eu", Region: 1, ClientAddress: "eu"}, {Name: "ap", Region: 2, ClientAddress: "ap"}}
	cluster := Cluster{layout: *topology.New([...]string{"us", "eu", "ap"}, 1, nodes, 1), Progress: func(string, ...any) {}}
	var mutex sync.Mutex
	var steps []string
	cluster.Call = func(_ context.Context, address string, words ...string) (resp.Value, error) {
		mutex.Lock()
		defer mutex.Unlock()
		var reply service.Message
		switch service.Verb(words[2]) {
		case service.Trimmed:
			steps = append(steps, address)
		case service.Mark:
			reply.Data, _ = json.Marshal([hlc.Regions]status.Lineage{1: {Epoch: 1}})
		}
		return resp.Value{Bytes: []byte(reply.Encode())}, nil
	}
	_, err := cluster.writeEverywhere(t.Context(), pass{}, []lineages{{1: {1: {Epoch: 1}}}})
	if slices.Sort(steps); err != nil || !slices.Equal(steps, []string{"ap", "eu", "us"}) {
		t.Errorf("it waited for %q: %v", steps, err)
	}
}
