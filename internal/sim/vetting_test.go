package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/agreed"
	"github.com/quayside/tidemark/internal/known"
	"github.com/quayside/tidemark/internal/node"
	"github.com/quayside/tidemark/internal/regional"
	"github.com/quayside/tidemark/internal/sim/world"
)

// agreedIs reports whether the agreed state meets a condition at every machine of us.
func (s scene) agreedIs(condition func(*agreed.Machine) bool) bool {
	return all(s.in(us), func(machine *world.Machine) (holds bool) {
		machine.Visit(func(n *node.Node) { holds = condition(n.Replica(0).Agreed()) })
		return holds
	})
}

func hasN(m *regional.Machine) bool { return m.Record([]byte("n")).Cell("").Live() }

// UNKNOWN tells the client to read the key, and to write it with no id if its write is not there.
// The strong log knows that ap is back, but the write that is repeated is still behind a backlog.
func TestARepeatIsNotToldToReadTheKeyWhileItsWriteIsOnItsWayBack(t *testing.T) {
	t.Parallel()
	for name, anotherIsBack := range map[string]bool{"it is the only one": false, "an earlier one is back": true} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, func(shape *Shape) {
				fullSize(shape)
				shape.Limits.ChunkBytes = 200
			}, func(s scene) {
				count := "1"
				heal := s.loseWithAP(true, func() {
					if anotherIsBack {
						s.visit(ap).gets(strong, "ONCE earlier INCR n", "1")
						count = "2"
					}
					s.fillShard(ap, 0, "a", 1500)
					s.visit(ap).gets(strong, "ONCE id INCR n", count)
				})
				heal()
				s.atOnceWhen("ap is back", func() bool {
					return s.agreedIs(func(m *agreed.Machine) bool { return !m.AwaitsVetting(ap) }) && s.leaderIs(us, 0, hasN) == anotherIsBack
				})
				shopper, refusals := s.visit(us), 0
				for ; refusals < 1000 && shopper.ask(strong, "ONCE id INCR n") == "NOQUORUM"; refusals++ {
					s.Sleep(50 * time.Millisecond)
				}
				s.visit(eu).gets(strong, "GET n", count)
				s.expect(refusals > 0, "the repeat did not come before its write")
				shopper.gets(strong, "ONCE id INCR n", "UNKNOWN")
				s.settlesOn("GET n", count)
			})
		})
	}
}

// The lost SET is stamped an hour ahead. Every frame carries its sender's clock, so a write that follows the vetting is stamped above it.
func TestALaterWriteEndsAContestOverAValueFromAFastClock(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"it was only cut off", "it reboots"} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, fullSize, func(s scene) {
				heal := s.loseWithAP(true, func() {
					cutOff := func(m *world.Machine) bool { return s.Network.IsCut(s.in(ap)[0], m) }
					mend := s.runAhead(slices.DeleteFunc(slices.Clone(s.Machines), cutOff)...)
					s.Sleep(5 * time.Second)
					s.visit(ap).gets(strong, "ONCE a SET k first", "OK")
					s.visit(ap).gets(causal, "SET unsent kept", "OK")
					mend()
				})
				s.visit(us).gets(strong, "ONCE a SET k first", "OK")
				s.expect(s.positions(ap)[ap].Closed.Sub(s.positions(us)[us].Closed) > time.Hour/2, "ap's clocks are not ahead of us's")
				waysBack[name](s, heal)
				s.awaitContest()
				s.visit(us).gets(strong, "SET k later", "OK")
				s.awaitHealthy("stuck: a node does not become ready")
				s.settlesOn("GET k", "later")
				s.settlesOn("GET unsent", "kept")
			})
		})
	}
}

