package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// Two machines of us cannot talk. The third talks to both, and each of them to all the others, and no machine is absent.
func TestARegionRecoversWhileTwoOfItsMachinesCannotTalk(t *testing.T) {
	stageWith(t, 3, sized(3, 1), func(s scene) {
		s.Sleep(3 * time.Second)
		machines := s.in(us)
		shopper := s.visitAt(machines[2])
		shopper.gets(causal, "SET k v", "OK")
		heal := s.Network.Separate(machines[:1], machines[1:2])
		s.Sleep(18 * time.Second)
		s.powerCycle(machines...)
		s.Sleep(time.Minute)
		shopper.gets(causal, "SET k w", "OK")
		heal()
	})
}

// A rolling restart must know of this, or it would take down the machine that holds the other two together.
func TestMachinesSayWhenTheyHearEachOtherOnlyByARelay(t *testing.T) {
	stageWith(t, 1, sized(3, 1), func(s scene) {
		s.Sleep(3 * time.Second)
		machines := s.in(us)
		heal := s.Network.Separate(machines[:1], machines[1:2])
		s.Sleep(5 * time.Second)
		for index, want := range [][]string{{machines[1].Name}, {machines[0].Name}, nil} {
			s.expect(slices.Equal(machines[index].Status().Relayed, want), "%v does not say that it needs a relay for %v", machines[index], want)
		}
		heal()
		s.Sleep(2 * time.Second)
		s.expect(len(machines[0].Status().Relayed) == 0, "%v still needs a relay", machines[0])
	})
}

// Each of the two sends to the other by way of the third, and its pings of the direct link arrive first. Those must not
// make a leader drop the commands behind them as overtaken.
func TestAOneWayCutWithinARegionFailsNoWrite(t *testing.T) {
	t.Parallel()
	for name, fromLeader := range map[string]bool{"from the leader": true, "to the leader": false} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 3, sized(3, 1), func(s scene) {
				s.Sleep(3 * time.Second)
				from, to, _ := s.cast(us)
				if !fromLeader {
					from, to = to, from
				}
				defer s.Network.Cut([]*world.Machine{from}, []*world.Machine{to})()
				s.Sleep(3 * time.Second)
				for range 200 {
					s.visitAt(from).gets(causal, "SET k v", "OK")
					s.visitAt(to).gets(causal, "SET k v", "OK")
				}
			})
		})
	}
}

// A resting node hears the relay, and ticks, less often than a link may be silent. Each write comes at another point between two beats.
func TestAWriteThatWakesARegionGoesRoundACutLink(t *testing.T) {
	stageWith(t, 6, sized(3, 1), func(s scene) {
		s.Sleep(3 * time.Second)
		for region := range hlc.Region(hlc.Regions) {
			leader, follower, _ := s.cast(region)
			heal := s.Network.Separate([]*world.Machine{leader}, []*world.Machine{follower})
			for step := range time.Duration(5) {
				s.Sleep(10*time.Second - s.Now()%peers.RestingBeat + step*peers.RestingBeat/5)
				s.visitAt(follower).gets(causal, "SET k v", "OK")
			}
			heal()
		}
	})
}

// us and eu are cut apart, and of ap's machines only one can pass frames between them.
func TestFramesFindTheOneRelayThatReachesTheFarEnd(t *testing.T) {
	stageLasting(t, 3, func(s scene, judge func(time.Duration)) {
		defer s.Network.Separate(s.in(us), s.in(eu))()
		relays := s.shuffled(s.in(ap))
		defer s.Network.Separate(relays[:1], s.in(eu))()
		defer s.Network.Separate(relays[1:2], s.in(us))()
		judge(0)
	})
}
