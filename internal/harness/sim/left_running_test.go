package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/status"
)

// In these scripts an operator goes on without machines that are only cut off, which no command can tell from dead.

// Two of the shard's machines lose their uplink but not each other. No disk is lost, and no process stops.
func TestAPairThatWasStruckWhileCutOffLosesNoWrite(t *testing.T) {
	stageWith(t, 3, quickToDrop(5, 1), func(s scene) {
		s.Sleep(4 * time.Second)
		roster := s.roster(0, us)
		stayer, pair := roster[0], roster[1:]
		heal := s.isolate(pair...)
		s.Sleep(6 * time.Second) // dead_after passes
		s.strike(pair[0])
		s.strike(pair[1])
		s.Sleep(6 * time.Second)
		// The pair could be taking writes, for all that the rest can tell.
		s.visitAt(stayer).gets(causal, "SET here refused", "NOQUORUM")
		s.expectStatus(us, "asks whether they are powered off", func(r status.Replica) bool { return r.Regional.MayBeRunning })
		shopper := s.visitAt(pair[0])
		answer := shopper.ask(causal, "SET there acknowledged")
		heal()
		s.awaitHealthy("stuck: a node does not become ready")
		if answer == "OK" {
			shopper.handTo(us).gets(causal, "GET there", "acknowledged")
			s.settlesOn("GET there", "acknowledged")
		}
	})
}

// The voter that was left out has stayed up, so it vouches alone. The write's second copy is on a sound disk throughout.
func TestAVoterThatWasStruckWhileCutOffLosesNoWrite(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		emptied, leftOut, keeper := s.cast(us)
		keeper.Kill()
		s.Sleep(20 * time.Second)
		healLeftOut := s.isolate(leftOut)
		keeper.Start()
		s.Sleep(3 * time.Second)
		s.strike(leftOut)
		s.Sleep(3 * time.Second)
		healRegion, shopper := s.isolate(s.in(us)...), s.visitAt(keeper)
		shopper.gets(causal, "SET k acknowledged", "OK")

		keeper.Kill()
		emptied.ReplaceDisk(world.EmptyImage())
		emptied.Start()
		healLeftOut()
		s.Sleep(5 * time.Second)
		keeper.Start()
		healRegion()
		s.awaitHealthy("stuck: a node does not become ready")
		shopper.handTo(us).gets(causal, "GET k", "acknowledged")
		s.settlesOn("GET k", "acknowledged")
	})
}

// The same with no cut between regions, so the write has reached the other two long before.
func TestAVoterThatWasStruckWhileCutOffForksNoStream(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		emptied, leftOut, keeper := s.cast(us)
		keeper.Kill()
		s.Sleep(20 * time.Second)
		healLeftOut := s.isolate(leftOut)
		keeper.Start()
		s.Sleep(3 * time.Second)
		s.strike(leftOut)
		s.Sleep(3 * time.Second)
		shopper := s.visitAt(keeper)
		shopper.gets(causal, "SET k acknowledged", "OK")
		s.Sleep(3 * time.Second)
		shopper.handTo(eu).gets(causal, "GET k", "acknowledged")

		keeper.Kill()
		emptied.ReplaceDisk(world.EmptyImage())
		emptied.Start()
		healLeftOut()
		s.Sleep(5 * time.Second)
		second := s.visitAt(emptied)
		answer := second.ask(causal, "SET later acknowledged")
		shopper.machine = emptied
		shopper.gets(causal, "GET k", "acknowledged", "NOQUORUM")
		keeper.Start()
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("GET k", "acknowledged")
		if answer == "OK" {
			s.settlesOn("GET later", "acknowledged")
		}
	})
}

// The word is given for us alone, to end the wait of its own logs. The strong log takes it too, and so loses a write
// that three sound machines in ap still hold. The wrong answer is given in eu, about which nobody said anything false.
func TestAFalseWordForOneRegionSellsNothingTwiceInAnother(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		s.visit(us).gets(strong, "SET hold free", "OK")
		s.Sleep(time.Second)
		snapshots := backUp(s.in(us))
		healEU := s.isolate(s.in(eu)...)
		s.Sleep(3 * time.Second)
		s.visit(ap).gets(strong, "SET hold alice IFEQ free", "OK")
		healAP := s.isolate(s.in(ap)...)
		s.restartOn(us, snapshots)
		healEU()
		s.Sleep(3 * time.Second)
		for _, machine := range s.in(us) {
			machine.TrustDiskInRegion()
		}
		s.Sleep(3 * time.Second)
		s.visit(eu).gets(strong, "SET hold bob IFEQ free", "nil", "NOQUORUM")
		healAP()
	})
}

