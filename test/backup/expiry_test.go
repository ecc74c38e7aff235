package backup

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/ops/backup"
	"github.com/quayside/tidemark/internal/ops/backup/service"
)

func TestARestoreKeepsDeadlinesAndBringsBackNoKeyThatHasExpired(t *testing.T) {
	t.Parallel()
	source := devtest.Start(t, dev.Options{NodesPerRegion: 1})
	address := members(t, source)[0].Address
	folder := t.TempDir()
	deadline := time.Now().Add(time.Hour).Unix()
	for _, words := range [][]string{
		{"SET", "login", "ann", "EXAT", fmt.Sprint(deadline)}, {"SET", "endless", "v"},
		{"HSET", "cart", "hat", "1"}, {"EXPIREAT", "cart", fmt.Sprint(deadline)},
		{"HSET", "gone", "hat", "1"}, {"PEXPIRE", "gone", "1"},
		{"XADD", "going", "*", "says", "bye"}, {"EXPIRE", "going", "4"},
	} {
		patiently(t, address, "STRONG", words...)
	}
	goingEnds := time.After(4 * time.Second)
	tidemark(t, true, "Backed up", "backup", "--dir", source.Dir(), folder)
	source.Stop()

	target := members(t, devtest.Start(t, dev.Options{NodesPerRegion: 1}))
	cluster, err := backup.Open(t.Context(), target)
	must(t, err)
	var imports sync.Map
	call := cluster.Call
	cluster.Call = func(ctx context.Context, address string, words ...string) (resp.Value, error) {
		if service.Verb(words[2]) == service.Import {
			imports.Store(&words, address)
		}
		return call(ctx, address, words...)
	}
	<-goingEnds
	_, err = cluster.Restore(t.Context(), folder)
	must(t, err)

	address = target[2].Address
	for _, key := range []string{"login", "cart"} {
		most := deadline - time.Now().Unix()
		left, _ := strconv.ParseInt(patiently(t, address, "STRONG", "TTL", key), 10, 64)
		if left > most || left < deadline-time.Now().Unix()-2 {
			t.Errorf("%s has %d s left, and not about %d", key, left, most)
		}
	}
	// Imports that are repeated late must not give these their deadlines again.
	patiently(t, address, "STRONG", "SET", "login", "bo")
	patiently(t, address, "STRONG", "PERSIST", "cart")
	for words, home := range imports.Range {
		patiently(t, home.(string), "STRONG", "EXISTS", "login", "cart")
		_, _ = call(t.Context(), home.(string), *words.(*[]string)...) // it may be refused
	}
	for key, want := range map[string]string{"gone": "-2", "going": "-2", "endless": "-1", "login": "-1", "cart": "-1"} {
		for _, member := range target {
			if got := patiently(t, member.Address, "STRONG", "TTL", key); got != want {
				t.Errorf("TTL %s gives %s, and not %s", key, got, want)
			}
		}
	}
}
