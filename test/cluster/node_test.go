package cluster

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/shell/config"
	"github.com/quayside/tidemark/internal/shell/identity"
)

var machineNames = []string{"us-1", "eu-1", "ap-1"}

// machines is a cluster run by hand, with `tidemark node`.
type machines struct {
	t       *testing.T
	dir     string
	config  string
	clients map[string]string
	running map[string]*background
}

func newMachines(t *testing.T) *machines {
	m := &machines{t: t, dir: t.TempDir(), running: map[string]*background{}}
	m.config = filepath.Join(m.dir, "tidemark.toml")
	devtest.ShowLogsOnFailure(t, m.dir)
	m.configure("")
	return m
}

// configure writes the configuration, with new addresses each time.
func (m *machines) configure(settings string) { m.configureWith(settings, machineNames) }

func (m *machines) configureWith(settings string, names []string) {
	port := devtest.Ports(m.t, 2*len(names))
	text := settings + "\nregions = ['us', 'eu', 'ap']\n"
	m.clients = map[string]string{}
	for index, name := range names {
		m.clients[name] = fmt.Sprint("127.0.0.1:", port+2*index)
		text += fmt.Sprintf("[[nodes]]\nname = %q\nregion = %q\nclient = %q\npeer = '127.0.0.1:%d'\n", name, name[:2], m.clients[name], port+2*index+1)
	}
	must(m.t, os.WriteFile(m.config, []byte(text), 0o644))
}

func (m *machines) folder(name string) string { return filepath.Join(m.dir, name) }

func (m *machines) nodeCommand(name, folder string) []string {
	return []string{"node", "--config", m.config, "--name", name, "--data", folder}
}

func (m *machines) start(names ...string) {
	for _, name := range names {
		m.running[name] = launch(m.t, m.folder(name)+".log", m.nodeCommand(name, m.folder(name))...)
	}
}

func (m *machines) stop(names ...string) {
	for _, name := range names {
		m.running[name].Process.Signal(syscall.SIGTERM)
	}
	for _, name := range names {
		must(m.t, m.running[name].Wait())
	}
}

func (m *machines) awaitUnfounded(names ...string) {
	m.t.Helper()
	for _, name := range names {
		await(m.t, m.clients[name], "PING", "NOQUORUM this node is empty")
	}
}

// plantIdentity makes the machines one cluster before they start. It has one node in each region, which init would refuse,
// and which keeps these tests cheap.
func (m *machines) plantIdentity() {
	settings, err := config.Load(m.config)
	must(m.t, err)
	cluster := identity.New(settings.NewMap())
	for _, name := range machineNames {
		must(m.t, os.MkdirAll(m.folder(name), 0o700))
		must(m.t, cluster.Save(m.folder(name), name))
	}
}

// fewestNames is the smallest cluster that init founds.
var fewestNames = []string{"us-1", "us-2", "eu-1", "eu-2", "ap-2", "ap-1"}

// startAllButTheLast leaves out ap-1.
func startAllButTheLast(t *testing.T) *machines {
	m := newMachines(t)
	m.configureWith("shards = 2", fewestNames)
	m.start(fewestNames[:5]...)
	m.awaitUnfounded(fewestNames[:5]...)
	return m
}

func foundMachines(t *testing.T) *machines {
	m := newMachines(t)
	m.plantIdentity()
	m.start(machineNames...)
	awaitStatus(t, "--config", m.config, healthy)
	return m
}

func TestAClusterIsFoundedOnceWithEveryNodePresent(t *testing.T) {
	t.Parallel()
	fails(t, "from one disk", "init", "--config", newMachines(t).config)
	m := startAllButTheLast(t)
	fails(t, "tidemark init", "status", "--config", m.config)
	fails(t, "ap-1:", "init", "--wait=0", "--config", m.config)
	m.start("ap-1")
	m.awaitUnfounded("ap-1")
	succeeds(t, "init", "--config", m.config)
	if report, _ := tidemark(t, "status", "--config", m.config); strings.Contains(report, "does not answer") || strings.Contains(report, "BLOCKED") {
		t.Errorf("straight after init, status takes a node for dead or a region for cut off:\n%s", report)
	}
	fails(t, "already belongs", "init", "--config", m.config)
	awaitStatus(t, "--config", m.config, healthy)
	expect(t, m.clients["ap-1"], "STRONG - SET stock 5", "OK")
	if text := eventuallySucceeds(t, "status", m.clients["eu-1"]); !strings.Contains(text, m.clients["ap-1"]) {
		t.Errorf("status by one node's address shows:\n%s", text)
	}
}

func TestNodesReturnEmptyOrAtNewAddresses(t *testing.T) {
	t.Parallel()
	m := foundMachines(t)
	if report := eventuallySucceeds(t, "status", "--config", m.config); !strings.Contains(report, "only for trying things out") {
		t.Errorf("status does not say that each region has one copy:\n%s", report)
	}
	expect(t, m.clients["us-1"], "STRONG - SET stock 5", "OK")
	m.stop("ap-1")
	must(t, os.RemoveAll(m.folder("ap-1")))
	m.start("ap-1")
	strikeLostDisks(t, "--config", m.config)
	await(t, m.clients["ap-1"], "STRONG - GET stock", "5")

	m.stop(machineNames...)
	m.configure("cache_mib = 64")
	m.start(machineNames...)
	awaitStatus(t, "--config", m.config, healthy)
	await(t, m.clients["us-1"], "STRONG - GET stock", "5")
}

func TestAWrongFolderOrConfigurationChangesNothing(t *testing.T) {
	t.Parallel()
	ours, theirs := foundMachines(t), foundMachines(t)
	theirs.stop(machineNames...)
	fails(t, "in use by another", ours.nodeCommand("us-1", ours.folder("us-1"))...)
	ours.stop("us-1")

	before := contents(t, theirs.folder("us-1"))
	fails(t, "holds data of cluster", ours.nodeCommand("us-1", theirs.folder("us-1"))...)
	fails(t, "is the folder of us-1, not of eu-1", theirs.nodeCommand("eu-1", theirs.folder("us-1"))...)
	fails(t, `no node called "us-2"`, theirs.nodeCommand("us-2", theirs.folder("us-1"))...)
	for settings, want := range map[string]string{"shards = 77": "number of shards as 77", "colour = 'red'": `no setting called "colour"`} {
		theirs.configure(settings)
		fails(t, want, theirs.nodeCommand("us-1", theirs.folder("us-1"))...)
	}
	if !maps.Equal(before, contents(t, theirs.folder("us-1"))) {
		t.Error("a folder that was refused was changed")
	}
}

func TestAPlainNodeTakesNoFaults(t *testing.T) {
	t.Parallel()
	m := foundMachines(t)
	fails(t, "not the folder of a local cluster", "fault", "--dir", m.dir, "cut", "us")
	for _, command := range []string{"TIDEMARK FAULT cut us", "TIDEMARK CUT us", "TIDEMARK SKEW us-1 1h"} {
		expect(t, m.clients["us-1"], command, "ERR")
	}
}
