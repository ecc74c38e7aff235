package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
)

// In such small chunks the strong log takes seconds over the value, which is sent again far sooner than that.
func TestCopiesOfALargeCommandThatWereGivenUpKeepNoSlowLogBusy(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) {
		fullSize(shape)
		shape.NodesPerRegion, shape.Limits.ChunkBytes = 1, 200
	}, func(s scene) {
		s.Sleep(4 * time.Second)
		for _, machine := range s.Machines[:2] { // a follower, and then the leader
			for range 20 {
				large := parse(strong, "SET", "large", strings.Repeat("v", command.MaxValueBytes/8))
				large.Timeout = 300 * time.Millisecond
				machine.Call(&large)
			}
			small := parse(strong, "SET", "small", "1")
			s.expect(s.insist(s.in(machine.Region), small, 8*time.Second).Error == nil, "a small write still waits behind those from %v", machine)
		}
	})
}
