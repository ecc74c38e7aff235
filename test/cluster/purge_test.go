package cluster

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/security/login"
)

// struckCluster is a secure local cluster, and its admin's login.
type struckCluster struct {
	*dev.Cluster
	t     *testing.T
	admin context.Context
	nodes map[string]dev.Node
}

func startStruckCluster(t *testing.T) *struckCluster {
	c := &struckCluster{Cluster: devtest.Start(t, dev.Options{Secure: true}), t: t, nodes: map[string]dev.Node{}}
	entry, err := c.Login()
	must(t, err)
	c.admin = login.With(t.Context(), entry)
	nodes, err := c.Nodes()
	must(t, err)
	for _, node := range nodes {
		c.nodes[node.Name] = node
	}
	return c
}

func (c *struckCluster) each(verb string, names ...string) {
	for _, name := range names {
		must(c.t, c.Fault(c.t.Context(), verb, name))
	}
}

// gets repeats a command until it gives the reply that is wanted.
func (c *struckCluster) gets(node, command, want string) {
	c.t.Helper()
	eventually(c.t, func() error {
		reply, err := admin.Call(c.admin, c.nodes[node].Addr, strings.Fields(command)...)
		if err != nil {
			return fmt.Errorf("%q at %s: %w", command, node, err)
		}
		if got := reply.Elements[0].String(); got != want {
			return fmt.Errorf("%q at %s gives %q, want %q", command, node, got, want)
		}
		return nil
	})
}

func (c *struckCluster) copyFolder(from, to string) {
	must(c.t, os.RemoveAll(to))
	must(c.t, os.CopyFS(to, os.DirFS(from)))
}

// compare returns the lines for some copies, each once and in order. It fails if that changes any file of theirs.
func (c *struckCluster) compare(folders ...string) []string {
	var lines []string
	for _, folder := range folders {
		before := contents(c.t, folder)
		var complaints strings.Builder
		command := exec.CommandContext(c.t.Context(), devtest.Binary(c.t), "compare", folder, "--dir", c.Dir())
		command.Stderr = &complaints
		output, err := command.Output()
		if err != nil {
			c.t.Fatalf("compare %s: %v\n%s", folder, err, &complaints)
		}
		if !maps.Equal(before, contents(c.t, folder)) {
			c.t.Errorf("compare has changed %s", folder)
		}
		lines = slices.AppendSeq(lines, strings.Lines(string(output)))
	}
	slices.Sort(lines)
	return slices.Compact(lines)
}

// ap makes strong writes with one machine of each other region, which then go back to older disks. It is struck, and returns.
func TestAStruckRegionGivesUpItsLostStrongWritesAndCompareListsThem(t *testing.T) {
	t.Parallel()
	c := startStruckCluster(t)
	ap, pair, older := []string{"ap-1", "ap-2", "ap-3"}, []string{"us-3", "eu-3"}, t.TempDir()
	for _, key := range []string{"overwritten", "deleted", "refunded"} {
		c.gets("us-1", "STRONG - SET "+key+" old", "OK")
		c.gets("ap-1", "CAUSAL - GET "+key, "old")
	}
	c.each("kill", pair...)
	for _, name := range pair {
		c.copyFolder(c.nodes[name].Data, filepath.Join(older, name))
	}
	c.each("start", pair...)
	awaitStatus(t, "--dir", c.Dir(), healthy)

	c.each("isolate", "us-1", "us-2", "eu-1", "eu-2")
	c.gets("ap-1", "STRONG - ONCE a INCRBY sold 1", "1")
	c.gets("ap-1", "STRONG - ONCE a HSET order \xff\x00 paid", "1")
	c.gets("ap-1", "STRONG - ONCE a SET hold alice", "OK")
	c.gets("ap-1", "STRONG - ONCE a DEL refunded", "1")
	c.gets("ap-1", "CAUSAL - ONCE a SET unsent kept", "OK")
	c.each("crash", slices.Concat(ap, pair)...)
	// The writes are too new for any checkpoint, so this copy has them only in its logs.
	unsaved := filepath.Join(older, "unsaved")
	c.copyFolder(filepath.Join(c.nodes["ap-1"].Data, "stores"), unsaved)
	moved := filepath.Join(older, "moved")
	c.copyFolder(c.nodes["ap-1"].Data, moved)
	for _, name := range pair {
		c.copyFolder(filepath.Join(older, name), c.nodes[name].Data)
	}
	must(t, c.Fault(t.Context(), "heal"))
	c.each("start", pair...)
	awaitStatus(t, "--dir", c.Dir(), everyShardBlockedIn(""))
	for _, name := range ap {
		succeeds(t, "strike", name, "--dir", c.Dir(), "--powered-off", "--accept-loss")
	}

	c.gets("us-1", "STRONG - ONCE a INCRBY sold 1", "1")
	c.gets("us-1", "STRONG - SET order later", "OK")
	c.gets("us-1", "STRONG - ONCE b SET hold bob NX", "OK")
	c.gets("us-1", "STRONG - SET overwritten new", "OK")
	c.gets("us-1", "STRONG - ONCE b DEL deleted", "1")
	c.each("start", ap...)
	awaitStatus(t, "--dir", c.Dir(), healthy)
	for _, node := range []string{"us-1", "eu-2", "ap-3"} {
		c.gets(node, "CAUSAL - GET unsent", "kept")
		c.gets(node, "STRONG - GET sold", "1")
		c.gets(node, "STRONG - GET order", "later")
		c.gets(node, "STRONG - GET refunded", "old")
	}
	awaitStatus(t, "--dir", c.Dir(), func(overview admin.Overview) bool {
		return slices.ContainsFunc(overview.Warnings, func(p admin.Problem) bool { return strings.Contains(p.Remedy, "tidemark compare") })
	})

	want := []string{
		`{"key":"hold","type":"string","copy":"alice","cluster":"bob","certain":false,` +
			`"note":"the cluster has a later write here, and may or may not have had the copy's before that"}` + "\n",
		`{"key":"order","type":"hash","field":{"base64":"/wA="},"copy":"paid","cluster":null,"certain":true}` + "\n",
		`{"key":"refunded","type":"string","copy":null,"cluster":"old","certain":true}` + "\n",
		`{"key":"sold","type":"string","copy":"1","cluster":"1","certain":true,` +
			`"note":"the values are equal, but the cluster's comes from other writes, which may be repeats"}` + "\n",
	}
	setAside, err := filepath.Glob(filepath.Join(c.nodes["ap-1"].Data, "..", "ap-?", "struck-?"))
	must(t, err)
	for name, folders := range map[string][]string{"the copies set aside": setAside, "the copy of the logs": {unsaved}, "the whole data folder": {moved}} {
		if got := c.compare(folders...); !slices.Equal(got, want) {
			t.Errorf("%s give\n%s\nwant\n%s", name, got, want)
		}
	}

	password := filepath.Join(older, "password")
	printed := succeeds(t, "user", "add", "reader", "--read", "*", "--config", dev.ConfigPath(c.Dir()))
	must(t, os.WriteFile(password, []byte(printed), 0o600))
	succeeds(t, "reload", "--dir", c.Dir())
	fails(t, "admin right", "compare", unsaved, "--dir", c.Dir(), "--user", "reader", "--password-file", password)
	fails(t, "is in use", "compare", c.nodes["ap-1"].Data, "--dir", c.Dir())
	fails(t, "not a copy that a node has set aside", "compare", older, "--dir", c.Dir())
}
