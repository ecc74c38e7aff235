package sim

import (
	"strconv"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// As in TestAStrongLogThatWentBackBringsNoDeadlineBack, but with leases, of which the regions keep the later one.
func TestAStrongLogThatWentBackBringsNoReplacedLeaseBack(t *testing.T) {
	t.Parallel()
	for _, replacement := range []string{"PERSIST cart", "EXPIRE cart 3600"} {
		t.Run(replacement, func(t *testing.T) {
			stageWith(t, 2, fullSizeNoGrace, func(s scene) {
				client := s.visit(us)
				client.gets(strong, "HSET cart hat 1", "1")
				client.gets(strong, "EXPIRE cart 15", "1")
				s.Sleep(4 * time.Second)
				older := backUp(s.Machines)
				client.gets(causal, replacement, "1")
				s.Sleep(2 * collection)
				s.cutPower(s.Machines...)
				newer := backUp(s.in(eu))
				s.Sleep(time.Second)
				healAP := s.splitRegion(ap)
				for _, region := range []hlc.Region{us, eu, ap} {
					s.restartOn(region, older)
				}
				s.Sleep(8 * time.Second)
				s.restartOn(eu, newer)
				s.Sleep(3 * time.Second)
				healAP()
				s.awaitHealthy("stuck: a node does not become ready")
				left, _ := strconv.Atoi(s.visit(ap).ask(strong, "TTL cart"))
				s.expect(left == -1 && replacement == "PERSIST cart" || left > 3000, "the TTL is %d", left)
				s.Sleep(collection)
				s.settlesOn("HLEN cart", "1")
			})
		})
	}
}
