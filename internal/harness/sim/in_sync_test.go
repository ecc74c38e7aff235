package sim

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/version"
)

const leftOutOfSet, changesOfSet = "members left out of an in-sync set", "changes of an in-sync set"

func withInSyncSets(nodes, shards int) func(*Shape) {
	return func(shape *Shape) {
		sized(nodes, shards)(shape)
		shape.InSyncSets = true
	}
}

// inSync is loneShard in a region of five, where the other two machines are the arbiters.
type inSync struct {
	lonely
	leader   *world.Machine
	arbiters []*world.Machine
}

// stageInSync plays a script once with the leader as the first machine, once as the second, and once as the last.
func stageInSync(t *testing.T, shards int, script func(inSync)) {
	stageInSyncWith(t, withInSyncSets(5, shards), script)
}

func stageInSyncWith(t *testing.T, shape func(*Shape), script func(inSync)) {
	for place := range 3 {
		stageWith(t, 1, shape, func(s scene) {
			s.Sleep(4 * time.Second)
			roster := s.shuffled(s.roster(loneShard, us))
			_, leader := s.leaders(roster[0], loneShard)
			at := slices.Index(roster, leader)
			roster[at], roster[place] = roster[place], leader
			l := lonely{scene: s, first: roster[0], second: roster[1], last: roster[2], key: s.keyIn(loneShard, "k")}
			s.expect(len(s.inSyncIn(us)) == 3, "the set is %v", s.inSyncIn(us))
			s.visitAt(l.last).gets(causal, "SET "+l.key+" paired", "OK")
			script(inSync{l, leader, slices.DeleteFunc(s.in(us), func(m *world.Machine) bool { return slices.Contains(roster, m) })})
			s.startAll()
		})
	}
}

func (s scene) startAll() {
	restart(slices.DeleteFunc(slices.Clone(s.Machines), (*world.Machine).Up)...)
}

// inSyncIn returns the set of loneShard as its leader's status gives it.
func (s scene) inSyncIn(region hlc.Region) (names []string) {
	for _, machine := range s.roster(loneShard, region) {
		for _, replica := range machine.Status().Replicas {
			if replica.Shard == loneShard {
				names = append(names, replica.Regional.InSync...)
			}
		}
	}
	return names
}

func (i inSync) pair() []*world.Machine { return []*world.Machine{i.first, i.second} }

func (i inSync) goesAlone() {
	i.expect(i.Until(3*time.Second, i.isAlone), "the last machine does not go on alone")
}

// keepCounting has a client of each of the shard's machines count. Stop returns the writes that were acknowledged, and that may have been applied.
func (i inSync) keepCounting() (stop func() (least, most int)) {
	var acknowledged, unknown, counting int
	stopping := false
	for _, machine := range i.roster(loneShard, us) {
		counting++
		i.Go(func() {
			for ; !stopping && machine.Up(); i.Sleep(i.Between(0, 2*time.Millisecond)) {
				answer := i.visitAt(machine).ask(causal, "INCR "+i.keyIn(loneShard, "n"))
				if _, err := strconv.Atoi(answer); err == nil {
					acknowledged++
				} else if answer != "NOQUORUM" {
					unknown++
				}
			}
			counting--
		})
	}
	return func() (int, int) {
		stopping = true
		i.Until(5*time.Second, func() bool { return counting == 0 })
		return acknowledged, acknowledged + unknown
	}
}

// slowestWrite writes for a while, and fails if any write does.
func (i inSync) slowestWrite(at *world.Machine, length time.Duration) (slowest time.Duration) {
	for end := i.Now() + length; i.Now() < end; i.Sleep(5 * time.Millisecond) {
		began := i.Now()
		i.visitAt(at).gets(causal, "SET "+i.key+" paired", "OK")
		slowest = max(slowest, i.Now()-began)
	}
	return slowest
}

func (i inSync) follower() *world.Machine {
	if i.first == i.leader {
		return i.second
	}
	return i.first
}

