package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/quayside/tidemark/client"
	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/ops/admin"
)

// mirror keeps a copy of the items through the Go client. Between calls of follow it is stopped, and has only these.
type mirror struct {
	address  string
	position string
	values   map[string]string
	restarts int
}

// follow starts a new client, and runs until the copy is what want gives, which is nil while that is not known.
func (m *mirror) follow(ctx context.Context, want func() map[string]string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	store, err := client.Dial(ctx, client.Options{Addresses: []string{m.address}, Timeout: patience})
	if err != nil {
		return err
	}
	defer store.Close()
	session := store.Session()
	for changes, err := range session.Changes(ctx, "item:*", m.position) {
		if err == nil {
			err = m.apply(ctx, session, changes)
		}
		if err != nil {
			return fmt.Errorf("with %d keys of %d: %w", len(m.values), len(want()), err)
		}
		if want() != nil && maps.Equal(m.values, want()) {
			break
		}
	}
	return nil
}

func (m *mirror) apply(ctx context.Context, session *client.Session, changes client.Changes) error {
	if changes.Restarted {
		m.restarts++
		maps.DeleteFunc(m.values, func(key, _ string) bool { return changes.InShard(key) })
	}
	for _, key := range changes.Keys {
		value, found, err := session.Get(ctx, client.Causal, key)
		if err != nil {
			return err
		}
		m.values[key] = value
		if !found {
			delete(m.values, key)
		}
	}
	m.position = changes.Position
	return nil
}

// catalogue changes items, and knows what they must come to.
type catalogue struct {
	t      *testing.T
	random *rand.Rand
	values map[string]string
}

// change leaves each region keys of its own.
func (c *catalogue) change(node dev.Node) {
	ctx := c.t.Context()
	store, err := client.Dial(ctx, client.Options{Addresses: []string{node.Addr}, Timeout: patience})
	must(c.t, err)
	defer store.Close()
	session := store.Session()
	for range 100 {
		key := fmt.Sprint("item:", node.Region, c.random.IntN(300))
		if c.random.IntN(3) == 0 {
			delete(c.values, key)
			_, err = session.Delete(ctx, client.Causal, key)
		} else {
			c.values[key] = fmt.Sprint(c.random.Int())
			err = session.Set(ctx, client.Causal, key, c.values[key])
		}
		must(c.t, err)
	}
}

// mirrorDuring has a mirror follow some work, and requires that its copy then becomes exact.
func (c *catalogue) mirrorDuring(m *mirror, work func()) {
	c.t.Helper()
	var final atomic.Value
	final.Store(map[string]string(nil))
	followed := make(chan error, 1)
	go func() {
		followed <- m.follow(c.t.Context(), func() map[string]string { return final.Load().(map[string]string) })
	}()
	work()
	c.values["item:last"] = fmt.Sprint(c.random.Int()) // so that the mirror compares once more
	final.Store(maps.Clone(c.values))
	await(c.t, m.address, "SET item:last "+c.values["item:last"], "OK")
	must(c.t, <-followed)
}

