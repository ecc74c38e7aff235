package backup

import (
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/ops/backup"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/ops/backup/service"
)

// A tool that took these steps would lose deadlines or reservations in silence.
func TestAToolThatWouldLoseDeadlinesIsRefused(t *testing.T) {
	t.Parallel()
	nodes, key := members(t, devtest.Start(t, dev.Options{NodesPerRegion: 1})), []byte("login")
	patiently(t, nodes[0].Address, "CAUSAL", "SET", string(key), "ann", "EX", "3600")
	cluster, err := backup.Open(t.Context(), nodes)
	must(t, err)
	lookup, err := cluster.BeginLookup(t.Context(), backup.Options{})
	must(t, err)
	shard := cluster.Layout().ShardOf(key)
	must(t, lookup.Freeze(t.Context(), shard))
	readErr := lookup.EachItem(t.Context(), shard, "", func(archive.Item) error { return nil })

	step := service.Message{Data: archive.Page{}.Append(archive.DeadlineItem(key, 1)).Append(archive.Item{Key: key})}
	_, importErr := cluster.Call(t.Context(), nodes[0].Address, "TIDEMARK", "BACKUP", string(service.Import), step.Encode())
	for verb, err := range map[service.Verb]error{service.Read: readErr, service.Import: importErr} {
		if err == nil || !strings.Contains(err.Error(), "the same release of tidemark") {
			t.Errorf("%s got %v", verb, err)
		}
	}
}
