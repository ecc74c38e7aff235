package cluster

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/shell/identity"
	"github.com/quayside/tidemark/internal/sys/hostid"
)

// startOn runs each node on a host of its own, which has the node's name after a prefix.
func (m *machines) startOn(prefix string, names ...string) {
	for _, name := range names {
		environment := []string{hostid.Variable + "=" + prefix + name}
		m.running[name] = launchWith(m.t, environment, m.folder(name)+".log", m.nodeCommand(name, m.folder(name))...)
	}
}

// powerOff kills nodes, and takes their mementos.
func (m *machines) powerOff(names ...string) {
	for _, name := range names {
		m.running[name].end(syscall.SIGKILL)
		stored, err := identity.Load(m.folder(name), name)
		must(m.t, err)
		must(m.t, os.Remove("/dev/shm/tidemark-"+stored.ID+"-"+name))
	}
}

func (m *machines) wipe(names ...string) {
	for _, name := range names {
		must(m.t, os.RemoveAll(m.folder(name)))
	}
}

// strikeAsAdvised runs the strike of a name as status prints it, with the flag that confirms it.
// On a busy machine status may for a moment be about another node, which has been slow to answer.
func (m *machines) strikeAsAdvised(name string) {
	advice := regexp.MustCompile("`tidemark (strike " + name + "[^`]*)`")
	eventually(m.t, func() error {
		output, _ := tidemark(m.t, "status", "--config", m.config)
		match := advice.FindStringSubmatch(output)
		if match == nil {
			return fmt.Errorf("status does not advise a strike of %s:\n%s", name, output)
		}
		output, err := tidemark(m.t, append(strings.Fields(match[1]), "--config", m.config, "--accept-loss")...)
		if err != nil {
			return fmt.Errorf("tidemark %s: %w\n%s", match[1], err, output)
		}
		return nil
	})
}

func foundOnHosts(t *testing.T, names []string) *machines {
	m := newMachines(t)
	m.configureWith("shards = 1", names)
	m.startOn("first-", names...)
	m.awaitUnfounded(names...)
	succeeds(t, "init", "--config", m.config)
	awaitStatus(t, "--config", m.config, healthy)
	return m
}

func TestNamesOnOtherHostsWaitUntilTheEarlierHostsAreStruck(t *testing.T) {
	t.Parallel()
	m := foundOnHosts(t, slices.DeleteFunc(slices.Clone(spareNames), func(name string) bool { return name == "us-4" }))
	await(t, m.clients["us-3"], "STRONG - SET k old", "OK")
	pair := []string{"us-1", "us-2"}
	replace := func(prefix string) {
		m.powerOff(pair...)
		m.wipe(pair...)
		m.startOn(prefix, pair...)
	}
	replace("first-")
	strikeLostDisks(t, "--config", m.config)
	awaitStatus(t, "--config", m.config, healthy)

	// The word for the first hosts is still fresh when the second are replaced.
	for _, prefix := range []string{"second-", "third-"} {
		replace(prefix)
		awaitStatus(t, "--config", m.config, func(overview admin.Overview) bool {
			return overview.Answered() == len(m.clients) && len(overview.Blocked) == 1 &&
				slices.Equal(overview.Blocked[0].Replaced, pair)
		})
		expect(t, m.clients["us-3"], "CAUSAL - TIMEOUT 500 SET k refused", "NOQUORUM")
		m.strikeAsAdvised(pair[0])
		awaitStatus(t, "--config", m.config, healthy)
		await(t, m.clients["us-1"], "CAUSAL - GET k", "old")
	}
}
