package interop

import (
	"fmt"
	"maps"
	"net"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/harness/dev"
)

// leaveWithin is well short of the minute after which go-redis asks for routes whatever it has been told.
const leaveWithin = 30 * time.Second

// clusterClients connects every stock cluster client to one seed, with and without its option for replicas.
func clusterClients(t *testing.T, seed string) map[string]driver {
	host, port, _ := net.SplitHostPort(seed)
	clients := make(map[string]driver)
	for _, readFrom := range []string{"primaries", "replicas"} {
		for _, library := range []string{"ioredis", "node-redis"} {
			clients[library+"/"+readFrom] = converse(t, "node", "cluster_client.js", library, host, port, readFrom)
		}
		clients["redis-py/"+readFrom] = converse(t, python(t), "cluster_client.py", host, port, readFrom)
		options := redis.ClusterOptions{Addrs: []string{seed}, ReadOnly: readFrom == "replicas", ReadTimeout: patience}
		clients["go-redis/"+readFrom] = driveGoRedis(t, redis.NewClusterClient(&options))
	}
	return clients
}

// firstFailure writes and reads enough keys to reach every node.
func firstFailure(send driver, value string) string {
	for _, key := range numberedKeys("", 24) {
		key = value + key
		if got := send("SET " + key + " " + value); got != "OK" {
			return "SET " + key + ": " + got
		}
		if got := send("GET " + key); got != value {
			return "GET " + key + ": " + got
		}
	}
	return ""
}

// awaitService waits for all the clients at once, until each has been served on every key.
func awaitService(t *testing.T, clients map[string]driver, stage string) {
	began := time.Now()
	var waiting sync.WaitGroup
	for name, send := range clients {
		waiting.Go(func() {
			value := stage + ":" + name
			for failure := firstFailure(send, value); failure != ""; failure = firstFailure(send, value) {
				if time.Since(began) > leaveWithin {
					t.Errorf("%s, %s still fails: %s", stage, name, failure)
					return
				}
				time.Sleep(10 * time.Millisecond)
			}
			t.Logf("%s, %s was served after %v", stage, name, time.Since(began).Round(100*time.Millisecond))
		})
	}
	waiting.Wait()
}

// lineOf returns a node's line in another's CLUSTER NODES, from its flags on.
func (c cluster) lineOf(t *testing.T, name string, send driver) string {
	nodes := send("CLUSTER NODES")
	_, rest, found := strings.Cut(nodes, " "+c.addresses[name]+"@0 ")
	if !found {
		t.Fatalf("%s is not in %s", name, nodes)
	}
	line, _, _ := strings.Cut(rest, "\n")
	return line
}

// awaitSlots waits until each of a region's nodes leads some shards, so that clients depend on them all.
func (c cluster) awaitSlots(t *testing.T, region string) {
	for number := range 3 {
		send := plain(t, c.addresses[fmt.Sprint(region, "-", number+1)])
		eventually(t, "every node of "+region+" to have slots", func() bool {
			return strings.Contains(send("CLUSTER INFO"), "cluster_size:3")
		})
	}
}

func TestStockClusterClients(t *testing.T) {
	t.Parallel()
	c := startCluster(t, dev.Options{RoundTrips: nearby})
	c.awaitReady(t)
	t.Run("tools", c.testClusterTools)
	t.Run("levels", c.testClusterClientsSendLevels)
	t.Run("isolated-node", func(t *testing.T) { c.testClusterClientsLeave(t, "us", "isolate") })
	t.Run("dead-node", func(t *testing.T) { c.testClusterClientsLeave(t, "eu", "kill") })
	t.Run("severed-node", c.testANodeThatOnlyOtherRegionsHearIsIsolated)
	t.Run("cut-region", c.testARegionThatIsCutOffIsHealthy)
	t.Run("last-node", c.testTheLastNodeOfARegionKeepsItsClients)
}

func (c cluster) testClusterTools(t *testing.T) {
	c.awaitSlots(t, "ap")
	host, port, _ := net.SplitHostPort(c.addresses["ap-1"])
	words := strings.Fields("-h " + host + " -p " + port + " --cluster -t set,get -n 300 -c 6 -q")
	output, err := exec.CommandContext(t.Context(), "redis-benchmark", words...).CombinedOutput()
	text := strings.ToLower(string(output))
	if err != nil || !strings.Contains(text, "3 master nodes") || strings.Contains(text, "error") {
		t.Errorf("redis-benchmark --cluster: %v\n%s", err, output)
	}
}

