package cluster

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/ops/admin"
)

func TestCompareGoesByWhatClientsSeeOfDeadlines(t *testing.T) {
	t.Parallel()
	c := startStruckCluster(t)
	ap, own := []string{"ap-1", "ap-2", "ap-3"}, filepath.Join(t.TempDir(), "own")
	c.gets("us-1", "STRONG - SET code old", "OK")
	c.gets("ap-1", "CAUSAL - GET code", "old")
	c.each("cut", "ap")
	c.gets("ap-1", "CAUSAL - SET code new", "OK")
	c.gets("ap-1", "CAUSAL - SET session ann EX 1800", "OK")
	c.each("crash", ap...)
	for _, name := range ap {
		must(t, os.Rename(c.nodes[name].Data, own+name))
	}
	must(t, c.Fault(t.Context(), "heal"))
	c.each("start", ap...)
	strikeLostDisks(t, "--dir", c.Dir())
	awaitStatus(t, "--dir", c.Dir(), healthy)
	for name := range c.nodes {
		must(t, c.Fault(t.Context(), "skew", name, "1h"))
	}
	c.gets("us-1", "STRONG - ONCE a PEXPIRE code 100", "1")
	for name := range c.nodes {
		c.gets(name, "CAUSAL - EXISTS code", "0")
	}

	listed := map[string]bool{}
	for _, text := range c.compare(own+"ap-1", own+"ap-2", own+"ap-3") {
		var line struct {
			Key      string
			Cluster  *string
			Deadline uint64 `json:"copy_deadline"`
		}
		must(t, json.Unmarshal([]byte(text), &line))
		if listed[line.Key] = true; line.Cluster != nil {
			t.Errorf("the cluster is said to have a value: %s", text)
		}
		if line.Key == "session" {
			c.gets("us-1", "STRONG - SET session ann PXAT "+strconv.FormatUint(line.Deadline, 10), "OK")
		}
	}
	reply, err := admin.Call(c.admin, c.nodes["us-1"].Addr, "STRONG", "-", "TTL", "session")
	must(t, err)
	seconds, _ := strconv.Atoi(reply.Elements[0].String())
	if left := time.Duration(seconds) * time.Second; !listed["session"] || left < 15*time.Minute || left > 45*time.Minute {
		t.Errorf("%v were listed, and a key that had 30 minutes to live has %v", listed, left)
	}
}

func TestCompareRefusesAnotherClustersFolder(t *testing.T) {
	t.Parallel()
	old := devtest.Start(t, dev.Options{NodesPerRegion: 1, Shards: 4})
	nodes, err := old.Nodes()
	must(t, err)
	for number := range 20 {
		eventually(t, func() error {
			_, err := admin.Call(t.Context(), nodes[0].Addr, "CAUSAL", "-", "SET", strconv.Itoa(number), "v")
			return err
		})
	}
	must(t, old.Fault(t.Context(), "kill", nodes[0].Name))
	stores, moved := filepath.Join(nodes[0].Data, "stores"), filepath.Join(t.TempDir(), "struck-1")
	inPlace := filepath.Join(nodes[0].Data, "struck-1")
	for _, folder := range []string{moved, inPlace} {
		for _, store := range []string{"log", "state"} {
			must(t, os.CopyFS(filepath.Join(folder, store), os.DirFS(filepath.Join(stores, store))))
		}
	}
	other := devtest.Start(t, dev.Options{NodesPerRegion: 1, Shards: 2})
	for _, folder := range []string{nodes[0].Data, inPlace} {
		fails(t, folder+" is from another cluster", "compare", folder, "--dir", other.Dir())
	}
	fails(t, "the copy is from another cluster", "compare", moved, "--dir", other.Dir())
}
