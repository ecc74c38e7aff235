package main

import (
	"io"
	"slices"
	"testing"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/ops/admin"
)

func TestAnUpgradeThatIsRunAgainLooksAtTheNodes(t *testing.T) {
	var cluster fakeCluster
	nodes := []topology.Node{cluster.start(t, "us-1", 0), cluster.start(t, "eu-1", 1), cluster.start(t, "ap-1", 2)}
	layout := topology.New([...]string{"us", "eu", "ap"}, 1, nodes, 1)
	layout.Gate = topology.Gate{Floor: version.Newest, Active: version.Newest}
	cluster.mutex.Lock()
	cluster.layout = layout
	cluster.mutex.Unlock()
	mover := admin.Mover{Members: admin.MembersOf(layout), Progress: io.Discard}
	if err := mover.Upgrade(t.Context(), version.Newest, nil); err != nil {
		t.Fatal(err)
	}
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	if !slices.Contains(cluster.asked, "ap-1") {
		t.Errorf("only %q were asked", cluster.asked)
	}
}
