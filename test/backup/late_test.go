package backup

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/backup"
	"github.com/quayside/tidemark/internal/backup/service"
	"github.com/quayside/tidemark/internal/dev"
	"github.com/quayside/tidemark/internal/dev/devtest"
	"github.com/quayside/tidemark/internal/resp"
)

// A node that was paused finds an IMPORT waiting, long after the restore has had another carry it out.
func TestALateImportBringsNothingBack(t *testing.T) {
	source, folder := devtest.Start(t, dev.Options{NodesPerRegion: 1}), t.TempDir()
	fill(t, members(t, source)[0].Address)
	tidemark(t, true, "Backed up", "backup", "--dir", source.Dir(), folder)
	source.Stop()

	cluster, err := backup.Open(t.Context(), members(t, devtest.Start(t, dev.Options{NodesPerRegion: 1})))
	must(t, err)
	var mutex sync.Mutex
	var home string
	var imports [][]string
	call := cluster.Call
	cluster.Call = func(ctx context.Context, address string, words ...string) (resp.Value, error) {
		if mutex.Lock(); service.Verb(words[2]) == service.Import {
			home, imports = address, append(imports, words)
		}
		mutex.Unlock()
		return call(ctx, address, words...)
	}
	_, err = cluster.Restore(t.Context(), folder)
	must(t, err)

	patiently(t, home, "CAUSAL", "DEL", "stock", "thread")
	patiently(t, home, "CAUSAL", "HDEL", "wide", "8")
	// By the later repeats, the tombstones have been collected.
	for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(time.Second) {
		for _, words := range imports {
			_, _ = call(t.Context(), home, words...) // it may be refused
		}
		if keys, field := patiently(t, home, "CAUSAL", "EXISTS", "stock", "thread"), patiently(t, home, "CAUSAL", "HGET", "wide", "8"); keys != "0" || field == "v" {
			t.Fatalf("after %v, %s of the deleted keys are back, and the deleted field is %s", time.Since(began), keys, field)
		}
	}
}
