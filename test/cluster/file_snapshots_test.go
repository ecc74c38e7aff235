package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/ops/admin"
)

func TestAnEmptyNodeIsRefilledWithItsPeersFiles(t *testing.T) {
	const keys = 60
	dir := t.TempDir()
	cluster := startDev(t, dir, 3)
	empty, peer := cluster.nodes()[0], cluster.nodes()[1]
	value := func(number int) string { return fmt.Sprint(number, strings.Repeat("v", 100)) }
	for number := range keys {
		await(t, peer.Addr, fmt.Sprintf("STRONG - SET item:%d %s", number, value(number)), "OK")
	}
	// Until a checkpoint has let a log drop its first entries, an empty member would simply fetch them.
	for _, node := range cluster.nodes()[1:3] {
		eventually(t, func() error {
			if paths, _ := filepath.Glob(filepath.Join(node.Data, "stores/state/runs/*.run")); len(paths) < 6 {
				return fmt.Errorf("%s has %d runs", node.Name, len(paths))
			}
			return nil
		})
	}
	cluster.fault("stop " + empty.Name)
	must(t, os.RemoveAll(empty.Data))
	cluster.fault("start " + empty.Name)
	awaitStatus(t, "--dir", dir, healthy)
	answer := admin.Survey(t.Context(), []admin.Member{{Name: empty.Name, Address: empty.Addr}})[0]
	if answer.Report == nil || answer.Report.Counters["snapshot files"] == 0 {
		t.Errorf("%s has taken no file", empty.Name)
	}
	for number := range keys {
		await(t, empty.Addr, fmt.Sprint("EVENTUAL - GET item:", number), value(number))
		await(t, empty.Addr, fmt.Sprint("STRONG - GET item:", number), value(number))
	}
}
