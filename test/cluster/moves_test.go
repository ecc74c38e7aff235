package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/client"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/admin"
)

var regions = []string{"us", "eu", "ap"}

func numbered(numbers ...int) (names []string) {
	for _, number := range numbers {
		for _, region := range regions {
			names = append(names, fmt.Sprint(region, "-", number))
		}
	}
	return names
}

// foundSome founds a cluster of the first few machines, and then lists the rest too.
func foundSome(t *testing.T, settings string, first, later []string) *machines {
	m := newMachines(t)
	m.configureWith(settings, slices.Concat(first, later))
	whole, err := os.ReadFile(m.config)
	must(t, err)
	founding, _, _ := strings.Cut(string(whole), fmt.Sprintf("[[nodes]]\nname = %q", later[0]))
	must(t, os.WriteFile(m.config, []byte(founding), 0o644))
	m.start(first...)
	m.awaitUnfounded(first...)
	succeeds(t, "init", "--config", m.config)
	awaitStatus(t, "--config", m.config, healthy)
	must(t, os.WriteFile(m.config, whole, 0o644))
	return m
}

func (m *machines) layout(at string) (layout *topology.Map) {
	reply, err := admin.Call(m.t.Context(), m.clients[at], "TIDEMARK", "MAP")
	must(m.t, err)
	must(m.t, json.Unmarshal(reply.Bytes, &layout))
	return layout
}

// shop keeps the Go client busy in every region until stop is called. Each shopper owns
// its keys, so it knows every answer, and any error at all fails the test.
func (m *machines) shop() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var shoppers sync.WaitGroup
	for _, region := range regions {
		addresses := []string{m.clients[region+"-1"], m.clients[region+"-2"], m.clients[region+"-3"]}
		store, err := client.Dial(ctx, client.Options{Addresses: addresses, Timeout: 10 * time.Second})
		must(m.t, err)
		m.t.Cleanup(func() { store.Close() })
		for _, level := range []client.Level{client.Causal, client.Causal, client.Strong, client.Strong} {
			prefix := fmt.Sprint(region, time.Now().UnixNano(), ":")
			shoppers.Go(func() {
				if err := count(ctx, store.Session(), level, prefix); err != nil {
					m.t.Errorf("a %v shopper in %s: %v", level, region, err)
				}
			})
		}
	}
	return func() { cancel(); shoppers.Wait() }
}

func count(stopping context.Context, session *client.Session, level client.Level, prefix string) error {
	const keys = 16
	ctx := context.Background()
	for step := 0; stopping.Err() == nil; step++ {
		key, want := fmt.Sprint(prefix, step%keys), int64(step/keys+1)
		if got, err := session.IncrBy(ctx, level, key, 1); err != nil || got != want {
			return fmt.Errorf("INCR %s gave %d, %v; want %d", key, got, err, want)
		}
		if got, _, err := session.Get(ctx, level, key); err != nil || got != fmt.Sprint(want) {
			return fmt.Errorf("GET %s gave %q, %v; want %d", key, got, err, want)
		}
		time.Sleep(20 * time.Millisecond)
	}
	return nil
}

func (m *machines) forwarded(names ...string) (total uint64) {
	for _, answer := range admin.Survey(m.t.Context(), admin.MembersOf(m.layout(names[0]))) {
		if slices.Contains(names, answer.Name) {
			total += answer.Report.Counters["requests forwarded"]
		}
	}
	return total
}

func TestGrowingAndARollingRestartCostNoError(t *testing.T) {
	t.Parallel()
	first, later := numbered(1, 2, 3), numbered(4, 5, 6)
	m := foundSome(t, "", first, later)
	stock := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{m.clients["us-1"]}})
	defer stock.Close()
	readAll := func() {
		for key := range 100 {
			if got, err := stock.Get(t.Context(), fmt.Sprint("kept:", key)).Int(); err != nil || got != key {
				t.Fatalf("go-redis read %d, %v; want %d", got, err, key)
			}
		}
	}
	for key := range 100 {
		must(t, stock.Set(t.Context(), fmt.Sprint("kept:", key), key, 0).Err())
	}
	stop := m.shop()
	defer stop()
	m.start(later...)
	succeeds(t, append([]string{"add", "--config", m.config}, later...)...)
	awaitStatus(t, "--config", m.config, healthy)
	layout := m.layout("eu-1")
	for id, node := range layout.Nodes {
		if held := layout.Held(topology.NodeID(id)); len(held) != 3 {
			t.Errorf("%s holds %v, and not its share", node.Name, held)
		}
	}
	readAll() // by routes from before the moves

	for _, name := range []string{"us-1", "eu-1", "eu-4", "ap-6"} {
		m.stop(name)
		m.start(name)
		awaitStatus(t, "--config", m.config, healthy)
	}
	stop()
	eventually(t, func() error {
		stock.ReloadState(t.Context())
		us := slices.DeleteFunc(slices.Collect(maps.Keys(m.clients)), func(name string) bool { return name[:2] != "us" })
		before := m.forwarded(us...)
		if readAll(); m.forwarded(us...) != before {
			return fmt.Errorf("go-redis still sends requests to nodes that forward them")
		}
		return nil
	})
}

func TestADeadMachineIsRebuiltElsewhereAndCanBeReplaced(t *testing.T) {
	t.Parallel()
	m := foundSome(t, "dead_after = '4s'", append(numbered(1, 2, 3), "us-4"), []string{"us-5"})
	defer m.shop()()
	fails(t, "add one first", "drain", "--config", m.config, "eu-1")
	m.running["us-1"].end(syscall.SIGKILL)
	eventually(t, func() error {
		if layout := m.layout("eu-1"); len(layout.Held(layout.Find("us-1"))) > 0 {
			return fmt.Errorf("us-1 still holds shards: %v", layout.Shards)
		}
		return nil
	})
	m.start("us-5")
	succeeds(t, "replace", "--config", m.config, "us-1", "us-5")
	succeeds(t, "remove", "--config", m.config, "us-1") // as after an interruption
	eventually(t, func() error {
		if layout := m.layout("eu-1"); len(layout.Held(layout.Find("us-5"))) == 0 {
			return fmt.Errorf("us-5 holds nothing: %v", layout.Shards)
		}
		return nil
	})
	awaitStatus(t, "--addr", m.clients["eu-1"], healthy)
}

// The only heir is not running, so the drain is still waiting when the machine is taken back, as `status` advises.
func TestADrainEndsWhenItsMachineIsTakenBack(t *testing.T) {
	t.Parallel()
	m := foundSome(t, "", append(numbered(1, 2, 3), "us-4"), []string{"us-5"})
	m.running["us-4"].end(syscall.SIGKILL)
	var draining sync.WaitGroup
	defer draining.Wait()
	draining.Go(func() {
		if output, err := tidemark(t, "drain", "--config", m.config, "us-1"); err == nil || !strings.Contains(output, "us-1 is no longer being drained") {
			t.Errorf("the drain gave %v:\n%s", err, output)
		}
	})
	eventually(t, func() error {
		if layout := m.layout("eu-1"); layout.Nodes[layout.Find("us-1")].State != topology.Draining {
			return errors.New("us-1 is not being drained")
		}
		return nil
	})
	time.Sleep(time.Second)
	launch(t, m.folder("add.log"), "add", "--config", m.config, "us-1")
	draining.Wait()
}
