package cluster

import (
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/shell/identity"
)

// Each region has one machine, so nobody can refill this one's regional logs.
func TestStatusSaysThatAShardWaitsForDamagedData(t *testing.T) {
	t.Parallel()
	m := foundMachines(t)
	expect(t, m.clients["us-1"], "STRONG - SET stock 5", "OK")
	fails(t, "us-1 is running", "strike", "--config", m.config, "us-1", "--accept-loss")
	m.stop("us-1")
	must(t, garble(m.folder("us-1"), "stores/log/MANIFEST-*"))
	m.start("us-1")
	awaitStatus(t, "--config", m.config, hasProblem("us-1 is running, but counts as absent because its data is damaged"))
	m.stop("us-1")
	m.start("us-1")
	awaitStatus(t, "--config", m.config, hasProblem("us-1 is running, but counts as absent because its data is damaged"))
	fails(t, "`tidemark strike us-1`", "status", "--config", m.config)
	fails(t, "Keep its damaged-N folder", "strike", "--config", m.config, "us-1")
	succeeds(t, "strike", "--config", m.config, "us-1", "--accept-loss")
	awaitStatus(t, "--config", m.config, healthy)
	await(t, m.clients["us-1"], "STRONG - GET stock", "5")
}

// The write is in no table yet, and so only in the logs that are removed.
func TestANodeMissesLogsThatWereRemoved(t *testing.T) {
	t.Parallel()
	m := foundMachines(t)
	expect(t, m.clients["us-1"], "CAUSAL - SET cart teapot", "OK")
	must(t, m.running["us-1"].Process.Kill())
	m.running["us-1"].Wait()
	store := filepath.Join(m.folder("us-1"), "stores", "log")
	logs, _ := filepath.Glob(filepath.Join(store, "*.log"))
	for _, log := range logs {
		must(t, os.Remove(log))
	}
	m.start("us-1")
	awaitStatus(t, "--config", m.config, hasProblem("us-1 is running, but counts as absent because its data is damaged"))
	// The core notices too, but only if the state store happens to be ahead of what is left.
	if log := m.folder("us-1") + ".log"; !strings.Contains(contents(t, log)[log], ".log is missing") {
		t.Error("the store did not miss its logs")
	}
}

func TestAnEarlierReleasesFolderIsLeftAsItIs(t *testing.T) {
	t.Parallel()
	m := foundMachines(t)
	m.stop("us-1")
	folder := m.folder("us-1")
	path := filepath.Join(folder, identity.FileName)
	current, err := os.ReadFile(path)
	must(t, err)
	_, record, _ := strings.Cut(strings.TrimSuffix(string(current), "}\n"), `"record":`)
	earlier := func(format int) string {
		record := strings.Replace(record, fmt.Sprintf(`"version":%d`, identity.Format.In(version.Newest)), fmt.Sprintf(`"version":%d`, format), 1)
		return fmt.Sprintf(`{"crc32":%d,"record":%s}`, crc32.ChecksumIEEE([]byte(record)), record)
	}
	must(t, os.Remove(filepath.Join(folder, "stores", identity.FileName))) // format 4 had no second copy

	for content, want := range map[string]string{earlier(4): "has format 4", earlier(6): "has format 6", earlier(9): "has format 9", earlier(8): "has format 8", earlier(7): "has format 7",
		earlier(identity.Format.In(version.Newest + 1)): "a later release has upgraded it", "garbled": "no sound identity.json"} {
		must(t, os.WriteFile(path, []byte(content), 0o600))
		before := contents(t, folder)
		fails(t, want, m.nodeCommand("us-1", folder)...)
		if !maps.Equal(before, contents(t, folder)) {
			t.Errorf("a folder that was refused with %q was changed", want)
		}
	}
}