// In a cut nothing could tell the voter that it was left out, so it takes the word that it is not running.
func TestInACutOnlyAVoterThatIsPoweredOffIsLeftOut(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		stayer, leftOut, third := s.cast(us)
		heal := s.isolate(s.in(us)...)
		third.Kill()
		s.Sleep(20 * time.Second)
		leftOut.Crash()
		third.Start()
		s.Sleep(time.Second)
		s.strike(leftOut)
		s.trust(us)
		s.visitAt(stayer).gets(causal, "SET k refused", "NOQUORUM")
		s.expectStatus(us, "asks for that word", func(r status.Replica) bool { return r.Regional.MayBeRunning && !r.Regional.Trustable })
		s.strikePoweredOff(leftOut)
		s.Sleep(2 * time.Second)
		s.visitAt(stayer).gets(causal, "SET k acknowledged", "OK")
		leftOut.Start()
		heal()
		s.settlesOn("GET k", "acknowledged")
	})
}

// The group goes on without a voter that is cut off, with no operator. That voter then meets a snapshot of
// the other which agrees with its own log, and has every reason but the register to think that it has missed nothing.
func TestAVoterThatWasLeftOutLearnsOfItFromTheStrongLog(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		restored, leftOut, keeper := s.cast(us)
		keeper.Kill()
		s.Sleep(20 * time.Second)
		snapshot := restored.Backup()
		healLeftOut := s.isolate(leftOut)
		keeper.Start()
		s.Sleep(3 * time.Second)
		healRegion, shopper := s.isolate(s.in(us)...), s.visitAt(keeper)
		shopper.gets(causal, "SET k acknowledged", "OK")

		keeper.Kill()
		restored.ReplaceDisk(snapshot)
		restored.Start()
		healLeftOut()
		healRegion()
		s.Sleep(5 * time.Second)
		shopper.machine = leftOut
		shopper.gets(causal, "GET k", "acknowledged", "NOQUORUM")
		keeper.Start()
		s.settlesOn("GET k", "acknowledged")
	})
}

// The operator's word is false, and the pair stops of its own accord.
func TestAPairThatIsCastAwayStops(t *testing.T) {
	stageWith(t, 2, quickToDrop(5, 1), func(s scene) {
		s.Sleep(4 * time.Second)
		roster := s.roster(0, us)
		stayer, pair := roster[0], roster[1:]
		heal := s.isolate(pair...)
		s.Sleep(6 * time.Second)
		s.strikePoweredOff(pair[0])
		s.strikePoweredOff(pair[1])
		s.Sleep(6 * time.Second)
		s.visitAt(stayer).gets(causal, "SET here acknowledged", "OK")
		s.visitAt(pair[0]).gets(causal, "SET there refused", "NOQUORUM")
		heal()
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("GET here", "acknowledged")
	})
}

// The voter has the entry that begins to fill the vacant slot, and is cut off before the one that ends the change. The leader's
// log shows three voters and no vacancy, while the voter's says that it is still in every quorum.
func TestAVoterThatWasLeftOutAsTheSlotWasFilledLearnsOfIt(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		emptied, leftOut, keeper := s.cast(us)
		keeper.Kill()
		s.Sleep(20 * time.Second)
		s.Network.LinkLag = func(from, to *world.Machine) time.Duration {
			if from == emptied && to == leftOut {
				return 20 * time.Millisecond
			}
			return 0
		}
		term := func() (term uint64) {
			keeper.Visit(func(n *node.Node) { term = n.Replica(0).Logs()[0].Term() })
			return term
		}
		keeper.Start()
		for end := s.Now() + 5*time.Second; term() == 0 && s.Now() < end; {
			s.Sleep(time.Millisecond)
		}
		healLeftOut := s.isolate(leftOut)
		s.Network.LinkLag = nil
		s.Sleep(3 * time.Second)
		healRegion, shopper := s.isolate(s.in(us)...), s.visitAt(keeper)
		shopper.gets(causal, "SET k acknowledged", "OK")

		keeper.Kill()
		emptied.ReplaceDisk(world.EmptyImage())
		emptied.Start()
		healLeftOut()
		healRegion()
		s.Sleep(5 * time.Second)
		shopper.machine = leftOut
		shopper.gets(causal, "GET k", "acknowledged", "NOQUORUM")
		keeper.Start()
		s.settlesOn("GET k", "acknowledged")
	})
}