// As above, but the later write comes while ap is away, and has no id. The log has not heard ap's clock, so its stamp is the lower.
func TestALostWriteFromAFastClockUndoesNoLaterStrongWrite(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"SET k first", "DEL k"} {
		t.Run(lost, func(t *testing.T) {
			stageWith(t, 1, fullSize, func(s scene) {
				heal := s.loseWithAP(true, func() {
					cutOff := func(m *world.Machine) bool { return s.Network.IsCut(s.in(ap)[0], m) }
					mend := s.runAhead(slices.DeleteFunc(slices.Clone(s.Machines), cutOff)...)
					s.Sleep(5 * time.Second)
					s.visit(ap).gets(strong, "SET k old", "OK")
					s.visit(ap).gets(strong, lost, "OK", "1")
					s.visit(ap).gets(causal, "SET unsent kept", "OK")
					mend()
				})
				s.visit(us).gets(strong, "SET k later", "OK")
				s.expect(s.positions(ap)[ap].Closed.Sub(s.positions(us)[us].Closed) > time.Hour/2, "ap's clocks are not ahead of us's")
				waysBack["it reboots"](s, heal)
				s.Sleep(15 * time.Second)
				s.visit(us).gets(strong, "GET k", "later")
				s.visit(us).gets(strong, "SET k last", "OK")
				s.awaitHealthy("stuck: a node does not become ready")
				s.settlesOn("GET k", "last")
				s.settlesOn("GET unsent", "kept")
			})
		})
	}
}

// The clocks are right. The later write could not remove a field that the log had lost.
func TestALostWriteThatReturnsChangesNoLaterStrongWrite(t *testing.T) {
	known.Bug(t, "L34", `GET k gave "WRONGTYPE"`)
	stageWith(t, 1, fullSize, func(s scene) {
		heal := s.loseWithAP(true, func() { s.visit(ap).gets(strong, "HSET k f first", "1") })
		s.visit(us).gets(strong, "SET k later", "OK")
		heal()
		s.Sleep(15 * time.Second)
		s.visit(us).gets(strong, "GET k", "later")
	})
}

// The weaker write carries the lost increment, and really is the later one.
func TestALaterWeakerWriteOverALostOneIsNotContested(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		heal := s.loseWithAP(true, func() { s.visit(ap).gets(strong, "INCR n", "1") })
		s.visit(us).gets(strong, "SET n 5", "OK")
		s.Sleep(time.Second)
		s.visit(ap).gets(causal, "SET n 7", "OK")
		heal()
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("GET n", "7")
	})
}

// The vetting reads only what is left of ap's stream. The lost write had reached eu, so ap has trimmed it, and us can get it only from a table.
func TestARepeatDoesNotOvertakeAWriteThatAStruckRegionHasTrimmed(t *testing.T) {
	t.Parallel()
	for name, euLosesIt := range map[string]bool{"eu keeps it": false, "only ap keeps it": true} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, func(shape *Shape) {
				fullSize(shape)
				shape.Limits.BacklogBytes, shape.Limits.ChunkBytes = 2000, 200
			}, func(s scene) {
				s.Sleep(4 * time.Second)
				_, _, inUS := s.cast(us)
				_, _, inEU := s.cast(eu)
				pair := []*world.Machine{inUS, inEU}
				heal := s.isolate(slices.Concat(s.in(ap), pair)...)
				s.Sleep(3 * time.Second)
				disks, older := backUp(pair), backUp(s.in(eu))
				s.visit(ap).gets(strong, "ONCE id INCR n", "1")
				s.fillShard(ap, 0, "a", 1500)
				for _, machine := range pair {
					machine.ReplaceDisk(disks(machine))
				}
				s.in(ap)[0].Kill() // so that the strong log has no majority, and with the restart no leader to pass the entry on
				restart(s.in(ap)[1:]...)
				heal()
				heal = s.isolate(s.in(us)...)
				lacked := s.positions(us)[ap].Closed
				hasTrimmed := func(m *regional.Machine) bool {
					after, _, _ := m.Retained(ap)
					return after > lacked && hasN(m)
				}
				s.atOnceWhen("both have trimmed it", func() bool { return s.leaderIs(ap, 0, hasTrimmed) && s.leaderIs(eu, 0, hasTrimmed) })
				s.awaitDurable(s.in(ap)[1:]...)
				s.cutPower(s.in(ap)...)
				s.Sleep(7 * time.Second)
				for _, machine := range pair {
					machine.Start()
				}
				heal()
				for _, machine := range s.in(ap) {
					s.strikePoweredOff(machine)
				}
				s.atOnceWhen("eu has given its account", func() bool {
					return s.agreedIs(func(m *agreed.Machine) bool { return m.Secondhand(ap)[eu].Given })
				})
				s.expect(!s.leaderIs(us, 0, hasN), "us has the write already, and nothing could overtake it")
				if euLosesIt {
					s.restartOn(eu, older)
					s.Sleep(7 * time.Second)
					for _, machine := range s.in(ap) {
						s.strikePoweredOff(machine)
					}
				}
				s.repeatThroughRecovery("n", func() {
					s.switchOnLater(s.in(ap)...)
					s.repeatThroughRecovery("n", func() {})
				})
				s.expect(s.counter(us, "table copies") > 0, "us has copied no table")
			})
		})
	}
}

