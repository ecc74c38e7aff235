package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/ops/backup"
	"github.com/quayside/tidemark/internal/ops/backup/service"
)

// Clients come to a restored cluster with no tokens, so nothing else keeps a replica that missed the restore from answering them.
func TestRestoreDoesNotSucceedWhileARunningNodeLacksIt(t *testing.T) {
	t.Parallel()
	source, folder := devtest.Start(t, dev.Options{NodesPerRegion: 1}), t.TempDir()
	const holds = 200
	var writing sync.WaitGroup
	for number := range holds {
		writing.Go(func() {
			patiently(t, members(t, source)[1].Address, "STRONG", "SET", fmt.Sprint("hold:", number), "ann")
		})
	}
	writing.Wait()
	for number := range 24 {
		patiently(t, members(t, source)[1].Address, "CAUSAL", "SET", fmt.Sprint("bulk:", number), strings.Repeat("v", 1<<20))
	}
	tidemark(t, true, "Backed up", "backup", "--dir", source.Dir(), folder)
	source.Stop()

	target := devtest.Start(t, dev.Options{})
	straggler := members(t, target)[7]
	cluster, err := backup.Open(t.Context(), members(t, target))
	must(t, err)
	var isolation sync.Once
	call := cluster.Call
	cluster.Call = func(ctx context.Context, address string, words ...string) (resp.Value, error) {
		if len(words) > 2 && service.Verb(words[2]) == service.Import {
			isolation.Do(func() { target.Fault(ctx, "isolate", straggler.Name) })
		}
		return call(ctx, address, words...)
	}
	// It would be right to wait for the node, so the network is mended in the end.
	defer time.AfterFunc(40*time.Second, func() { target.Fault(t.Context(), "heal") }).Stop()
	began := time.Now()
	_, err = cluster.Restore(t.Context(), folder)
	must(t, err)
	t.Log("restored after", time.Since(began))

	var missing int
	for number := range holds {
		if reply, err := admin.Call(t.Context(), straggler.Address, "GET", fmt.Sprint("hold:", number)); err != nil {
			break // a refusal is no wrong answer
		} else if reply.String() != "ann" {
			missing++
		}
	}
	if missing > 0 {
		t.Errorf("restore succeeded, but %s says that %d of the %d holds do not exist", straggler.Name, missing, holds)
	}

	var taken atomic.Int64
	var rivals sync.WaitGroup
	for number := range holds {
		rivals.Go(func() {
			time.Sleep(time.Duration(number) * time.Millisecond)
			reply, err := admin.Call(t.Context(), straggler.Address, "STRONG", "-", "SET", fmt.Sprint("hold:", number), "bob", "NX")
			if err == nil && reply.Elements[0].String() == "OK" {
				taken.Add(1)
			}
		})
	}
	must(t, target.Fault(t.Context(), "heal"))
	if rivals.Wait(); taken.Load() > 0 {
		t.Errorf("STRONG SET NX at %s took %d holds that were ann's", straggler.Name, taken.Load())
	}
}

func TestARestoreOutlivesTheDisksThatItWroteTo(t *testing.T) {
	t.Parallel()
	source, folder := devtest.Start(t, dev.Options{NodesPerRegion: 1}), t.TempDir()
	const holds = 50
	for number := range holds {
		patiently(t, members(t, source)[1].Address, "CAUSAL", "SET", fmt.Sprint("hold:", number), "ann")
	}
	tidemark(t, true, "Backed up", "backup", "--dir", source.Dir(), folder)
	source.Stop()

	target := devtest.Start(t, dev.Options{NodesPerRegion: 1})
	nodes, err := target.Nodes()
	must(t, err)
	home := nodes[1]
	cluster, err := backup.Open(t.Context(), members(t, target))
	must(t, err)
	var cut, loss sync.Once
	var importing atomic.Bool
	call := cluster.Call
	cluster.Call = func(ctx context.Context, address string, words ...string) (resp.Value, error) {
		switch verb := service.Verb(words[min(2, len(words)-1)]); {
		case verb == service.Import:
			cut.Do(func() { target.Fault(ctx, "cut", home.Region) })
			importing.Store(true)
		case verb == service.Trimmed && importing.Load():
			loss.Do(func() {
				if err := errors.Join(target.Fault(ctx, "crash", home.Name), os.RemoveAll(home.Data), target.Fault(ctx, "heal"), target.Fault(ctx, "start", home.Name)); err != nil {
					t.Error(err)
				}
				for struck := []string(nil); len(struck) == 0 && ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
					struck, _ = admin.StrikeLostDisks(ctx, members(t, target))
				}
			})
		}
		return call(ctx, address, words...)
	}
	_, err = cluster.Restore(t.Context(), folder)
	must(t, err)
	for _, node := range nodes {
		for number := range holds {
			if got := patiently(t, node.Addr, "CAUSAL", "GET", fmt.Sprint("hold:", number)); !strings.Contains(got, "ann") {
				t.Fatalf("restore succeeded, but hold:%d is %q at %s", number, got, node.Name)
			}
		}
	}
}