func (c cluster) testClusterClientsSendLevels(t *testing.T) {
	for name, send := range clusterClients(t, c.addresses["ap-2"]) {
		reply, token := cutToken(t, send("CAUSAL - INCR levels:"+name))
		if reply != "1" {
			t.Errorf("%s: INCR gave %s", name, reply)
		}
		expect(t, send, "CAUSAL "+token+" GET levels:"+name, "[1 …")
	}
}

// The node that fails is the only one that the clients were told of.
func (c cluster) testClusterClientsLeave(t *testing.T, region, fault string) {
	victim := region + "-1"
	c.awaitSlots(t, region)
	clients := clusterClients(t, c.addresses[victim])
	maps.Copy(clients, levelledClients(t, c.addresses[victim]))
	awaitService(t, clients, "before-"+fault)
	c.fault(t, fault, victim)
	awaitService(t, clients, "after-"+fault)

	neighbour := plain(t, c.addresses[region+"-2"])
	c.awaitLost(t, neighbour, victim)
	awaitService(t, clients, "once-lost-by-"+fault) // a quick client can finish its keys before the fault takes hold
	expect(t, neighbour, "CLUSTER INFO", "cluster_state:ok…")
	if fault != "isolate" {
		return
	}
	isolated := plain(t, c.addresses[victim])
	expect(t, isolated, "CLUSTER INFO", "cluster_state:fail…")
	expect(t, isolated, "CAUSAL - SET k v", "(error) NOQUORUM …")
	expect(t, isolated, "EVENTUAL - GET k", "[(nil) …")
	awaitService(t, clusterClients(t, c.addresses[victim]), "newly-connected")
	c.fault(t, "heal")
	eventually(t, victim+" to serve again", func() bool {
		return plain(t, c.addresses[victim])("SET k v") == "OK" && matches(isolated("CLUSTER INFO"), "cluster_state:ok…")
	})
}

// awaitLost waits until a node lists another as failed, and with no slots.
func (c cluster) awaitLost(t *testing.T, send driver, silent string) {
	eventually(t, silent+" to be listed as failed", func() bool {
		line := c.lineOf(t, silent, send)
		return strings.HasPrefix(line, "master,fail ") && strings.HasSuffix(line, " disconnected")
	})
}

func (c cluster) testANodeThatOnlyOtherRegionsHearIsIsolated(t *testing.T) {
	c.fault(t, "sever", "us-3", "us-1")
	c.fault(t, "sever", "us-3", "us-2")
	send := plain(t, c.addresses["us-3"])
	eventually(t, "us-3 to redirect", func() bool { return matches(send("SET severed v"), "(error) MOVED …") })
	c.fault(t, "heal")
}

func (c cluster) testARegionThatIsCutOffIsHealthy(t *testing.T) {
	c.fault(t, "cut", "ap")
	// A silent node is given up no sooner than a region would be, so it times the test.
	c.fault(t, "isolate", "ap-3")
	send := plain(t, c.addresses["ap-1"])
	c.awaitLost(t, send, "ap-3")
	expect(t, send, "SET cut v NX", "(error) NOQUORUM …")
	expect(t, send, "SET cut v", "OK")
	expect(t, send, "CLUSTER INFO", "cluster_state:ok…")
	c.fault(t, "heal")
}

// To the rest of the cluster, nodes that are isolated look dead.
func (c cluster) testTheLastNodeOfARegionKeepsItsClients(t *testing.T) {
	c.fault(t, "isolate", "us-2")
	c.fault(t, "isolate", "us-3")
	send := plain(t, c.addresses["us-1"])
	c.awaitLost(t, send, "us-2")
	c.awaitLost(t, send, "us-3")
	if got := send("SET last v"); matches(got, "(error) MOVED …") {
		t.Errorf("the last node sent a client away: %s", got)
	}
	expect(t, send, "CLUSTER INFO", "cluster_state:ok…")
}
