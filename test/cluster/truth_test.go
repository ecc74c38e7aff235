package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/ops/admin"
)

func TestADeadLinkBetweenRegionsAndEachReleaseAreShown(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Options{NodesPerRegion: 1})
	nodes, err := cluster.Nodes()
	must(t, err)
	us := "http://" + nodes[0].Debug
	awaitPage(t, us+"/metrics", `tidemark_build_info{commit="[^"]+",node="us-1",region="us",release="\d`)
	awaitStatus(t, "--dir", cluster.Dir(), func(overview admin.Overview) bool {
		return overview.Healthy && overview.Nodes[0].Report.Release != ""
	})
	if info := ask(t, nodes[0].Addr, "INFO server"); !strings.Contains(info, "tidemark_version:1.") {
		t.Errorf("INFO gives %s", info)
	}

	must(t, cluster.Fault(t.Context(), "cut", "us", "ap"))
	awaitStatus(t, "--dir", cluster.Dir(), func(overview admin.Overview) bool {
		return strings.Contains(fmt.Sprint(overview.Warnings), "The link between us and ap is down")
	})
	awaitPage(t, us+"/metrics", `region_linked{node="us-1",region="us",to="ap"} 0\n.*to="eu"} 1\n`)
	awaitPage(t, us+"/api/cluster", `"dead_links":\[\["us","ap"\]\]`)

	must(t, cluster.Fault(t.Context(), "heal"))
	awaitStatus(t, "--dir", cluster.Dir(), func(overview admin.Overview) bool {
		return len(overview.DeadLinks) == 0 && !strings.Contains(fmt.Sprint(overview.Warnings), "by way of")
	})
}

func TestNodesThatAwaitFoundingAreNotCalledDeadAndInitWaitsForTheLast(t *testing.T) {
	t.Parallel()
	m := startAllButTheLast(t)
	printed, _ := tidemark(t, "status", "--config", m.config)
	if !strings.Contains(printed, "in no cluster yet: us-1, us-2, eu-1, eu-2, ap-2.") || strings.Count(printed, "does not answer") != 1 ||
		strings.Contains(printed, "no node answered") {
		t.Errorf("status says:\n%s", printed)
	}

	founding := launch(t, m.folder("init.log"), "init", "--config", m.config, "--wait", patience.String())
	if !founding.lines.Scan() || !strings.Contains(founding.lines.Text(), "waiting") {
		t.Fatalf("init says %q", founding.lines.Text())
	}
	m.start("ap-1")
	must(t, founding.Wait())
}

func TestARollingRestartStopsNoNodeThatWouldNotStartAgain(t *testing.T) {
	t.Parallel()
	m := newMachines(t)
	m.plantIdentity()
	installed := m.folder("tidemark")
	must(t, os.Symlink(devtest.Binary(t), installed))
	node := exec.CommandContext(t.Context(), installed, m.nodeCommand("us-1", m.folder("us-1"))...)
	must(t, node.Start())
	t.Cleanup(func() { node.Wait() })
	m.start("eu-1", "ap-1")
	awaitStatus(t, "--config", m.config, healthy)
	expect(t, m.clients["us-1"], "TIDEMARK CHECK-RESTART", "OK")
	restart := []string{"rolling-restart", "us-1", "--config", m.config, "--command", "touch " + m.folder("stopped")}

	rewrite(t, m.config, "regions =", "shards = 77\nregions =")
	fails(t, "number of shards as 77", restart...)
	rewrite(t, m.config, "shards = 77", "")

	// Only the new program can say what it reads. This one stands in for a release with other formats.
	must(t, os.Remove(installed))
	must(t, os.WriteFile(installed, []byte("#!/bin/sh\necho the folder has another format >&2; exit 1\n"), 0o755))
	fails(t, "the folder has another format", restart...)
	if _, err := os.Stat(m.folder("stopped")); err == nil {
		t.Error("the node was stopped")
	}
}