// One of a pair promises a recovery that gives it no vote, since it is leaving, and so never gets the entry. Its log
// then seconds the other's. No disk is lost, no machine reboots, and no operator says anything.
func TestALeaverThatOnlyPromisedSecondsNoVacancy(t *testing.T) {
	stageWith(t, 3, func(shape *Shape) { fullSize(shape); withASpare(shape) }, func(s scene) {
		s.Sleep(4 * time.Second)
		roster := s.roster(0, us)
		leftOut, leaver, vacated := roster[0], roster[1], roster[2]
		newcomer := slices.DeleteFunc(s.in(us), func(m *world.Machine) bool { return slices.Contains(roster, m) })[0]
		vacated.Kill()
		s.Sleep(20 * time.Second)
		s.drain(leaver)
		s.Sleep(400 * time.Millisecond)
		leftOut.Kill()
		vacated.Start()
		s.awaitCount(us, "foundings", s.counter(us, "foundings"))
		heal := s.isolate(s.in(us)...)
		s.servesSoon(newcomer, "SET k old")
		shopper := s.visitAt(newcomer)
		shopper.gets(causal, "SET k acknowledged", "OK")

		newcomer.Kill()
		vacated.Kill()
		leftOut.Start()
		s.Sleep(4 * time.Second)
		shopper.machine = leftOut
		shopper.gets(causal, "GET k", "acknowledged", "NOQUORUM")
		newcomer.Start()
		vacated.Start()
		heal()
		s.settlesOn("GET k", "acknowledged")
	})
}

// Beside a vacant slot, the leaver's vote is on its way to the newcomer. One of the two is cut off with a log that says that it
// is in every quorum, and the group goes on with the other. No disk is lost, no machine reboots, and no operator says anything.
func TestAVoterThatIsLeftOutAsItsPairChangesLearnsOfIt(t *testing.T) {
	t.Parallel()
	for name, leavesOutLeaver := range map[string]bool{"the leaver": true, "the newcomer": false} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, func(shape *Shape) { fullSize(shape); withASpare(shape) }, func(s scene) {
				s.Sleep(4 * time.Second)
				roster := s.roster(0, us)
				stayer, leaver, vacated := roster[0], roster[1], roster[2]
				newcomer := slices.DeleteFunc(s.in(us), func(m *world.Machine) bool { return slices.Contains(roster, m) })[0]
				vacated.Kill()
				s.Sleep(20 * time.Second)
				s.drain(leaver)
				s.Sleep(400 * time.Millisecond)
				healRegion := s.isolate(s.in(us)...)
				s.Network.LinkLag = func(from, to *world.Machine) time.Duration {
					if from == stayer && to == leaver {
						return 20 * time.Millisecond
					}
					return 0
				}
				term := func() (term uint64) {
					newcomer.Visit(func(n *node.Node) { term = n.Replica(0).Logs()[0].Term() })
					return term
				}
				for end := s.Now() + 3*time.Second; term() == 0 && s.Now() < end; {
					s.Sleep(time.Millisecond)
				}
				heal, second := s.isolate(leaver), newcomer
				s.Network.LinkLag = nil
				if !leavesOutLeaver {
					s.Sleep(200 * time.Millisecond)
					stayer.Kill()
					heal()
					heal, second = s.isolate(newcomer), leaver
					stayer.Start()
				}
				s.Sleep(3 * time.Second)
				shopper := s.visitAt(stayer)
				answer := shopper.ask(causal, "SET k acknowledged")

				stayer.Kill()
				second.Kill()
				vacated.Start()
				heal()
				healRegion()
				s.Sleep(5 * time.Second)
				if shopper.machine = vacated; answer == "OK" {
					shopper.gets(causal, "GET k", "acknowledged", "NOQUORUM")
				}
				stayer.Start()
				second.Start()
				if answer == "OK" {
					s.settlesOn("GET k", "acknowledged")
				}
			})
		})
	}
}

