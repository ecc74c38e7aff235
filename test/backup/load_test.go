// Package backup tests backup and restore on clusters of real processes.
package backup

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/ops/backup"
	"github.com/quayside/tidemark/internal/ops/backup/service"
)

// busy is a cluster that takes chains of writes in every region.
type busy struct {
	*dev.Cluster
	t       *testing.T
	members []admin.Member
	chains  []*chain
}

func startBusy(t *testing.T) *busy {
	b := &busy{Cluster: devtest.Start(t, dev.Options{Lanes: 2}), t: t}
	b.members = members(t, b.Cluster)
	var everywhere []string
	for region := range slices.Chunk(b.members, 3) {
		name, nodes := region[0].Region, []string{region[0].Address, region[1].Address}
		everywhere = append(everywhere, nodes...)
		b.chains = append(b.chains,
			&chain{name: name + "-causal", levels: []string{"CAUSAL"}, nodes: nodes},
			&chain{name: name + "-other", levels: []string{"CAUSAL"}, nodes: nodes},
			&chain{name: name + "-mixed", levels: []string{"CAUSAL", "CAUSAL", "STRONG", "CAUSAL", "CAUSAL"}, nodes: nodes},
			&chain{name: name + "-strong", levels: []string{"STRONG"}, nodes: nodes})
	}
	b.chains = append(b.chains, &chain{name: "roaming", levels: []string{"CAUSAL"}, nodes: everywhere})
	var writers sync.WaitGroup
	for _, c := range b.chains {
		writers.Go(func() { c.run(t.Context()) })
	}
	t.Cleanup(writers.Wait)
	return b
}

// awaitWrites returns once these chains have each gone on, which also shows that the load is real.
func (b *busy) awaitWrites(wanted func(*chain) bool) {
	for _, c := range b.chains {
		goal, deadline := c.acknowledged.Load()+2, time.Now().Add(time.Minute)
		for ; wanted(c) && c.acknowledged.Load() < goal; time.Sleep(5 * time.Millisecond) {
			if time.Now().After(deadline) {
				b.t.Fatalf("chain %s is stuck", c.name)
			}
		}
	}
}

func every(*chain) bool { return true }

func (b *busy) fault(words ...string) { must(b.t, b.Fault(b.t.Context(), words...)) }

// taken is a backup, and how many writes of each chain it must have.
type taken struct {
	folder string
	least  []int64
}

// take calls before ahead of each step that it asks of a node.
func (b *busy) take(options backup.Options, before func(verb service.Verb, shard int)) taken {
	result := taken{folder: b.t.TempDir()}
	for _, c := range b.chains {
		least := c.acknowledged.Load()
		if options.Without != "" && !strings.HasSuffix(c.name, "-strong") && (c.name == "roaming" || strings.HasPrefix(c.name, options.Without)) {
			least = 0
		}
		result.least = append(result.least, least)
	}
	cluster, err := backup.Open(b.t.Context(), b.members)
	must(b.t, err)
	call := cluster.Call
	cluster.Progress, cluster.Call = b.t.Logf, func(ctx context.Context, address string, words ...string) (resp.Value, error) {
		request, _ := service.Decode([]byte(words[3]))
		before(service.Verb(words[2]), int(request.Shard))
		return call(ctx, address, words...)
	}
	_, err = cluster.Take(b.t.Context(), result.folder, options)
	must(b.t, err)
	return result
}

func TestBackupsUnderLoadAreConsistentAndComplete(t *testing.T) {
	t.Parallel()
	b, backups := startBusy(t), map[string]taken{}
	undisturbed := func(service.Verb, int) {}

	// Many writes fall between the first image and the last, and again between the first cut and the last.
	b.awaitWrites(every)
	backups["staggered"] = b.take(backup.Options{}, func(verb service.Verb, shard int) {
		if verb == service.Freeze || verb == service.Cut {
			time.Sleep(time.Duration(shard) * 100 * time.Millisecond)
		}
	})

	b.fault("cut", "ap")
	backups["without a region"] = b.take(backup.Options{Without: "ap"}, undisturbed)

	b.awaitWrites(func(c *chain) bool { return c.name == "eu-strong" })
	b.fault("heal")
	backups["from a region that is behind"] = b.take(backup.Options{Region: "ap"}, undisturbed)

	b.awaitWrites(every)
	restart := sync.OnceFunc(func() {
		for _, verb := range []string{"kill", "start"} {
			if err := b.Fault(t.Context(), verb, "us-3"); err != nil {
				t.Error(err)
			}
		}
	})
	backups["while a node that is read restarts"] = b.take(backup.Options{}, func(verb service.Verb, _ int) {
		if verb == service.Read {
			restart()
		}
	})
	b.awaitWrites(every)
	b.Stop()

	for name, result := range backups {
		t.Run(name, func(t *testing.T) {
			restored := members(t, devtest.Start(t, dev.Options{NodesPerRegion: 1, Lanes: 2}))
			cluster, err := backup.Open(t.Context(), restored)
			must(t, err)
			_, err = cluster.Restore(t.Context(), result.folder)
			must(t, err)
			for _, node := range restored {
				for index, c := range b.chains {
					c.check(t, node.Address, result.least[index])
				}
			}
		})
	}
}

func members(t *testing.T, cluster *dev.Cluster) []admin.Member {
	list, err := cluster.Members()
	must(t, err)
	return list
}

func ask(t *testing.T, address string, words ...string) resp.Value {
	t.Helper()
	reply, err := admin.CallWithin(t.Context(), time.Minute, address, words...)
	if err != nil {
		t.Fatalf("%.40q: %v", words[:min(len(words), 6)], err)
	}
	return reply
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
