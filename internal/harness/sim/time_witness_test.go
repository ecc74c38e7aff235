package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// In the scripts here some machine is absent when the others come back from a power cut. The rules are in core/peers/witness.go.

// withStrangers leaves a machine of each region with no shard, so that no node is a neighbour of all the others.
func withStrangers(shape *Shape) {
	fullSize(shape)
	shape.NodesPerRegion = 5
	shape.Shards = 2
}

// nonHolder returns a machine of ap that does not hold the first shard.
func (s scene) nonHolder() *world.Machine {
	for _, machine := range s.in(ap) {
		if !slices.Contains(s.Map.Holders(0), machine.ID) {
			return machine
		}
	}
	panic("every machine holds the first shard")
}

// rebootAllBut kills one machine's process, and cuts the power of the others. Those start again with their clocks off by skew.
func (s scene) rebootAllBut(absent *world.Machine, outage, skew time.Duration) (rebooted []*world.Machine) {
	rebooted = s.except([]*world.Machine{absent})
	s.cutPower(rebooted...)
	absent.Kill()
	s.restartAfter(outage, rebooted, slices.Repeat([]time.Duration{skew}, len(rebooted))...)
	return rebooted
}

func (s scene) allAreSure(machines []*world.Machine) bool {
	return all(machines, func(machine *world.Machine) (sure bool) {
		machine.Visit(func(n *node.Node) { sure = n.Clock.Reading().Sure })
		return sure
	})
}

func TestClocksThatJumpInAPowerCutAwaitTheMachineThatKnowsBetter(t *testing.T) {
	t.Parallel()
	for _, word := range []bool{false, true} {
		t.Run(fmt.Sprint("with a word: ", word), func(t *testing.T) {
			stageWith(t, 1, withStrangers, func(s scene) {
				s.visit(us).gets(strong, "SET lock ann NX EX 3600", "OK")
				s.Sleep(12 * time.Second) // by when each node has saved the time
				absent := s.nonHolder()
				rebooted := s.rebootAllBut(absent, time.Second, 2*time.Hour)
				s.Sleep(5 * time.Second)
				if word {
					for _, machine := range rebooted {
						s.giveWordTo(machine, 0, true)
					}
					s.Sleep(3 * time.Second)
				}
				absent.Start()
				s.awaitHealthy("stuck: a node does not become ready")
				s.Sleep(time.Second)
				s.visit(eu).gets(strong, "SET lock bo NX", "nil")
				setSkew(0, s.Machines...) // since dates go by the wall clocks
				s.Sleep(time.Second)
				s.beginLifetimes("after", 3*time.Second)()
			})
		})
	}
}

func TestTwoRegionsThatRebootOnFastClocksAwaitTheThirdAcrossACut(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		expectOnTime := s.beginLifetimes("before", 20*time.Second)
		heal, rebooted := s.cutOff(ap), s.except(s.in(ap))
		s.cutPower(rebooted...)
		s.restartAfter(time.Second, rebooted, slices.Repeat([]time.Duration{2 * time.Hour}, len(rebooted))...)
		s.Sleep(6 * time.Second)
		heal()
		expectOnTime()
	})
}

// A lifetime that began by such clocks would lose the outage when the last machine starts.
func TestNoLifetimeBeginsByClocksThatMayHaveFallenBehind(t *testing.T) {
	stageWith(t, 1, withStrangers, func(s scene) {
		const outage = 20 * time.Second
		s.Sleep(12 * time.Second)
		absent, key := s.nonHolder(), s.keyIn(0, "hold")
		rebooted := s.rebootAllBut(absent, outage, -outage)
		s.Sleep(6 * time.Second)
		s.Together(len(rebooted), func(index int) {
			s.visitAt(rebooted[index]).gets(causal, "SET "+key+" ann EX 10", "NOQUORUM")
		})
		absent.Start()
		s.awaitHealthy("stuck: a node does not become ready")
		client, due := s.visit(us), s.Now()+3*time.Second
		client.gets(causal, "SET "+key+" bo EX 3", "OK")
		s.Sleep(due - 250*time.Millisecond - s.Now())
		client.gets(causal, "GET "+key, "bo")
		s.Sleep(time.Second)
		client.gets(causal, "GET "+key, "nil")
	})
}

