package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/logstore"
)

// local is a run of `tidemark dev`.
type local struct {
	*background
	t   *testing.T
	dir string
}

func startDev(t *testing.T, dir string, nodesPerRegion int, flags ...string) local {
	t.Helper()
	devtest.ShowLogsOnFailure(t, dir)
	port := devtest.Ports(t, (&dev.Options{NodesPerRegion: nodesPerRegion}).PortCount())
	arguments := append([]string{"dev", "--dir", dir, "--nodes", fmt.Sprint(nodesPerRegion), "--port", fmt.Sprint(port)}, flags...)
	cluster := local{launch(t, filepath.Join(dir, "dev.log"), arguments...), t, dir}
	if !cluster.lines.Scan() || !strings.HasPrefix(cluster.lines.Text(), "ready") {
		t.Fatalf("dev printed %q, not ready", cluster.lines.Text())
	}
	t.Cleanup(func() { cluster.end(syscall.SIGTERM) })
	if first := cluster.nodes()[0]; first.Name != "us-1" || first.Addr != fmt.Sprint("127.0.0.1:", port) {
		t.Fatalf("the first node is %+v, with --port %d", first, port)
	}
	return cluster
}

func (l local) nodes() []dev.Node {
	handle, err := dev.Open(l.dir)
	must(l.t, err)
	nodes, err := handle.Nodes()
	must(l.t, err)
	return nodes
}

func (l local) node(name string) dev.Node {
	nodes := l.nodes()
	return nodes[slices.IndexFunc(nodes, func(node dev.Node) bool { return node.Name == name })]
}

func (l local) fault(words string) {
	l.t.Helper()
	succeeds(l.t, append([]string{"fault", "--dir", l.dir}, strings.Fields(words)...)...)
}

func (l local) awaitHealthy() { l.t.Helper(); awaitStatus(l.t, "--dir", l.dir, healthy) }

func awaitGone(t *testing.T, nodes []dev.Node) {
	t.Helper()
	for _, node := range nodes {
		eventually(t, func() error {
			connection, err := net.Dial("tcp", node.Addr)
			if err != nil {
				return nil
			}
			connection.Close()
			return fmt.Errorf("%s still listens", node.Name)
		})
	}
}

func TestDevKeepsItsDataAcrossRuns(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	first := startDev(t, dir, 3)
	before := first.nodes()
	expect(t, first.node("us-1").Addr, "STRONG - SET stock 5", "OK")
	expect(t, first.node("us-1").Addr, "CAUSAL - SET note hello", "OK")
	fails(t, "in use by another", "dev", "--dir", dir)
	profiles, err := http.Get("http://" + before[0].Debug + "/debug/pprof/cmdline")
	if err != nil || profiles.StatusCode != http.StatusOK {
		t.Fatalf("profiles: %v, %v", profiles, err)
	}
	profiles.Body.Close()

	must(t, syscall.Kill(before[4].PID, syscall.SIGSTOP))
	must(t, first.end(syscall.SIGINT))
	for index, node := range first.nodes() {
		if node.PID != 0 || syscall.Kill(before[index].PID, 0) == nil {
			t.Errorf("%s outlived dev, or is listed as if it had", node.Name)
		}
	}
	fails(t, "is it running?", "fault", "--dir", dir, "heal")
	fails(t, "use --nodes 3", "dev", "--dir", dir, "--nodes", "2")

	second := startDev(t, dir, 3, "--rtt", "160,120,80") // on other ports, too
	expect(t, second.node("us-1").Addr, "STRONG - GET stock", "5")
	await(t, second.node("us-1").Addr, "CAUSAL - GET note", "hello")
}

func TestNodesDieWithDev(t *testing.T) {
	t.Parallel()
	cluster := startDev(t, t.TempDir(), 1)
	nodes := cluster.nodes()
	must(t, syscall.Kill(nodes[1].PID, syscall.SIGSTOP))
	cluster.end(syscall.SIGKILL)
	awaitGone(t, nodes)
}

