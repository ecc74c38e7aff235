package backup

import (
	"context"
	"strconv"
	"testing"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/ops/backup"
	"github.com/quayside/tidemark/internal/ops/backup/service"
)

func TestARestoreSendsAgainTheDeadlinesThatWereTakenForLate(t *testing.T) {
	t.Parallel()
	source, folder := devtest.Start(t, dev.Options{NodesPerRegion: 1}), t.TempDir()
	patiently(t, members(t, source)[0].Address, "STRONG", "SET", "session", "ann", "EX", "1800")
	tidemark(t, true, "Backed up", "backup", "--dir", source.Dir(), folder)
	source.Stop()

	nodes := members(t, devtest.Start(t, dev.Options{NodesPerRegion: 1}))
	cluster, err := backup.Open(t.Context(), nodes)
	must(t, err)
	call := cluster.Call
	cluster.Call = func(ctx context.Context, address string, words ...string) (resp.Value, error) {
		if service.Verb(words[2]) == service.Import {
			step, _ := service.Decode([]byte(words[3]))
			if items, _ := step.Data.Items(); items[0].IsDeadline() && step.Renewed < step.Vector[1] {
				return resp.Value{}, evaluate.ErrOvertakenImport
			}
		}
		return call(ctx, address, words...)
	}
	_, err = cluster.Restore(t.Context(), folder)
	must(t, err)
	if left, _ := strconv.Atoi(patiently(t, nodes[0].Address, "STRONG", "TTL", "session")); left <= 0 {
		t.Errorf("a key that had 1800 s to live has %d", left)
	}
}
