package backup

import (
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/ops/backup"
	"github.com/quayside/tidemark/internal/ops/backup/service"
)

func TestARestoreKeepsMembersAndEveryBitOfTheirScores(t *testing.T) {
	t.Parallel()
	source := devtest.Start(t, dev.Options{NodesPerRegion: 1})
	folder := t.TempDir()
	for _, line := range []string{
		"SADD unread a b c", "SREM unread c", "ZADD viewed 0.1 rug -inf cup 5 hat 6 vase", "ZINCRBY viewed 0.2 rug",
		"ZREM viewed vase", "EXPIRE viewed 100000",
	} {
		patiently(t, members(t, source)[0].Address, "STRONG", strings.Fields(line)...)
	}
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
	_, err = cluster.Restore(t.Context(), folder)
	must(t, err)
	expect := func(address, line, want string) {
		if got := patiently(t, address, "STRONG", strings.Fields(line)...); got != want {
			t.Errorf("%s gives %s, and not %s", line, got, want)
		}
	}
	for _, line := range []string{"SREM unread b", "ZREM viewed hat", "PERSIST viewed"} {
		expect(target[2].Address, line, "1")
	}
	// Imports that are repeated late must not bring those members back.
	for words, home := range imports.Range {
		expect(home.(string), "EXISTS unread viewed", "2")
		_, _ = call(t.Context(), home.(string), *words.(*[]string)...) // it may be refused
	}
	for _, member := range target {
		expect(member.Address, "SMEMBERS unread", "[a]")
		expect(member.Address, "ZRANGE viewed 0 -1 WITHSCORES", "[cup -inf rug 0.30000000000000004]")
	}
}
