package backup

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/ops/backup"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/ops/backup/service"
)

func TestOnlyCountsThatDifferAreListedAndOnlyAfterARecovery(t *testing.T) {
	t.Parallel()
	b := startBusy(t)
	b.awaitWrites(every)
	patiently(t, b.members[0].Address, "CAUSAL", "INCRBY", "wrong", "7")
	patiently(t, b.members[0].Address, "CAUSAL", "HINCRBY", "wrong:hash", "hats", "7")
	cluster, err := backup.Open(t.Context(), b.members)
	must(t, err)

	b.restartRegion("ap", "kill")
	shards, err := cluster.ShardsThatRecovered(t.Context())
	if err != nil || len(shards) != 0 {
		t.Fatalf("no disk can have gone back, but shards %v would be read: %v", shards, err)
	}
	b.restartRegion("ap", "crash")
	shards, err = cluster.ShardsThatRecovered(t.Context())
	if err != nil || len(shards) != len(cluster.Layout().Shards) {
		t.Fatalf("after a power cut, only shards %v would be read: %v", shards, err)
	}

	// The chains' counts change all the time, so only readings as of one cut can agree. No release can still make a
	// count differ, so the test changes two on their way from eu.
	call := cluster.Call
	var readings atomic.Int64
	cluster.Call = func(ctx context.Context, address string, words ...string) (resp.Value, error) {
		reply, err := call(ctx, address, words...)
		inEU := func(member admin.Member) bool { return member.Address == address && member.Region == "eu" }
		if err == nil && words[2] == string(service.Read) && slices.ContainsFunc(b.members, inEU) {
			readings.Add(1)
			reply.Bytes, err = spoilCounts(reply.Bytes)
		}
		return reply, err
	}
	found, err := cluster.CompareCounts(t.Context(), shards)
	must(t, err)
	slices.SortFunc(found, func(a, b backup.Difference) int { return strings.Compare(a.Key, b.Key) })
	counts := [...]string{"7", "-4", "7"}
	want := []backup.Difference{{Key: "wrong", Counts: counts}, {Key: "wrong:hash", Field: "hats", InHash: true, Counts: counts}}
	if !slices.Equal(found, want) {
		t.Errorf("found %+v", found)
	}
	if int(readings.Load()) > len(shards)+len(want) {
		t.Errorf("%d shards were read %d times, so a busy count has seemed to differ", len(shards), readings.Load())
	}
}

// restartRegion returns once all chains are written again.
func (b *busy) restartRegion(region, fault string) {
	for _, verb := range []string{fault, "start"} {
		for _, member := range b.members {
			if member.Region == region {
				b.fault(verb, member.Name)
			}
		}
	}
	b.awaitWrites(every)
}

func spoilCounts(encoded []byte) ([]byte, error) {
	message, err := service.Decode(encoded)
	if err != nil {
		return nil, err
	}
	items, err := message.Data.Items()
	message.Data = archive.Page{}
	for _, item := range items {
		if strings.HasPrefix(string(item.Key), "wrong") {
			item.Value = []byte("-4")
		}
		message.Data = message.Data.Append(item)
	}
	return []byte(message.Encode()), err
}
