package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// The backlog is too small for a span, and us has none of its keys in memory. The writer is the only load.
func TestARegionThatWasNotCutOffTakesWritesWhileItRevealsColdKeys(t *testing.T) {
	t.Parallel()
	const keys, writers = 20_000, 200
	stageWith(t, 1, func(shape *Shape) {
		fullSize(shape)
		shape.SyncTime = 12 * time.Millisecond
		shape.Limits.CacheBytes = 2 << 20
		shape.Limits.CheckpointInterval = time.Second
	}, func(s scene) {
		setAll := func(value string) {
			s.Together(writers, func(first int) {
				for key, writer := first, s.visit(ap); key < keys; key += writers {
					writer.gets(causal, fmt.Sprintf("SET k%d %s", key, value), "OK")
				}
			})
		}
		setAll(strings.Repeat("x", 600))
		s.Sleep(3 * time.Second)
		heal := s.isolate(s.in(ap)...)
		setAll("new")
		writer := s.visit(us)
		writer.gets(causal, "SET probe 0", "OK")
		heal()
		for end := s.Now() + 20*time.Second; s.Now() < end; s.Sleep(20 * time.Millisecond) {
			writer.gets(causal, "SET probe 1", "OK")
		}
		s.settlesOn(fmt.Sprint("GET k", keys-1), "new")
	})
}