func TestTheLastMachineGoesOnWithEveryWriteHoweverSoonTheSecondDies(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{0, 30 * time.Millisecond, 400 * time.Millisecond, 3 * time.Second} {
		t.Run(fmt.Sprint(gap), func(t *testing.T) {
			stageInSync(t, 3, func(i inSync) {
				stop := i.keepCounting()
				i.Sleep(200 * time.Millisecond)
				i.cutPower(i.first)
				i.Sleep(gap)
				i.cutPower(i.second)
				i.goesAlone()
				least, most := stop()
				reader := i.visitAt(i.last)
				reader.gets(causal, "GET "+i.key, "paired")
				count := reader.ask(causal, "GET "+i.keyIn(loneShard, "n"))
				number, _ := strconv.Atoi(count)
				i.expect(least > 0 && least <= number && number <= most, "the count is %s; want %d to %d", count, least, most)
				reader.handTo(eu).gets(causal, "GET "+i.keyIn(loneShard, "n"), count)
				i.startAll()
				i.expectWrites()
				i.settlesOn("GET "+i.keyIn(loneShard, "n"), count)
				i.expect(i.Until(5*time.Second, func() bool { return len(i.inSyncIn(us)) == 3 }), "the set stays %v", i.inSyncIn(us))
			})
		})
	}
}

func TestHealthyShardsOweEverythingBesideOneWithAnInSyncSet(t *testing.T) {
	stageWith(t, 1, withInSyncSets(6, 12), oweEverythingBesideTwoDeaths)
}

func TestShardsThatLoseTwoMachinesInTwoRegionsHoldUpNoOther(t *testing.T) {
	stageWith(t, 2, withInSyncSets(5, 5), func(s scene) {
		s.Sleep(4 * time.Second)
		s.cutPower(slices.Concat(s.roster(loneShard, us)[:2], s.roster(loneShard, eu)[:2])...)
		s.Sleep(4 * time.Second)
		for sold, region := range []hlc.Region{us, eu} {
			shopper, cart := s.visitAt(s.roster(otherShard, region)[0]), s.keyIn(otherShard, fmt.Sprint("cart", region))
			shopper.gets(causal, "SET "+cart+" hat", "OK")
			shopper.gets(strong, "INCR "+s.keyIn(otherShard, "stock"), fmt.Sprint(sold+1))
			traveller := shopper.handTo(ap)
			traveller.gets(causal, "GET "+cart, "hat")
			traveller.gets(causal, "SET "+s.keyIn(loneShard, "k")+" v", "OK")
		}
		s.startAll()
	})
}

// The two still hear each other, and are a quorum to Raft.
func TestTwoMachinesThatAreCutOffTogetherNeitherWriteNorReadBesideTheLast(t *testing.T) {
	stageInSync(t, 3, func(i inSync) {
		heal := i.isolate(i.pair()...)
		i.Go(func() { i.visitAt(i.first).gets(causal, "SET "+i.key+" lost", "UNKNOWN", "NOQUORUM") })
		i.goesAlone()
		i.expectCheckouts()
		heal()
		i.expectWrites()
	})
}

// Their leader hears no arbiter, and has yet to give up.
func TestTwoMachinesEndNoReadWithoutTheThirdOrAnArbiter(t *testing.T) {
	stageInSync(t, 1, func(i inSync) {
		third := i.follower()
		two := slices.DeleteFunc(i.roster(loneShard, us), func(m *world.Machine) bool { return m == third })
		i.Sleep(3 * time.Second) // so that no entry is on its way
		heal := i.isolate(two...)
		read := i.tryBare(i.leader, "GET", "k")
		i.expect(!read.Answered(), "it could not tell that the third had not gone on alone: %v", read)
		heal()
		i.mustBare(i.leader, "GET", "k")
	})
}

// It has not heard that it was excused, so only the arbiters can stop it.
func TestAMachineThatWasExcusedDoesNotGoOnAlone(t *testing.T) {
	stageInSync(t, 3, func(i inSync) {
		heal := i.isolate(i.last)
		writer := i.visitAt(i.first)
		i.comesToGet(func() *visitor { return writer }, "SET "+i.key+" later", "OK")
		i.kill(i.pair()...)
		heal()
		i.expect(!i.Until(5*time.Second, i.isAlone), "it goes on without a write that was acknowledged")
		i.startAll()
		i.comesToGet(func() *visitor { return writer.handTo(eu) }, "GET "+i.key, "later")
	})
}

// Only one arbiter has excused it, and that one has since forgotten.
func TestAnArbiterThatHasRestartedGrantsNothing(t *testing.T) {
	stageInSync(t, 1, func(i inSync) {
		heal := i.isolate(i.last)
		mend := i.Network.Sever(i.arbiters[:1], i.pair())
		writer := i.visitAt(i.first)
		i.comesToGet(func() *visitor { return writer }, "SET "+i.key+" later", "OK")
		i.kill(i.pair()...)
		restart(i.arbiters[1])
		heal()
		mend()
		i.expect(!i.Until(5*time.Second, i.isAlone), "it goes on without a write that was acknowledged")
	})
}