// goesOnAlone reports whether a voucher takes a write with only a newcomer beside it. It should
// wait, and the scripts that ask go on to show what could be lost if it did not.
func (s scene) goesOnAlone(voucher *world.Machine) bool {
	return s.Until(8*time.Second, func() bool { return s.visitAt(voucher).ask(causal, "SET k old") == "OK" })
}

// The voucher moves the shard to a newcomer by itself, unknown to the other two. The word that it is off says nothing of that newcomer.
func TestAVoucherThatIsPoweredOffMayHaveMovedItsGroup(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) { fullSize(shape); shape.NodesPerRegion = 5 }, func(s scene) {
		s.Sleep(4 * time.Second)
		roster := s.roster(0, us)
		voucher, leftOut, leaver := roster[0], roster[1], roster[2]
		bystander := s.in(us)[4]
		leaver.Kill()
		s.Sleep(20 * time.Second)
		heal := s.isolate(leftOut, leaver, bystander)
		s.drain(leaver)
		s.expect(!s.Map.Holds(bystander.ID, 0), "%v is the newcomer", bystander)
		if !s.goesOnAlone(voucher) {
			heal()
			leaver.Start()
			s.awaitMove()
			return
		}
		shopper := s.visitAt(voucher)
		shopper.gets(causal, "SET k acknowledged", "OK")
		shopper.handTo(eu).gets(causal, "GET k", "acknowledged")

		voucher.Crash()
		leaver.Start()
		s.Sleep(2 * time.Second)
		s.strikePoweredOff(voucher)
		s.Sleep(2 * time.Second)
		shopper.machine = leftOut
		shopper.gets(causal, "GET k", "acknowledged", "NOQUORUM")
		voucher.Start()
		heal()
		s.settlesOn("GET k", "acknowledged")
	})
}

// The struck machine closed the region's time an hour ahead, and no machine that is left has heard of that. So
// its copy seems to cover the tokens of all the writes that follow.
func TestAStruckMachineThatStillRunsAnswersNoLaterToken(t *testing.T) {
	t.Parallel()
	alone := func(s scene, struck *world.Machine) func() { return s.isolate(struck) }
	withCompany := func(s scene, struck *world.Machine) func() { return s.isolate(struck, s.in(ap)[0]) }
	mute := func(s scene, struck *world.Machine) func() {
		return s.Network.Cut([]*world.Machine{struck}, s.except([]*world.Machine{struck}))
	}
	t.Run("once it is cast away", func(t *testing.T) { stageStruckAndRunning(t, 5*time.Second, alone) })
	t.Run("in the first seconds", func(t *testing.T) { stageStruckAndRunning(t, time.Second, alone) })
	t.Run("with company", func(t *testing.T) { stageStruckAndRunning(t, 5*time.Second, withCompany) })
	t.Run("with company, in the first seconds", func(t *testing.T) { stageStruckAndRunning(t, time.Second, withCompany) })
	t.Run("while it hears all and none hears it", func(t *testing.T) { stageStruckAndRunning(t, time.Second, mute) })
	t.Run("as it wakes from a pause", stageStruckAndPaused)
}

// A process that wakes has heard everyone a moment ago, as far as it knows. Its readers run before
// its core does, and its sockets hold heartbeats from before the strike.
func stageStruckAndPaused(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		emptied, struck, keeper := s.cast(us)
		s.visitAt(struck).gets(causal, "SET k old", "OK")
		s.Sleep(time.Second)
		healRegion := s.isolate(s.in(us)...)
		keeper.Kill()
		mend := s.runAhead(struck, emptied)
		s.visitAt(struck).gets(causal, "SET other ahead", "OK")
		s.Sleep(time.Second)
		const pause = 30 * time.Second
		struck.Pause(pause)
		wakesAt := s.Now() + pause
		s.Sleep(100 * time.Millisecond)
		emptied.ReplaceDisk(world.EmptyImage())
		mend()
		s.Sleep(time.Second)
		healRegion()
		emptied.Start()
		keeper.Start()
		s.Sleep(2 * time.Second)
		s.strike(struck)

		shopper := s.visitAt(keeper)
		s.expect(s.Until(15*time.Second, func() bool { return shopper.ask(causal, "SET k new") == "OK" }), "the strike takes over 15 s")
		s.Sleep(wakesAt - s.Now() - 100*time.Millisecond)
		shopper.machine = struck
		shopper.gets(causal, "GET k", "new", "NOQUORUM", "BEHIND")
		s.settlesOn("GET k", "new")
	})
}

