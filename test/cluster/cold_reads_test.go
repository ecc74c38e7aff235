package cluster

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/ops/admin"
)

// The node has four times as much data as cache. Each client has keys of its own, and expects its last write to each.
func TestColdReadsNeedNoLaneAndKeepTheirTimeouts(t *testing.T) {
	t.Parallel()
	const clients, keysEach, valueBytes, wanted = 16, 64, 4000, 1000
	dir := t.TempDir()
	cluster := startDev(t, dir, 1, "--lanes", "2")
	settings, err := os.ReadFile(dev.ConfigPath(dir))
	must(t, err)
	must(t, os.WriteFile(dev.ConfigPath(dir), append([]byte("cache_mib = 1\n"), settings...), 0o600))
	cluster.fault("stop us-1")
	cluster.fault("start us-1")
	cluster.awaitHealthy()
	node := cluster.node("us-1")
	connections := redis.NewClient(&redis.Options{Addr: node.Addr, PoolSize: clients, ReadTimeout: patience})
	defer connections.Close()

	var versions [clients][keysEach]int
	var tokens [clients]string
	do := func(client int, words ...any) any {
		token := tokens[client]
		if token == "" {
			token = "-"
		}
		reply, err := connections.Do(t.Context(), append([]any{"CAUSAL", token, "TIMEOUT", 30_000}, words...)...).Slice()
		if err != nil {
			t.Errorf("%v: %v", words[:2], err)
			return nil
		}
		tokens[client] = reply[1].(string)
		return reply[0]
	}
	visitAll := func(writes func() bool) {
		var visiting sync.WaitGroup
		for client := range clients {
			visiting.Go(func() {
				for _, number := range rand.Perm(keysEach) {
					key, version := fmt.Sprint(client, ":", number), &versions[client][number]
					if writes() {
						*version++
						do(client, "SET", key, fmt.Sprintf("%*d", valueBytes, *version))
					} else if got, _ := do(client, "GET", key).(string); strings.TrimSpace(got) != strconv.Itoa(*version) {
						t.Errorf("%s has %q, want %d", key, strings.TrimSpace(got), *version)
					}
				}
			})
		}
		if visiting.Wait(); t.Failed() {
			t.FailNow()
		}
	}
	visitAll(func() bool { return true })
	eventually(t, func() error {
		visitAll(func() bool { return rand.IntN(100) == 0 })
		report := admin.Survey(t.Context(), []admin.Member{{Name: node.Name, Region: node.Region, Address: node.Addr}})[0].Report
		if report == nil || report.Counters["cold reads that needed no lane"] < wanted {
			return fmt.Errorf("fewer than %d cold reads needed no lane", wanted)
		}
		return nil
	})

	cluster.fault("slow us-1 500ms")
	eventually(t, func() error {
		got := send(t, node.Addr, fmt.Sprint("EVENTUAL - TIMEOUT 50 GET 0:", rand.IntN(keysEach)))
		if !got.is("OVERLOADED this node's disk is slow") {
			return fmt.Errorf("a read on a slow disk gave %.80q", got.text)
		}
		return nil
	})
	cluster.fault("slow us-1 0s")
	visitAll(func() bool { return false })
}
