package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/status"
)

// ledByLast returns the same shard, with the leader of its two voters as the one that will be left.
func (l lonely) ledByLast() lonely {
	_, leader := l.leaders(l.last, loneShard)
	if leader == l.second {
		l.second, l.last = l.last, l.second
	}
	return l
}

func (l lonely) emptyLastDisk() {
	l.cutPower(l.last)
	l.last.ReplaceDisk(world.EmptyImage())
}

func (l lonely) restartRoster() {
	for _, machine := range l.roster(loneShard, us) {
		if !machine.Up() {
			restart(machine)
		}
	}
}

// The write was never acknowledged, so it may be lost with the one disk that has it. Nobody may have seen it by then.
func TestALoneVoterShowsNoWriteThatOnlyItsDiskHas(t *testing.T) {
	stageLonely(t, 2, sized(5, 1), func(l lonely) {
		l = l.ledByLast()
		l.kill(l.second)
		var heal func()
		l.Together(2, func(index int) {
			if index == 0 {
				l.visitAt(l.last).gets(causal, "SET "+l.key+" inherited", "UNKNOWN")
				return
			}
			l.atOnceWhen("it goes alone", func() bool { return l.last.Status().Counters["foundings by a lone voter"] > 0 })
			heal = l.isolate(l.in(us)...)
		})
		reader := l.visitAt(l.last)
		seen := reader.ask(causal, "GET "+l.key)
		l.emptyLastDisk()
		heal()
		l.restartRoster()
		if seen == "NOQUORUM" {
			seen = "paired"
		}
		l.comesToGet(func() *visitor { return reader }, "GET "+l.key, seen)
	})
}

func TestALoneVoterThatInheritsNoWriteNeedsNoOtherRegionToServe(t *testing.T) {
	stageLonely(t, 2, sized(5, 1), func(l lonely) {
		l.Sleep(time.Second)
		l.kill(l.second)
		l.atOnceWhen("it goes alone", func() bool { return l.last.Status().Counters["foundings by a lone voter"] > 0 })
		heal := l.isolate(l.in(us)...)
		l.visitAt(l.last).gets(causal, "GET "+l.key, "paired")
		heal()
	})
}

// The word is true, but these disks never had what the lone voter went on to publish.
func TestNoWordForTheOtherDisksMakesUpForALostLoneVoter(t *testing.T) {
	stageLonely(t, 2, sized(5, 1), func(l lonely) {
		l.cutPower(l.first, l.second)
		l.expect(l.Until(3*time.Second, l.isAlone), "the last machine does not go on alone")
		shopper := l.visitAt(l.last)
		shopper.gets(strong, "SET "+l.key+" alone", "OK")
		l.emptyLastDisk()
		l.restartRoster()
		l.atOnceWhen("us reconciles", func() bool { return l.leaderIs(us, loneShard, (*regional.Machine).Reconciling) })
		heal := l.isolate(l.in(us)...)
		l.trust(us)
		shopper.gets(causal, "GET "+l.key, "alone", "NOQUORUM")
		heal()
		l.comesToGet(func() *visitor { return shopper }, "GET "+l.key, "alone")
	})
}

func registerAt(machine *world.Machine) (register recovery.Register) {
	machine.Visit(func(n *node.Node) { register = n.Replica(loneShard).Agreed().Register(us) })
	return register
}

// The register then has an unclean recovery by the other two, whose entry, with its doubt, was never written.
func TestNoWordMakesUpForALostLoneVoterAfterAnUncleanRecoveryThatWasCutShort(t *testing.T) {
	stageLonely(t, 2, sized(5, 1), func(l lonely) {
		roster, witness := l.roster(loneShard, us), l.roster(loneShard, eu)[0]
		l.cutPower(l.first, l.second)
		l.expect(l.Until(3*time.Second, l.isAlone), "the last machine does not go on alone")
		shopper := l.visitAt(l.last)
		shopper.gets(strong, "SET "+l.key+" alone", "OK")
		before := registerAt(witness)
		l.emptyLastDisk()
		l.restartRoster()
		l.atOnceWhen("a generation is given out", func() bool {
			return all(roster, func(m *world.Machine) bool { return registerAt(m).Reserved > before.Reserved })
		})
		hear := l.Network.Cut(l.except(l.in(us)), l.in(us))
		l.atOnceWhen("the founding is entered", func() bool { return registerAt(witness).Latest() > before.Latest() })
		l.cutPower(roster...)
		heal := l.isolate(l.in(ap)...)
		hear()
		l.restartRoster()
		l.Sleep(5 * time.Second)
		for _, machine := range []*world.Machine{l.first, l.second} {
			machine.TrustDiskInRegion()
		}
		l.Sleep(3 * time.Second)
		shopper.gets(causal, "GET "+l.key, "alone", "NOQUORUM")
		heal()
		l.comesToGet(func() *visitor { return shopper }, "GET "+l.key, "alone")
	})
}

// The other two have proof, but of a history that the lone voter's has followed.
func TestAWordForARebootedLoneVoterLetsItsShardGoOn(t *testing.T) {
	stageLonely(t, 2, sized(5, 1), func(l lonely) {
		l.loseSecond()
		shopper := l.visitAt(l.last)
		shopper.gets(strong, "SET "+l.key+" alone", "OK")
		heal := l.isolate(l.in(us)...)
		l.cutPower(l.last)
		l.restartRoster()
		l.Sleep(5 * time.Second)
		l.trust(us)
		l.expect(!l.reports(func(g status.Group) bool { return len(g.Unrelated) > 0 }), "status asks for a disk to be emptied")
		shopper.gets(causal, "GET "+l.key, "alone")
		shopper.gets(causal, "SET "+l.key+" again", "OK")
		heal()
	})
}