func TestStartTakesWhateverTheFolderHolds(t *testing.T) {
	t.Parallel()
	cluster := startDev(t, t.TempDir(), 3)
	victim := cluster.node("eu-2")
	old := filepath.Join(t.TempDir(), "old")
	for _, step := range []struct {
		name string
		harm func() error
	}{
		{"current", func() error { return os.CopyFS(old, os.DirFS(victim.Data)) }},
		{"empty", func() error { return os.RemoveAll(victim.Data) }},
		{"old", func() error { os.RemoveAll(victim.Data); return os.Rename(old, victim.Data) }},
		{"damaged-stores", func() error { return garble(victim.Data, "stores/state/MANIFEST-*") }},
		{"damaged-log", func() error { return garble(victim.Data, "stores/log/MANIFEST-*") }},
		{"missing-log", func() error { return os.RemoveAll(filepath.Join(victim.Data, "stores/log")) }},
		{"damaged-identity", func() error { return garble(victim.Data, "identity.json") }},
		{"damaged-identities", func() error {
			return errors.Join(garble(victim.Data, "identity.json"), garble(victim.Data, "stores/identity.json"))
		}},
	} {
		cluster.fault("kill eu-2")
		if pid := cluster.node("eu-2").PID; pid != 0 {
			t.Fatalf("a killed node is listed with pid %d", pid)
		}
		await(t, cluster.node("eu-1").Addr, "CAUSAL - SET latest "+step.name, "OK")
		must(t, step.harm())
		cluster.fault("start eu-2")
		expect(t, victim.Addr, "PING", "PONG")
		cluster.awaitHealthy()
		await(t, victim.Addr, "EVENTUAL - GET latest", step.name)
	}
	want := []string{"damaged-1/state", "damaged-2/log", "damaged-3/identity.json", "damaged-3/log", "damaged-3/state"}
	if aside, _ := fs.Glob(os.DirFS(victim.Data), "damaged-*/*"); !slices.Equal(aside, want) {
		t.Errorf("what was set aside is %v, want %v", aside, want)
	}

	// A death that dev did not cause is listed too, and is not undone.
	must(t, syscall.Kill(cluster.node("eu-2").PID, syscall.SIGKILL))
	eventually(t, func() error {
		if pid := cluster.node("eu-2").PID; pid != 0 {
			return fmt.Errorf("eu-2 is listed with pid %d", pid)
		}
		return nil
	})
}

func garble(folder, pattern string) error {
	paths, _ := filepath.Glob(filepath.Join(folder, pattern))
	for _, path := range paths {
		if err := os.WriteFile(path, []byte(strings.Repeat("garbage ", 100)), 0o644); err != nil {
			return err
		}
	}
	return nil
}

func TestEveryNodeCanComeBackEmpty(t *testing.T) {
	t.Parallel()
	cluster := startDev(t, t.TempDir(), 1)
	for _, node := range cluster.nodes() {
		cluster.fault("kill " + node.Name)
		must(t, os.RemoveAll(node.Data))
	}
	for _, node := range cluster.nodes() {
		cluster.fault("start " + node.Name)
	}
	strikeLostDisks(t, "--dir", cluster.dir)
	cluster.awaitHealthy()
	await(t, cluster.node("ap-1").Addr, "STRONG - SET stock 5", "OK")
}

func TestDevRefusesAForeignFolder(t *testing.T) {
	t.Parallel()
	ours, theirs := startDev(t, t.TempDir(), 1), startDev(t, t.TempDir(), 1)
	must(t, theirs.end(syscall.SIGTERM))
	ours.fault("kill us-1")
	folder := ours.node("us-1").Data
	for source, want := range map[string]string{"us-1": "holds data of cluster", "eu-1": "is the folder of eu-1"} {
		must(t, os.RemoveAll(folder))
		must(t, os.Rename(theirs.node(source).Data, folder))
		before := contents(t, folder)
		fails(t, want, "fault", "--dir", ours.dir, "start", "us-1")
		if !maps.Equal(before, contents(t, folder)) {
			t.Errorf("a copy of the other cluster's %s was changed", source)
		}
	}
}

func TestACutOutlastsARestartAndEndsWithHeal(t *testing.T) {
	t.Parallel()
	cluster := startDev(t, t.TempDir(), 3)
	us, ap := cluster.node("us-1").Addr, cluster.node("ap-1").Addr
	cluster.fault("cut ap")
	expect(t, us, "CAUSAL - SET note from-us", "OK")
	cluster.fault("kill ap-1")
	cluster.fault("start ap-1")
	await(t, ap, "CAUSAL - SET own from-ap", "OK")
	expect(t, ap, "STRONG - TIMEOUT 1000 GET stock", "NOQUORUM")
	expect(t, ap, "CAUSAL - GET note", "(nil)")
	await(t, us, "STRONG - SET stock 5", "OK")
	awaitStatus(t, "--addr", us, func(overview admin.Overview) bool {
		return !overview.Healthy && overview.BehindMilliseconds["ap"]["us"] > 1000
	})

	cluster.fault("heal")
	await(t, ap, "CAUSAL - GET note", "from-us")
	await(t, us, "CAUSAL - GET own", "from-ap")
	cluster.awaitHealthy()
}

