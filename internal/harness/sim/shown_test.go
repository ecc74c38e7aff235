package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
)

// PARTIAL cuts a token no lower than a survey's past, so that must include what any other replica has shown, on any key.
func TestASurveyAtALaggardIncludesAllThatItsShardHasShown(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		leader, follower, _ := s.cast(us)
		s.Network.LinkLag = func(_, to *world.Machine) time.Duration {
			if to == follower {
				return 300 * time.Millisecond
			}
			return 0
		}
		write := parse(causal, "SET", "price", "new")
		written := s.in(ap)[0].Call(&write)
		read := parse(causal, "GET", "price")
		read.Past = written.Past
		s.expect(written.Error == nil && leader.Call(&read).Error == nil, "the write did not show at the leader")

		survey := command.Survey([]byte("another key"))
		survey.Timeout = 10 * time.Second
		shown := follower.Call(&survey)
		s.expect(shown.Error == nil && written.Past.Vector.Within(shown.Past.Vector), "the survey gave %v and %v", shown.Past, shown.Error)
		s.Network.LinkLag = nil
	})
}

func TestASurveyFindsThatAShardHasStoppedThoughItsLeaderLives(t *testing.T) {
	t.Parallel()
	stageWith(t, 6, sized(5, 6), func(s scene) {
		dead, _ := s.stopShard(0)
		s.Sleep(3 * time.Second)
		for _, machine := range s.in(us) {
			if !slices.Contains(dead, machine) {
				survey := command.Survey([]byte(s.keyIn(0, "any")))
				survey.Timeout = time.Second
				refusal := machine.Call(&survey).Error
				s.expect(refusal == command.ErrShardStopped, "the survey gave %v", refusal)
			}
		}
		s.switchOnLater(dead...)
	})
}
