package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
)

// Whoever finds a key gone must have its deletion in their token, also once the tombstone is
// collected, and whichever request brought the key's absence into the cache.
func TestAReadOfACollectedKeyDoesNotGoBack(t *testing.T) {
	stageAtFullSize(t, func(limits *node.Limits) { limits.CacheBytes = 64 << 10 }, func(s scene) {
		s.Sleep(4 * time.Second) // for leaders to stop moving
		leader, _, laggard := s.cast(us)
		writer := s.visitAt(leader)
		fillers := 0
		evictAll := func() {
			for range 3 {
				for range 400 {
					fillers++
					writer.gets(causal, fmt.Sprintf("SET filler%d %s", fillers, strings.Repeat("x", 100)), "OK")
				}
				s.Sleep(16 * time.Second) // for a checkpoint
			}
		}
		writer.gets(causal, "SET hold alice", "OK")
		evictAll()

		heal := s.isolate(laggard)
		writer.gets(causal, "ONCE release DEL hold", "1")
		s.Sleep(20 * time.Second) // the tombstone is collected
		evictAll()
		writer.gets(causal, "ONCE release DEL hold", "1") // a repeat, which changes nothing

		reader := s.visitAt(leader)
		reader.gets(causal, "GET hold", "nil")
		reader.machine = laggard
		reader.gets(causal, "GET hold", "nil", "NOQUORUM")
		heal()
	})
}
