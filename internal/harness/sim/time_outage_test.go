package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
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

// The third region has measured the outage, and brings a later time than the others can have taken from their clocks.
func TestALateStarterShortensNoLifetimeThatBeganAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for name, clocks := range map[string]struct{ before, after time.Duration }{
		"slow":             {-2 * time.Minute, -2 * time.Minute},
		"a little slow":    {-10 * time.Second, -10 * time.Second},
		"slow, then right": {-10 * time.Second, 0},
		"fast, then right": {10 * time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, fullSize, func(s scene) {
				setSkew(clocks.before, s.Machines...)
				s.Sleep(15 * time.Second)
				first := s.except(s.in(ap))
				s.cutPower(first...)
				for _, machine := range s.in(ap) {
					machine.Kill()
				}
				s.restartAfter(40*time.Second, first, slices.Repeat([]time.Duration{clocks.after}, len(first))...)
				s.Sleep(5 * time.Second)
				for _, machine := range first {
					s.giveWordTo(machine, clocks.after, true)
				}
				s.acceptEarlyStamps(first)
				s.Sleep(5 * time.Second)
				due := s.Now() + 20*time.Second
				s.visit(us).gets(strong, "SET lock ann NX EX 20", "OK")
				startAll(s.in(ap))
				s.Sleep(due - 250*time.Millisecond - s.Now())
				s.visit(eu).gets(strong, "SET lock bo NX", "nil")
				s.Sleep(12 * time.Second)
				s.visit(eu).gets(strong, "SET lock bo NX", "OK")
			})
		})
	}
}

// An earlier step keeps them unsure while the last machine is away.
func TestNodesThatAwaitALateStarterFollowNoJumpOfTheClocks(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{3 * time.Second, -3 * time.Second, 3 * time.Hour} {
		t.Run(step.String(), func(t *testing.T) {
			stageWith(t, 1, fullSize, func(s scene) {
				s.visit(us).gets(strong, "SET lock ann NX EX 1800", "OK")
				setSkew(step, s.Machines...)
				s.Sleep(15 * time.Second)
				s.cutAllPower()
				first, late := s.Machines[:8], s.Machines[8:]
				s.restartAfter(time.Second, first)
				s.Sleep(5 * time.Second)
				setSkew(step+time.Hour, s.Machines...)
				s.Sleep(2 * time.Second)
				for _, machine := range first {
					s.giveWordTo(machine, step+time.Hour, true)
				}
				s.Sleep(5 * time.Second)
				s.visit(us).gets(strong, "SET lock bo NX", "nil")
				startAll(late)
				s.awaitHealthy("stuck: a node does not become ready")
				s.Sleep(time.Second)
				s.visit(us).gets(strong, "SET lock bo NX", "nil")
				setSkew(0, s.Machines...) // since dates go by the wall clocks
				s.Sleep(time.Second)
				s.beginLifetimes("after", 3*time.Second)()
			})
		})
	}
}

func TestALateStarterOutsideTheShardShortensNoLifetime(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) {
		fullSize(shape)
		shape.NodesPerRegion = 4
	}, func(s scene) {
		setSkew(-2*time.Minute, s.Machines...)
		s.Sleep(15 * time.Second)
		var holders []*world.Machine
		for _, id := range s.Map.Holders(0) {
			holders = append(holders, s.Machines[id])
		}
		for _, machine := range s.except(holders) {
			machine.Kill()
		}
		s.cutPower(holders...)
		s.restartAfter(40*time.Second, holders)
		s.Sleep(10 * time.Second)
		for _, machine := range holders {
			s.giveWordTo(machine, -2*time.Minute, true)
		}
		s.Sleep(5 * time.Second)
		s.visitAt(holders[0]).gets(strong, "SET lock ann NX EX 20", "OK")
		startAll(s.except(holders))
		s.Sleep(5 * time.Second)
		s.visitAt(holders[0]).gets(strong, "SET lock bo NX", "nil")
	})
}

func TestOneFastClockOfTwoLetsNoWordMakeALeapInTime(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		const fast = 2 * time.Hour
		s.visit(us).gets(strong, "SET lock ann NX EX 3600", "OK")
		s.Sleep(15 * time.Second)
		heal, pair := s.cutOff(ap), s.in(ap)[:2]
		s.cutPower(s.in(ap)...)
		s.restartAfter(5*time.Second, pair, fast)
		s.Sleep(4 * time.Second)
		for _, machine := range pair {
			s.giveWordTo(machine, fast, false)
		}
		s.Sleep(3 * time.Second)
		startAll(s.in(ap))
		heal()
		s.Sleep(time.Second)
		s.visit(eu).gets(strong, "SET lock bo NX", "nil")
	})
}

// giveWord has an operator give trust-disks to a region, from a computer whose clock is this far ahead.
func (s scene) giveWord(region hlc.Region, ahead time.Duration) {
	for _, machine := range s.in(region) {
		s.giveWordTo(machine, ahead, false)
	}
	s.Sleep(3 * time.Second)
}

func (s scene) giveWordTo(machine *world.Machine, ahead time.Duration, inStrongLogs bool) {
	machine.Visit(func(n *node.Node) {
		vetted, err := n.VetOperatorClock(hlc.At(s.Wall().Add(ahead)))
		s.expect(err == nil, "%v refuses the word: %v", machine, err)
		n.TrustDisks(vetted, inStrongLogs)
	})
}

