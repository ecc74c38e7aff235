package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
)

// churn adds and removes jobs of 1,000 bytes with one attempt each, until their tombstones could fill the key one and a half times.
func (s scene) churn(level command.Level, jobsAtOnce int, pause time.Duration, machines ...*world.Machine) {
	const jobBytes = 1000
	for turn := 0; turn*jobsAtOnce*jobBytes < command.MaxKeptBytes*3/2; turn++ {
		var jobs []string
		for job := range jobsAtOnce {
			jobs = append(jobs, fmt.Sprintf("%-*d", jobBytes, turn*jobsAtOnce+job))
		}
		for _, name := range []string{"SADD", "SREM"} {
			request := parse(level, append([]string{name, "jobs"}, jobs...)...)
			request.Timeout = 5 * time.Second
			if refusal := machines[turn%len(machines)].Call(&request).Error; refusal != nil {
				s.expect(false, "%s of turn %d got %v", name, turn, refusal)
				return
			}
		}
		s.Sleep(pause)
	}
	s.settlesOn("SCARD jobs", "0")
}

func TestABusyQueueIsServedInAHealthyCluster(t *testing.T) {
	t.Parallel()
	t.Run("with no wait at 5,000 jobs a second", func(t *testing.T) {
		stageWith(t, 1, sized(1, 1), func(s scene) {
			s.churn(causal, 100, 20*time.Millisecond, s.in(us)[0], s.in(ap)[0])
			waits := s.counter(us, "writes that waited for collection") + s.counter(ap, "writes that waited for collection")
			s.expect(waits == 0, "%d writes waited", waits)
		})
	})
	t.Run("as fast as one client can", func(t *testing.T) {
		stageWith(t, 1, sized(1, 1), func(s scene) { s.churn(causal, 3000, 0, s.in(us)[0]) })
	})
	t.Run("at the strong level", func(t *testing.T) {
		stageWith(t, 1, sized(1, 1), func(s scene) { s.churn(strong, 3000, 0, s.in(eu)[0]) })
	})
}

func TestACrowdedWriteDoesNotWaitForARegionThatIsAway(t *testing.T) {
	stageWith(t, 1, sized(1, 1), func(s scene) {
		heal := s.cutOff(ap)
		machine := s.in(eu)[0]
		s.fillWithTombstones(machine, "online")
		request, began := parse(causal, "HSET", "online", "new", "1"), s.Now()
		request.Timeout = time.Minute
		refusal := machine.Call(&request).Error
		s.expect(refusal != nil && *refusal == *evaluate.ErrCrowded && s.Now()-began < time.Second, "it got %v after %v", refusal, s.Now()-began)
		heal()
	})
}
