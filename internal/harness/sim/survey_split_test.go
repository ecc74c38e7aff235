package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
)

// takesForStopped surveys a shard twice, since it may take one to find that out.
func (s scene) takesForStopped(at *world.Machine, shard int) bool {
	return slices.ContainsFunc([]time.Duration{time.Second, time.Second}, func(timeout time.Duration) bool {
		survey := command.Survey([]byte(s.keyIn(shard, "any")))
		survey.Timeout = timeout
		return at.Call(&survey).Error == command.ErrShardStopped
	})
}

// Every shard has a majority on one side, where it goes on showing writes.
func TestASurveyTakesNoShardForStoppedThatWorksBeyondASplit(t *testing.T) {
	for _, smallSideHearsAbroad := range []bool{true, false} {
		stageWith(t, 2, sized(5, 5), func(s scene) {
			s.Sleep(4 * time.Second)
			small, large := s.in(us)[:2], s.in(us)[2:]
			askers, unheard := s.in(us), large
			if !smallSideHearsAbroad { // to the large side, that is as if they had died
				askers, unheard = small, s.except(small)
			}
			heal := s.Network.Separate(small, unheard)
			s.Sleep(5 * time.Second)
			s.Together(len(askers)*s.shape.Shards, func(index int) {
				asker, shard := askers[index%len(askers)], index/len(askers)
				s.expect(!s.takesForStopped(asker, shard), "%v takes shard %d for stopped", asker, shard)
			})
			heal()
		})
	}
}

func TestASurveyHearsALoneVoter(t *testing.T) {
	stageLonely(t, 1, sized(5, 5), func(l lonely) {
		l.kill(l.second)
		l.Sleep(5 * time.Second)
		for _, machine := range slices.DeleteFunc(l.in(us), func(m *world.Machine) bool { return !m.Up() }) {
			survey := command.Survey([]byte(l.keyIn(loneShard, "any")))
			survey.Timeout = time.Second
			refusal := machine.Call(&survey).Error
			l.expect(refusal == nil, "the survey gave %v", refusal)
		}
	})
}
