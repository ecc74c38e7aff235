package backup

import (
	"slices"
	"testing"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/ops/admin"
)

// No vote moves beside a vacant one, so the newcomer gets no log.
func TestARestoreEndsBesideAMoveThatWaits(t *testing.T) {
	t.Parallel()
	source, folder := devtest.Start(t, dev.Options{NodesPerRegion: 1}), t.TempDir()
	patiently(t, members(t, source)[1].Address, "STRONG", "SET", "hold", "ann")
	tidemark(t, true, "Backed up", "backup", "--dir", source.Dir(), folder)
	source.Stop()

	target := devtest.Start(t, dev.Options{NodesPerRegion: 4})
	nodes := members(t, target)
	anyReports := func(wanted func(*admin.Report) bool) func() bool {
		return func() bool {
			return slices.ContainsFunc(admin.Survey(t.Context(), nodes), func(a admin.Answer) bool { return a.Report != nil && wanted(a.Report) })
		}
	}
	must(t, target.Fault(t.Context(), "kill", "us-1"))
	await(t, "us-1 to lose its votes", anyReports(func(r *admin.Report) bool { return r.Counters["slots vacated"] > 0 }))
	await(t, "the drain to be agreed", func() bool {
		_, err := admin.Call(t.Context(), nodes[2].Address, "TIDEMARK", "DRAIN", "us-2")
		return err == nil
	})
	await(t, "a move to wait", anyReports(func(r *admin.Report) bool {
		return slices.ContainsFunc(r.Replicas, func(held status.Replica) bool { return len(held.Regional.MoveWaitsFor) > 0 })
	}))
	tidemark(t, true, "Restored", "restore", "--dir", target.Dir(), "--stopped", "us-1", folder)
	for _, node := range nodes[1:] {
		if got := patiently(t, node.Address, "EVENTUAL", "GET", "hold"); got != "ann" {
			t.Errorf("%s has %q", node.Name, got)
		}
	}
}
