package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/storage/once"
)

func TestAnIDComesBackWithItsWrite(t *testing.T) {
	t.Parallel()
	const ready = "stuck: a node does not become ready"
	// Each has us write, and then lose every disk that had those writes.
	routes := map[string]func(s scene, write func()){
		"by its own stream, taken back": func(s scene, write func()) {
			s.awaitDurable(s.in(us)...)
			backups := backUp(s.in(us))
			heal := s.isolate(s.in(ap)...) // so that eu keeps the stream
			write()
			s.Sleep(time.Second)
			s.destroy(us, backups)
			heal()
		},
		"by a copy": func(s scene, write func()) {
			write()
			s.Sleep(5 * time.Second) // for the streams to be trimmed
			s.destroy(us, emptyDisks)
		},
		"by a copy of a copy": func(s scene, write func()) {
			write()
			s.Sleep(5 * time.Second)
			s.destroy(eu, emptyDisks)
			s.awaitHealthy(ready)
			s.ForgetCopiesIn(ap)
			s.destroy(us, emptyDisks)
			s.destroy(ap, emptyDisks)
		},
		"by a relay": func(s scene, write func()) {
			heal := s.isolate(s.in(ap)...)
			write()
			s.Sleep(time.Second)
			s.cutPower(s.in(us)...)
			heal()
			s.Sleep(10 * time.Second)
			s.ForgetCopiesIn(eu)
			s.destroy(us, emptyDisks)
			s.destroy(eu, emptyDisks)
		},
	}
	for name, route := range routes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stageWith(t, 2, fullSize, func(s scene) {
				shopper, entry := s.visit(us), ""
				route(s, func() {
					shopper.gets(causal, "ONCE a INCRBY n 5", "5")
					shopper.gets(eventual, "ONCE b INCR n", "6")
					entry = shopper.ask(causal, "ONCE a XADD thread * text hello")
					shopper.gets(causal, "SET name word", "OK")
					shopper.gets(causal, "ONCE a INCR name", "ERR") // a result that changed nothing
					shopper.gets(causal, "SET name 1", "OK")
				})
				s.awaitHealthy(ready)
				shopper.gets(causal, "ONCE a INCRBY n 5", "5")
				shopper.gets(eventual, "ONCE b INCR n", "6")
				shopper.gets(causal, "ONCE a XADD thread * text hello", entry)
				shopper.gets(causal, "ONCE a INCR name", "ERR")
				s.settlesOn("GET n", "6")
				s.settlesOn("XLEN thread", "1")
				s.settlesOn("GET name", "1")
				shopper.handTo(eu).gets(causal, "ONCE a INCRBY n 5", "11") // the id still holds in one region only
			})
		})
	}
}

// repeatsNothing waits for us to have recovered its one increment of a key, and then repeats it.
// If the id did not come back with certainty, the repeat may be left in doubt. A new id must be served.
func (s scene) repeatsNothing(key string) {
	s.expect(s.Until(2*time.Minute, func() bool { return s.visit(us).ask(causal, "GET "+key) == "1" }), "the write is gone")
	shopper := s.visit(us)
	shopper.gets(causal, "ONCE a INCR "+key, "1", "UNKNOWN")
	shopper.gets(causal, "ONCE b INCR "+key, "2")
	s.settlesOn("GET "+key, "2")
}

// ap merges a table, and has the first of its rows when both other regions lose their disks.
func TestARepeatFindsAWriteThatCameInAMergeThatWasGivenUp(t *testing.T) {
	stageWith(t, 3, smallBacklog(1), func(s scene) {
		s.Sleep(4 * time.Second)
		s.fillShard(us, 0, "a", 10)
		s.fillShard(eu, 0, "b", 10)
		s.Sleep(4 * time.Second)
		healAP, key := s.isolate(s.in(ap)...), s.keyIn(0, "0")
		s.abandonAMerge(ap)                      // so that it cannot copy afresh
		s.restartOn(ap, (*world.Machine).Backup) // nor serve, and so merges into the table itself
		s.visit(us).gets(causal, "ONCE a INCR "+key, "1")
		s.fillShard(us, 0, "a", 600)
		s.Sleep(4 * time.Second)
		healAP()
		s.atOnceWhen("ap merges the row", func() bool {
			return s.leaderIs(ap, 0, func(m *regional.Machine) bool { return m.Copying() && m.Record([]byte(key)).Cell("").Live() })
		})
		s.restartOn(us, emptyDisks)
		s.restartOn(eu, emptyDisks)
		s.repeatsNothing(key)
	})
}

