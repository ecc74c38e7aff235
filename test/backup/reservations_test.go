package backup

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/ops/admin"
)

// Each buyer reserves and releases one id all through the backup. Whichever the backup catches as reserved,
// releasing them all must bring the count back to what was put on sale.
func TestABackupHasACountAndItsReservationsAsOfOneMoment(t *testing.T) {
	t.Parallel()
	const buyers, hour = 24, "3600000"
	source := devtest.Start(t, dev.Options{NodesPerRegion: 1})
	nodes := members(t, source)
	patiently(t, nodes[0].Address, "STRONG", "SET", "stock", "1000")
	patiently(t, nodes[0].Address, "STRONG", "RESERVE", "stock", "sold", "100", "PX", hour)
	patiently(t, nodes[0].Address, "STRONG", "CONFIRM", "stock", "sold")
	patiently(t, nodes[0].Address, "STRONG", "RESERVE", "stock", "abandoned", "200", "PX", "8000")
	ctx, stop := context.WithCancel(t.Context())
	var shopping sync.WaitGroup
	for buyer := range buyers {
		shopping.Go(func() {
			address, id := nodes[buyer%len(nodes)].Address, fmt.Sprint(1+buyer)
			for err := error(nil); err == nil; {
				_, _ = admin.Call(ctx, address, "RESERVE", "stock", id, id, "PX", hour)
				_, err = admin.Call(ctx, address, "RELEASE", "stock", id)
			}
		})
	}
	restored := move(t, source)
	stop()
	shopping.Wait()

	var released atomic.Int64
	for buyer := range buyers {
		shopping.Go(func() {
			reply, err := admin.CallWithin(t.Context(), time.Minute, restored,
				"STRONG", "-", "TIMEOUT", "30000", "RELEASE", "stock", fmt.Sprint(1+buyer))
			if err != nil {
				t.Error(err)
				return
			}
			released.Add(reply.Elements[0].Integer)
		})
	}
	shopping.Wait()
	if released.Load() == 0 || patiently(t, restored, "STRONG", "CONFIRM", "stock", "sold") != "1" {
		t.Errorf("%d reservations were restored, or the confirmed one was not", released.Load())
	}
	left := ""
	for deadline := time.Now().Add(20 * time.Second); left != "900" && time.Now().Before(deadline); {
		left = patiently(t, restored, "STRONG", "GET", "stock")
	}
	if left != "900" {
		t.Errorf("%s are left, of the 900 that were not sold", left)
	}
}
