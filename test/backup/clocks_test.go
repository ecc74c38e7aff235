package backup

import (
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/ops/admin"
)

// startAndSetClocks founds a cluster on clocks with one error, and then gives those of us and eu another.
func startAndSetClocks(t *testing.T, founded, later time.Duration) *dev.Cluster {
	cluster := devtest.Start(t, dev.Options{NodesPerRegion: 1, Skew: founded})
	nodes := members(t, cluster)
	for _, node := range nodes {
		patiently(t, node.Address, "STRONG", "EXISTS", "any")
	}
	if later == founded {
		return cluster
	}
	for index, standsAlone := range []bool{true, false} {
		must(t, cluster.Fault(t.Context(), "skew", nodes[index].Name, later.String()))
		await(t, "us to notice the clock of "+nodes[index].Name, func() bool {
			us := admin.Survey(t.Context(), nodes[:1])[0].Report
			return us != nil && standsAlone == (max(us.ClockErrorMilliseconds, -us.ClockErrorMilliseconds) > 60_000)
		})
	}
	return cluster
}

func TestNoWrongClocksShortenALifetimeInABackupOrAnExport(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		sourceLater, target, targetLater time.Duration
		restoreSays                      string
	}{
		"most of the source's clocks go back": {sourceLater: -time.Hour, restoreSays: "Restored"},
		"the source and the tool are slow":    {sourceLater: time.Hour, target: time.Hour, targetLater: time.Hour, restoreSays: "that much late"},
		"the target began fast":               {target: time.Hour, restoreSays: "that much late"},
	} {
		t.Run(name, func(t *testing.T) {
			folder, lines := t.TempDir(), filepath.Join(t.TempDir(), "lines")
			source := startAndSetClocks(t, 0, test.sourceLater)
			address := members(t, source)[0].Address
			patiently(t, address, "STRONG", "SET", "exported", "ann", "EX", "1800")
			tidemark(t, true, "exported 1 keys", "export", "--dir", source.Dir(), lines)
			for _, words := range [][]string{
				{"DEL", "exported"}, {"SET", "restored", "ann", "EX", "1800"},
				{"SET", "stock", "5"}, {"RESERVE", "stock", "order", "2", "PX", "1800000"},
			} {
				patiently(t, address, "STRONG", words...)
			}
			tidemark(t, true, "Backed up", "backup", "--dir", source.Dir(), folder)
			source.Stop()

			target := startAndSetClocks(t, test.target, test.targetLater)
			address = members(t, target)[0].Address
			tidemark(t, true, test.restoreSays, "restore", "--dir", target.Dir(), folder)
			tidemark(t, true, "imported 1 keys", "import", "--dir", target.Dir(), "--state", t.TempDir(), lines)
			// A file does not say when it was made, so an import must allow that its own clock is the right one.
			for key, doubt := range map[string]time.Duration{"restored": 0, "exported": test.targetLater} {
				if left, _ := strconv.Atoi(patiently(t, address, "STRONG", "TTL", key)); left < 900 || left > 2700+int(doubt.Seconds()) {
					t.Errorf("the %s key had 1800 s to live, and has %d", key, left)
				}
			}
			if got := patiently(t, address, "STRONG", "CONFIRM", "stock", "order"); got != "1" {
				t.Errorf("CONFIRM gives %s", got)
			}
		})
	}
}