// ap's copy continues from a later checkpoint, so its table has a write that its streams have yet to bring. Then us is lost.
func TestAWriteThatCameOnlyInACopysRowsKeepsItsID(t *testing.T) {
	stageWith(t, 2, smallBacklog(1), func(s scene) {
		s.Sleep(4 * time.Second)
		healAP := s.isolate(s.in(ap)...)
		s.fillShard(us, 0, "a", 600)
		s.Sleep(4 * time.Second)
		healAP()
		s.atOnceWhen("ap copies", func() bool { return s.leaderIs(ap, 0, isCopying) })
		s.Sleep(300 * time.Millisecond)
		healEU, first, last := s.isolate(s.in(eu)...), s.keyIn(0, "a"), s.keyIn(0, "the-last-row")
		write := func() {
			s.visit(us).gets(causal, "ONCE id INCR "+first, "1") // whose row has been copied already
			s.visit(us).gets(causal, "ONCE id INCR "+last, "1")
		}
		write()
		leader, _, _ := s.cast(ap)
		restart(leader)
		s.atOnceWhen("ap continues", func() bool { return s.counter(ap, "table copies continued") > 0 })
		s.atOnceWhen("ap has the last row", func() bool { return s.leaderIs(ap, 0, isNotCopying) })
		s.restartOn(us, emptyDisks)
		healEU()
		s.Sleep(5 * time.Second)
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("GET "+first, "nil")
		s.settlesOn("GET "+last, "1")
		write()
		s.settlesOn("GET "+first, "1")
		s.settlesOn("GET "+last, "1")
	})
}

// orphan has us make a write that a strong read puts in the agreed state, and destroys every other copy of it.
// ap has the strong log, but its own copy of the shard is stopped.
func (s scene) orphan(write, read string) {
	s.Sleep(4 * time.Second)
	healAP, shopper := s.splitRegion(ap), s.visit(us)
	shopper.ask(causal, write)
	shopper.ask(strong, read)
	s.Sleep(4 * time.Second)
	s.restartOn(us, emptyDisks)
	s.restartOn(eu, emptyDisks)
	healAP()
}

// crowd gives a count more ids than an offer can carry, and leaves it at zero.
func (s scene) crowd(key string) {
	s.Sleep(4 * time.Second)
	s.Together(once.MostListed, func(index int) {
		s.visit(us).gets(causal, fmt.Sprint("ONCE earlier-", index, " INCRBY ", key, " 0"), "0")
	})
}

// The key is too busy for its ids to go with the offer. The id itself is gone, so every id that could be it is left in doubt: on that key, in that region, and for one window.
func TestAWriteThatSurvivesOnlyInTheAgreedStateKeepsItsID(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) {
		fullSize(shape)
		shape.Limits.OnceWindow = time.Minute // in place of 20
	}, func(s scene) {
		const ready = "stuck: a node does not become ready"
		s.crowd("n")
		s.orphan("ONCE id INCR n", "GET n")
		lostAt := s.Now()
		s.Sleep(time.Second)
		s.awaitHealthy(ready)
		s.settlesOn("GET n", "1")
		s.visit(us).gets(causal, "ONCE id INCR n", "UNKNOWN")
		s.Sleep(5 * time.Second) // for the streams to be trimmed, so that the mark must come back in a copy
		s.restartOn(us, emptyDisks)
		s.Sleep(time.Second)
		s.awaitHealthy(ready)
		s.visit(us).gets(eventual, "ONCE id INCR n", "UNKNOWN")
		s.settlesOn("GET n", "1")

		s.visit(us).gets(causal, "ONCE id INCR other", "1")
		shopper := s.visit(us) // only a token obliges a strong write to count a causal one
		shopper.gets(causal, "INCR n", "2")
		shopper.gets(strong, "ONCE new INCR n", "3")
		s.settlesOn("GET n", "3")
		s.visit(eu).gets(causal, "ONCE new INCR n", "4")
		s.Sleep(lostAt + s.Limits.OnceWindow*3/4 - s.Now()) // the 15 minutes that are promised
		s.visit(us).gets(causal, "ONCE id INCR n", "UNKNOWN")
		s.Sleep(s.Limits.OnceWindow)
		s.visit(us).gets(causal, "ONCE new INCR n", "5")
	})
}

func TestARepeatOfAWriteThatSurvivesOnlyInTheAgreedStateGetsTheFirstReply(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.orphan("ONCE id INCR n", "GET n")
		s.Sleep(time.Second)
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("GET n", "1")
		s.visit(us).gets(causal, "ONCE id INCR n", "1")
		s.visit(us).gets(causal, "ONCE new INCR n", "2")

		s.Sleep(5 * time.Second) // for the streams to be trimmed, so that the id must come back in a copy
		s.restartOn(us, emptyDisks)
		s.Sleep(time.Second)
		s.awaitHealthy("stuck: a node does not become ready")
		s.visit(us).gets(eventual, "ONCE id INCR n", "1")
		s.settlesOn("GET n", "2")
	})
}

func TestARepeatOnABusyKeyThatSurvivesOnlyInTheAgreedStateGetsTheFirstReply(t *testing.T) {
	t.Parallel()
	known.Bug(t, "L18f", `gave "UNKNOWN"`)
	stageWith(t, 1, fullSize, func(s scene) {
		s.crowd("n")
		s.orphan("ONCE id INCR n", "GET n")
		s.Sleep(time.Second)
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("GET n", "1")
		s.visit(us).gets(causal, "ONCE id INCR n", "1")
	})
}

