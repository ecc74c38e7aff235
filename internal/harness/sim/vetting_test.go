package sim

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// agreedIs reports whether the agreed state meets a condition at every machine of us.
func (s scene) agreedIs(condition func(*agreed.Machine) bool) bool {
	return all(s.in(us), func(machine *world.Machine) (holds bool) {
		machine.Visit(func(n *node.Node) { holds = condition(n.Replica(0).Agreed()) })
		return holds
	})
}

func hasN(m *regional.Machine) bool { return m.Record([]byte("n")).Cell("").Live() }

// The lost write is stamped an hour ahead. The later one comes while ap is away, and has no id. The log has not heard ap's clock, so its stamp is the lower.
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
					// A frame that was on its way between ap's two helpers as they restart would carry its clock to the others.
					helpers := slices.DeleteFunc(s.except(s.in(ap)), cutOff)
					s.After(time.Second, s.Network.Sever(helpers[:1], helpers[1:]))
				})
				s.visit(us).gets(strong, "SET k later", "OK")
				s.expect(s.positions(ap)[ap].Closed.Sub(s.positions(us)[us].Closed) > time.Hour/2, "ap's clocks are not ahead of us's")
				waysBack["it reboots"](s, heal)
				s.Sleep(15 * time.Second)
				s.visit(us).gets(strong, "GET k", "later")
				s.awaitHealthy("stuck: a node does not become ready")
				s.settlesOn("GET k", "later")
				s.settlesOn("GET unsent", "kept")
			})
		})
	}
}

// The clocks are right. The later write could not remove a field that the log had lost.
func TestALostWriteThatReturnsChangesNoLaterStrongWrite(t *testing.T) {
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

// Only one shard has a lost write. Every write that ap acknowledges, in either shard and at any moment of its return, comes back.
func TestARegionThatPurgesLosesNoWeakerWriteInAnyShard(t *testing.T) {
	stageWith(t, 3, func(shape *Shape) {
		fullSize(shape)
		shape.Shards = 2
	}, func(s scene) {
		counts, acknowledged, shopper := []string{s.keyIn(0, "n"), s.keyIn(1, "n")}, [2]int{}, s.visit(ap)
		count := func() {
			for shard, key := range counts {
				line, answer := fmt.Sprint("ONCE ", acknowledged[shard], " INCR ", key), ""
				s.Until(time.Minute, func() bool {
					answer = shopper.ask(causal, line)
					return answer != "NOQUORUM" && answer != "UNKNOWN" && answer != "BEHIND"
				})
				acknowledged[shard]++
				s.expect(answer == fmt.Sprint(acknowledged[shard]), "%s gave %s", line, answer)
			}
		}
		heal := s.loseWithAP(true, func() {
			s.visit(ap).gets(strong, "ONCE a INCR "+s.keyIn(0, "lost"), "1")
			count()
		})
		heal()
		for end := s.Now() + 8*time.Second; s.Now() < end; s.Sleep(10 * time.Millisecond) {
			count()
		}
		s.settlesOn("GET "+s.keyIn(0, "lost"), "nil")
		for shard, key := range counts {
			s.settlesOn("GET "+key, fmt.Sprint(acknowledged[shard]))
		}
	})
}

// The lost increment has been repeated. The weaker write is behind it in the stream.
func TestAContestedRegionBringsBackItsWeakerWrites(t *testing.T) {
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

// The strong log loses a write with ap, and then one with eu, while ap is in the middle of its purge.
func TestTwoRegionsThatAwaitTheirVettingBringBackNoWriteTwice(t *testing.T) {
	t.Parallel()
	for name, restored := range map[string]bool{"eu's write is lost too": true, "eu has lost nothing": false} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, fullSize, func(s scene) {
				heal := s.loseWithAP(true, func() {
					s.visit(ap).gets(strong, "ONCE id INCR n", "1")
					s.visit(ap).gets(causal, "SET unsent kept", "OK")
				})
				s.visit(us).gets(strong, "ONCE id INCR n", "1")
				heal()
				s.awaitPurge()
				heal = s.loseWith(eu, restored, func() { s.visit(eu).gets(strong, "ONCE id INCR m", "1") })
				s.visit(us).gets(strong, "ONCE id INCR m", "1", "NOQUORUM")
				s.neverShows(heal, map[string]string{"GET n": "2", "GET m": "2"})
				s.visit(us).gets(strong, "ONCE id INCR m", "1")
				s.settlesOn("GET n", "1")
				s.settlesOn("GET m", "1")
				s.settlesOn("GET unsent", "kept")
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
				s.atOnceWhen("ap awaits its vetting", func() bool { return s.leaderIs(ap, 0, (*regional.Machine).AwaitsVetting) })
				s.Sleep(10 * time.Second)
				s.expect(!s.leaderIs(ap, 0, hasPurged), "ap purged without eu, which holds more of its stream than us")
				s.visit(us).gets(strong, "ONCE id INCR n", "NOQUORUM")
				healEU()
				s.Sleep(30 * time.Second)
				s.repeatThroughRecovery("n", func() {
					startAll(s.in(ap))
					s.Sleep(30 * time.Second) // its copy comes in very small pages
				})
			})
		})
	}
}

