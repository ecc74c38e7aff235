package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// The scripts here stop every node. The rules are in core/peers/outage.go.

func TestOneMachineThatHasNotRebootedKeepsTheTime(t *testing.T) {
	t.Parallel()
	const fast = 2 * time.Hour
	for _, rebooted := range []int{1, 5, 8} {
		for _, own := range []time.Duration{fast, 0, -fast} {
			t.Run(fmt.Sprint(rebooted, " reboot, and the last clock is off by ", own), func(t *testing.T) {
				stageWith(t, 1, fullSize, func(s scene) {
					s.Sleep(15 * time.Second) // by when each node has saved the time
					expectOnTime := s.beginLifetimes("before", 25*time.Second)
					for _, machine := range s.Machines[:rebooted] {
						machine.Crash()
					}
					// So that the first machine hears every clock before any other does.
					s.Network.LinkLag = func(from, to *world.Machine) time.Duration {
						if from == s.Machines[0] || to == s.Machines[0] {
							return 0
						}
						return time.Second
					}
					s.restartAfter(5*time.Second, s.Machines, append(slices.Repeat([]time.Duration{fast}, 8), own)...)
					s.Sleep(time.Second)
					s.Network.LinkLag = nil
					expectOnTime()
				})
			})
		}
	}
}

// Its uptime then says too little, and all go by that. They must not make up for it later.
func TestAnUptimeThatMissedTheOutageEndsNoLifetimeEarly(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.visit(us).gets(strong, "SET lock ann EX 3600", "OK")
		s.Sleep(15 * time.Second)
		for _, machine := range s.Machines[:8] {
			machine.Crash()
		}
		s.Machines[8].UptimeMissed = time.Minute
		s.restartAfter(time.Minute, s.Machines)
		s.awaitHealthy("stuck: a node does not become ready")
		s.beginLifetimes("after", 5*time.Second)()
		s.visit(us).gets(strong, "GET lock", "ann")
	})
}

// They cannot tell that their disks are old, or that the third region will ever return.
func TestTwoRegionsOnOldDisksThatStartFirstMakeNoLeapInTime(t *testing.T) {
	t.Parallel()
	known.Bug(t, "F4r", `GET k gave "nil"`)
	stageWith(t, 1, fullSize, func(s scene) {
		s.visit(us).gets(strong, "SET k v EX 3600", "OK")
		s.Sleep(15 * time.Second)
		first := s.except(s.in(us))
		old := backUp(first)
		setSkew(2*time.Hour, s.Machines...)
		s.Sleep(15 * time.Second)
		s.cutAllPower()
		for _, machine := range first {
			machine.ReplaceDisk(old(machine))
		}
		s.restartAfter(0, first)
		s.restartAfter(6*time.Second, s.in(us))
		s.awaitHealthy("stuck: a node does not become ready")
		s.Sleep(time.Second)
		s.visit(us).gets(strong, "GET k", "v")
	})
}