// Nothing on their own disks says that the third has gone on, and the register is out of reach.
func TestTwoMachinesThatReturnInACutDoNotGoOnWithoutTheLast(t *testing.T) {
	stageInSync(t, 1, func(i inSync) {
		i.kill(i.pair()...)
		i.goesAlone()
		buyer := i.visitAt(i.last)
		buyer.gets(strong, "SET "+i.key+" sold", "OK")
		i.kill(i.last)
		heal := i.isolate(i.in(us)...)
		restart(i.pair()...)
		i.Sleep(5 * time.Second)
		buyer.machine = i.first
		buyer.gets(causal, "GET "+i.key, "NOQUORUM", "BEHIND")
		heal()
		i.startAll()
		i.comesToGet(func() *visitor { return buyer }, "GET "+i.key, "sold")
	})
}

// loseRegionAndItsLinks has the region lose power, and then be cut off. All but one machine return.
func (i inSync) loseRegionAndItsLinks(staysOff *world.Machine) (heal func()) {
	for _, machine := range i.in(us) {
		machine.Crash()
	}
	heal = i.isolate(i.in(us)...)
	restart(slices.DeleteFunc(i.in(us), func(m *world.Machine) bool { return m == staysOff })...)
	i.Sleep(2 * time.Second)
	return heal
}

func TestARegionWhoseProcessesAllRestartGoesOnInACutWithoutOneMember(t *testing.T) {
	stageInSync(t, 1, func(i inSync) {
		for _, machine := range i.in(us) {
			machine.Kill()
		}
		defer i.isolate(i.in(us)...)()
		restart(i.second, i.last, i.arbiters[0], i.arbiters[1])
		i.Sleep(2 * time.Second)
		i.visitAt(i.last).gets(causal, "SET "+i.key+" again", "OK")
	})
}

// cutOffWhileTheLastRegisters has its unclean recovery reach the strong log, and no answer come back.
func (l lonely) cutOffWhileTheLastRegisters() (heal func()) {
	l.first.Kill()
	l.second.Kill()
	began := func() bool { return l.last.Status().Counters["attempts to go on alone"] > 0 }
	for end := l.Now() + 3*time.Second; !began() && l.Now() < end; {
		l.Sleep(time.Millisecond)
	}
	l.Sleep(30 * time.Millisecond)
	heal = l.isolate(l.in(us)...)
	l.Sleep(time.Second)
	l.expect(began() && !l.isAlone(), "the founding was not cut short")
	return heal
}

func TestAnUncleanRecoveryThatIsEnteredLateLeavesNobodyBehind(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		script := func(l lonely) {
			heal := l.cutOffWhileTheLastRegisters()
			if restarts {
				restart(l.last)
			}
			restart(l.first, l.second)
			l.Sleep(4 * time.Second)
			l.kill(l.last)
			heal()
			l.Sleep(5 * time.Second)
			l.visitAt(l.first).gets(causal, "SET "+l.key+" again", "OK")
		}
		stageInSync(t, 1, func(i inSync) { script(i.lonely) })
		stageLonely(t, 2, sized(5, 1), script)
	}
}

// It has promised only its own unclean recovery, which can have made no quorum without it.
func TestAVoterThatRestartsAfterAnAttemptStillGoesOnAlone(t *testing.T) {
	stageLonely(t, 2, sized(5, 1), func(l lonely) {
		heal := l.cutOffWhileTheLastRegisters()
		restart(l.last)
		heal()
		l.expect(l.Until(5*time.Second, l.isAlone), "the last machine does not go on alone")
	})
}

func TestAnUncleanRecoveryThatIsCutShortHoldsUpNoMemberThatReturns(t *testing.T) {
	stageInSync(t, 1, func(i inSync) {
		defer i.cutOffWhileTheLastRegisters()()
		restart(i.first)
		i.Sleep(2 * time.Second)
		i.visitAt(i.last).gets(causal, "SET "+i.key+" again", "OK")
	})
}

// The first two lack what the third published alone, as disks that had gone back would.
func TestARegionThatLosesPowerInTwoStepsRecoversByItself(t *testing.T) {
	stageWith(t, 3, withInSyncSets(5, 5), func(s scene) {
		s.Sleep(4 * time.Second)
		machines, stop := s.in(us), s.shopInUS()
		s.Sleep(500 * time.Millisecond)
		machines[2].Crash()
		machines[3].Crash()
		s.Sleep(2400 * time.Millisecond)
		for _, machine := range machines {
			machine.Crash()
		}
		stop()
		restart(machines[:4]...)
		s.Sleep(3500 * time.Millisecond)
		restart(machines[4])
		s.expect(s.Until(10*time.Second, s.allHealthy), "it waits for the earlier disks of %v", s.awaitedDisks())
	})
}

