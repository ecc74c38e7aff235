package interop

import (
	"encoding/json"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/model/status"
)

// nearby keeps thousands of strong requests quick. Distance is not what these tests are about.
var nearby = [3]time.Duration{4 * time.Millisecond, 6 * time.Millisecond, 8 * time.Millisecond}

type cluster struct {
	*dev.Cluster
	addresses map[string]string // by node name
}

func startCluster(t *testing.T, options dev.Options) cluster {
	c := cluster{devtest.Start(t, options), make(map[string]string)}
	nodes, err := c.Nodes()
	if err != nil {
		t.Fatal(err)
	}
	for _, node := range nodes {
		c.addresses[node.Name] = node.Addr
	}
	return c
}

func (c cluster) locate(t *testing.T, from, key string) (location status.Location) {
	t.Helper()
	if err := json.Unmarshal([]byte(plain(t, c.addresses[from])("LOCATE "+key)), &location); err != nil {
		t.Fatal(err)
	}
	return location
}

func TestAHealthyCluster(t *testing.T) {
	c := startCluster(t, dev.Options{RoundTrips: nearby})
	for name, open := range stockClients {
		for protocol, node := range map[int]string{2: "us-1", 3: "ap-2"} {
			t.Run(fmt.Sprintf("%s/RESP%d", name, protocol), func(t *testing.T) {
				playEveryLevel(t, open(t, c.addresses[node], protocol))
			})
		}
	}
	t.Run("tokens", c.testTokensCrossRegions)
	t.Run("once", c.testOnce)
	t.Run("go-redis-helpers", c.testGoRedisHelpers)
	t.Run("scan", c.testScan)
	t.Run("cluster-clients", c.testClusterClients)
	t.Run("redis-benchmark", c.testRedisBenchmark)
	t.Run("node-libraries", c.testNodeLibraries)
	t.Run("scs", c.testSCS)
	t.Run("go-redis-cache", c.testGoRedisCache)
	t.Run("lock-recipe", c.testLockRecipe)
	t.Run("limit-recipe", c.testRateLimitRecipe)
	t.Run("go-client-expiry", c.testGoClientExpiry)
	t.Run("go-client-sets", c.testGoClientSets)
	t.Run("sets", c.testSetsMatchARealServer)
	t.Run("real", c.testRepliesMatchARealServer)
	t.Run("follow", c.testFollowingMissesNothing)
	t.Run("stock-follow", c.testStockClientsFollow)
	t.Run("trim", c.testTrimmingMatchesARealServer)
	t.Run("bad-input", c.testBadInput)
	t.Run("refused-transactions", c.testRefusedTransactions)
	t.Run("lasting-refusals", c.testLastingRefusals)
	t.Run("two-connections", c.testConnectionsInARegionSeeEachOthersWrites)
	t.Run("go-client", c.testGoClientCommands)
}

func (c cluster) testTokensCrossRegions(t *testing.T) {
	us, eu, ap := redisCLI(t, c.addresses["us-2"], 2), ioredis(t, c.addresses["eu-1"], 3), goRedis(t, c.addresses["ap-3"], 3)
	for round := range 5 {
		expect(t, us, fmt.Sprint("SET tokens:price ", round), "OK")
		_, fromEU := cutToken(t, eu(fmt.Sprint("CAUSAL - SET tokens:listing ", round)))
		expect(t, ap, "SESSION "+us("SESSION")+","+fromEU, "OK")
		expect(t, ap, "GET tokens:listing", fmt.Sprint(round))
		expect(t, ap, "GET tokens:price", fmt.Sprint(round))
	}
}

func (c cluster) testOnce(t *testing.T) {
	for level, nodes := range map[string][]string{
		"STRONG": {"us-1", "eu-1", "ap-1"}, "CAUSAL": {"us-1", "us-2", "us-3"}, "EVENTUAL": {"eu-1", "eu-2", "eu-3"},
	} {
		for _, node := range nodes {
			expect(t, plain(t, c.addresses[node]), level+" - ONCE first INCR once:"+level, "[1 …")
		}
		expect(t, plain(t, c.addresses[nodes[0]]), level+" - ONCE second INCR once:"+level, "[2 …")
	}
}

// The typed helpers are fussier about the shape of a reply than Do is.
func (c cluster) testGoRedisHelpers(t *testing.T) {
	for _, protocol := range []int{2, 3} {
		ctx, key := t.Context(), fmt.Sprint("helpers:", protocol)
		client := redis.NewClient(&redis.Options{Addr: c.addresses["eu-2"], Protocol: protocol, ReadTimeout: patience})
		defer client.Close()
		pipeline := client.Pipeline()
		pipeline.HSet(ctx, key+":cart", "lamp", 2)
		cart := pipeline.HGetAll(ctx, key+":cart")
		added := pipeline.XAdd(ctx, &redis.XAddArgs{Stream: key + ":thread", Values: []string{"text", "hello"}})
		thread := pipeline.XRevRangeN(ctx, key+":thread", "+", "-", 20)
		commands, shards := pipeline.Command(ctx), pipeline.ClusterShards(ctx)
		if _, err := pipeline.Exec(ctx); err != nil {
			t.Fatal(err)
		}
		if cart.Val()["lamp"] != "2" || len(thread.Val()) != 1 || thread.Val()[0].ID != added.Val() {
			t.Errorf("%v\n%v", cart, thread)
		}
		if !commands.Val()["get"].ReadOnly || len(shards.Val()[0].Nodes) != 3 {
			t.Errorf("%v\n%v", commands.Val()["get"], shards)
		}
	}
}

func (c cluster) testClusterClients(t *testing.T) {
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{c.addresses["eu-1"]}, ReadTimeout: patience})
	region := []string{c.addresses["eu-1"], c.addresses["eu-2"], c.addresses["eu-3"]}
	primary, err := client.MasterForKey(t.Context(), "key")
	if err != nil || !slices.Contains(region, primary.Options().Addr) {
		t.Errorf("the primary is %v, %v; want one of %v", primary, err, region)
	}
	host, port, _ := net.SplitHostPort(c.addresses["eu-1"])
	for name, send := range map[string]driver{
		"go-redis": driveGoRedis(t, client), "ioredis": converse(t, "node", "ioredis.js", host, port, "cluster"),
	} {
		t.Run(name, func(t *testing.T) { play(t, prefixed(t, send, "CAUSAL"), everyLevel, false) })
		// A cluster client has many connections, and so many sessions.
		t.Run(name+"-bare", func(t *testing.T) { play(t, send, everyLevel, true) })
	}
}

func (c cluster) testRedisBenchmark(t *testing.T) {
	host, port, _ := net.SplitHostPort(c.addresses["us-1"])
	for _, arguments := range []string{
		"-t ping,set,get,incr,hset",
		"-3 -P 4 -t set,get",
		"-P 4 STRONG - INCR benchmark:count",
	} {
		words := strings.Fields("-h " + host + " -p " + port + " -n 400 -c 10 --csv " + arguments)
		output, err := exec.CommandContext(t.Context(), "redis-benchmark", words...).CombinedOutput()
		if text := strings.ToLower(string(output)); err != nil || strings.Contains(text, "error") || strings.Contains(text, "warn") {
			t.Errorf("redis-benchmark %s: %v\n%s", arguments, err, output)
		}
	}
	send := plain(t, c.addresses["eu-1"])
	expect(t, send, "STRONG - GET benchmark:count", "[400 …")
	eventually(t, "all 400 bare increments", func() bool { return send("GET counter:__rand_int__") == "400" })
}