// Restarts, reboots and cuts hit every step of the purge, while all three regions count.
func TestAPurgeThatIsInterruptedLosesAndRepeatsNothing(t *testing.T) {
	stageWith(t, purgeSeeds(), func(shape *Shape) {
		fullSize(shape)
		shape.Shards, shape.Limits.ChunkBytes, shape.Limits.CheckpointInterval = 2, 1<<10, 300*time.Millisecond
	}, func(s scene) {
		counts, total := []string{s.keyIn(0, "n"), s.keyIn(1, "n")}, 0
		count := func(region hlc.Region) {
			total++
			for _, key := range counts {
				line := fmt.Sprint("ONCE ", total, " INCR ", key)
				s.expect(s.Until(time.Minute, func() bool {
					_, err := strconv.Atoi(s.visit(region).ask(causal, line))
					return err == nil
				}), "%s is never answered", line)
			}
		}
		count(ap)
		heal := s.loseWithAP(true, func() {
			for shard, key := range counts {
				s.visit(ap).gets(strong, "SET "+key+" 1000", "OK")
				s.visit(ap).gets(strong, "ONCE a INCR "+s.keyIn(shard, "sold"), "1")
				s.fillShard(ap, shard, "a", 50)
			}
			count(ap)
		})
		s.visit(us).gets(strong, "ONCE a INCR "+s.keyIn(0, "sold"), "1")
		heal()
		for range 8 {
			s.Sleep(s.Between(0, 900*time.Millisecond))
			switch region := s.anyRegion(); s.Random.IntN(5) {
			case 0:
				restart(s.in(ap)...)
			case 1:
				restart(s.shuffled(s.in(region))[0])
			case 2:
				s.restartOn(region, (*world.Machine).Backup)
			case 3:
				heal = s.isolate(s.in(region)...)
				s.Sleep(s.Between(0, 2*time.Second))
				heal()
			case 4:
				count(region)
			}
		}
		s.awaitHealthy("stuck: a node does not become ready")
		for _, key := range counts {
			s.settlesOn("GET "+key, fmt.Sprint(total))
			s.visit(ap).gets(strong, "GET "+key, fmt.Sprint(total))
		}
		s.settlesOn("GET "+s.keyIn(0, "sold"), "1")
		s.settlesOn("GET "+s.keyIn(1, "sold"), "nil")
	})
}

// purgeSeeds is few, unless PURGE_SEEDS asks for more.
func purgeSeeds() uint64 {
	seeds, _ := strconv.ParseUint(os.Getenv("PURGE_SEEDS"), 10, 64)
	return max(seeds, 3)
}
