package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// The readers in ap hear a majority promptly. Their leader cannot reach one of those, and so needs the laggard for each commit.
func TestAStrongReadEndsThoughOnlyItsLeadersQuorumIsSlow(t *testing.T) {
	t.Parallel()
	stageWith(t, 2, func(shape *Shape) {
		sized(3, 1)(shape)
		shape.Home = eu
	}, func(s scene) {
		s.Sleep(4 * time.Second)
		leader, laggard, parted := s.cast(eu)
		heal := s.isolate(s.in(us)...)
		laggard.Lag = 1800 * time.Millisecond
		s.Sleep(10 * time.Second) // so that the lead stays in eu
		mend := s.Network.Separate([]*world.Machine{parted}, []*world.Machine{leader, laggard})
		s.Sleep(20 * time.Second)
		selling := true
		s.Go(func() {
			for ; selling; s.Sleep(100 * time.Millisecond) {
				s.Go(func() { s.visit(ap).ask(strong, "INCR sold") })
			}
		})
		s.Sleep(5 * time.Second)
		read := parse(strong, "GET", "quiet")
		read.Timeout = 30 * time.Second
		refusal := s.in(ap)[0].Call(&read).Error
		s.expect(refusal == nil, "the read got %v", refusal)
		selling, laggard.Lag = false, 0
		mend()
		heal()
	})
}