// The best log that is left ends in a write that was never committed, at a time that the lone voter has since closed.
func TestADeposedVotersLastWriteForksNothingOnceTheLoneDiskIsLost(t *testing.T) {
	stageLonely(t, 2, sized(5, 1), func(l lonely) {
		l = l.ledByLast()
		l.second, l.last = l.last, l.second
		count := l.keyIn(loneShard, "count")
		heal := l.isolate(l.second)
		l.visitAt(l.second).gets(causal, "ONCE a INCRBY "+count+" 1", "UNKNOWN")
		l.expect(l.Until(3*time.Second, l.isAlone), "the last machine does not go on alone")
		shopper := l.visitAt(l.last)
		shopper.gets(strong, "INCRBY "+count+" 10", "10")
		l.emptyLastDisk()
		heal()
		l.restartRoster()
		l.comesToGet(func() *visitor { return shopper }, "GET "+count, "10")
		l.comesToGet(func() *visitor { return shopper }, "ONCE a INCRBY "+count+" 1", "11")
		l.settlesOn("GET "+count, "11")
	})
}

// Once it has a vote, nothing commits without it.
func TestAMachineThatMustCopyTheShardDoesSoBeforeItJoinsALoneVoter(t *testing.T) {
	shortLog := func(shape *Shape) {
		sized(6, 6)(shape)
		shape.Limits.LogBytes, shape.Limits.ChunkBytes = 512, 1024
		shape.Limits.CheckpointInterval = 300 * time.Millisecond
	}
	stageLonely(t, 2, shortLog, func(l lonely) {
		l.fillShard(eu, loneShard, "filler", 1500)
		l.Sleep(2 * time.Second)
		l.loseSecond()
		l.Sleep(2 * time.Second)
		l.first.Lag = 100 * time.Millisecond
		restart(l.first)
		l.Sleep(1500 * time.Millisecond)
		l.expectCheckouts()
		l.expect(l.isAlone(), "the checkouts did not come during the copy")
		l.first.Lag = 0
		l.expectWrites()
	})
}

func TestAMachineThatSharesNoOtherLogInItsRegionGoesAlone(t *testing.T) {
	stageLonely(t, 2, sized(5, 1), func(l lonely) {
		l.loseSecond()
		l.Sleep(5 * time.Second)
		shopper := l.visitAt(l.last)
		shopper.gets(strong, "SET "+l.key+" alone", "OK")
		shopper.handTo(eu).gets(causal, "GET "+l.key, "alone")
	})
}

// loseTheRegister leaves the lone voter cut off and struck, and the other regions on disks from before its unclean recovery.
func (l lonely) loseTheRegister() (heal func()) {
	older := backUp(l.except(l.in(us)))
	l.loseSecond()
	heal = l.isolate(l.last)
	l.restartOn(eu, older)
	l.restartOn(ap, older)
	restart(l.first, l.second)
	l.Sleep(8 * time.Second)
	l.strike(l.last)
	l.Sleep(20 * time.Second)
	return heal
}

func TestALoneVoterThatTheStrongLogHasForgottenIsStruckOnlyAsPoweredOff(t *testing.T) {
	stageLonely(t, 2, sized(5, 1), func(l lonely) {
		heal := l.loseTheRegister()
		l.visitAt(l.second).gets(causal, "SET "+l.key+" later", "NOQUORUM")
		l.expect(l.reports(func(g status.Group) bool { return g.MayBeRunning }), "status does not ask for the word")
		l.cutPower(l.last)
		heal()
		l.strikePoweredOff(l.last)
		l.comesToGet(func() *visitor { return l.visitAt(l.second) }, "GET "+l.key, "paired")
	})
}

func TestALoneVoterThatTheStrongLogHasForgottenIsJoinedAtTheHeal(t *testing.T) {
	stageLonely(t, 2, sized(5, 1), func(l lonely) {
		l.loseTheRegister()()
		l.comesToGet(func() *visitor { return l.visitAt(l.second) }, "GET "+l.key, "paired")
		l.expectWrites()
	})
}

// The register names the two as soon as one asks to join the lone voter. Their other shard has lost its third machine's proof too.
func TestMachinesThatRejoinALoneVoterAreNotTakenForSnapshotsByTheirOtherShards(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, sized(5, 5), func(s scene) {
		s.Sleep(4 * time.Second)
		machines := s.in(us)
		machines[2].Crash()
		s.Sleep(18 * time.Second)
		machines[3].Crash()
		s.Sleep(2400 * time.Millisecond)
		machines[4].Crash()
		machines[2].CopyLag, machines[3].CopyLag = 3*time.Second, 3*time.Second // to set a large store aside
		restart(machines[2:4]...)
		s.Sleep(2 * time.Second)
		restart(machines[4])
		s.expect(s.Until(15*time.Second, s.allHealthy), "it waits for the earlier disks of %v", s.awaitedDisks())
		s.strikeEarlierDisks(s.awaitedDisks()...)
	})
}
