package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/harness/dev"
)

func TestABadBlockCostsOneTable(t *testing.T) {
	t.Parallel()
	const keys = 60
	dir := t.TempDir()
	writeAll := func(node dev.Node) {
		for number := range keys {
			await(t, node.Addr, fmt.Sprintf("CAUSAL - SET item:%d value-%[1]d", number), "OK")
		}
	}
	readAll := func(node dev.Node) {
		for number := range keys {
			await(t, node.Addr, fmt.Sprint("CAUSAL - GET item:", number), fmt.Sprint("value-", number))
		}
	}
	glob := func(node dev.Node, pattern string) []string {
		paths, _ := filepath.Glob(filepath.Join(node.Data, pattern))
		return paths
	}
	awaitRuns := func(node dev.Node, least int) {
		eventually(t, func() error {
			if found := len(glob(node, "stores/state/runs/*.run")); found < least {
				return fmt.Errorf("%s has %d runs", node.Name, found)
			}
			return nil
		})
	}

	cluster := startDev(t, dir, 3)
	victim := cluster.nodes()[0]
	writeAll(victim)
	awaitRuns(victim, 6)
	cluster.fault("kill " + victim.Name)
	cluster.fault("start " + victim.Name)
	readAll(victim)

	cluster.fault("stop " + victim.Name)
	before := glob(victim, "stores/state/runs/*.run")
	content, err := os.ReadFile(before[0])
	must(t, err)
	content[len(content)-100]++
	must(t, os.WriteFile(before[0], content, 0o600))
	cluster.fault("start " + victim.Name)
	eventually(t, func() error {
		_, err := os.Stat(filepath.Join(victim.Data, "damaged-1/state/runs", filepath.Base(before[0])))
		return err
	})
	awaitStatus(t, "--dir", dir, healthy)
	readAll(victim)
	kept := 0
	for _, path := range before {
		if _, err := os.Stat(path); err == nil {
			kept++
		}
	}
	aside := glob(victim, "damaged-*/state/runs/*.run")
	if kept == 0 || len(aside) >= len(before) || len(glob(victim, "damaged-*")) != 1 {
		t.Errorf("of %d runs, %d were kept, and these set aside:\n%s", len(before), kept, strings.Join(aside, "\n"))
	}
}