// Only one shard has a contested write, but the emptying would take the other's writes too.
func TestAContestedRegionTakesNoWeakerWriteInAnyShard(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) {
		fullSize(shape)
		shape.Shards = 2
	}, func(s scene) {
		hold := s.keyIn(0, "hold")
		s.visit(us).gets(strong, "SET "+hold+" bob", "OK")
		heal := s.loseWithAP(true, func() {
			s.visit(ap).gets(strong, "DEL "+hold, "1")
			s.visit(ap).gets(strong, "ONCE a SET "+hold+" alice NX", "OK")
		})
		s.visit(us).gets(strong, "ONCE a SET "+hold+" alice NX", "nil")
		heal()
		s.awaitContest()
		everyWriteGets := func(want string) {
			for _, machine := range s.in(ap) {
				for shard := range 2 {
					s.visitAt(machine).gets(causal, "SET "+s.keyIn(shard, "k")+" v", want)
					s.visitAt(machine).gets(eventual, "SET "+s.keyIn(shard, "k")+" v", want)
				}
			}
		}
		for _, pause := range []time.Duration{200 * time.Millisecond, 3 * time.Second, 20 * time.Second} {
			s.Sleep(pause)
			everyWriteGets("NOQUORUM")
		}
		s.visit(ap).gets(causal, "GET "+hold, "alice")
		s.visit(us).gets(causal, "SET "+s.keyIn(1, "other")+" v", "OK")
		s.visit(us).gets(strong, "SET "+hold+" bob", "OK")
		s.awaitHealthy("stuck: a node does not become ready")
		everyWriteGets("OK")
		// A node that restarts hears how often the contest was announced, and must not take that for news.
		restart(s.in(ap)[0])
		s.Sleep(2 * time.Second)
		everyWriteGets("OK")
	})
}

// The write was made before anyone could know of the contest, on another key. ap still has it, but nothing ends a contest over an increment.
func TestAContestedRegionBringsBackItsWeakerWrites(t *testing.T) {
	known.Bug(t, "L18x", `GET unsent still gives "nil"`)
	stageWith(t, 1, fullSize, func(s scene) {
		heal := s.loseWithAP(true, func() {
			s.visit(ap).gets(strong, "ONCE id INCR n", "1")
			s.visit(ap).gets(causal, "SET unsent kept", "OK")
		})
		s.visit(us).gets(strong, "ONCE id INCR n", "1")
		heal()
		s.Sleep(10 * time.Second)
		s.settlesOn("GET unsent", "kept")
		s.settlesOn("GET n", "1")
	})
}

