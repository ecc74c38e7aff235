package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// The cache holds a few of the keys. One client is at a node that holds them, and the other's requests are forwarded.
func TestColdReadsAreAnsweredOutsideTheLanes(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, func(shape *Shape) {
		sized(4, 1)(shape)
		shape.Limits.CacheBytes = 4 << 10
	}, func(s scene) {
		const keys = 100
		valueOf := func(key int) string { return fmt.Sprintf("%0300d", key) }
		s.Sleep(3 * time.Second)
		writer := s.visit(us)
		for key := range keys {
			writer.gets(causal, fmt.Sprint("SET item", key, " ", valueOf(key)), "OK")
		}
		s.Sleep(30 * time.Second)
		for _, machine := range []*world.Machine{s.roster(0, us)[0], s.outsider()} {
			reader, before := s.visitAt(machine), s.counter(us, "cold reads that needed no lane")
			reader.past = writer.past
			for key := range keys {
				reader.gets(causal, fmt.Sprint("GET item", key), valueOf(key))
			}
			outside := s.counter(us, "cold reads that needed no lane") - before
			s.expect(outside > keys*3/4, "only %d reads at %v were answered outside the lanes", outside, machine)
		}
	})
}