func TestATrueWordMakesNoLeapInTime(t *testing.T) {
	t.Parallel()
	const fast = 2 * time.Hour
	for name, clocks := range map[string]struct {
		before   int // how many turn fast before the outage, from the last
		inOutage []time.Duration
		oneSlow  bool
		operator time.Duration
	}{
		"all clocks have stepped, and the operator's":   {before: 9, operator: fast},
		"all clocks have stepped, but one of them back": {before: 9, oneSlow: true, operator: fast},
		"all clocks have stepped, but the operator's":   {before: 9},
		"the region's have stepped, and the operator's": {before: 3, operator: fast},
		"one steps in the outage, and the operator's":   {inOutage: []time.Duration{fast}, operator: fast},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, fullSize, func(s scene) {
				s.visit(us).gets(strong, "SET lock ann NX EX 3600", "OK")
				setSkew(fast, slices.Concat(s.except(s.in(ap)), s.in(ap))[9-clocks.before:]...)
				if clocks.oneSlow {
					setSkew(-fast, s.in(ap)[0])
				}
				s.Sleep(15 * time.Second)
				client := s.visit(ap)
				client.gets(causal, "SET old v EX 10", "OK")
				client.gets(causal, "SET session ann EX 300", "OK")
				heal := s.cutOff(ap)
				s.cutPower(s.in(ap)...)
				s.restartAfter(20*time.Second, s.in(ap), clocks.inOutage...)
				s.Sleep(4 * time.Second)
				s.giveWord(ap, clocks.operator)
				s.visit(ap).gets(eventual, "GET old", "nil")
				s.visit(ap).gets(eventual, "GET session", "ann")
				heal()
				s.awaitHealthy("stuck: a node does not become ready")
				s.Sleep(time.Second)
				s.visit(eu).gets(strong, "SET lock bo NX", "nil")
			})
		})
	}
}

func TestKeysKeepTimeInARegionThatRestartsInACutAfterTheClocksHaveStepped(t *testing.T) {
	t.Parallel()
	const step = 10 * time.Minute
	for rebooted := range 2 {
		t.Run(fmt.Sprint(rebooted, " reboot"), func(t *testing.T) {
			stageWith(t, 2, fullSize, func(s scene) {
				setSkew(step, s.Machines...)
				s.Sleep(15 * time.Second)
				s.visit(ap).gets(causal, "SET session ann EX 300", "OK")
				heal := s.cutOff(ap)
				s.cutPower(s.in(ap)[:rebooted]...)
				s.restartAfter(5*time.Second, s.in(ap))
				s.Sleep(8 * time.Second)
				for _, machine := range s.in(ap) {
					client := s.visitAt(machine)
					client.gets(eventual, "GET session", "ann")
					client.gets(causal, "SET code 1234 PX 2000", "OK")
					client.gets(causal, fmt.Sprint("SET date v PXAT ", s.Wall().Add(step+2*time.Second).UnixMilli()), "OK")
					s.Sleep(1700 * time.Millisecond)
					client.gets(causal, "GET code", "1234")
					client.gets(causal, "GET date", "v")
					s.Sleep(1500 * time.Millisecond)
					client.gets(causal, "GET code", "nil")
					client.gets(causal, "GET date", "nil")
				}
				due := s.Now() + 4*time.Second
				s.visit(ap).gets(causal, "SET hold ann EX 4", "OK")
				heal()
				s.Sleep(due - 250*time.Millisecond - s.Now())
				s.visit(eu).gets(strong, "GET hold", "ann")
				s.Sleep(time.Second)
				s.visit(eu).gets(strong, "GET hold", "nil")
			})
		})
	}
}

// It cannot tell those clocks from fast ones that the reboot has set right.
func TestKeysExpireOnTimeInARegionThatRebootsInACutAfterTheClocksHaveStepped(t *testing.T) {
	t.Parallel()
	known.Limit(t, "F48", `GET code gave "1234"`)
	stageWith(t, 1, fullSize, func(s scene) {
		const step = 10 * time.Minute
		setSkew(step, s.Machines...)
		s.Sleep(15 * time.Second)
		defer s.cutOff(ap)()
		s.cutPower(s.in(ap)...)
		s.restartAfter(5*time.Second, s.in(ap))
		s.Sleep(4 * time.Second)
		s.giveWord(ap, step)
		s.acceptEarlyStamps(s.in(ap))
		s.visit(ap).gets(causal, "SET code 1234 EX 1", "OK")
		s.Sleep(3 * time.Second)
		s.visit(ap).gets(causal, "GET code", "nil")
	})
}

// The other side of that: these clocks read the same, but fall behind in an outage that is longer than their error.
func TestClocksThatARebootSetsRightInACutShortenNoLifetime(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		setSkew(10*time.Second, s.Machines...)
		s.Sleep(15 * time.Second)
		heal := s.cutOff(ap)
		s.cutPower(s.in(ap)...)
		s.restartAfter(30*time.Second, s.in(ap), 0, 0, 0)
		s.Sleep(4 * time.Second)
		s.giveWord(ap, 0)
		s.acceptEarlyStamps(s.in(ap))
		due := s.Now() + 8*time.Second
		s.visit(ap).gets(causal, "SET hold ann EX 8", "OK")
		heal()
		s.Sleep(due - 250*time.Millisecond - s.Now())
		s.visit(eu).gets(strong, "GET hold", "ann")
	})
}

// They cannot tell that their disks are old, and so must wait for the third region.
func TestTwoRegionsOnOldDisksThatStartFirstMakeNoLeapInTime(t *testing.T) {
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
