package cluster

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/admin"
)

// With five nodes to a region there are ten shards. us-1 and us-2 share those numbered 0, 4, 5 and 9, and us-3 to us-5 have shard 2.
const (
	ringNodes    = 5
	ringShards   = 10
	sharedShard  = 0
	distantShard = 2
)

func keyInShard(shard topology.ShardID, name string) string {
	for number := 0; ; number++ {
		if key := fmt.Sprint(name, number); topology.ShardOf([]byte(key), ringShards) == shard {
			return key
		}
	}
}

// checkOut writes a cart in us, and with its token sells an item there and reads the cart in eu.
func (l local) checkOut() error {
	us, eu, cart := l.node("us-3").Addr, l.node("eu-3").Addr, keyInShard(distantShard, "cart")
	written, err := admin.Call(l.t.Context(), us, "CAUSAL", "-", "HSET", cart, "hat", "1")
	if err != nil {
		return err
	}
	token := written.Elements[1].String()
	if _, err := admin.Call(l.t.Context(), us, "STRONG", token, "SET", keyInShard(distantShard, "hold"), "mine"); err != nil {
		return err
	}
	if got := ask(l.t, eu, "CAUSAL "+token+" HGET "+cart+" hat"); got != "1" {
		return fmt.Errorf("the cart gives %q abroad", got)
	}
	return nil
}

func TestASecondDeathStopsOnlyWeakerWritesToItsShards(t *testing.T) {
	t.Parallel()
	cluster := startDev(t, t.TempDir(), ringNodes)
	last, key := cluster.node("us-3").Addr, keyInShard(sharedShard, "k")
	cluster.fault("crash us-1")
	awaitStatus(t, "--dir", cluster.dir, func(overview admin.Overview) bool {
		var vacated uint64
		for _, node := range overview.Nodes {
			if node.Report != nil {
				vacated += node.Report.Counters["slots vacated"]
			}
		}
		return vacated >= ringShards*topology.CopiesPerRegion/ringNodes
	})
	await(t, last, "CAUSAL - SET "+key+" paired", "OK")
	cluster.fault("crash us-2")

	await(t, last, "CAUSAL - SET "+key+" paired", "NOQUORUM only one")
	eventually(t, cluster.checkOut)
	expect(t, last, "CAUSAL - GET "+key, "paired")
	fails(t, "us-3 is the only machine left in us", "status", "--dir", cluster.dir)

	cluster.fault("start us-1")
	await(t, last, "CAUSAL - SET "+key+" again", "OK")
}

func TestReleasingStoppedShardsLetsTheirRegionCheckOut(t *testing.T) {
	t.Parallel()
	cluster := startDev(t, t.TempDir(), ringNodes)
	fails(t, "has not stopped in us", "release", "0", "us", "--dir", cluster.dir)
	fails(t, "numbered 0 to 9", "release", "10", "us", "--dir", cluster.dir)
	fails(t, "no region called", "release", "0", "mars", "--dir", cluster.dir)
	cluster.faultEach("crash", "us-1", "us-2")
	var stopped []int
	awaitStatus(t, "--dir", cluster.dir, func(overview admin.Overview) bool {
		stopped = nil
		for _, blockage := range overview.Blocked {
			stopped = append(stopped, blockage.Shards...)
		}
		return slices.Equal(slices.Sorted(slices.Values(stopped)), []int{0, 4, 5, 9})
	})
	fails(t, "`tidemark release SHARD us`", "status", "--dir", cluster.dir)
	if cluster.checkOut() == nil {
		t.Fatal("a checkout went through beside stopped shards")
	}

	for _, shard := range stopped {
		succeeds(t, "release", fmt.Sprint(shard), "us", "--dir", cluster.dir)
	}
	eventually(t, cluster.checkOut)
	cluster.faultEach("start", "us-1", "us-2")
	cluster.awaitHealthy()
}
