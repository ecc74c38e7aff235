package cluster

import "testing"

// With one shard, the fourth node of each region holds nothing.
func TestEveryNodeServesAStrandedUserUntilHerWritesCanCome(t *testing.T) {
	t.Parallel()
	cluster := startDev(t, t.TempDir(), 4, "--shards", "1")
	holder, empty := cluster.node("us-1").Addr, cluster.node("us-4").Addr
	ann := &mover{t, "-"}
	ann.does(holder, "CAUSAL TIMEOUT 30000 HSET cart cup 1", "1", 1)
	cluster.fault("cut ap")
	ann.token = "-"
	ann.does(cluster.node("ap-1").Addr, "CAUSAL TIMEOUT 30000 HSET cart hat 1", "1", 1)
	for _, address := range []string{holder, empty} {
		await(t, address, "CAUSAL "+ann.token+" TIMEOUT 1000 HLEN cart", "BEHIND the token names writes that are stranded")
		ann.does(address, "CAUSAL TIMEOUT 30000 PARTIAL HLEN cart", "1", 2)
	}

	for _, name := range []string{"ap-1", "ap-2", "ap-3"} {
		cluster.fault("kill " + name)
	}
	cluster.fault("heal")
	cluster.fault("start ap-1")
	for _, address := range []string{holder, empty} {
		await(t, address, "CAUSAL "+ann.token+" TIMEOUT 1000 HLEN cart", "BEHIND this region does not yet have")
		for range 3 { // seconds, in which the region has long been heard
			expect(t, address, "CAUSAL "+ann.token+" TIMEOUT 1000 HLEN cart", "BEHIND")
		}
		ann.does(address, "CAUSAL TIMEOUT 30000 PARTIAL HLEN cart", "1", 2)
	}
}

func TestANodeThatRestartsAfterAnOutageServesAStrandedUser(t *testing.T) {
	t.Parallel()
	cluster := startDev(t, t.TempDir(), 3, "--shards", "1")
	restarted := cluster.node("us-1").Addr
	ann := &mover{t, "-"}
	ann.does(restarted, "CAUSAL TIMEOUT 30000 HSET cart cup 1", "1", 1)
	cluster.fault("cut ap")
	ann.token = "-"
	ann.does(cluster.node("ap-1").Addr, "CAUSAL TIMEOUT 30000 HSET cart hat 1", "1", 1)
	read := "CAUSAL " + ann.token + " TIMEOUT 1000 HLEN cart"
	await(t, cluster.node("us-2").Addr, read, "BEHIND the token names writes that are stranded")

	for _, fault := range []string{"crash ap-1", "crash ap-2", "crash ap-3", "heal", "start ap-1", "start ap-2"} {
		cluster.fault(fault)
	}
	await(t, cluster.node("us-2").Addr, read, "BEHIND this region does not yet have")
	cluster.fault("stop us-1")
	cluster.fault("start us-1")
	await(t, restarted, "CAUSAL "+ann.token+" TIMEOUT 3000 PARTIAL HLEN cart", "1")
}