// The repeat is sent all through the recovery, and so comes before any sweep has given the write back.
func TestARepeatDoesNotOvertakeAWriteThatSurvivesOnlyInTheAgreedState(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		level             command.Level
		write, read, want string
	}{
		"count":  {eventual, "INCR k", "GET k", "1"},
		"field":  {causal, "HINCRBY k hats 1", "HGET k hats", "1"},
		"thread": {eventual, "XADD k * text hello", "XLEN k", "1"},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, fullSize, func(s scene) {
				s.orphan("ONCE id "+test.write, test.read)
				s.Together(30, func(index int) {
					for !s.allHealthy() && s.Now() < time.Minute {
						s.visitAt(s.in(us)[index%3]).ask(test.level, "ONCE id "+test.write)
						s.Sleep(s.Between(0, 20*time.Millisecond))
					}
				})
				s.Sleep(2 * time.Second)
				s.settlesOn(test.read, test.want)
			})
		})
	}
}

// ap has a strong increment from the stream of us, and is still catching up with the strong log when both others go back to older disks.
// The write is in its table, or is hidden since the other shard has yet to get its backlog.
func TestAStrongWriteThatSurvivesOnlyInAStreamIsNotAppliedAgain(t *testing.T) {
	t.Parallel()
	for name, backlog := range map[string]int{"shown": 0, "hidden": 1000} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, func(shape *Shape) {
				fullSize(shape)
				shape.Shards, shape.Limits.LogBytes, shape.Limits.ChunkBytes = 2, 1<<10, 1<<10
			}, func(s scene) {
				key := s.keyIn(0, "n")
				s.Sleep(4 * time.Second)
				s.Together(200, func(index int) {
					s.raw(s.in(us)[0], strong, "SET", s.keyIn(0, fmt.Sprint(index)), strings.Repeat("v", 200))
				})
				s.Sleep(2 * time.Second)
				oldUS, oldEU, healAP := backUp(s.in(us)), backUp(s.in(eu)), s.isolate(s.in(ap)...)
				s.fillShard(us, 1, "a", backlog)
				var before hlc.Timestamp
				s.leaderIs(us, 0, func(m *regional.Machine) bool { before = m.LastWrite(us); return true })
				s.visit(us).gets(strong, "ONCE id INCR "+key, "1")
				for range 150 { // which leaves ap in need of a snapshot, and adds nothing to the streams
					s.visit(us).gets(strong, "SET "+key+" v NX", "nil")
				}
				s.Sleep(12 * time.Second)
				healAP()
				s.atOnceWhen("ap has the write", func() bool {
					return s.leaderIs(ap, 0, func(m *regional.Machine) bool {
						return m.LastWrite(us) > before && (backlog > 0 || m.Record([]byte(key)).Cell("").Live())
					})
				})
				s.restartOn(us, oldUS)
				s.restartOn(eu, oldEU)
				s.Together(30, func(index int) {
					for began := s.Now(); s.Now() < began+10*time.Second; s.Sleep(s.Between(0, 100*time.Millisecond)) {
						s.visitAt(s.Machines[index%len(s.Machines)]).ask(strong, "ONCE id INCR "+key)
					}
				})
				s.awaitHealthy("stuck: a node does not become ready")
				s.settlesOn("GET "+key, "1")
				s.visit(us).gets(strong, "ONCE id INCR "+s.keyIn(0, "other"), "1")
				s.visit(us).gets(strong, "INCR "+key, "2")
			})
		})
	}
}

// stageUnsentStrongOrphan has the strong log lose a write whose publication has yet to leave ap, behind a backlog. Only one machine of
// ap had the entry, so that region does not recover. The repeat is then sent to us, once then has returned.
func stageUnsentStrongOrphan(t *testing.T, then func(scene) (undo func())) {
	stageWith(t, 1, func(shape *Shape) {
		fullSize(shape)
		shape.Limits.ChunkBytes = 200
	}, func(s scene) {
		s.Sleep(4 * time.Second)
		leader, coordinator, third := s.cast(ap)
		heal := s.Network.Sever([]*world.Machine{leader, third}, s.except(s.in(ap)))
		s.Sleep(2 * time.Second)
		s.fillShard(ap, 0, "a", 1000)
		oldUS, oldEU, old := backUp(s.in(us)), backUp(s.in(eu)), coordinator.Backup()
		s.visitAt(coordinator).gets(strong, "ONCE id INCR n", "1")
		coordinator.ReplaceDisk(old)
		s.restartOn(us, oldUS)
		s.restartOn(eu, oldEU)
		coordinator.Start()
		heal()
		s.repeatThroughRecovery("n", then(s))
	})
}

func (s scene) repeatThroughRecovery(key string, undo func()) {
	s.Together(3, func(index int) {
		for began := s.Now(); s.Now() < began+10*time.Second; s.Sleep(50 * time.Millisecond) {
			s.visitAt(s.in(us)[index]).ask(strong, "ONCE id INCR "+key)
		}
	})
	undo()
	s.awaitHealthy("stuck: a node does not become ready")
	s.Sleep(10 * time.Second)
	s.visit(ap).gets(strong, "GET "+key, "1")
	s.visit(us).gets(strong, "ONCE id INCR other", "1")
}

func TestARepeatDoesNotOvertakeAStrongWriteInTheStreamOfARegionThatDidNotRecover(t *testing.T) {
	stageUnsentStrongOrphan(t, func(scene) func() { return func() {} })
}