func TestAConsumerOfTheFeedKeepsAnExactCopy(t *testing.T) {
	t.Parallel()
	const shards = 4
	cluster := devtest.Start(t, dev.Options{NodesPerRegion: 4, Shards: shards, Lanes: 2})
	nodes, err := cluster.Nodes()
	must(t, err)
	us, ap, dir := nodes[0], nodes[8], cluster.Dir()
	fault := func(words string) { must(t, cluster.Fault(t.Context(), strings.Fields(words)...)) }
	items := &catalogue{t: t, random: rand.New(rand.NewPCG(1, 2)), values: map[string]string{}}
	items.change(us)
	checkFeedCommands(t, us.Addr, dir)

	m := &mirror{address: us.Addr, values: map[string]string{}}
	items.mirrorDuring(m, func() {
		await(t, ap.Addr, "SET item:brief soon-gone PX 500", "OK")
		fault("kill us-2")
		items.change(us)
		fault("start us-2")
		fault("cut ap")
		items.change(ap)
		items.change(us)
		fault("heal")
	})
	items.change(us) // while the consumer is stopped
	eventuallySucceeds(t, "status", "--dir", dir)
	items.mirrorDuring(m, func() {
		succeeds(t, "drain", "us-3", "--dir", dir)
		items.change(ap)
	})
	if m.restarts != 0 {
		t.Errorf("the feed restarted %d times", m.restarts)
	}

	succeeds(t, "feed", "remove", "item:", "--dir", dir)
	for shard := range shards {
		await(t, us.Addr, fmt.Sprint("CHANGES ", shard, " 0"), "ERR the change feed is off")
	}
	if err := m.follow(t.Context(), func() map[string]string { return nil }); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("with the feed off, the consumer got %v", err)
	}
	items.change(us)
	succeeds(t, "feed", "add", "item:", "--dir", dir)
	items.mirrorDuring(m, func() {})
	if m.restarts != shards {
		t.Errorf("%d shards restarted after the feed had been off", m.restarts)
	}
}

// A copy of the folder looks just like the folder, but has lost whatever the consumer has read since.
func TestAFeedOutlastsAStopOfItsClusterUnlessTheFolderHasGoneBack(t *testing.T) {
	t.Parallel()
	options := dev.Options{Dir: filepath.Join(t.TempDir(), "cluster"), NodesPerRegion: 1, Shards: 1}
	snapshot := filepath.Join(t.TempDir(), "snapshot")
	items := &catalogue{t: t, random: rand.New(rand.NewPCG(1, 2)), values: map[string]string{}}
	m := &mirror{values: map[string]string{}}
	run := func(restarts int) {
		t.Helper()
		cluster := devtest.Start(t, options)
		defer cluster.Stop()
		nodes, err := cluster.Nodes()
		must(t, err)
		if m.address == "" {
			succeeds(t, "feed", "add", "item:", "--dir", options.Dir)
			eventually(t, func() error {
				_, err := admin.Call(t.Context(), nodes[0].Addr, "CHANGES", "0", "0")
				return err
			})
		}
		m.address = nodes[0].Addr
		items.change(nodes[0])
		items.mirrorDuring(m, func() {})
		if m.restarts != restarts {
			t.Fatalf("the feed has restarted %d times; want %d", m.restarts, restarts)
		}
	}
	run(0)
	must(t, exec.Command("cp", "-a", options.Dir, snapshot).Run())
	then := maps.Clone(items.values)
	run(0)
	must(t, os.RemoveAll(options.Dir))
	must(t, os.Rename(snapshot, options.Dir))
	items.values = then
	run(1)
}

// checkFeedCommands leaves the feed on for the items.
func checkFeedCommands(t *testing.T, address, dir string) {
	await(t, address, "CHANGES 0 0", "ERR the change feed is off")
	fails(t, "is not a prefix", "feed", "add", "item:*", "--dir", dir)
	fails(t, "is not one of", "feed", "remove", "item:", "--dir", dir)
	succeeds(t, "feed", "add", "item:", "--dir", dir)
	if listed := succeeds(t, "feed", "list", "--dir", dir); listed != "item:\n" {
		t.Errorf("the prefixes are %q", listed)
	}
	for command, want := range map[string]string{
		"CHANGES 4 0":             "ERR there is no shard 4",
		"CHANGES -1 0":            "ERR there is no shard -1",
		"CHANGES 0 nonsense":      "ERR invalid cursor",
		"CHANGES 0 0 COUNT 0":     "ERR syntax error",
		"CHANGES 0 0 MATCH":       "ERR syntax error",
		"CHANGES 0 0 BLOCK 60001": "ERR",
		"STRONG - CHANGES 0 0":    "LEVEL",
	} {
		expect(t, address, command, want)
	}
}
