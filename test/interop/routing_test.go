package interop

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/model/slot"
	"github.com/quayside/tidemark/internal/model/status"
)

// With five nodes to a region, each lacks some shards.
func TestNodesThatHoldOnlySomeKeys(t *testing.T) {
	c := startCluster(t, dev.Options{NodesPerRegion: 5, RoundTrips: nearby})
	c.awaitReady(t)
	t.Run("cluster-client", c.testAClusterClientGoesStraightToAHolder)
	t.Run("several-keys", c.testSeveralKeys)
	t.Run("partial-failure", c.testADeletionThatFailsInPart)
}

func numberedKeys(prefix string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint(prefix, index))
	}
	return keys
}

func (c cluster) forwards(t *testing.T) (total uint64) {
	for _, address := range c.addresses {
		var node status.Node
		if err := json.Unmarshal([]byte(plain(t, address)("TIDEMARK STATUS")), &node); err != nil {
			t.Fatal(err)
		}
		total += node.Counters["requests forwarded"]
	}
	return total
}

func (c cluster) testAClusterClientGoesStraightToAHolder(t *testing.T) {
	ctx, keys := t.Context(), numberedKeys("routed:", 100)
	// A holder answers an eventual read itself even while its shard changes leader.
	eventual := func(ctx context.Context, connection *redis.Conn) error {
		return connection.Do(ctx, "CONSISTENCY", "EVENTUAL").Err()
	}
	forwardsOf := func(client redis.UniversalClient) uint64 {
		defer client.Close()
		before := c.forwards(t)
		for _, key := range keys {
			if err := client.Get(ctx, key).Err(); err != redis.Nil {
				t.Fatalf("GET %s: %v", key, err)
			}
		}
		return c.forwards(t) - before
	}
	for _, seed := range []string{"us-1", "eu-3", "ap-5"} {
		client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{c.addresses[seed]}, OnConnect: eventual, ReadTimeout: patience})
		var elsewhere uint64
		for _, key := range keys {
			replicas := c.locate(t, seed, key).Replicas
			if !slices.Contains(replicas, seed) {
				elsewhere++
			}
			c.expectHolders(t, client, key, slices.DeleteFunc(replicas, func(name string) bool { return name[:2] != seed[:2] }))
		}
		if got := forwardsOf(client); got != 0 {
			t.Errorf("%d of a cluster client's reads from %s were forwarded", got, seed)
		}
		single := redis.NewClient(&redis.Options{Addr: c.addresses[seed], OnConnect: eventual, ReadTimeout: patience})
		if got := forwardsOf(single); got < elsewhere || elsewhere == 0 {
			t.Errorf("%s lacks %d of the keys, and forwarded %d of a plain client's reads", seed, elsewhere, got)
		}
	}
}

// expectHolders checks where a cluster client sends a key, which it learns from CLUSTER SLOTS, and what CLUSTER SHARDS says.
func (c cluster) expectHolders(t *testing.T, client *redis.ClusterClient, key string, names []string) {
	var want, got []string
	for _, name := range names {
		want = append(want, c.addresses[name])
	}
	primary, err := client.MasterForKey(t.Context(), key)
	if err != nil || !slices.Contains(want, primary.Options().Addr) {
		t.Fatalf("%s goes to %v, %v; want one of %v", key, primary, err, want)
	}
	for _, shard := range primary.ClusterShards(t.Context()).Val() {
		if place := int64(slot.Of([]byte(key))); shard.Slots[0].Start <= place && place <= shard.Slots[0].End {
			for _, node := range shard.Nodes {
				got = append(got, fmt.Sprint(node.Endpoint, ":", node.Port))
			}
		}
	}
	slices.Sort(want)
	if slices.Sort(got); !slices.Equal(got, want) {
		t.Fatalf("CLUSTER SHARDS puts %s at %v; want %v", key, got, want)
	}
}

func (c cluster) testSeveralKeys(t *testing.T) {
	us, ap := plain(t, c.addresses["us-1"]), plain(t, c.addresses["ap-4"])
	for _, level := range []string{"STRONG", "CAUSAL"} {
		keys := numberedKeys(level+":", 40)
		all := strings.Join(keys, " ")
		for _, key := range keys {
			expect(t, us, "SET "+key+" "+key, "OK")
		}
		at := func(token, line string) string { return level + " " + token + " TIMEOUT 20000 " + line }
		expect(t, ap, at(us("SESSION"), "MGET "+all), "[["+all+"] …")

		// An earlier attempt reached only half of the keys, and one of those has been written since.
		_, token := cutToken(t, us(at(us("SESSION"), "ONCE purge DEL "+strings.Join(keys[:20], " "))))
		_, token = cutToken(t, us(at(token, "SET "+keys[0]+" again")))
		count, token := cutToken(t, us(at(token, "ONCE purge DEL "+all)))
		if count != "40" {
			t.Errorf("%s: the repeated DEL counted %s keys of 40", level, count)
		}
		expect(t, ap, at(token, "MGET "+all), "[[again"+strings.Repeat(" (nil)", 39)+"] …")
	}
}

func (c cluster) testADeletionThatFailsInPart(t *testing.T) {
	us, ap := plain(t, c.addresses["us-1"]), plain(t, c.addresses["ap-4"])
	keys := numberedKeys("partial:", 40)
	for _, key := range keys {
		expect(t, us, "SET "+key+" kept", "OK")
	}
	// With two of its three holders dead a shard takes no writes, while other shards do.
	victims := slices.DeleteFunc(c.locate(t, "us-1", keys[0]).Replicas, func(name string) bool { return name[:2] != "us" || name == "us-1" })[:2]
	for _, victim := range victims {
		c.fault(t, "kill", victim)
	}
	purge := "CAUSAL " + us("SESSION") + " ONCE purge TIMEOUT 3000 DEL " + strings.Join(keys, " ")
	if got := us(purge); !matches(got, "(error) UNKNOWN DEL was applied to …") || matches(got, "(error) UNKNOWN DEL was applied to 0 …") {
		t.Errorf("a DEL that reached only some shards gave %s", got)
	}
	for _, victim := range victims {
		c.fault(t, "start", victim)
	}
	c.awaitReady(t)
	var reply string
	eventually(t, "the DEL to be settled", func() bool { reply = us(purge); return !matches(reply, "(error) …") })
	count, token := cutToken(t, reply)
	if count != "40" {
		t.Errorf("the settled DEL counted %s keys of 40", count)
	}
	expect(t, ap, "CAUSAL "+token+" TIMEOUT 20000 EXISTS "+strings.Join(keys, " "), "[0 …")
}