func TestARepeatOfAStrongWriteThatSurvivesOnlyInAStreamGetsTheFirstReply(t *testing.T) {
	t.Parallel()
	known.Bug(t, "L18f", `gave "UNKNOWN"`)
	stageUnsentStrongOrphan(t, func(s scene) func() {
		return func() {
			s.awaitHealthy("stuck: a node does not become ready")
			s.Sleep(10 * time.Second)
			s.visit(us).gets(strong, "ONCE id INCR n", "1")
		}
	})
}

// The publication comes at once, but stays hidden until the other shard has its backlog.
func TestARepeatDoesNotOvertakeAStrongWriteThatIsHidden(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) {
		fullSize(shape)
		shape.Shards, shape.Limits.ChunkBytes = 2, 200
	}, func(s scene) {
		s.Sleep(4 * time.Second)
		key := s.keyIn(0, "n")
		coordinator := s.in(ap)[0]
		for _, machine := range s.in(ap) { // one that leads neither shard, so that both streams stay at home
			_, first := s.leaders(machine, 0)
			if _, second := s.leaders(machine, 1); machine != first && machine != second {
				coordinator = machine
			}
		}
		others := slices.DeleteFunc(slices.Clone(s.in(ap)), func(m *world.Machine) bool { return m == coordinator })
		heal := s.Network.Sever(others, s.except(s.in(ap)))
		s.Sleep(2 * time.Second)
		s.fillShard(ap, 1, "a", 1000)
		oldUS, oldEU, old := backUp(s.in(us)), backUp(s.in(eu)), coordinator.Backup()
		s.visitAt(coordinator).gets(strong, "ONCE id INCR "+key, "1")
		coordinator.ReplaceDisk(old)
		s.restartOn(us, oldUS)
		s.restartOn(eu, oldEU)
		coordinator.Start()
		heal()
		s.repeatThroughRecovery(key, func() {})
	})
}

func TestARepeatDoesNotOvertakeAStrongWriteThatSurvivesOnlyBeyondACut(t *testing.T) {
	stageUnsentStrongOrphan(t, func(s scene) func() {
		s.atOnceWhen("us reconciles", func() bool { return s.leaderIs(us, 0, (*regional.Machine).Reconciling) })
		s.atOnceWhen("both resume", func() bool { return s.leaderIs(us, 0, hasResumed) && s.leaderIs(eu, 0, hasResumed) })
		s.Sleep(300 * time.Millisecond)
		heal := s.isolate(s.in(ap)...)
		return func() {
			s.expectStatus(us, "says that it waits for ap", func(r status.Replica) bool { return slices.Equal(r.Unaccounted, []string{"ap"}) })
			heal()
		}
	})
}

// Every clock is an hour fast for the write, and right again when the strong log is recovered. ap's processes have restarted,
// and elect no leader until after that. So nobody has heard of its times by then, and all that it has yet to send seems to be from afterwards.
func TestARepeatDoesNotOvertakeAStrongWriteThatWasStampedByFastClocks(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) {
		fullSize(shape)
		shape.Limits.ChunkBytes = 200
	}, func(s scene) {
		s.Sleep(4 * time.Second)
		before := s.positions(ap)[ap].Closed
		for _, machine := range s.Machines {
			machine.Mislead(time.Hour)
			machine.Visit(func(n *node.Node) { n.Clock.Observe(hlc.At(s.Wall().Add(time.Hour))) })
		}
		s.Sleep(2 * time.Second)
		leader, coordinator, third := s.cast(ap)
		heal := s.Network.Sever([]*world.Machine{leader, third}, s.except(s.in(ap)))
		s.Sleep(2 * time.Second)
		s.fillShard(ap, 0, "a", 1000)
		older := backUp(s.Machines)
		s.visitAt(coordinator).gets(strong, "ONCE id INCR n", "1")
		s.expect(s.positions(ap)[ap].Closed.Sub(before) > time.Hour, "ap has not believed the clocks")
		for _, machine := range s.Machines {
			machine.Kill()
			machine.Skew = 0
		}
		heal()
		coordinator.ReplaceDisk(older(coordinator))
		s.restartOn(us, older)
		s.restartOn(eu, older)
		for _, machine := range s.in(ap) {
			machine.Start()
		}
		s.atOnceWhen("the strong log is founded", func() bool {
			return s.counter(us, "foundings")+s.counter(eu, "foundings")+s.counter(ap, "foundings") > 0
		})
		s.splitRegion(ap)()
		s.repeatThroughRecovery("n", func() {
			s.expect(s.counter(us, "table copies") == 0, "the write came in a copy, and could not be overtaken")
		})
	})
}

// A region that never returns could hold any strong write. The wait for it outlasts that write's id.
func TestTheWaitForARegionsAccountEndsOnlyWithTheHeal(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) {
		fullSize(shape)
		shape.Limits.OnceWindow = time.Minute // in place of 20
	}, func(s scene) {
		heal := s.cutOffAPAfterAPowerCut()
		s.Sleep(75 * time.Second)
		s.visit(us).gets(strong, "ONCE id INCR n", "NOQUORUM")
		s.visit(us).gets(strong, "GET n", "NOQUORUM")
		s.visit(us).gets(strong, "INCR n", "NOQUORUM")
		heal()
		s.Sleep(5 * time.Second)
		s.visit(us).gets(strong, "ONCE id INCR n", "1")
	})
}

