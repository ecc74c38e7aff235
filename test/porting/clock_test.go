package porting

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
)

func TestANodesFastClockDropsNoKey(t *testing.T) {
	c := cluster{Cluster: devtest.Start(t, dev.Options{NodesPerRegion: 1})}
	members, err := c.Members()
	must(t, err)
	node := c.connect(t, members[0].Address)
	must(t, c.Fault(t.Context(), "skew", members[0].Name, "2h"))
	deadline := time.Now().Add(time.Hour).UnixMilli()
	c.run(t, fmt.Sprintf(`{"key":"login","type":"string","deadline":%d,"value":"ann"}
{"key":"cart","type":"hash","deadline":%[1]d,"value":[["hat","1"]]}`, deadline), "import", "-").succeeded(t, "imported 2 keys")
	expect(t, node, "ann", "GET", "login")
	expect(t, node, "[hat 1]", "HGETALL", "cart")
}

// Only the cluster can say that a key has expired. The test above never asks it, since its deadlines are put off.
func TestTheImportersFastClockDropsNoKey(t *testing.T) {
	c := cluster{Cluster: devtest.Start(t, dev.Options{NodesPerRegion: 1, Skew: -2 * time.Hour})}
	members, err := c.Members()
	must(t, err)
	ahead, past := time.Now().Add(-time.Hour).UnixMilli(), time.Now().Add(-3*time.Hour).UnixMilli()
	c.run(t, fmt.Sprintf(`{"key":"login","type":"string","deadline":%d,"value":"ann"}
{"key":"cart","type":"hash","deadline":%[1]d,"value":[["hat","1"]]}
{"key":"old","type":"string","deadline":%d,"value":"bob"}`, ahead, past), "import", "-").succeeded(t, "imported 2 keys", "1 had expired")
	node := c.connect(t, members[0].Address)
	expect(t, node, "ann", "GET", "login")
	expect(t, node, "[hat 1]", "HGETALL", "cart")
	expect(t, node, "0", "EXISTS", "old")
}

func TestFastWallClocksShortenNoLifetimeInAFile(t *testing.T) {
	c := cluster{Cluster: devtest.Start(t, dev.Options{NodesPerRegion: 1, Skew: time.Hour})}
	members, err := c.Members()
	must(t, err)
	deadline := time.Now().Add(30 * time.Minute).UnixMilli()
	c.run(t, stringLine("endless", "v")+fmt.Sprintf(`{"key":"login","type":"string","deadline":%d,"value":"ann"}`, deadline), "import", "-").
		succeeded(t, "imported 2 keys", "deadlines are put off")
	node := c.connect(t, members[0].Address)
	if left := do(t, node, "TTL", "login").(int64); left < 900 || left > 2700 {
		t.Errorf("a key that had 1800 s to live has %d", left)
	}
	expect(t, node, "-1", "TTL", "endless")
}
