package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/ops/admin"
)

// copyFolders copies the data folders of nodes that are off.
func (m *machines) copyFolders(from, to string, names ...string) {
	for _, name := range names {
		must(m.t, os.RemoveAll(filepath.Join(to, name)))
		must(m.t, os.CopyFS(filepath.Join(to, name), os.DirFS(filepath.Join(from, name))))
	}
}

// The cluster goes back to before a removal, and takes a write.
// Then all but the removed machine return to their later disks.
func TestARemovedMachineIsAwaitedAndMayObject(t *testing.T) {
	t.Parallel()
	m := foundOnHosts(t, spareNames)
	removed, others := spareNames[0], spareNames[1:]
	older, later := t.TempDir(), t.TempDir()
	await(t, m.clients["eu-1"], "STRONG - SET k old", "OK")
	m.powerOff(spareNames...)
	m.copyFolders(m.dir, older, spareNames...)
	m.startOn("first-", spareNames...)
	awaitStatus(t, "--config", m.config, healthy)
	succeeds(t, "remove", "--config", m.config, removed)
	awaitStatus(t, "--config", m.config, healthy)
	m.powerOff(spareNames...)
	m.copyFolders(m.dir, later, others...)

	m.copyFolders(older, m.dir, spareNames...)
	m.startOn("first-", spareNames...)
	awaitStatus(t, "--config", m.config, healthy)
	await(t, m.clients["eu-1"], "STRONG - SET k new", "OK")
	m.powerOff(spareNames...)

	m.copyFolders(later, m.dir, others...)
	m.startOn("first-", others...)
	awaitsRemoved := func(overview admin.Overview) bool {
		return slices.ContainsFunc(overview.Blocked, func(b admin.Blockage) bool {
			return slices.Equal(b.WaitingFor, []string{removed}) && slices.Equal(b.Removed, b.WaitingFor)
		})
	}
	awaitStatus(t, "--config", m.config, awaitsRemoved)
	expect(t, m.clients["eu-1"], "STRONG - TIMEOUT 500 GET k", "NOQUORUM")
	eventually(t, func() error {
		output, _ := tidemark(t, "status", "--config", m.config)
		if !strings.Contains(output, "with a configuration that lists it") {
			return fmt.Errorf("status does not say how a removed machine is started:\n%s", output)
		}
		return nil
	})

	m.startOn("first-", removed)
	awaitStatus(t, "--config", m.config, func(overview admin.Overview) bool {
		objects := func(b admin.Blockage) bool { return slices.Contains(b.Unrelated, removed) }
		return slices.ContainsFunc(overview.Blocked, objects)
	})
	expect(t, m.clients["eu-1"], "STRONG - TIMEOUT 500 GET k", "NOQUORUM")

	// An operator who prefers the history with the removal stops the machine, and gives up what only it holds.
	m.powerOff(removed)
	awaitStatus(t, "--config", m.config, awaitsRemoved)
	m.strikeAsAdvised(removed)
	await(t, m.clients["eu-1"], "STRONG - GET k", "old")
}