// cutOffAPAfterAPowerCut does so once the other regions have resumed, and before ap has given its account.
func (s scene) cutOffAPAfterAPowerCut() (heal func()) {
	s.Sleep(4 * time.Second)
	s.cutPower(s.Machines...)
	for _, machine := range s.Machines {
		s.switchOn(machine)
	}
	s.atOnceWhen("us reconciles", func() bool { return s.leaderIs(us, 0, (*regional.Machine).Reconciling) })
	s.atOnceWhen("both resume", func() bool { return s.leaderIs(us, 0, hasResumed) && s.leaderIs(eu, 0, hasResumed) })
	return s.isolate(s.in(ap)...)
}

// The Go client gives every write an id. One machine stays off, so the shards that it holds wait, and hold their regions' frontiers back.
func TestAPowerCutEverywhereStopsNoCheckoutWithAnID(t *testing.T) {
	t.Parallel()
	for name, absent := range map[string]int{"all return": 0, "one stays off": 1} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, sized(4, 4), func(s scene) {
				s.Sleep(4 * time.Second)
				off := slices.DeleteFunc(slices.Clone(s.in(ap)), func(m *world.Machine) bool { return slices.Contains(s.roster(0, ap), m) })[:absent]
				s.visit(us).gets(strong, "ONCE id INCR "+s.keyIn(0, "before"), "1")
				s.Sleep(2 * time.Second)
				s.cutPower(s.Machines...)
				if absent == 0 {
					s.switchOnAll(s.Machines)
				} else {
					s.switchOnForFirstShardOnly(off[0])
				}
				s.Sleep(15 * time.Second)
				for region := range hlc.Region(hlc.Regions) {
					buyer := s.visitAt(s.roster(0, region)[0])
					buyer.gets(strong, "INCR "+s.keyIn(0, fmt.Sprint("bare", region)), "1")
					s.visitAt(buyer.machine).gets(strong, "ONCE id INCR "+s.keyIn(0, fmt.Sprint("sold", region)), "1")
					s.visitAt(buyer.machine).gets(causal, "ONCE id INCR "+s.keyIn(0, fmt.Sprint("views", region)), "1")
				}
				if absent > 0 {
					s.visitAt(s.roster(1, us)[0]).gets(strong, "GET "+s.keyIn(1, "waits"), "NOQUORUM")
				}
				s.switchOnLater(off...)
			})
		})
	}
}

func (s scene) switchOnAll(machines []*world.Machine) {
	for _, machine := range machines {
		s.switchOn(machine)
	}
}

// switchOnForFirstShardOnly leaves off a machine that holds all the other shards. A strike would free those too.
// So it runs in turn with another such machine: the first shard hears from each, and the others never have both.
func (s scene) switchOnForFirstShardOnly(off *world.Machine) {
	second := s.except(append(s.machines(s.Map.Holders(0)), off))[0]
	s.switchOnAll(s.except([]*world.Machine{second}))
	s.Sleep(3 * time.Second)
	s.cutPower(off)
	s.Sleep(2 * time.Second)
	s.switchOn(second)
}

// The machine that is left in eu is in touch, but its region can send nothing. With a true word the strong log has lost nothing.
func TestATrustedStrongLogStopsNoCheckoutWithAnIDBesideAStoppedShard(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		s.cutPower(s.in(eu)[1:]...)
		s.Sleep(3 * time.Second)
		s.restartOn(ap, (*world.Machine).Backup)
		s.Sleep(4 * time.Second)
		s.trust(ap)
		s.Sleep(5 * time.Second)
		s.visit(us).gets(strong, "ONCE first INCR n", "1")
		s.visit(ap).gets(strong, "ONCE second INCR n", "2")
		s.switchOnLater(s.in(eu)[1:]...)
	})
}

// As in stageUnsentStrongOrphan, but the other two in ap have been emptied while they could not hear the strong log. So no member has any of that, and it passes for new.
func TestARepeatDoesNotOvertakeAStrongWriteOfALogThatWasLostWhole(t *testing.T) {
	stageWith(t, 6, func(shape *Shape) {
		fullSize(shape)
		shape.Limits.ChunkBytes = 200
	}, func(s scene) {
		s.Sleep(4 * time.Second)
		first, coordinator, second := s.cast(ap)
		heal := s.Network.Sever([]*world.Machine{first, second}, s.except(s.in(ap)))
		for _, machine := range []*world.Machine{first, second} {
			machine.ReplaceDisk(world.EmptyImage())
			machine.Start()
			s.Sleep(4 * time.Second)
		}
		restart(coordinator) // so that it does not lead, and the stream stays at home
		s.Sleep(2 * time.Second)
		s.fillShard(ap, 0, "a", 1000)
		s.visitAt(coordinator).gets(strong, "ONCE id INCR n", "1")
		coordinator.ReplaceDisk(world.EmptyImage())
		s.restartOn(us, emptyDisks)
		s.restartOn(eu, emptyDisks)
		coordinator.Start()
		heal()
		s.repeatThroughRecovery("n", func() {})
	})
}

