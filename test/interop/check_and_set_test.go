package interop

import (
	"errors"
	"net"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/known"
)

// openSpender opens a library as the manual says. It spends 30 by the manual's code, or else by the library's own WATCH.
func openSpender(t *testing.T, library, address string, byRecipe bool) driver {
	host, port, _ := net.SplitHostPort(address)
	arguments := []string{recipe(t, library), host, port, "default+causal", "any"}
	if name, _, _ := strings.Cut(library, ","); byRecipe {
		arguments = append(arguments, recipe(t, "Check and set in "+name))
	}
	if strings.HasPrefix(library, "redis-py") {
		return converse(t, "../../clients/python/.venv/bin/python", append([]string{"recipe.py"}, arguments...)...)
	}
	return converse(t, "node", append([]string{"recipe.js"}, arguments...)...)
}

func strongly(t *testing.T, send driver, command string) (reply string) {
	eventually(t, command, func() bool {
		reply = send("STRONG - " + command)
		return !strings.HasPrefix(reply, "(error)")
	})
	reply, _ = cutToken(t, reply)
	return reply
}

func spendByGoRedis(t *testing.T, client redis.UniversalClient) error {
	defer client.Close()
	for {
		err := client.Watch(t.Context(), func(tx *redis.Tx) error {
			balance, err := tx.Get(t.Context(), "wallet").Int()
			if err == nil {
				_, err = tx.TxPipelined(t.Context(), func(pipe redis.Pipeliner) error {
					return pipe.Set(t.Context(), "wallet", strconv.Itoa(balance-30), 0).Err()
				})
			}
			return err
		}, "wallet")
		if !errors.Is(err, redis.TxFailedErr) {
			return err
		}
	}
}

// spendOverALossyLink loses the reply to a transaction that has run, and returns the outcome that its caller is given.
func spendOverALossyLink(t *testing.T, node, library string, byRecipe bool) (outcome string) {
	direct := plain(t, node)
	strongly(t, direct, "SET wallet 100")
	link := startLinkThatLoses(t, node, func(words []string) bool {
		return strings.EqualFold(words[0], "EXEC") || slices.Contains(words, "ATOMIC")
	})
	var err error
	switch {
	case library == "go-redis":
		err = spendByGoRedis(t, redis.NewClient(&redis.Options{Addr: link.seed, MaxRetries: -1}))
	case library == "go-redis, cluster":
		err = spendByGoRedis(t, redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{link.seed}, MaxRedirects: -1}))
	case strings.HasPrefix(library, "redis-py"):
		outcome = openSpender(t, library, link.seed, byRecipe)("SPEND")
	default:
		send := openSpender(t, library, link.seed, byRecipe)
		expect(t, send, "BEGIN wallet", "OK")
		outcome = send("FINISH")
	}
	if err != nil {
		outcome = "(error) " + err.Error()
	}
	if left := strongly(t, direct, "GET wallet"); left != "70" {
		t.Errorf("one call of %s left %s in the wallet, and gave %s", library, left, outcome)
	}
	return outcome
}

func TestACheckAndSetWhoseReplyIsLostRunsOnce(t *testing.T) {
	node := startCluster(t, dev.Options{NodesPerRegion: 1, RoundTrips: nearby}).addresses["us-1"]
	for _, library := range []string{"ioredis", "ioredis, cluster", "redis-py"} {
		t.Run(library+" by the recipe", func(t *testing.T) {
			if outcome := spendOverALossyLink(t, node, library, true); !strings.EqualFold(outcome, "true") {
				t.Errorf("the recipe gave %s", outcome)
			}
		})
	}
	for _, library := range []string{"go-redis", "go-redis, cluster", "node-redis", "redis-py 7, cluster", "ioredis", "ioredis, cluster"} {
		t.Run(library, func(t *testing.T) {
			if outcome := spendOverALossyLink(t, node, library, false); !strings.HasPrefix(outcome, "(error)") {
				t.Errorf("the library gave %s", outcome)
			}
		})
	}
}

