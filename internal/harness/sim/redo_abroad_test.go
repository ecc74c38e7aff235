package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
)

// Shard 1 ends its redo long before shard 0, so eu has it and cannot show it.
func TestAnotherRegionServesBareReadsBesideARedo(t *testing.T) {
	stageWith(t, 2, withShards(2, 3), func(s scene) {
		listing, busy := s.probeKey(1, "listing"), s.probeKey(0, "busy")
		s.mustBare(s.in(eu)[0], "SET", listing, "mug")
		s.putBack(s.goOnFromSnapshots(func() {
			for round := range 8 {
				s.onEachCount(func(key string) { s.visit(us).gets(causal, fmt.Sprint("INCR ", busy, key, ":", round), "1") })
			}
			s.visit(us).gets(causal, "SET "+s.probeKey(1, "album")+" new", "OK")
		}))
		s.atOnceWhen("eu has a redo that it does not show", func() (amid bool) {
			s.in(eu)[0].Visit(func(n *node.Node) { amid = n.Replica(1).Regional().AmidRedo() })
			return amid && s.isRedoing()
		})
		heal := s.isolate(s.in(us)...)
		s.Sleep(time.Second)
		for _, machine := range s.in(eu) {
			s.expectValue(s.tryBare(machine, "GET", listing), "mug")
		}
		heal()
		s.awaitRedo()
	})
}
