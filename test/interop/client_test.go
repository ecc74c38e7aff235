package interop

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/client"
	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/model/status"
)

func (c cluster) client(t *testing.T, node string) *client.Client {
	t.Helper()
	connected, err := client.Dial(t.Context(), client.Options{Addresses: []string{c.addresses[node]}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connected.Close() })
	return connected
}

// gives returns a check of all that a call returns.
func gives(t *testing.T, want string) func(results ...any) {
	return func(results ...any) {
		t.Helper()
		if got := fmt.Sprint(results); got != "["+want+" <nil>]" {
			t.Errorf("got %s, want %s and no error", got, want)
		}
	}
}

func (c cluster) testGoClientCommands(t *testing.T) {
	ctx, s := t.Context(), c.client(t, "ap-1").Session()
	abroad := c.client(t, "us-1")
	for _, level := range []client.Level{client.Strong, client.Causal, client.Eventual} {
		value, count, cart, thread := "go:value:"+string(level), "go:count:"+string(level), "go:cart:"+string(level), "go:thread:"+string(level)
		reads := level
		if level == client.Eventual {
			reads = client.Causal // an eventual read need not see these writes yet
		}
		gives(t, " false")(s.Get(ctx, level, value))
		gives(t, "set")("set", s.Set(ctx, level, value, ""))
		gives(t, " true")(s.Get(ctx, reads, value))
		gives(t, "string")(s.Type(ctx, reads, value))
		gives(t, "true")(s.Delete(ctx, level, value))
		gives(t, "false")(s.Exists(ctx, reads, value))
		gives(t, "-4")(s.Once("once").IncrBy(ctx, level, count, -4))
		gives(t, "-4")(s.Once("once").IncrBy(ctx, level, count, -4))

		gives(t, "-4 true")(abroad.Session().Fresh(0).Get(ctx, client.Eventual, count))
		gives(t, "map["+count+":-4]")(abroad.Session().Fresh(0).MGet(ctx, client.Causal, value, count))
		gives(t, "map["+count+":-4]")(s.MGet(ctx, reads, value, count))
		gives(t, "1")(s.CountKeys(ctx, reads, value, count))
		gives(t, "1")(s.DeleteKeys(ctx, level, value, count))
		if _, err := s.MGet(ctx, level); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("reading no keys: %v", err)
		}

		gives(t, "2")(s.HSet(ctx, level, cart, map[string]string{"lamp": "1", "rug": "2"}))
		gives(t, "4")(s.HIncrBy(ctx, level, cart, "lamp", 3))
		gives(t, "4 true")(s.HGet(ctx, reads, cart, "lamp"))
		gives(t, "map[rug:2]")(s.HMGet(ctx, reads, cart, "vase", "rug"))
		gives(t, "map[lamp:4 rug:2]")(s.HGetAll(ctx, reads, cart))
		gives(t, "1")(s.HDel(ctx, level, cart, "rug"))
		gives(t, "1")(s.HLen(ctx, reads, cart))
		if _, _, err := s.Get(ctx, reads, cart); !errors.Is(err, client.ErrWrongType) {
			t.Errorf("reading a cart as a value: %v", err)
		}

		first, _ := s.XAdd(ctx, level, thread, map[string]string{"text": "hello"})
		second, _ := s.XAdd(ctx, level, thread, map[string]string{"text": "bye"})
		gives(t, "2")(s.XLen(ctx, reads, thread))
		gives(t, "[{"+first+" map[text:hello]}]")(s.XRange(ctx, reads, thread, client.Range{Count: 1}))
		gives(t, "[{"+second+" map[text:bye]}]")(s.XRevRange(ctx, reads, thread, client.Range{First: "(" + first}))
	}
	gives(t, "false")(s.SetIfPresent(ctx, "go:hold", "a"))
	gives(t, "true")(s.SetIfAbsent(ctx, "go:hold", "a"))
	gives(t, "false")(s.CompareAndSet(ctx, "go:hold", "b", "a"))
	gives(t, "true")(s.CompareAndSet(ctx, "go:hold", "a", "b"))
	gives(t, "true")(s.CompareAndDelete(ctx, "go:hold", "b"))
	gives(t, "2 true")(s.IncrWithin(ctx, "go:stock", 2, 0, math.MaxInt64))
	gives(t, "2 false")(s.IncrWithin(ctx, "go:stock", -3, 0, math.MaxInt64))
}

