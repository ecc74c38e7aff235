package cluster

import (
	"encoding/json"
	"fmt"
	"math"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/ops/top"
)

// sendAll pipelines commands, and returns the last reply.
func sendAll(t *testing.T, address string, commands ...string) (last resp.Value) {
	t.Helper()
	connection, err := net.Dial("tcp", address)
	must(t, err)
	defer connection.Close()
	connection.SetDeadline(time.Now().Add(patience))
	var requests []byte
	for _, command := range commands {
		requests = resp.AppendCommand(requests, strings.Split(command, " ")...)
	}
	_, err = connection.Write(requests)
	must(t, err)
	replies := resp.NewReader(connection)
	for range commands {
		last, err = replies.Read()
		must(t, err)
	}
	return last
}

// sampled is a cluster in which each node lacks some shard.
type sampled struct {
	*dev.Cluster
	us, eu string // addresses
}

func (c sampled) view(t *testing.T) (view top.View) {
	t.Helper()
	must(t, json.Unmarshal([]byte(succeeds(t, "top", "--json", "--rows", "1000", "--dir", c.Dir())), &view))
	return view
}

func (c sampled) awaitKeys(t *testing.T, wanted func(count int) bool) (view top.View) {
	t.Helper()
	eventually(t, func() error {
		members, err := c.Members()
		must(t, err)
		view = top.Merge(top.Survey(t.Context(), members))
		if len(view.Missing) > 0 || !wanted(len(view.Keys)) {
			return fmt.Errorf("top shows:\n%v", view)
		}
		return nil
	})
	return view
}

// awaitSlow provokes a slow request until one on its key is listed that spent longest in a stage, and returns that.
func (c sampled) awaitSlow(t *testing.T, key, stage string, provoke func()) (found top.Slow) {
	t.Helper()
	eventually(t, func() error {
		provoke()
		for _, slow := range c.view(t).Slow {
			if slow.Key != nil && string(*slow.Key) == key && slow.Stages[0].Stage == stage {
				found = slow
				return nil
			}
		}
		return fmt.Errorf("%s did not wait for the %s:\n%s", key, stage, succeeds(t, "top", "--dir", c.Dir()))
	})
	left := found.Milliseconds
	for _, part := range found.Stages {
		left -= part.Milliseconds
	}
	if math.Abs(left) > found.Milliseconds/20 {
		t.Errorf("the stages do not add up: %+v", found)
	}
	return found
}

// keyAt returns one whose shard us-1 holds, or one whose shard it lacks.
func (c sampled) keyAt(t *testing.T, prefix string, held bool) string {
	layout, err := admin.MapAt(t.Context(), c.us)
	must(t, err)
	for number := 0; ; number++ {
		key := fmt.Sprint(prefix, number)
		if layout.Holds(layout.Find("us-1"), layout.ShardOf([]byte(key))) == held {
			return key
		}
	}
}

func TestTopFindsHotKeysAndWhereTimeGoes(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Options{NodesPerRegion: 4, Shards: 4, Lanes: 2})
	nodes, err := cluster.Nodes()
	must(t, err)
	c := sampled{cluster, nodes[0].Addr, nodes[4].Addr}
	t.Run("hot keys", c.checkHotKeys)
	t.Run("strong log and forwarding", c.checkStrong)
	t.Run("BLOCK", c.checkBlock)
	t.Run("faults", c.checkFaults)
}