// The strong log's clock stands in for the other members, so one that is left alone goes on answering what it can.
func TestAMemberThatIsLeftAloneStillAnswersTokens(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		survivor, second, third := s.cast(us)
		shopper := s.visitAt(survivor)
		shopper.gets(causal, "SET k v", "OK")
		s.Sleep(time.Second)
		second.Crash()
		third.Crash()
		for range 40 {
			s.Sleep(500 * time.Millisecond)
			shopper.gets(causal, "GET k", "v")
		}
		second.Start()
		third.Start()
	})
}

func stageStruckAndRunning(t *testing.T, afterStrike time.Duration, cutOff func(s scene, struck *world.Machine) (heal func())) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		struck, emptied, keeper := s.cast(us)
		s.visitAt(struck).gets(causal, "SET k old", "OK")
		s.Sleep(time.Second)
		healRegion := s.isolate(s.in(us)...)
		keeper.Kill()
		mend := s.runAhead(struck, emptied)
		s.visitAt(struck).gets(causal, "SET other ahead", "OK")
		heal := cutOff(s, struck)
		emptied.ReplaceDisk(world.EmptyImage())
		mend()
		s.Sleep(time.Second)
		healRegion()
		emptied.Start()
		keeper.Start()
		s.Sleep(2 * time.Second)
		s.strike(struck)
		s.Sleep(afterStrike)

		shopper := s.visitAt(keeper)
		s.expect(s.Until(15*time.Second-afterStrike, func() bool { return shopper.ask(causal, "SET k new") == "OK" }), "the strike takes over 15 s")
		shopper.machine = struck
		shopper.gets(causal, "GET k", "new", "NOQUORUM", "BEHIND")
		shopper.gets(strong, "GET k", "new", "NOQUORUM", "BEHIND")
		struck.Crash()
		struck.Start()
		heal()
		s.settlesOn("GET k", "new")
	})
}

// While ap is cut off, five fast clocks take the strong log and both streams an hour ahead. Only the struck machine is left of the five.
func TestAStruckMachineThatTheStrongLogGaveUpTooAnswersNoLaterToken(t *testing.T) {
	t.Parallel()
	for name, writer := range map[string]int{"of its own region": 0, "of another region": 1} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, fullSize, func(s scene) {
				s.Sleep(4 * time.Second)
				struck, emptied, keeper := s.cast(us)
				s.visitAt(struck).gets(causal, "SET k old", "OK")
				s.Sleep(time.Second)
				healAP := s.isolate(s.in(ap)...)
				keeper.Kill()
				lost := append(s.in(eu), emptied)
				mend := s.runAhead(append(s.in(eu), emptied, struck)...)
				s.Sleep(2 * time.Second)
				s.visit(eu).gets(causal, "SET other ahead", "OK")
				s.visitAt(struck).gets(causal, "SET another ahead", "OK")
				s.visitAt(struck).gets(strong, "SET stock 1", "OK")
				s.Sleep(time.Second)
				heal := s.isolate(struck)
				for _, machine := range lost {
					machine.ReplaceDisk(world.EmptyImage())
				}
				mend()
				s.Sleep(time.Second)
				healAP()
				for _, machine := range append(lost, keeper) {
					machine.Start()
				}
				s.Sleep(2 * time.Second)
				s.strike(struck)

				shopper := s.visitAt([]*world.Machine{keeper, lost[0]}[writer])
				s.expect(s.Until(30*time.Second, func() bool { return shopper.ask(causal, "SET k new") == "OK" }), "the strike takes over 30 s")
				s.Sleep(10 * time.Second)
				shopper.machine = struck
				shopper.gets(causal, "GET k", "new", "NOQUORUM", "BEHIND")
				struck.Crash()
				struck.Start()
				heal()
				s.settlesOn("GET k", "new")
			})
		})
	}
}