func TestEachFaultIsFelt(t *testing.T) {
	t.Parallel()
	cluster := startDev(t, t.TempDir(), 1, "--rtt", "80,120,160")
	us, eu := cluster.node("us-1").Addr, cluster.node("eu-1").Addr
	atLeast := func(least time.Duration, action func()) {
		t.Helper()
		began := time.Now()
		if action(); time.Since(began) < least {
			t.Errorf("it took %v, which is less than the injected %v", time.Since(began), least)
		}
	}
	atLeast(80*time.Millisecond, func() { expect(t, us, "STRONG - SET stock 5", "OK") })

	atLeast(300*time.Millisecond, func() { cluster.fault("pause us-1 300ms") })
	expect(t, us, "PING", "PONG")

	cluster.fault("lag eu-1 700ms")
	atLeast(700*time.Millisecond, func() {
		expect(t, us, "CAUSAL - SET lagged yes", "OK")
		await(t, eu, "EVENTUAL - GET lagged", "yes")
	})
	cluster.fault("heal")

	cluster.fault("skew us-1 -1h")
	awaitStatus(t, "--dir", cluster.dir, func(overview admin.Overview) bool {
		report := overview.Nodes[0].Report
		return report != nil && report.ClockErrorMilliseconds < -3_000_000
	})
	cluster.fault("heal")

	cluster.fault("isolate us-1")
	expect(t, us, "STRONG - TIMEOUT 500 GET stock", "NOQUORUM")
	cluster.fault("heal")
	await(t, us, "STRONG - GET stock", "5")

	cluster.fault("sever us-1 eu-1")
	cluster.fault("sever ap-1 us-1")
	expect(t, us, "STRONG - TIMEOUT 500 GET stock", "NOQUORUM")
	await(t, eu, "STRONG - GET stock", "5")
	cluster.fault("heal")
	await(t, us, "STRONG - GET stock", "5")

	for words, want := range map[string]string{
		"cut mars": "no region", "kill us-9": "no node", "lag us-1 soon": "needs a duration", "melt": "not a fault",
		"sever us-1 us-9": "no node", "sever us-1 us-1": "name two",
	} {
		fails(t, want, append([]string{"fault", "--dir", cluster.dir}, strings.Fields(words)...)...)
	}
}

func TestABlockedGroupIsExplainedAndCanBeStruckFree(t *testing.T) {
	t.Parallel()
	cluster := startDev(t, t.TempDir(), 3)
	us := cluster.node("us-1").Addr
	expect(t, us, "CAUSAL - SET note kept", "OK")
	cluster.fault("kill us-3")
	cluster.fault("crash us-2")
	cluster.fault("start us-2")
	awaitStatus(t, "--dir", cluster.dir, func(overview admin.Overview) bool {
		return slices.ContainsFunc(overview.Blocked, func(blockage admin.Blockage) bool {
			return blockage.Region == "us" && slices.Equal(blockage.WaitingFor, []string{"us-3"})
		})
	})
	fails(t, "BLOCKED, waiting for us-3", "status", "--dir", cluster.dir)
	fails(t, "is running", "strike", "us-2", "--dir", cluster.dir, "--accept-loss")
	fails(t, "at risk", "strike", "us-3", "--dir", cluster.dir)
	if reply := ask(t, us, "CAUSAL - TIMEOUT 1000 SET other value"); reply == "OK" {
		t.Fatal("the group went on before the loss was accepted")
	}
	succeeds(t, "strike", "us-3", "--dir", cluster.dir, "--accept-loss")
	await(t, us, "CAUSAL - SET other value", "OK")
	await(t, us, "CAUSAL - GET note", "kept")

	cluster.fault("start us-3")
	cluster.awaitHealthy()
	// What it has set aside is a whole store.
	copied := filepath.Join(cluster.node("us-3").Data, "struck-1", "log")
	kept, err := logstore.OpenReadOnly(vfs.Default, copied, func(err error) { t.Fatal(err) })
	must(t, err)
	defer kept.Close()
	rows := 0
	kept.Scan(disk.Span{End: []byte{0xff}}, disk.Ascending, func(_, _ []byte) bool { rows++; return true })
	if rows == 0 {
		t.Error("the copy that us-3 set aside is empty")
	}
}

func TestOnlyDevCanStartANodeThatTakesFaults(t *testing.T) {
	t.Parallel()
	output, err := exec.Command(devtest.Binary(t), dev.NodeCommand, t.TempDir(), "us-1").CombinedOutput()
	if err == nil || !strings.Contains(string(output), "only `tidemark dev`") {
		t.Errorf("got %v: %s", err, output)
	}
}