// ap is contested when the strong log loses a write with eu, and eu is struck. Then both await their vetting.
func TestTwoRegionsThatAwaitTheirVettingBringBackNoWriteTwice(t *testing.T) {
	t.Parallel()
	for name, restored := range map[string]bool{"eu's write is lost too": true, "eu has lost nothing": false} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, fullSize, func(s scene) {
				heal := s.loseWithAP(true, func() { s.visit(ap).gets(strong, "ONCE id INCR n", "1") })
				s.visit(us).gets(strong, "ONCE id INCR n", "1")
				heal()
				s.awaitContest()
				heal = s.loseWith(eu, restored, func() { s.visit(eu).gets(strong, "ONCE id INCR m", "1") })
				s.expect(s.agreedIs(func(m *agreed.Machine) bool { return m.AwaitsVetting(eu) && m.AwaitsVetting(ap) }), "one of them is not written off")
				s.visit(us).gets(strong, "ONCE id INCR m", "1", "NOQUORUM")
				s.neverShows(func() {
					heal()
					s.Sleep(15 * time.Second)
					s.restartOn(ap, emptyDisks)
					if s.Sleep(15 * time.Second); restored {
						s.restartOn(eu, emptyDisks)
					}
				}, map[string]string{"GET n": "2", "GET m": "2"})
				s.visit(us).gets(strong, "ONCE id INCR m", "1")
				s.settlesOn("GET n", "1")
				s.settlesOn("GET m", "1")
			})
		})
	}
}

// eu has ap's lost write, and is struck before it has passed that on to us. Its own vetting will not look at it.
func TestARepeatDoesNotOvertakeAContestedRegionsWriteThatAStruckOneHolds(t *testing.T) {
	t.Parallel()
	for name, backlogBytes := range map[string]int{"ap still has it in its stream": node.DefaultLimits().BacklogBytes, "ap has trimmed it": 2000} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, func(shape *Shape) {
				fullSize(shape)
				shape.Limits.BacklogBytes, shape.Limits.ChunkBytes = backlogBytes, 50
			}, func(s scene) {
				s.Sleep(4 * time.Second)
				_, _, inUS := s.cast(us)
				_, _, inEU := s.cast(eu)
				pair := []*world.Machine{inUS, inEU}
				heal := s.isolate(slices.Concat(s.in(ap), pair)...)
				s.Sleep(3 * time.Second)
				disks := backUp(pair)
				s.fillShard(ap, 0, "a", 400)
				s.visit(ap).gets(strong, "ONCE id INCR n", "1")
				s.fillShard(ap, 0, "b", 100)
				s.visit(ap).gets(strong, "ONCE id INCR unsent", "1")
				for _, machine := range pair {
					machine.ReplaceDisk(disks(machine))
				}
				s.in(ap)[0].Kill() // so that the strong log has no majority, and with the restart no leader to pass the entry on
				restart(s.in(ap)[1:]...)
				heal()
				heal = s.isolate(s.in(us)...)
				s.atOnceWhen("eu has the write", func() bool { return s.leaderIs(eu, 0, hasN) })
				s.Sleep(6 * time.Second)
				healAP := s.isolate(s.in(ap)...)
				s.Sleep(7 * time.Second)
				for _, machine := range pair {
					machine.Start()
				}
				for _, machine := range s.in(ap) {
					s.strike(machine)
				}
				s.Sleep(7 * time.Second)
				heal()
				s.atOnceWhen("ap is written off", func() bool { return s.agreedIs(func(m *agreed.Machine) bool { return m.AwaitsVetting(ap) }) })
				healEU := s.isolate(s.in(eu)...)
				s.expect(!s.leaderIs(us, 0, hasN), "us has the write already, and nothing could overtake it")
				_, _, rebooted := s.cast(us)
				s.cutPower(rebooted)
				s.switchOnLater(rebooted, s.in(ap)[0])
				healAP()
				s.Sleep(7 * time.Second)
				for _, machine := range s.in(eu) {
					s.strike(machine)
				}
				s.awaitContest()
				s.Sleep(10 * time.Second)
				s.visit(us).gets(strong, "ONCE id INCR n", "NOQUORUM")
				healEU()
				s.Sleep(30 * time.Second)
				s.repeatThroughRecovery("n", func() {
					s.restartOn(ap, emptyDisks)
					s.Sleep(30 * time.Second) // its copy comes in very small pages
				})
			})
		})
	}
}