// The machine wakes with a clock that has missed a minute, and its peer's next frame tells of a time that is a minute ahead of it.
// It keeps time from then on.
func TestAnEarlierSuspensionDoesNotLengthenStanding(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		emptied, struck, keeper := s.cast(us)
		s.visitAt(struck).gets(causal, "SET k old", "OK")
		s.Sleep(time.Second)
		healRegion := s.isolate(s.in(us)...)
		mend := s.runAhead(struck, emptied, keeper)
		s.visitAt(struck).gets(causal, "SET other ahead", "OK")
		_, struck, _ = s.cast(us)
		others := s.neighboursOf(struck)
		emptied, keeper = others[0], others[1]
		struck.Suspend(14 * time.Second)
		s.Sleep(15 * time.Second)
		heal := s.isolate(struck)
		emptied.ReplaceDisk(world.EmptyImage())
		keeper.ReplaceDisk(world.EmptyImage())
		mend()
		s.Sleep(time.Second)
		healRegion()
		emptied.Start()
		keeper.Start()
		s.Sleep(2 * time.Second)
		s.strike(struck)

		shopper := s.visitAt(keeper)
		s.expect(s.Until(15*time.Second, func() bool { return shopper.ask(causal, "SET k new") == "OK" }), "the strike takes over 15 s")
		shopper.machine = struck
		shopper.gets(causal, "GET k", "new", "NOQUORUM", "BEHIND")
		struck.Crash()
		struck.Start()
		heal()
		s.settlesOn("GET k", "new")
	})
}

// Two members go on behind a cut, with two of ap's machines whose clocks are fast. One is then powered off, as the operator
// truly says. It has given the other standing until a moment ago, which no participant knows.
func TestAMachineThatWasPoweredOffAMomentAgoMayHaveGivenStanding(t *testing.T) {
	stageWith(t, 2, quickToDrop(5, 1), func(s scene) {
		s.Sleep(4 * time.Second)
		roster := s.roster(0, us)
		stayer, struck, off := roster[0], roster[1], roster[2]
		s.visitAt(struck).gets(causal, "SET k old", "OK")
		s.Sleep(time.Second)
		away := append([]*world.Machine{struck, off}, s.roster(0, ap)[:1]...)
		heal := s.isolate(away...)
		struck.Mislead(time.Hour)
		off.Mislead(time.Hour)
		mend := s.runAhead(away[2:]...)
		s.visitAt(struck).gets(causal, "SET other ahead", "OK")
		s.strike(struck)
		off.Crash()
		offAt := s.Now()
		s.strikePoweredOff(off)

		shopper := s.visitAt(stayer)
		s.expect(s.Until(15*time.Second, func() bool { return shopper.ask(causal, "SET k new") == "OK" }), "the strike takes over 15 s")
		// This token's era would be refused anyway, but not every token has one.
		s.expect(s.Now()-offAt >= consensus.StandingLasts, "a write is taken while the struck machine may have standing")
		shopper.machine = struck
		shopper.gets(causal, "GET k", "new", "NOQUORUM", "BEHIND")
		mend()
		struck.Skew, off.Skew = 0, 0
		struck.Crash()
		struck.Start()
		off.Start()
		heal()
		s.settlesOn("GET k", "new")
	})
}

// The operator stops the pair's processes, and truly says that they are not running. They are started again before the cut heals.
func TestAPairThatWasStoppedAndStruckDoesNotGoOnWhenItIsStarted(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*world.Machine){"stopped": (*world.Machine).Kill, "switched off": (*world.Machine).Crash} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, quickToDrop(5, 1), func(s scene) {
				s.Sleep(4 * time.Second)
				roster := s.roster(0, us)
				stayer, pair := roster[0], roster[1:]
				s.visitAt(stayer).gets(causal, "SET k old", "OK")
				s.Sleep(time.Second)
				heal := s.isolate(slices.Concat(pair, s.roster(0, eu)[2:], s.roster(0, ap)[2:])...)
				stop(pair[0])
				stop(pair[1])
				s.Sleep(6 * time.Second)
				s.strikePoweredOff(pair[0])
				s.strikePoweredOff(pair[1])
				s.servesSoon(stayer, "SET k new")
				shopper := s.visitAt(stayer)
				shopper.gets(causal, "SET k new", "OK")
				pair[0].Start()
				pair[1].Start()
				s.Sleep(6 * time.Second)
				shopper.machine = pair[0]
				shopper.gets(causal, "GET k", "new", "NOQUORUM", "BEHIND")
				answer := s.visitAt(pair[0]).ask(causal, "SET there acknowledged")
				heal()
				s.awaitHealthy("stuck: a node does not become ready")
				if answer == "OK" {
					s.settlesOn("GET there", "acknowledged")
				}
			})
		})
	}
}

