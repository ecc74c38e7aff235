package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// One machine still hears the other regions, and talks to its own, but nothing that it sends abroad arrives.
// Every other machine and link is sound, so clients of the others must be served at every level.
func TestALeaderThatCannotSendAbroadStopsNothing(t *testing.T) {
	stageWith(t, 3, sized(3, 2), func(s scene) {
		s.Sleep(4 * time.Second)
		mute, neighbour, _ := s.cast(us)
		heal := s.Network.Cut([]*world.Machine{mute}, s.except(s.in(us)))
		s.Sleep(30 * time.Second)
		shopper := s.visitAt(neighbour)
		shopper.gets(causal, "SET "+s.keyIn(0, "cart")+" hat", "OK")
		s.Sleep(30 * time.Second)
		for _, region := range []hlc.Region{eu, ap} {
			s.visit(region).gets(eventual, "GET "+s.keyIn(0, "cart"), "hat")
			shopper.handTo(region).gets(causal, "GET "+s.keyIn(0, "cart"), "hat")
		}
		shopper.gets(strong, "INCR "+s.keyIn(0, "stock"), "1")
		heal()
	})
}

// The strong leader hears everyone, and reaches a majority abroad, but nothing that it sends within its region arrives.
func TestAStrongLeaderThatCannotSendAtHomeHandsOver(t *testing.T) {
	stageWith(t, 3, sized(3, 1), func(s scene) {
		s.Sleep(4 * time.Second)
		mute, _ := s.leaders(s.in(eu)[0], 0)
		neighbours := slices.DeleteFunc(s.in(mute.Region), func(m *world.Machine) bool { return m == mute })
		heal := s.Network.Cut([]*world.Machine{mute}, neighbours)
		s.Sleep(30 * time.Second)
		for index, machine := range neighbours {
			s.visitAt(machine).gets(strong, "INCR stock", fmt.Sprint(index+1))
		}
		heal()
	})
}

// A machine that hears nothing can answer nothing, however well it is heard. It must lose its vote as a dead one would,
// or neither of its neighbours could reboot.
func TestAMachineThatHearsNothingCountsAsDead(t *testing.T) {
	stageLasting(t, 3, func(s scene, judge func(time.Duration)) {
		_, follower, deaf := s.cast(us)
		defer s.Network.Cut(s.Machines, []*world.Machine{deaf})()
		judge(31 * time.Second)
		follower.Crash()
		follower.Start()
		judge(0)
	})
}