// recoverWithoutAP has the strong log recovered after a power cut everywhere, and cuts ap off before it has given its account.
func (s scene) recoverWithoutAP() (heal func()) {
	s.Sleep(4 * time.Second)
	s.cutPower(s.Machines...)
	for _, machine := range s.Machines {
		s.switchOn(machine)
	}
	s.atOnceWhen("us reconciles", func() bool { return s.leaderIs(us, 0, (*regional.Machine).Reconciling) })
	s.atOnceWhen("both resume", func() bool { return s.leaderIs(us, 0, hasResumed) && s.leaderIs(eu, 0, hasResumed) })
	heal = s.isolate(s.in(ap)...)
	s.Sleep(5 * time.Second)
	s.visit(us).gets(strong, "ONCE id INCR n", "NOQUORUM")
	return heal
}

// The unclean recovery is automatic, so no operator can be in time for it. The word for one region is not enough, then or later.
func TestAWordThatComesAfterTheUncleanRecoveryEndsTheWaitForAccounts(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		heal := s.recoverWithoutAP()
		s.trust(us)
		s.visit(us).gets(strong, "ONCE id INCR n", "NOQUORUM")
		s.trust(eu)
		s.visit(us).gets(strong, "ONCE id INCR n", "1")
		s.visit(eu).gets(strong, "ONCE id INCR n", "1")
		heal()
	})
}

// With ap struck the strong log does not wait for a word, but us cannot serve or give an account without one.
func TestAWordEndsTheWaitForTheAccountOfARegionThatWasStruck(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		s.cutPower(s.in(ap)...)
		s.Sleep(7 * time.Second)
		for _, machine := range s.in(ap) {
			s.strikePoweredOff(machine)
		}
		for sold := range 2 {
			s.cutPower(s.in(us)...)
			for _, machine := range s.in(us) {
				s.switchOn(machine)
			}
			s.Sleep(15 * time.Second)
			line := fmt.Sprintf("ONCE id%d INCR n", sold)
			s.visit(eu).gets(strong, line, "NOQUORUM")
			s.trust(us)
			s.visit(eu).gets(strong, line, fmt.Sprint(sold+1))
			s.visit(us).gets(strong, line, fmt.Sprint(sold+1))
		}
		s.switchOnLater(s.in(ap)...)
	})
}

// A strike is for an operator who cannot vouch for the other disks, and it is promised to end the wait by itself.
func TestAStrikeOfAWholeRegionLetsCheckoutsWithIDsGoOn(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		s.cutPower(s.in(ap)...)
		s.cutPower(s.in(us)[1], s.in(eu)[2])
		s.switchOnLater(s.in(us)[1], s.in(eu)[2])
		s.Sleep(7 * time.Second)
		for _, machine := range s.in(ap) {
			s.strike(machine)
		}
		s.Sleep(15 * time.Second)
		s.expect(s.raw(s.in(eu)[0], strong, "INCR", "other").Error == nil, "the strong log does not go on")
		s.visit(eu).gets(strong, "ONCE id INCR n", "1")
		s.switchOnLater(s.in(ap)...)
	})
}

// The word is true of the second start, and us and eu had been restored before the first.
func TestAWordForALaterStartDoesNotLetARepeatOvertakeALostWrite(t *testing.T) {
	stageUnsentStrongOrphan(t, func(s scene) func() {
		s.atOnceWhen("us reconciles", func() bool { return s.leaderIs(us, 0, (*regional.Machine).Reconciling) })
		s.atOnceWhen("both resume", func() bool { return s.leaderIs(us, 0, hasResumed) && s.leaderIs(eu, 0, hasResumed) })
		s.Sleep(300 * time.Millisecond)
		heal := s.isolate(s.in(ap)...)
		s.Sleep(5 * time.Second)
		s.rebootAndTrust(us, eu)
		return heal
	})
}

func (s scene) rebootAndTrust(regions ...hlc.Region) {
	for _, region := range regions {
		s.cutPower(s.in(region)...)
	}
	for _, region := range regions {
		for _, machine := range s.in(region) {
			s.switchOn(machine)
		}
	}
	s.Sleep(4 * time.Second)
	s.trust(regions...)
}

// Another shard is stopped in eu, so what eu writes to this one stays hidden abroad. None of that is lost.
func TestManyHiddenWritesStopNoCheckoutWithAnIDAfterAnUncleanRecovery(t *testing.T) {
	stageHiddenWrites(t, undeclared, "some value", scene.strike)
}

// A region is sent only a window of what it cannot show, which must not keep its stream short of the account.
func TestHiddenWritesBeyondTheWindowStopNoCheckoutWithAnID(t *testing.T) {
	stageHiddenWrites(t, undeclared, strings.Repeat("v", 4<<10), scene.strike)
}

