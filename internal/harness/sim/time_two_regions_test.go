package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// In these scripts eu and ap go down while us is out of reach. They have most of the wall clocks, and so could become sure by those.

// outageOfTwoRegions has us take a lock first. Every machine of the two reboots with a skew, but for those that only restart.
func (s scene) outageOfTwoRegions(skew time.Duration, restarted ...*world.Machine) (heal func()) {
	s.Sleep(15 * time.Second)
	s.visit(us).gets(causal, "SET lock v EX 90", "OK")
	lockEnds := s.Now() + 90*time.Second
	rejoin := s.cutOff(us)
	both := slices.Concat(s.in(eu), s.in(ap))
	for _, machine := range both {
		if !slices.Contains(restarted, machine) {
			s.cutPower(machine)
			machine.Skew = skew
		}
	}
	s.restartAfter(20*time.Second, both)
	s.Sleep(4 * time.Second)
	return func() {
		rejoin()
		s.Sleep(lockEnds - s.Now() - 200*time.Millisecond)
		s.visit(us).gets(causal, "GET lock", "v")
	}
}

func TestAWordForTwoRegionsLosesNothingThoughAClockIsALittleOff(t *testing.T) {
	t.Parallel()
	for name, skew := range map[string]struct{ nodes, operator time.Duration }{
		"right":                {},
		"slow by a second":     {nodes: -time.Second},
		"slow by a round trip": {nodes: -250 * time.Millisecond},
		"fast":                 {nodes: time.Second},
		"the operator's slow":  {operator: -time.Second},
		"the operator's fast":  {operator: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, fullSize, func(s scene) {
				heal := s.outageOfTwoRegions(skew.nodes)
				for _, machine := range slices.Concat(s.in(eu), s.in(ap)) {
					s.giveWordTo(machine, skew.operator, true)
				}
				s.Sleep(3 * time.Second)
				s.laterWritesPrevail(heal)
			})
		})
	}
}

func TestOneUptimeOutweighsSlowClocksInTwoRegions(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{-3 * time.Second, -300 * time.Millisecond} {
		t.Run(fmt.Sprint(skew), func(t *testing.T) {
			stageWith(t, 1, onLocalDisks, func(s scene) {
				heal := s.outageOfTwoRegions(skew, s.in(ap)[2])
				s.Sleep(4 * time.Second)
				s.laterWritesPrevail(heal)
			})
		})
	}
}

// One region has too few clocks for its nodes to become sure.
func TestOneUptimeHasWritesStampedOnTimeInOneRegion(t *testing.T) {
	stageWith(t, 1, onLocalDisks, func(s scene) {
		s.Sleep(15 * time.Second)
		heal := s.cutOff(ap)
		s.cutPower(s.in(ap)[:2]...)
		s.restartAfter(20*time.Second, s.in(ap), -3*time.Second, -3*time.Second)
		s.Sleep(8 * time.Second)
		s.laterWritesPrevail(heal)
	})
}