func (c cluster) fault(t *testing.T, words ...string) {
	t.Helper()
	if err := c.Fault(t.Context(), words...); err != nil {
		t.Fatal(err)
	}
}

func (c cluster) awaitReady(t *testing.T) {
	t.Helper()
	for name, address := range c.addresses {
		send := plain(t, address)
		eventually(t, name+" to be ready", func() bool {
			var node status.Node
			return json.Unmarshal([]byte(send("TIDEMARK STATUS")), &node) == nil && node.Ready
		})
	}
}

// counters keeps sessions counting, each on a key of its own, so that a write
// that is lost or doubled, or a read that is stale, shows at once.
type counters struct{ rounds [12]atomic.Int64 }

func count(t *testing.T, region *client.Client) *counters {
	c := new(counters)
	var running sync.WaitGroup
	var stop atomic.Bool
	t.Cleanup(func() { stop.Store(true); running.Wait() })
	for index := range c.rounds {
		level := []client.Level{client.Causal, client.Strong, client.Eventual}[index%3]
		running.Go(func() {
			for session := region.Session(); !stop.Load(); time.Sleep(5 * time.Millisecond) {
				if err := countOnce(session, level, fmt.Sprint("counter:", index), c.rounds[index].Load()+1); err != nil {
					t.Errorf("counter %d, %s: %v", index, level, err)
					return
				}
				c.rounds[index].Add(1)
			}
		})
	}
	return c
}

func countOnce(session *client.Session, level client.Level, key string, want int64) error {
	ctx := context.Background()
	if _, err := session.IncrBy(ctx, level, key, 1); err != nil {
		return err
	}
	if level == client.Eventual {
		level = client.Causal
	}
	got, _, err := session.Get(ctx, level, key)
	if err == nil && got != fmt.Sprint(want) {
		err = fmt.Errorf("read %q after %d increments", got, want)
	}
	return err
}

// awaitProgress returns once every session has done some more rounds.
func (c *counters) awaitProgress(t *testing.T) {
	t.Helper()
	var goals []int64
	for index := range c.rounds {
		goals = append(goals, c.rounds[index].Load()+3)
	}
	for index, goal := range goals {
		eventually(t, "the counters to move", func() bool { return t.Failed() || c.rounds[index].Load() >= goal })
	}
	if t.Failed() {
		t.FailNow()
	}
}

func TestTheGoClientRidesOutFaults(t *testing.T) {
	c := startCluster(t, dev.Options{})
	counters := count(t, c.client(t, "us-1"))
	regionalLeader := func() string { return c.locate(t, "us-1", "counter:0").RegionalLeader }
	strongLeader := func() string { return c.locate(t, "us-1", "counter:1").StrongLeader }
	settle := func(after string) {
		t.Helper()
		counters.awaitProgress(t)
		c.awaitReady(t)
		eventually(t, "leaders", func() bool { return regionalLeader() != "" && strongLeader() != "" })
		t.Log("no errors after", after)
	}
	restart := func(node string) {
		t.Helper()
		c.fault(t, "kill", node)
		counters.awaitProgress(t)
		c.fault(t, "start", node)
		settle("restarting " + node)
	}

	settle("starting")
	for _, leader := range []func() string{regionalLeader, strongLeader} {
		restart(leader())
		c.fault(t, "pause", leader(), "2s")
		settle("a pause")
	}
	c.fault(t, "lag", regionalLeader(), "2s")
	for range 5 {
		counters.awaitProgress(t)
	}
	c.fault(t, "heal")
	settle("lag")
	for _, node := range []string{"us-1", "us-2", "us-3"} {
		restart(node)
	}
}

func TestTheGoClientKeepsItsTokenAcrossACut(t *testing.T) {
	c := startCluster(t, dev.Options{NodesPerRegion: 1})
	ctx, home, away := t.Context(), c.client(t, "us-1").Session(), c.client(t, "ap-1")
	c.fault(t, "cut", "ap")
	if err := home.Set(ctx, client.Causal, "cart", "lamp"); err != nil {
		t.Fatal(err)
	}
	traveller := away.Session(home.Token())
	briefly, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	if value, _, err := traveller.Get(briefly, client.Causal, "cart"); !errors.Is(err, client.ErrBehind) {
		t.Errorf("across the cut: %q, %v", value, err)
	}
	c.fault(t, "heal")
	gives(t, "lamp true")(traveller.Get(ctx, client.Causal, "cart"))
}