// By the time of the checkouts above, the stopped shard holds nothing back any more. This one comes while the writes are still hidden.
func TestWritesThatAreStillHiddenBeyondTheWindowStopNoCheckoutWithAnID(t *testing.T) {
	const writes = 300
	stageWith(t, 1, func(shape *Shape) {
		sized(6, 6)(shape)
		shape.Limits.ChunkBytes = 4 << 10
	}, func(s scene) {
		s.Sleep(4 * time.Second)
		off, shard := s.roster(0, eu), topology.ShardID(0)
		for len(butNot(s.roster(shard, eu), off)) < len(off) {
			shard++
		}
		s.cutPower(off...)
		s.Sleep(4 * time.Second)
		for index := range writes {
			key := s.keyIn(int(shard), fmt.Sprint("a", index))
			s.visitAt(s.roster(shard, eu)[0]).gets(causal, "SET "+key+" "+strings.Repeat("v", 4<<10), "OK")
		}
		rebooted := slices.Concat(s.in(us), s.in(ap))
		s.cutPower(rebooted...)
		startAll(rebooted)
		s.Sleep(2 * time.Second)
		for _, machine := range off {
			s.strike(machine)
		}
		buyer := s.roster(shard, us)[0]
		s.Until(recoveryBound, func() bool { return s.visitAt(buyer).ask(strong, "ONCE id INCR "+s.keyIn(int(shard), "sold")) == "1" })
		buyer.Visit(func(n *node.Node) {
			shown := n.Replica(shard).Regional().Position(eu).RevealedNumber
			s.expect(shown == 0, "the checkout waited until %d of the hidden writes showed", shown)
		})
		s.switchOnLater(off...)
	})
}

func stageHiddenWrites(t *testing.T, disks declaration, value string, remedy func(scene, *world.Machine)) {
	stageWith(t, 1, disks.and(sized(5, 10)), func(s scene) {
		s.Sleep(4 * time.Second)
		off := s.in(eu)[:2]
		shard := 0
		for slices.ContainsFunc(s.roster(topology.ShardID(shard), eu), func(m *world.Machine) bool { return slices.Contains(off, m) }) {
			shard++
		}
		s.cutPower(off...)
		s.Sleep(4 * time.Second)
		s.Together(1500, func(index int) {
			s.raw(s.roster(topology.ShardID(shard), eu)[0], causal, "SET", s.keyIn(shard, fmt.Sprint("a", index)), value)
		})
		s.Sleep(2 * time.Second)
		rebooted := slices.Concat(s.in(us), s.in(ap))
		s.cutPower(rebooted...)
		for _, machine := range rebooted {
			s.switchOn(machine)
		}
		s.Sleep(2 * time.Second)
		for _, machine := range off {
			remedy(s, machine)
		}
		s.Sleep(13 * time.Second)
		buyer := s.roster(topology.ShardID(shard), us)[0]
		s.visitAt(buyer).isOwed(strong, "INCR "+s.keyIn(shard, "bare"), "1")
		s.visitAt(buyer).isOwed(strong, "ONCE id INCR "+s.keyIn(shard, "sold"), "1")
		s.switchOnLater(off...)
	})
}

// The second offer leaves out the ids that the first brought.
func TestIDsThatCameToTheAgreedStateInSeveralOffersAllReturn(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		healAP, shopper := s.splitRegion(ap), s.visit(us)
		writeAll := func(between func()) {
			for count := 1; count <= 6; count++ {
				if shopper.gets(causal, fmt.Sprint("ONCE id-", count, " INCR n"), fmt.Sprint(count)); count%2 == 0 {
					between()
				}
			}
		}
		writeAll(func() { shopper.ask(strong, "GET n") })
		s.Sleep(4 * time.Second)
		s.restartOn(us, emptyDisks)
		s.restartOn(eu, emptyDisks)
		healAP()
		s.Sleep(time.Second)
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("GET n", "6")
		shopper = s.visit(us)
		writeAll(func() {})
		shopper.gets(causal, "ONCE new INCR n", "7")
	})
}

// finishesACopyThoughItsLeadersRestart has ap copy 3,000 writes, which takes 20 to 45 s, while its leader restarts every 8 s.
func finishesACopyThoughItsLeadersRestart(t *testing.T, beforehand func(scene), write func(index int) string) {
	finishesACopyThrough(t, undeclared, beforehand, write, func(s scene) {
		leader, _, _ := s.cast(ap)
		restart(leader)
	})
}

func finishesACopyThrough(t *testing.T, disks declaration, beforehand func(scene), write func(index int) string, interruption func(scene)) {
	stageWith(t, 1, disks.and(smallBacklog(1)), func(s scene) {
		s.Sleep(4 * time.Second)
		s.fillShard(us, 0, "a", 10)
		s.fillShard(eu, 0, "b", 10)
		s.Sleep(4 * time.Second)
		healAP := s.isolate(s.in(ap)...)
		beforehand(s)
		for burst := range 6 {
			s.Together(500, func(index int) { s.visit(us).ask(causal, write(500*burst+index)) })
		}
		s.Sleep(4 * time.Second)
		healAP()
		s.atOnceWhen("ap copies", func() bool { return s.leaderIs(ap, 0, isCopying) })
		for restarts := 0; !s.Until(8*time.Second, func() bool { return s.leaderIs(ap, 0, isNotCopying) }); restarts++ {
			s.expect(restarts < 12, "the copy does not end")
			interruption(s)
		}
	})
}

func TestACopyEndsThoughItsSourceKeepsRecovering(t *testing.T) {
	onlyLocalDisksPass(t, "K30", "the copy does not end", func(t *testing.T, disks declaration) {
		recoveries := 0
		finishesACopyThrough(t, disks, func(scene) {}, withManyKeys, func(s scene) {
			if recoveries++; recoveries <= 12 { // after which it must end
				s.restartOn(us, (*world.Machine).Backup)
			}
		})
	})
}

func withManyKeys(index int) string { return fmt.Sprint("INCR a-key-of-some-more-bytes-", index) }

