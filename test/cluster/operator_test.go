package cluster

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/ops/admin"
)

func TestVersionNamesTheReleaseAndItsFormats(t *testing.T) {
	t.Parallel()
	text := succeeds(t, "version")
	if !regexp.MustCompile(`(?s)^tidemark \d+\.\d+\.\d+.*checkpoint +\d+.*token +\d+`).MatchString(text) {
		t.Errorf("version says:\n%s", text)
	}
}

func TestStatusSucceedsOnlyWhenHealthyAndWarnsOfRacks(t *testing.T) {
	t.Parallel()
	m := foundMachines(t)
	text := eventuallySucceeds(t, "status", "--config", m.config)
	if !strings.Contains(text, "Warning: No node has a rack") {
		t.Errorf("status says:\n%s", text)
	}
	m.stop("ap-1")
	fails(t, "ap-1 does not answer", "status", "--config", m.config)
	fails(t, `"healthy": false`, "status", "--json", "--config", m.config)
}

func hasProblem(text string) func(admin.Overview) bool {
	return func(overview admin.Overview) bool {
		return slices.ContainsFunc(overview.Problems, func(problem admin.Problem) bool {
			return strings.Contains(problem.What, text)
		})
	}
}

func TestANodeGivesUpItsPlaceWhileItsDiskHangs(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("takes about forty seconds")
	}
	cluster := startDev(t, t.TempDir(), 3)
	hung, neighbour := cluster.node("us-3").Addr, cluster.node("us-1").Addr
	cluster.fault("hang us-3")
	await(t, neighbour, "CAUSAL - SET note first", "OK")
	awaitStatus(t, "--dir", cluster.dir, hasProblem("us-3 cannot write: its disk has hung"))
	awaitStatus(t, "--dir", cluster.dir, func(overview admin.Overview) bool {
		report := overview.Nodes[0].Report
		silent := report != nil && slices.Contains(report.Silent, "us-3")
		return silent && hasProblem("us-3 has given up its place")(overview)
	})
	expect(t, hung, "EVENTUAL - GET note", "NOQUORUM this node's disk has hung")
	await(t, neighbour, "CAUSAL - SET note second", "OK")
	cluster.fault("heal")
	await(t, hung, "EVENTUAL - GET note", "second")
	cluster.awaitHealthy()

	cluster.fault("hang us-3")
	cluster.fault("kill us-3")
	cluster.fault("start us-3")
	awaitStatus(t, "--dir", cluster.dir, hasProblem("whose disk may be full or hung"))
	cluster.fault("heal")
	cluster.awaitHealthy()
}

// shop is machines.shop for a local cluster.
func (l local) shop() (stop func()) {
	m := &machines{t: l.t, clients: map[string]string{}}
	for _, node := range l.nodes() {
		m.clients[node.Name] = node.Addr
	}
	return m.shop()
}

func TestARollingRebootCostsNoError(t *testing.T) {
	t.Parallel()
	cluster := startDev(t, t.TempDir(), 3)
	before := cluster.nodes()
	defer cluster.shop()()
	names := []string{"us-1", "us-2", "us-3", "eu-1"}
	text := succeeds(t, append([]string{"rolling-restart", "--dir", cluster.dir, "--reboot"}, names...)...)
	for _, node := range before {
		restarted := cluster.node(node.Name).PID != node.PID
		if restarted != slices.Contains(names, node.Name) {
			t.Errorf("%s restarted: %v, after:\n%s", node.Name, restarted, text)
		}
	}
}

func TestARollingRestartStopsWhereItIsUnsafeAndResumes(t *testing.T) {
	t.Parallel()
	cluster := startDev(t, t.TempDir(), 3)
	fault := fmt.Sprintf("%q fault --dir %q", devtest.Binary(t), cluster.dir)
	restart := fmt.Sprintf("%[1]s stop $NODE && %[1]s start $NODE", fault)
	roll := func(script string, rest ...string) []string {
		return append([]string{"rolling-restart", "--addr", cluster.node("us-1").Addr, "--command", script}, rest...)
	}
	cluster.fault("kill ap-1")
	before := cluster.node("ap-2").PID
	text, err := tidemark(t, roll(restart, "--timeout", "5s", "--from", "ap-2")...)
	if err == nil || !strings.Contains(text, "cannot count on ap-1") || !strings.Contains(text, "--from ap-2") {
		t.Errorf("beside a dead machine it gave %v:\n%s", err, text)
	}
	if cluster.node("ap-2").PID != before {
		t.Fatal("ap-2 was restarted beside a dead machine")
	}

	cluster.fault("start ap-1")
	text = succeeds(t, roll(restart, "--from", "ap-2")...)
	if !strings.Contains(text, "Restarted ap-2, ap-3.") || cluster.node("ap-2").PID == before {
		t.Errorf("resuming gave:\n%s", text)
	}
	cluster.awaitHealthy()
	fails(t, "exit status 3", roll("exit 3", "eu-1")...)
	fails(t, "the same process is still running", roll("true", "--timeout", "3s", "eu-1")...)
	fails(t, "no node called", roll("true", "mars-1")...)
}