// One of their shards goes on alone. The other's third machine has been excused, so that one waits for the two.
func TestTwoMachinesThatRebootBesideALoneVoterAreNotTakenForSnapshots(t *testing.T) {
	stageWith(t, 3, withInSyncSets(5, 5), func(s scene) {
		s.Sleep(4 * time.Second)
		machines, stop := s.in(us), s.shopInUS()
		s.Sleep(500 * time.Millisecond)
		heal := s.Network.Sever(machines[2:4], machines[4:])
		s.Sleep(300 * time.Millisecond)
		machines[2].Crash()
		machines[3].Crash()
		s.Sleep(2400 * time.Millisecond)
		s.expect(s.counter(us, "foundings by a lone voter") == 1, "not just one shard goes on alone")
		stop()
		machines[2].CopyLag, machines[3].CopyLag = 3*time.Second, 3*time.Second // to set a large store aside
		restart(machines[2:4]...)
		s.Sleep(2 * time.Second)
		heal()
		s.expect(s.Until(15*time.Second, s.allHealthy), "it waits for the earlier disks of %v", s.awaitedDisks())
	})
}

func TestAWordForTheArbitersDisksLetsTwoMembersGoOnInACut(t *testing.T) {
	stageInSync(t, 1, func(i inSync) {
		defer i.loseRegionAndItsLinks(i.first)()
		i.expectStatus(us, "offers trust-disks", func(r status.Replica) bool { return r.Regional.Trustable })
		i.trust(us)
		i.Sleep(2 * time.Second)
		i.visitAt(i.last).gets(causal, "SET "+i.key+" again", "OK")
	})
}

func TestArbitersWithLocalDisksNeedNoSuchWord(t *testing.T) {
	stageInSyncWith(t, func(shape *Shape) {
		withInSyncSets(5, 1)(shape)
		shape.LocalDisks = 1
	}, func(i inSync) {
		defer i.loseRegionAndItsLinks(i.first)()
		i.visitAt(i.last).gets(causal, "SET "+i.key+" again", "OK")
	})
}

func TestNoWordMakesAnArbiterForgetAGrant(t *testing.T) {
	stageInSync(t, 1, func(i inSync) {
		i.kill(i.pair()...)
		i.goesAlone()
		buyer := i.visitAt(i.last)
		buyer.gets(strong, "SET "+i.key+" sold", "OK")
		heal := i.loseRegionAndItsLinks(i.last)
		i.trust(us)
		i.Sleep(3 * time.Second)
		i.visitAt(i.first).gets(causal, "SET "+i.key+" forked", "NOQUORUM")
		heal()
	})
}

func TestARestoredArbiterExcusesNobody(t *testing.T) {
	for _, stop := range []func(*world.Machine){(*world.Machine).Kill, (*world.Machine).Crash} {
		stageInSync(t, 1, func(i inSync) {
			snapshot := i.arbiters[0].Backup()
			i.kill(i.pair()...)
			i.goesAlone()
			i.kill(i.last)
			heal := i.isolate(i.in(us)...)
			stop(i.arbiters[0])
			i.arbiters[0].ReplaceDisk(snapshot)
			restart(i.first, i.second, i.arbiters[0])
			i.Sleep(5 * time.Second)
			i.visitAt(i.first).gets(causal, "SET "+i.key+" forked", "NOQUORUM")
			heal()
		})
	}
}

// The two that return have committed writes that it never had, and that nobody was shown.
func TestNothingThatWasShownIsLostWithTheDiskOfTheLastOfASet(t *testing.T) {
	stageInSync(t, 1, func(i inSync) {
		stop := i.keepCounting()
		i.Sleep(200 * time.Millisecond)
		heal := i.isolate(i.pair()...)
		i.goesAlone()
		least, _ := stop()
		reader, read := i.visitAt(i.last), "GET "+i.keyIn(loneShard, "n")
		i.Sleep(time.Second)
		shown, _ := strconv.Atoi(reader.ask(causal, read))
		i.expect(shown >= least, "it shows %d of %d writes", shown, least)
		i.last.ReplaceDisk(world.EmptyImage())
		i.last.Start()
		heal()
		i.givesUpAnyDisk = true // the register says that the lost disk was a quorum
		i.awaitHealthy("stuck: a node does not become ready")
		later, _ := strconv.Atoi(reader.ask(causal, read))
		i.expect(later >= shown, "the count went back from %d to %d", shown, later)
		i.settlesOn(read, fmt.Sprint(later))
	})
}

