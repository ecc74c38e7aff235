package backup

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/ops/backup"
	"github.com/quayside/tidemark/internal/ops/backup/service"
	"github.com/quayside/tidemark/internal/security/login"
)

// await gives up only after far longer than a starved machine takes.
func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > 3*time.Minute {
			t.Errorf("still waiting for %s", what)
			return
		}
	}
}

// The reservation would give its stock to the restored count, which never lacked it.
func TestAClusterWithAReservationIsNotEmpty(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Options{})
	address := members(t, cluster)[0].Address
	folder := backUp(t, cluster, "10", "stock")
	patiently(t, address, "STRONG", "RESERVE", "stock", "order", "4", "PX", "3600000")
	patiently(t, address, "STRONG", "DEL", "stock")
	tidemark(t, false, "it has reservations", "restore", "--dir", cluster.Dir(), folder)
	patiently(t, address, "STRONG", "RELEASE", "stock", "order")
	tidemark(t, true, "Restored 1 keys", "restore", "--dir", cluster.Dir(), folder)
}

func TestADeadlineWithNoKeyRefusesARestoreUntilItIsDeleted(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Options{NodesPerRegion: 1})
	address := members(t, cluster)[0].Address
	patiently(t, address, "CAUSAL", "HSET", "cart", "hat", "1")
	folder := backUp(t, cluster, "")
	patiently(t, address, "CAUSAL", "EXPIRE", "cart", "3600")
	patiently(t, address, "CAUSAL", "HDEL", "cart", "hat")
	tidemark(t, false, `"cart" has no elements left, but still has its deadline`, "restore", "--dir", cluster.Dir(), folder)
	patiently(t, address, "CAUSAL", "DEL", "cart")
	tidemark(t, true, "Restored 1 keys", "restore", "--dir", cluster.Dir(), folder)
	if left := patiently(t, address, "STRONG", "TTL", "cart"); left != "-1" {
		t.Errorf("the restored key has the TTL %s", left)
	}
}

// The restore is so slow that the expired key's tombstone has been collected before its first import.
func TestAKeyThatHasExpiredDoesNotStopARestore(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Options{NodesPerRegion: 1})
	nodes := members(t, cluster)
	folder := backUp(t, cluster, "value", "key")
	patiently(t, nodes[0].Address, "CAUSAL", "PEXPIRE", "key", "500")
	for _, node := range nodes {
		await(t, "the key to expire", func() bool { return patiently(t, node.Address, "CAUSAL", "EXISTS", "key") == "0" })
	}
	collected := func() bool {
		for _, answer := range admin.Survey(t.Context(), nodes) {
			if answer.Report == nil || answer.Report.Counters["tombstones collected"] == 0 {
				return false
			}
		}
		return true
	}
	_, err := interrupted(t, cluster, func() { await(t, "the collection", collected) }, service.Import).Restore(t.Context(), folder)
	must(t, err)
	if got := patiently(t, nodes[0].Address, "STRONG", "GET", "key"); got != "value" {
		t.Errorf("the restored key has %s", got)
	}
}

func TestAnAdminOfAnyLevelCanRestore(t *testing.T) {
	t.Parallel()
	local := devtest.Start(t, dev.Options{NodesPerRegion: 1, Secure: true})
	entry, err := local.Login()
	must(t, err)
	entry.User = "default+strong"
	ctx, folder := login.With(t.Context(), entry), t.TempDir()
	cluster, err := backup.Open(ctx, members(t, local))
	must(t, err)
	_, err = cluster.Take(ctx, folder, backup.Options{})
	must(t, err)
	_, err = cluster.Restore(ctx, folder)
	must(t, err)
}
