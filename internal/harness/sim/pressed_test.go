package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
)

// A connection sends each write as soon as the last is answered, and so always just after a round.
func TestABareWriteWaitsForNoRound(t *testing.T) {
	stageWith(t, 2, quickMachines, func(s scene) {
		const writes = 200
		s.Sleep(3 * time.Second)
		leader, follower, _ := s.cast(us)
		for _, machine := range []*world.Machine{leader, follower} {
			timeEach := func(bare bool) time.Duration {
				began := s.Now()
				for range writes {
					write := s.probeWrite(0, command.Causal)
					write.Bare, write.Timeout = bare, time.Second
					s.expect(machine.Call(&write).Error == nil, "a write has failed")
				}
				return (s.Now() - began) / writes
			}
			usual, bare := timeEach(false), timeEach(true)
			s.expect(bare < usual*9/10, "at %v a bare write takes %v, and another %v", machine, bare, usual)
		}
	})
}