func TestAPowerCutOnRightClocksMakesNoKeyLate(t *testing.T) {
	t.Parallel()
	for name, endWait := range map[string]func(s scene, absent *world.Machine, others []*world.Machine){
		"once the last machine starts": func(_ scene, absent *world.Machine, _ []*world.Machine) {
			absent.Start()
			absent.Crash() // so that it has no uptime to tell
			absent.Start()
		},
		"once it is struck": func(_ scene, absent *world.Machine, others []*world.Machine) {
			for _, machine := range others {
				machine.Visit(func(n *node.Node) { n.Strike(absent.ID) })
			}
		},
		"once the others are trusted": func(s scene, _ *world.Machine, others []*world.Machine) {
			for _, machine := range others {
				s.giveWordTo(machine, time.Second, true)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, withStrangers, func(s scene) {
				s.Sleep(12 * time.Second)
				short, long := s.keyIn(0, "short"), s.keyIn(0, "long")
				due := s.Now() + 35*time.Second
				s.visit(us).gets(strong, "SET "+long+" v EX 35", "OK")
				s.visit(us).gets(strong, "SET "+short+" v EX 10", "OK")
				absent := s.nonHolder()
				rebooted := s.rebootAllBut(absent, 20*time.Second, 0)
				s.Sleep(3 * time.Second)
				endWait(s, absent, rebooted)
				s.expect(s.Until(2*time.Second, func() bool { return s.allAreSure(rebooted) }), "some node still waits")
				s.Sleep(due - 250*time.Millisecond - s.Now())
				s.visit(us).gets(causal, "GET "+short, "nil")
				s.visit(us).gets(causal, "GET "+long, "v")
				s.Sleep(time.Second)
				s.visit(us).gets(causal, "GET "+long, "nil")
				if !absent.Up() {
					absent.Start()
				}
			})
		})
	}
}

// An earlier step keeps the nodes unsure after the word, but not for good.
func TestNodesAreSureOnceTheMachineThatTheyWentOnWithoutIsDead(t *testing.T) {
	const deadAfter = 8 * time.Second
	stageWith(t, 1, func(shape *Shape) {
		withStrangers(shape)
		shape.Limits.DeadAfter = deadAfter
	}, func(s scene) {
		setSkew(time.Minute, s.Machines...)
		s.Sleep(3 * time.Second)
		absent := s.nonHolder()
		rebooted := s.rebootAllBut(absent, time.Second, time.Minute)
		s.Sleep(3 * time.Second)
		for _, machine := range rebooted {
			s.giveWordTo(machine, time.Minute, true)
		}
		s.Sleep(time.Second)
		s.expect(!s.allAreSure(rebooted), "the nodes are sure without the last machine")
		s.expect(s.Until(3*deadAfter, func() bool { return s.allAreSure(rebooted) }), "some node stays unsure")
		absent.Start()
	})
}

// Only one machine's disk is from after the step, and that machine does not hold the first shard.
func TestOneLaterDiskAmongStrangersKeepsTheTime(t *testing.T) {
	stageWith(t, 1, withStrangers, func(s scene) {
		const step = 2 * time.Hour
		s.visit(us).gets(strong, "SET lock ann NX EX 3600", "OK")
		s.Sleep(12 * time.Second)
		knowing := s.nonHolder()
		unaware := s.except([]*world.Machine{knowing})
		old := backUp(unaware)
		setSkew(step, s.Machines...)
		s.Sleep(2 * time.Second)
		s.cutAllPower()
		for _, machine := range unaware {
			machine.ReplaceDisk(old(machine))
		}
		s.restartAfter(time.Second, unaware)
		s.restartAfter(5*time.Second, []*world.Machine{knowing})
		s.awaitHealthy("stuck: a node does not become ready")
		s.Sleep(time.Second)
		s.visit(eu).gets(strong, "SET lock bo NX", "nil")
		s.expect(s.allAreSure(s.Machines), "some node stays unsure")
	})
}

func TestAStepOfTheClocksJustBeforeAPowerCutEndsNoLifetimeEarly(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.visit(us).gets(strong, "SET k v EX 3600", "OK")
		s.Sleep(15 * time.Second) // so that the nodes rest, and write nothing
		setSkew(2*time.Hour, s.Machines...)
		s.Sleep(600 * time.Millisecond)
		s.cutAllPower()
		s.restartAfter(time.Second, s.Machines)
		s.awaitHealthy("stuck: a node does not become ready")
		s.Sleep(time.Second)
		s.visit(us).gets(strong, "GET k", "v")
	})
}

// The region cannot tell either run from one in which all those clocks are right, and the outage is as long as they say.
func TestNoLifetimeEndsEarlyThoughTheOperatorsClockIsAsWrongAsTheRegions(t *testing.T) {
	t.Parallel()
	const outage = 20 * time.Second
	for name, skew := range map[string]time.Duration{"ahead": 2 * time.Hour, "behind": -outage} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			known.Limit(t, "F4r", `gave "nil"`)
			stageWith(t, 1, fullSize, func(s scene) {
				s.visit(us).gets(strong, "SET before v EX 3600", "OK")
				s.Sleep(12 * time.Second)
				heal := s.cutOff(ap)
				s.cutPower(s.in(ap)...)
				s.restartAfter(outage, s.in(ap), skew, skew, skew)
				s.Sleep(4 * time.Second)
				s.giveWord(ap, skew)
				s.visit(ap).gets(causal, "SET after v EX 15", "OK")
				heal()
				s.Sleep(time.Second)
				s.visit(eu).gets(strong, "GET before", "v")
				s.visit(ap).gets(causal, "GET after", "v")
			})
		})
	}
}