func withManyIDs(index int) string { return fmt.Sprint("ONCE an-id-of-some-bytes-", index, " INCR n") }

// mustMerge leaves ap unable to copy afresh or to serve, so that it merges into its table itself.
func mustMerge(s scene) {
	s.abandonAMerge(ap)
	s.restartOn(ap, (*world.Machine).Backup)
}

func TestACopyOfManyKeysEndsThoughItsLeadersRestart(t *testing.T) {
	finishesACopyThoughItsLeadersRestart(t, func(scene) {}, withManyKeys)
}

func TestAMergeOfManyKeysEndsThoughItsLeadersRestart(t *testing.T) {
	finishesACopyThoughItsLeadersRestart(t, mustMerge, withManyKeys)
}

func TestACopyOfManyIDsEndsThoughItsLeadersRestart(t *testing.T) {
	finishesACopyThoughItsLeadersRestart(t, func(scene) {}, withManyIDs)
}

func TestAMergeOfManyIDsEndsThoughItsLeadersRestart(t *testing.T) {
	finishesACopyThoughItsLeadersRestart(t, mustMerge, withManyIDs)
}

// Each checkpoint has ids that the one before lacked, all over the order in which they are copied. Then ap has the only disks.
func TestACopyOfManyIDsEndsWithAllOfThemThoughBothEndsRestartUnderLoad(t *testing.T) {
	t.Parallel()
	for name, beforehand := range map[string]func(scene){"afresh": func(scene) {}, "merged": mustMerge} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, smallBacklog(1), func(s scene) {
				s.Sleep(4 * time.Second)
				s.fillShard(us, 0, "a", 10)
				s.fillShard(eu, 0, "b", 10)
				s.Sleep(4 * time.Second)
				healAP := s.isolate(s.in(ap)...)
				beforehand(s)
				var replies []string
				write := func(count int) {
					first := len(replies)
					replies = append(replies, make([]string, count)...)
					s.Together(count, func(index int) { replies[first+index] = s.visit(us).ask(causal, withManyIDs(scattered(first+index))) })
				}
				for range 4 {
					write(500)
				}
				s.Sleep(4 * time.Second)
				healAP()
				s.atOnceWhen("ap copies", func() bool { return s.leaderIs(ap, 0, isCopying) })
				for restarts := 0; !s.Until(8*time.Second, func() bool { return s.leaderIs(ap, 0, isNotCopying) }); restarts++ {
					s.expect(restarts < 12, "the copy does not end")
					write(20)
					leader, _, _ := s.cast([]hlc.Region{ap, us}[restarts%2])
					restart(leader)
				}
				s.Sleep(15 * time.Second)
				s.restartOn(us, emptyDisks)
				s.restartOn(eu, emptyDisks)
				s.Sleep(time.Minute)
				s.awaitHealthy("stuck: a node does not become ready")
				for first := 0; first < len(replies); first += 20 {
					s.Together(20, func(index int) { s.visit(us).gets(causal, withManyIDs(scattered(first+index)), replies[first+index]) })
				}
				s.settlesOn("GET n", fmt.Sprint(len(replies)))
			})
		})
	}
}

// scattered maps the numbers below a prime onto themselves, out of order.
func scattered(number int) int { return number * 4001 % 9973 }

// No region is struck, and no request has an id. The lost increment survives in ap's stream, beyond a cut.
func TestNoStrongRequestOvertakesALostWriteThatSurvivesInAStream(t *testing.T) {
	t.Parallel()
	for name, pause := range map[string]time.Duration{"in a short cut": 3 * time.Second, "in one that outlasts the ids": 90 * time.Second} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, func(shape *Shape) {
				fullSize(shape)
				shape.Limits.ChunkBytes, shape.Limits.OnceWindow = 200, time.Minute
			}, func(s scene) {
				s.Sleep(4 * time.Second)
				leader, coordinator, third := s.cast(ap)
				heal := s.Network.Sever([]*world.Machine{leader, third}, s.except(s.in(ap)))
				s.Sleep(2 * time.Second)
				s.fillShard(ap, 0, "a", 1000)
				oldUS, oldEU, old := backUp(s.in(us)), backUp(s.in(eu)), coordinator.Backup()
				s.visitAt(coordinator).gets(strong, "INCR n", "1")
				coordinator.ReplaceDisk(old)
				s.restartOn(us, oldUS)
				s.restartOn(eu, oldEU)
				coordinator.Start()
				heal()
				s.atOnceWhen("us reconciles", func() bool { return s.leaderIs(us, 0, (*regional.Machine).Reconciling) })
				s.atOnceWhen("both resume", func() bool { return s.leaderIs(us, 0, hasResumed) && s.leaderIs(eu, 0, hasResumed) })
				heal = s.isolate(s.in(ap)...)
				s.Sleep(pause)
				s.visit(us).gets(strong, "GET n", "1", "NOQUORUM")
				want := map[string]string{"OK": "5", "NOQUORUM": "1"}[s.visit(us).ask(strong, "SET n 5")]
				heal()
				s.awaitHealthy("stuck: a node does not become ready")
				s.Sleep(10 * time.Second)
				s.visit(us).gets(strong, "GET n", want)
			})
		})
	}
}
