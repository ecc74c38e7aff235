package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/regional"
)

// The span is many times the memory that may keep it. What is written while it travels comes in batches, and each of
// those writes must be folded from the span when it is revealed.
func TestWritesOverASpanOnDiskAreRevealedWithoutReadsInTheCore(t *testing.T) {
	const keys, writers = 8000, 200
	stageWith(t, 1, func(shape *Shape) {
		usualLimits(shape)
		shape.Shards, shape.SyncTime = 1, 4*time.Millisecond
		shape.Limits.CacheBytes = 2 << 20
		shape.Limits.CheckpointInterval = 200 * time.Millisecond
		shape.Limits.SpanWrites = keys * 3 / 4
	}, func(s scene) {
		// The stride scatters the writes over the span.
		setEvery := func(gap int, value string) {
			s.Together(writers, func(first int) {
				for place, writer := first, s.visit(ap); place < keys/gap; place += writers {
					writer.gets(causal, fmt.Sprintf("SET k%d %s", place*3571%keys, value), "OK")
				}
			})
		}
		setEvery(1, strings.Repeat("x", 600))
		s.Sleep(3 * time.Second)
		rejoin := s.isolate(s.in(us)...)
		s.Sleep(2 * time.Second)
		setEvery(1, strings.Repeat("y", 2000))
		s.Sleep(2 * time.Second)
		before := s.counter(us, "keys read by the core")
		rejoin()
		arriving := func(m *regional.Machine) bool { return m.SpanProgress().Received > m.SpanProgress().Arriving/2 }
		s.atOnceWhen("a span is arriving", func() bool { return s.anyReplica(s.in(us), arriving) })
		setEvery(3, "new")
		s.expect(s.Until(time.Minute, func() bool { return s.counter(us, "span folds") > 0 }), "no span was folded")
		s.settlesOn("GET k0", "new")
		read := s.counter(us, "keys read by the core") - before
		s.expect(read <= 50, "the cores read %d keys", read)
	})
}