// Both words are true: the pair was switched off, and nobody restored its disks.
func TestAPairThatWasStruckDoesNotGoOnByTrust(t *testing.T) {
	stageWith(t, 2, quickToDrop(5, 1), func(s scene) {
		s.Sleep(4 * time.Second)
		roster := s.roster(0, us)
		stayer, pair := roster[0], roster[1:]
		s.visitAt(stayer).gets(causal, "SET k old", "OK")
		s.Sleep(time.Second)
		heal := s.isolate(slices.Concat(pair, s.roster(0, eu)[2:])...)
		pair[0].Crash()
		pair[1].Crash()
		s.Sleep(6 * time.Second)
		s.strikePoweredOff(pair[0])
		s.strikePoweredOff(pair[1])
		s.servesSoon(stayer, "SET k new")
		shopper := s.visitAt(stayer)
		shopper.gets(causal, "SET k new", "OK")
		pair[0].Start()
		pair[1].Start()
		s.Sleep(4 * time.Second)
		s.trust(us)
		shopper.machine = pair[0]
		shopper.gets(causal, "GET k", "new", "NOQUORUM", "BEHIND")
		heal()
	})
}

// Only the struck machine has the write, and it is back before the wait for its standing has ended.
func TestAMachineThatReturnsDuringItsStrikeLosesNothing(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		struck, emptied, laggard := s.cast(us)
		healRegion := s.isolate(s.in(us)...)
		laggard.Kill()
		s.Sleep(time.Second)
		s.visitAt(struck).gets(causal, "SET k the-only-copy", "OK")
		heal := s.isolate(struck)
		emptied.ReplaceDisk(world.EmptyImage())
		healRegion()
		emptied.Start()
		laggard.Start()
		s.Sleep(2 * time.Second)
		s.strike(struck)
		s.Sleep(2 * time.Second)
		heal()
		s.settlesOn("GET k", "the-only-copy")
	})
}

// The witness's disk has hung, so a promise by which the successor got its vote would go with its power. It gives none.
func TestATrustedWitnessWhoseDiskHadHungVouchesForNobody(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		keeper, witness, replaced := s.cast(us)
		heal := s.isolate(s.in(us)...)
		free := witness.HangDisk()
		s.visitAt(keeper).gets(causal, "SET k old", "OK")
		replaced.Kill()
		putBack := replaced.Shelve()
		replaced.Start()
		s.Sleep(10 * time.Second)
		s.visitAt(keeper).gets(causal, "SET k refused", "NOQUORUM")

		keeper.Kill()
		replaced.Kill()
		witness.CrashLosingUnsynced()
		free()
		putBack()
		replaced.Start()
		witness.Start()
		s.Sleep(time.Second)
		s.trust(us)
		keeper.Start()
		heal()
		s.settlesOn("GET k", "old")
	})
}

// One name was replaced and another struck, so no two machines were replaced at once.
func TestAStruckMachineAndAReplacedOneDoNotGoOnTogether(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		keeper, struck, replaced := s.cast(us)
		struck.Kill()
		replaced.Kill()
		putBack := replaced.Shelve()
		replaced.Start()
		s.Sleep(2 * time.Second)
		s.strike(struck)
		s.Sleep(15 * time.Second)
		s.visitAt(keeper).gets(causal, "SET k refused", "NOQUORUM")
		struck.Crash()
		s.strikePoweredOff(struck)
		s.servesSoon(keeper, "SET k old")
		shopper := s.visitAt(keeper)
		shopper.gets(causal, "SET k acknowledged", "OK")
		heal := s.isolate(s.in(us)...)
		keeper.Kill()
		replaced.Kill()
		putBack()
		replaced.Start()
		struck.Start()
		s.Sleep(4 * time.Second)
		shopper.machine = struck
		shopper.gets(causal, "GET k", "acknowledged", "NOQUORUM")
		keeper.Start()
		heal()
	})
}
