package backup

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/ops/backup"
	"github.com/quayside/tidemark/internal/ops/backup/service"
)

// A node that was paused finds an IMPORT waiting, long after the restore has had another carry it out.
func TestALateImportBringsNothingBack(t *testing.T) {
	t.Parallel()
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

// backUp returns a backup that has these keys, each with the value given.
func backUp(t *testing.T, source *dev.Cluster, value string, keys ...string) string {
	folder, address := t.TempDir(), members(t, source)[0].Address
	for _, key := range keys {
		patiently(t, address, "CAUSAL", "SET", key, value)
	}
	tidemark(t, true, "Backed up", "backup", "--dir", source.Dir(), folder)
	return folder
}

// interrupted returns a way into a cluster that runs meanwhile once, when the first of these steps is about to be sent.
func interrupted(t *testing.T, target *dev.Cluster, meanwhile func(), steps ...service.Verb) *backup.Cluster {
	cluster, err := backup.Open(t.Context(), members(t, target))
	must(t, err)
	var once sync.Once
	call := cluster.Call
	cluster.Call = func(ctx context.Context, address string, words ...string) (resp.Value, error) {
		if slices.Contains(steps, service.Verb(words[2])) {
			once.Do(meanwhile)
		}
		return call(ctx, address, words...)
	}
	return cluster
}

// One restore has found the cluster empty, and stands still while another runs from beginning to end.
func TestOfTwoRestoresOnlyOneWrites(t *testing.T) {
	t.Parallel()
	source := devtest.Start(t, dev.Options{NodesPerRegion: 1})
	monday, tuesday := backUp(t, source, "monday", "a"), backUp(t, source, "tuesday", "a", "b")
	source.Stop()
	for _, step := range []service.Verb{service.Claim, service.Import} {
		target := devtest.Start(t, dev.Options{NodesPerRegion: 1})
		other, err := backup.Open(t.Context(), members(t, target))
		must(t, err)
		var second error
		_, first := interrupted(t, target, func() { _, second = other.Restore(t.Context(), monday) }, step, service.Import).Restore(t.Context(), tuesday)
		if (first == nil) == (second == nil) {
			t.Fatalf("before %s: the restores gave %v and %v", step, first, second)
		}
		want, address := []string{"monday", "1"}, members(t, target)[2].Address
		if first == nil {
			want = []string{"tuesday", "2"}
		}
		got := []string{patiently(t, address, "EVENTUAL", "GET", "a"), patiently(t, address, "EVENTUAL", "EXISTS", "a", "b", service.ClaimKey)}
		if !slices.Equal(got, want) {
			t.Errorf("before %s: the value and the number of keys are %v, and not %v", step, got, want)
		}
		target.Stop()
	}
}

// The program stands still before it imports, and its calls then reach a cluster that has been founded since.
func TestARestoreWritesNothingToTheNextClusterAtItsAddresses(t *testing.T) {
	t.Parallel()
	next := devtest.Start(t, dev.Options{NodesPerRegion: 1})
	folder := backUp(t, next, "old", "deleted")
	next.Stop()
	first, next := devtest.Start(t, dev.Options{NodesPerRegion: 1}), devtest.Start(t, dev.Options{NodesPerRegion: 1})
	successors := map[string]string{}
	for index, member := range members(t, first) {
		successors[member.Address] = members(t, next)[index].Address
	}
	cluster, err := backup.Open(t.Context(), members(t, first))
	must(t, err)
	var founded atomic.Bool
	call := cluster.Call
	cluster.Call = func(ctx context.Context, address string, words ...string) (resp.Value, error) {
		if founded.CompareAndSwap(false, service.Verb(words[2]) == service.Import); founded.Load() {
			address = successors[address]
		}
		return call(ctx, address, words...)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err = cluster.Restore(ctx, folder); err == nil || !strings.Contains(err.Error(), "another cluster") {
		t.Errorf("the restore gave %v", err)
	}
	for _, member := range members(t, next) {
		if patiently(t, member.Address, "CAUSAL", "EXISTS", "deleted") != "0" {
			t.Errorf("%s has the backup's key", member.Name)
		}
	}
}

func TestABackupThatHasAHashByTheClaimsNameIsRestored(t *testing.T) {
	t.Parallel()
	source := devtest.Start(t, dev.Options{NodesPerRegion: 1})
	patiently(t, members(t, source)[0].Address, "CAUSAL", "HSET", service.ClaimKey, "field", "value")
	folder := backUp(t, source, "value", "key")
	source.Stop()
	cluster, err := backup.Open(t.Context(), members(t, devtest.Start(t, dev.Options{NodesPerRegion: 1})))
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err = cluster.Restore(ctx, folder)
	must(t, err)
}

func TestARestoreDoesNotCountTheKeyThatItLeavesOut(t *testing.T) {
	t.Parallel()
	source := devtest.Start(t, dev.Options{NodesPerRegion: 1})
	folder := backUp(t, source, "value", "a", "b", service.ClaimKey)
	source.Stop()
	target := devtest.Start(t, dev.Options{NodesPerRegion: 1})
	tidemark(t, true, `"`+service.ClaimKey+`" was left out, since that name is reserved.`+"\nRestored 2 keys", "restore", "--dir", target.Dir(), folder)
}

// An id is forgotten in the end, so each step that has one must also have a limit, which the node keeps to.
func TestAStepWithAnIDIsRefusedOnceItIsOverdue(t *testing.T) {
	t.Parallel()
	local := devtest.Start(t, dev.Options{NodesPerRegion: 1})
	address := members(t, local)[0].Address
	patiently(t, address, "STRONG", "SET", "stock", "10")
	patiently(t, address, "STRONG", "RESERVE", "stock", "order", "4", "PX", "3600000")
	folder := backUp(t, local, "")
	patiently(t, address, "STRONG", "RELEASE", "stock", "order")
	patiently(t, address, "STRONG", "DEL", "stock")

	cluster, err := backup.Open(t.Context(), members(t, local))
	must(t, err)
	var steps sync.Map
	call := cluster.Call
	cluster.Call = func(ctx context.Context, address string, words ...string) (resp.Value, error) {
		steps.Store(service.Verb(words[2]), words[3])
		return call(ctx, address, words...)
	}
	_, err = cluster.Restore(t.Context(), folder)
	must(t, err)
	for _, verb := range []service.Verb{service.Claim, service.ImportReservations} {
		sent, _ := steps.Load(verb)
		step, err := service.Decode([]byte(sent.(string)))
		must(t, err)
		step.Until = step.Until.Add(-15 * time.Minute) // as if it had been sent that long ago
		_, err = call(t.Context(), address, "TIDEMARK", "BACKUP", string(verb), step.Encode())
		if err == nil || !strings.Contains(err.Error(), "held up for too long") {
			t.Errorf("an overdue %s got %v", verb, err)
		}
	}
}
