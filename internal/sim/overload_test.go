package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/command"
	"github.com/quayside/tidemark/internal/node"
)

func TestACrowdIsRefusedOnlyWhileWritesAreSlow(t *testing.T) {
	stageWith(t, 2, usualLimits, func(s scene) {
		leader, _, _ := s.cast(us)
		refusalsAmong := func(writers int) (refusals int) {
			s.Together(writers, func(int) {
				for range 4 {
					s.Sleep(s.Between(0, 10*time.Millisecond))
					write := parse(command.Eventual, "INCR", "crowded")
					write.Timeout = 10 * time.Second
					if failure := leader.Call(&write).Error; failure != nil {
						s.expect(failure.Class == command.Overloaded, "a write got %v", failure)
						refusals++
					}
				}
			})
			return refusals
		}
		slowDisksBy := func(delay time.Duration) {
			for _, machine := range s.in(us) {
				machine.DiskDelay = delay
			}
		}
		slowDisksBy(300 * time.Millisecond)
		s.expect(refusalsAmong(100) == 0, "a few slow writes were refused")
		s.expect(refusalsAmong(1000) > 0, "a slow crowd was let in")
		slowDisksBy(0)
		s.Sleep(3 * time.Second)
		s.expect(refusalsAmong(100)+refusalsAmong(1000) == 0, "writes are refused after the cause has gone")
	})
}

// A key takes longer to fetch than its write takes to commit, so looking ahead alone leaves
// the leader waiting for most. A few are still evicted, or overtaken by a checkpoint, before their turn.
func TestWritesToColdKeysDoNotHoldUpTheCore(t *testing.T) {
	const keys, clients = 2000, 20
	stageAtFullSize(t, func(limits *node.Limits) {
		limits.CacheBytes, limits.CheckpointInterval = 64<<10, 300*time.Millisecond
	}, func(s scene) {
		for round := range 3 {
			for _, machine := range s.Machines {
				machine.CoreReads, machine.ReadDelay = 0, 10*time.Millisecond
			}
			s.Together(clients, func(client int) {
				writer := s.visit(us)
				for key := client; key < keys; key += clients {
					writer.gets(causal, fmt.Sprint("INCR count:", key), fmt.Sprint(round+1))
				}
			})
		}
		for _, machine := range s.Machines {
			s.expect(machine.CoreReads < keys/4, "%v waited for %d of %d keys", machine, machine.CoreReads, keys)
		}
	})
}
