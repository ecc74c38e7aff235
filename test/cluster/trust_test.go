package cluster

import (
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/ops/admin"
)

func (l local) faultEach(verb string, names ...string) {
	l.t.Helper()
	for _, name := range names {
		l.fault(verb + " " + name)
	}
}

func everyShardBlockedIn(region string) func(admin.Overview) bool {
	return func(overview admin.Overview) bool {
		blocked := 0
		for _, blockage := range overview.Blocked {
			if blockage.Region == region {
				blocked += len(blockage.Shards)
			}
		}
		return blocked > 0 && blocked == len(overview.Shards)
	}
}

func TestAnOperatorsWordSetsACutOffRegionGoing(t *testing.T) {
	t.Parallel()
	region := []string{"ap-1", "ap-2", "ap-3"}
	for _, returning := range [][]string{region, region[:2]} {
		t.Run(fmt.Sprint(len(returning), " return"), func(t *testing.T) {
			cluster := startDev(t, t.TempDir(), 3)
			ap := cluster.node("ap-1").Addr
			cluster.fault("cut ap")
			expect(t, ap, "CAUSAL - SET note kept", "OK")
			cluster.faultEach("crash", region...)
			cluster.faultEach("start", returning...)
			awaitStatus(t, "--dir", cluster.dir, func(overview admin.Overview) bool {
				trustable := func(b admin.Blockage) bool { return slices.Equal(b.Trustable, []string{"ap"}) }
				return everyShardBlockedIn("ap")(overview) && slices.ContainsFunc(overview.Blocked, trustable)
			})
			fails(t, "`tidemark trust-disks ap`", "status", "--dir", cluster.dir)

			fails(t, "You would be vouching", "trust-disks", "--dir", cluster.dir, "ap")
			fails(t, "no region called", "trust-disks", "--dir", cluster.dir, "--yes", "ap", "mars")
			for _, name := range returning {
				address := cluster.node(name).Addr
				expect(t, address, fmt.Sprint("TIDEMARK TRUST-DISKS ", uint64(math.MaxUint64)), "ERR your clock is")
			}
			time.Sleep(2 * time.Second) // long enough for any of those to have taken effect
			expect(t, ap, "CAUSAL - TIMEOUT 500 GET note", "NOQUORUM")

			text := succeeds(t, "trust-disks", "--dir", cluster.dir, "--timeout", "50s", "--yes", "ap")
			leftOut := strings.Contains(text, "ap-3 is left out")
			if !strings.HasPrefix(text, strings.Join(returning, ", ")+" took the word") ||
				!strings.Contains(text, "shards serve in ap") || leftOut != (len(returning) < len(region)) {
				t.Errorf("trust-disks says:\n%s", text)
			}
			await(t, ap, "CAUSAL - GET note", "kept")
			await(t, ap, "CAUSAL - SET later yes", "OK")

			cluster.fault("start ap-3")
			cluster.fault("heal")
			cluster.awaitHealthy()
			await(t, cluster.node("us-1").Addr, "CAUSAL - GET note", "kept")
			await(t, cluster.node("us-1").Addr, "CAUSAL - GET later", "yes")
		})
	}
}

func TestTheWordDoesNothingForEmptyDisksAndSaysSo(t *testing.T) {
	t.Parallel()
	cluster := startDev(t, t.TempDir(), 1)
	ap := cluster.node("ap-1")
	cluster.fault("cut ap")
	cluster.fault("crash ap-1")
	fails(t, "no machine of ap is running", "trust-disks", "--dir", cluster.dir, "--yes", "ap")
	must(t, os.RemoveAll(ap.Data))
	cluster.fault("start ap-1")
	awaitStatus(t, "--dir", cluster.dir, everyShardBlockedIn("ap"))
	fails(t, "would not be enough", "trust-disks", "--dir", cluster.dir, "ap")
	text := succeeds(t, "trust-disks", "--dir", cluster.dir, "--timeout", "3s", "--yes", "ap")
	if !strings.Contains(text, "Still not serving in ap") {
		t.Errorf("trust-disks says:\n%s", text)
	}
	expect(t, ap.Addr, "CAUSAL - TIMEOUT 500 GET note", "NOQUORUM")
}

func TestTheWordCountsInStrongLogsOnlyWithItsFlag(t *testing.T) {
	t.Parallel()
	cluster := startDev(t, t.TempDir(), 1)
	us := cluster.node("us-1").Addr
	expect(t, us, "STRONG - SET hold alice", "OK")
	cluster.faultEach("crash", "ap-1", "us-1")
	cluster.fault("start us-1")
	awaitStatus(t, "--dir", cluster.dir, func(overview admin.Overview) bool {
		// The restarted node and eu-1 take a moment to hear each other.
		unheard := slices.ContainsFunc(overview.Blocked, func(b admin.Blockage) bool {
			return !slices.Equal(b.WaitingFor, []string{"ap-1"}) && b.Region == ""
		})
		return !unheard && everyShardBlockedIn("us")(overview) && everyShardBlockedIn("")(overview)
	})
	fails(t, "--risk-strong-writes` ends the wait", "status", "--dir", cluster.dir)
	succeeds(t, "trust-disks", "--dir", cluster.dir, "--timeout", "50s", "--yes", "us")
	await(t, us, "CAUSAL - SET note v", "OK")
	expect(t, us, "STRONG - TIMEOUT 1000 GET hold", "NOQUORUM")

	fails(t, "lost in EVERY region", "trust-disks", "--dir", cluster.dir, "--risk-strong-writes", "us")
	succeeds(t, "trust-disks", "--dir", cluster.dir, "--risk-strong-writes", "--yes", "us")
	await(t, us, "STRONG - GET hold", "alice")
}