func (c sampled) checkHotKeys(t *testing.T) {
	const hot = "\x1b[2J<b>\xff"
	sendAll(t, c.us, "STRONG - SET "+hot+" 1")
	c.awaitKeys(t, func(count int) bool { return count == 0 }) // that write, and the start's own requests, are forgotten
	for _, address := range []string{c.us, c.eu} {
		commands := slices.Repeat([]string{"EVENTUAL - GET " + hot}, 178)
		commands = append(commands, "GET warm", "MGET cold warm")
		for number := range 19 {
			commands = append(commands, fmt.Sprint("CAUSAL - GET ", address, number))
		}
		sendAll(t, address, commands...)
	}
	view := c.awaitKeys(t, func(count int) bool { return count > 2 })
	first, second := view.Keys[0], view.Keys[1]
	if first.Key != hot || math.Abs(first.Share-0.89) > 0.01 ||
		second.Key != "warm" || math.Abs(second.Share-0.01) > 0.002 {
		t.Errorf("the hottest keys are %+v and %+v", first, second)
	}
	if view.Shards[0].Shard != first.Shard {
		t.Errorf("the hottest shards are %+v, and the key's is %d", view.Shards, first.Shard)
	}
	if text := succeeds(t, "top", c.eu); !strings.Contains(text, `"\x1b[2J<b>\xff"`) || strings.Contains(text, "\x1b") {
		t.Errorf("top printed %q", text)
	}
}

func (c sampled) checkStrong(t *testing.T) {
	near, far := c.keyAt(t, "near", true), c.keyAt(t, "far", false)
	slow := c.awaitSlow(t, near, "strong log", func() { sendAll(t, c.us, "STRONG - MGET "+near+" {"+near+"}2") })
	if slow.Node != "us-1" || slow.Command != "MGET" || slow.OtherKeys != 1 || slow.Milliseconds < 40 {
		t.Errorf("got %+v", slow)
	}
	forward := func() { sendAll(t, c.us, "STRONG - SET "+far+" 1") }
	if slow = c.awaitSlow(t, far, "forwarded", forward); !strings.HasPrefix(slow.ForwardedTo, "us-") {
		t.Errorf("got %+v", slow)
	}
	if slow = c.awaitSlow(t, far, "strong log", forward); slow.ForwardedBy != "us-1" {
		t.Errorf("got %+v", slow)
	}
}

func (c sampled) checkBlock(t *testing.T) {
	reply := sendAll(t, c.us,
		"EVENTUAL - XFOLLOW "+c.keyAt(t, "chat", false)+" 0 BLOCK 2000",
		"XFOLLOW "+c.keyAt(t, "chat", true)+" 0 BLOCK 2000", "EVENTUAL - GET warm", "GET warm", "SET behind 1")
	if reply.String() != "OK" {
		t.Fatalf("got %v", reply)
	}
	for _, slow := range c.view(t).Slow {
		own := slow.Milliseconds
		if slow.Stages[0].Stage == "pipeline" && slow.Command != "XFOLLOW" {
			own -= slow.Stages[0].Milliseconds
		}
		if own >= 2000 && slow.Level != "strong" {
			t.Errorf("the wait in BLOCK counts as slowness: %+v", slow)
		}
	}
}

func (c sampled) checkFaults(t *testing.T) {
	key := c.keyAt(t, "lagging", true)
	must(t, c.Fault(t.Context(), "lag", "us-1", "30ms"))
	c.awaitSlow(t, key, "regional log", func() { sendAll(t, c.us, "CAUSAL - SET "+key+" 1") })
	must(t, c.Fault(t.Context(), "heal"))

	must(t, c.Fault(t.Context(), "cut", "eu"))
	slow := c.awaitSlow(t, key, "token", func() {
		if reply := sendAll(t, c.eu, "CAUSAL - SET abroad 1"); len(reply.Elements) == 2 {
			sendAll(t, c.us, "CAUSAL "+string(reply.Elements[1].Bytes)+" TIMEOUT 200 GET "+key)
		}
	})
	if slow.Error != "BEHIND" {
		t.Errorf("got %+v", slow)
	}

	must(t, c.Fault(t.Context(), "kill", "ap-2"))
	if text := succeeds(t, "top", "--dir", c.Dir()); !strings.Contains(text, "ap-2 is left out") {
		t.Errorf("top printed:\n%s", text)
	}
}