func TestRedisPyTakesNoLostReplyForAnAbort(t *testing.T) {
	known.Limit(t, "U8", "left 40 in the wallet")
	spendOverALossyLink(t, startCluster(t, dev.Options{NodesPerRegion: 1, RoundTrips: nearby}).addresses["us-1"], "redis-py", false)
}

func TestIoredisKeepsAWatchWhileAnotherCallerUsesItsClient(t *testing.T) {
	known.Limit(t, "U7", "left 70 in the wallet")
	node := startCluster(t, dev.Options{NodesPerRegion: 1, RoundTrips: nearby}).addresses["us-1"]
	rival, shared := plain(t, node), openSpender(t, "ioredis", node, false)
	strongly(t, rival, "SET wallet 100")
	expect(t, shared, "BEGIN wallet", "OK")
	expect(t, shared, "UNWATCH", "OK") // as another caller does when it gives up
	strongly(t, rival, "SET wallet 50")
	shared("FINISH")
	if left := strongly(t, rival, "GET wallet"); left != "50" {
		t.Errorf("the transaction left %s in the wallet", left)
	}
}

// Each client has read a wallet of 100 when a rival spends 50. Its node then stops, or comes back, before it writes.
func TestIoredisLosesNoUpdateWhenItsNodeStopsOrReturns(t *testing.T) {
	c := startCluster(t, dev.Options{NodesPerRegion: 3, RoundTrips: nearby})
	rival := plain(t, c.addresses["eu-1"])
	seed := c.addresses["us-1"]
	type spender struct {
		library  string
		byRecipe bool
		key      string
		send     driver
	}
	spenders := []*spender{{library: "ioredis"}, {library: "ioredis, cluster"}}
	for _, each := range spenders[:2] {
		spenders = append(spenders, &spender{library: each.library, byRecipe: true})
	}
	home := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{seed}})
	defer home.Close()
	for number := 0; spenders[3].send == nil; number++ {
		key := "wallet:" + strconv.Itoa(number)
		primary, err := home.MasterForKey(t.Context(), key)
		if err != nil {
			t.Fatal(err)
		}
		if primary.Options().Addr == seed {
			next := spenders[slices.IndexFunc(spenders, func(s *spender) bool { return s.send == nil })]
			next.key, next.send = key, openSpender(t, next.library, seed, next.byRecipe)
		}
	}
	var watchRemains bool
	round := func(fault func(), spenders ...*spender) {
		for _, s := range spenders {
			strongly(t, rival, "SET "+s.key+" 100")
			eventually(t, "a read", func() bool { return s.send("GET "+s.key) == "100" })
			eventually(t, "a watch", func() bool { return s.send("BEGIN "+s.key) == "OK" })
			strongly(t, rival, "SET "+s.key+" 50")
		}
		fault()
		time.Sleep(3 * time.Second) // for the cluster clients to refresh their routes
		for _, s := range spenders {
			eventually(t, "a read", func() bool { return s.send("GET "+s.key) == "50" })
			outcome := s.send("FINISH")
			left := strongly(t, rival, "GET "+s.key)
			spent, refused := left == "20" && outcome == "true", left == "50" && outcome != "true"
			if s.byRecipe && !spent || !s.byRecipe && !refused {
				t.Errorf("%s (by the recipe: %v) gave %s, and left %s", s.library, s.byRecipe, outcome, left)
			}
			if watchRemains && strings.HasPrefix(outcome, "(error)") {
				t.Errorf("%s still had its watch at the node that stood in, but gave %s", s.library, outcome)
			}
		}
	}
	stop, start := func() { c.fault(t, "stop", "us-1") }, func() { c.fault(t, "start", "us-1"); c.awaitReady(t) }
	round(stop, spenders[1], spenders[3])
	watchRemains = true
	round(start, spenders[1], spenders[3])
	watchRemains = false
	round(func() { stop(); start() }, spenders[0], spenders[2])
}