func TestAMemberThatDiesAsItsRegionIsCutOffHoldsUpNoWrite(t *testing.T) {
	stageInSync(t, 1, func(i inSync) {
		defer i.isolate(i.in(us)...)()
		i.cutPower(i.follower(), i.arbiters[0])
		slowest := i.slowestWrite(i.leader, 3*time.Second)
		i.expect(slowest < 110*time.Millisecond, "a write took %v", slowest)
		i.expect(len(i.inSyncIn(us)) == 0, "a set is kept, though nobody could go on alone: %v", i.inSyncIn(us))
	})
}

func TestTwoMembersThatRestartAsTheThirdDiesGoOnInACut(t *testing.T) {
	stageInSync(t, 1, func(i inSync) {
		defer i.isolate(i.in(us)...)()
		i.kill(i.first)
		restart(i.second, i.last)
		i.Sleep(2 * time.Second)
		i.visitAt(i.last).gets(causal, "SET "+i.key+" again", "OK")
	})
}

func TestTwoMembersGoOnByTheRegisterIfTheThirdDiesWithBothArbiters(t *testing.T) {
	stageInSync(t, 1, func(i inSync) {
		i.cutPower(append(i.arbiters, i.first)...)
		i.Sleep(4 * time.Second)
		i.visitAt(i.last).gets(causal, "SET "+i.key+" again", "OK")
	})
}

func TestShortPausesExcuseNobody(t *testing.T) {
	stageInSync(t, 1, func(i inSync) {
		changes := i.counter(us, changesOfSet)
		for range 5 {
			pick(i.Random, i.roster(loneShard, us)...).Pause(20 * time.Millisecond)
			slowest := i.slowestWrite(i.leader, time.Second)
			i.expect(slowest < 30*time.Millisecond, "a write took %v", slowest)
		}
		i.expect(i.counter(us, changesOfSet) == changes, "the set has changed %d times", i.counter(us, changesOfSet)-changes)
	})
}

func TestAMemberThatStaysALittleLateIsSeldomWaitedFor(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{10 * time.Millisecond, 30 * time.Millisecond, 2 * time.Second} {
		t.Run(fmt.Sprint(lag), func(t *testing.T) {
			stageInSync(t, 1, func(i inSync) {
				i.follower().Lag = lag
				slowest := i.slowestWrite(i.leader, 2*time.Second)
				i.expect(slowest < 110*time.Millisecond, "a write took %v", slowest)
				leftOut := i.counter(us, leftOutOfSet)
				slowest = i.slowestWrite(i.leader, 8*time.Second)
				i.expect(slowest < 10*time.Millisecond && i.counter(us, leftOutOfSet) == leftOut, "it is taken back, and a write took %v", slowest)
				i.follower().Lag = 0
				i.expect(i.Until(10*time.Second, func() bool { return len(i.inSyncIn(us)) == 3 }), "the set stays %v", i.inSyncIn(us))
			})
		})
	}
}

func TestTwoMachinesThatPauseOrRestartTogetherAreSoonBack(t *testing.T) {
	stageInSync(t, 1, func(i inSync) {
		for _, length := range []time.Duration{500 * time.Millisecond, 1100 * time.Millisecond, 1250 * time.Millisecond, 3 * time.Second, 0} {
			if length == 0 {
				restart(i.pair()...)
			} else {
				i.first.Pause(length)
				i.second.Pause(length)
			}
			i.Sleep(length + 1500*time.Millisecond)
			i.visitAt(i.last).gets(causal, "SET "+i.key+" again", "OK")
			i.expect(i.Until(10*time.Second, func() bool { return len(i.inSyncIn(us)) == 3 }), "after %v the set stays %v", length, i.inSyncIn(us))
		}
	})
}

func TestNoSetIsKeptWhereNobodyCouldGoOnAlone(t *testing.T) {
	t.Parallel()
	for name, adjust := range map[string]func(*Shape){
		"three machines": withInSyncSets(3, 1),
		"four machines":  withInSyncSets(4, 1),
		"version 4": func(shape *Shape) {
			withInSyncSets(5, 1)(shape)
			shape.Version = version.Fourth
		},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, adjust, func(s scene) {
				s.Sleep(3 * time.Second)
				s.visit(us).gets(causal, "SET k v", "OK")
				s.expect(s.counter(us, changesOfSet) == 0, "a set was begun")
			})
		})
	}
}

func TestSeedsWithInSyncSets(t *testing.T) {
	t.Parallel()
	seeds := uint64(8)
	if testing.Short() {
		seeds = 1
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			expectPass(t, Run(seed, Options{InSyncSets: true, Moves: seed%4 == 3}))
		})
	}
}
