package sim

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/status"
)

// loseWithAP has ap make some writes while it is in touch with only one machine of each other region. That is a quorum of the
// strong log, but no stream leaves ap. Those two machines then reboot, on older disks if restored, and ap is cut off and struck.
func (s scene) loseWithAP(restored bool, write func()) (heal func()) {
	return s.loseWith(ap, restored, write)
}

// loseWith is loseWithAP for any region.
func (s scene) loseWith(region hlc.Region, restored bool, write func()) (heal func()) {
	s.Sleep(4 * time.Second)
	var pair []*world.Machine
	for _, other := range region.Others() {
		_, _, follower := s.cast(other)
		pair = append(pair, follower)
	}
	heal = s.isolate(slices.Concat(s.in(region), pair)...)
	s.Sleep(3 * time.Second)
	disks := backUp(pair)
	write()
	if s.Sleep(time.Second); !restored {
		disks = backUp(pair)
	}
	for _, machine := range pair {
		machine.ReplaceDisk(disks(machine))
	}
	heal()
	heal = s.isolate(s.in(region)...)
	for _, machine := range pair {
		machine.Start()
	}
	s.Sleep(7 * time.Second)
	for _, machine := range s.in(region) {
		s.strike(machine)
	}
	s.Sleep(10 * time.Second)
	return heal
}

// neverShows reads at every machine all through an event, and until the cluster is healthy again.
func (s scene) neverShows(event func(), wrong map[string]string) {
	over := false
	s.Together(len(s.Machines)+1, func(index int) {
		if index == len(s.Machines) {
			event()
			s.Sleep(5 * time.Second)
			s.awaitHealthy("stuck: a node does not become ready")
			over = true
			return
		}
		for reader := s.Machines[index]; !over && s.Now() < 10*time.Minute; s.Sleep(10 * time.Millisecond) {
			for _, line := range slices.Sorted(maps.Keys(wrong)) {
				if reader.Up() {
					s.expect(s.visitAt(reader).ask(eventual, line) != wrong[line], "at %v, %s gave %s", reader, line, wrong[line])
				}
			}
		}
	})
}

// awaitPurge returns once ap has begun to purge its stream.
func (s scene) awaitPurge() {
	purges := func() bool { return s.leaderIs(ap, 0, (*regional.Machine).Purging) }
	s.expect(s.Until(time.Minute, purges), "ap does not purge its stream")
}

// waysBack each bring a struck ap back from beyond a cut, with all that it had.
var waysBack = map[string]func(s scene, heal func()){
	"it was only cut off": func(_ scene, heal func()) { heal() },
	"its processes restart": func(s scene, heal func()) {
		restart(s.in(ap)...)
		heal()
	},
	"it reboots": func(s scene, heal func()) {
		s.restartOn(ap, (*world.Machine).Backup)
		heal()
	},
	"every process restarts": func(s scene, heal func()) {
		restart(s.Machines...)
		heal()
	},
	"every machine reboots": func(s scene, heal func()) {
		for region := range hlc.Region(hlc.Regions) {
			s.restartOn(region, (*world.Machine).Backup)
		}
		heal()
	},
	"it is cut off again at once": func(s scene, heal func()) {
		for _, inTouch := range []time.Duration{300, 700, 1200, 2000} {
			heal()
			s.Sleep(inTouch * time.Millisecond)
			heal = s.isolate(s.in(ap)...)
			s.Sleep(2 * time.Second)
		}
		heal()
	},
	"it comes back twice on the same disks": func(s scene, heal func()) {
		disks := backUp(s.in(ap))
		heal()
		s.Sleep(15 * time.Second)
		s.restartOn(ap, disks)
	},
	"it lacks what no stream has any more": func(s scene, heal func()) {
		s.fillShard(us, 0, "many", 600)
		s.Sleep(4 * time.Second)
		heal()
	},
	"the ids have long been forgotten": func(s scene, heal func()) {
		s.Sleep(3 * s.Limits.OnceWindow)
		heal()
	},
}

func shortMemories(shape *Shape) {
	fullSize(shape)
	shape.Limits.OnceWindow, shape.Limits.BacklogBytes = time.Minute, 4000
}

func TestAStruckRegionBringsBackNoWriteThatHasBeenRepeated(t *testing.T) {
	t.Parallel()
	for name, comeBack := range waysBack {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, shortMemories, func(s scene) {
				s.visit(us).gets(strong, "INCRBY old 10", "10")
				s.visit(us).gets(strong, "INCRBY reset 10", "10")
				lost := func(region hlc.Region) {
					s.visit(region).gets(strong, "ONCE a INCR old", "11")
					s.visit(region).gets(strong, "ONCE a INCR new", "1")
					s.visit(region).gets(strong, "ONCE a INCR reset", "11")
					s.visit(region).gets(strong, "ONCE a HINCRBY cart hats 1", "1")
					s.visit(region).ask(strong, "ONCE a XADD thread * text hello")
				}
				heal := s.loseWithAP(true, func() { lost(ap) })
				s.visit(us).gets(strong, "GET old", "10")
				lost(eu)
				s.neverShows(func() { comeBack(s, heal) }, map[string]string{"GET old": "12", "XLEN thread": "2"})
				s.settlesOn("GET old", "11")
				s.settlesOn("GET new", "1")
				s.settlesOn("GET reset", "11")
				s.settlesOn("HGET cart hats", "1")
				s.settlesOn("XLEN thread", "1")
				s.visit(ap).gets(strong, "ONCE b INCR old", "12")
			})
		})
	}
}

// The strong write was given up with the strike, and strong reads have done without it. The weaker one that followed it was not.
func TestAStruckRegionBringsBackNoStrongWriteThatWasGivenUp(t *testing.T) {
	t.Parallel()
	for name, comeBack := range waysBack {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, shortMemories, func(s scene) {
				shopper := s.visit(ap)
				heal := s.loseWithAP(true, func() {
					shopper.gets(strong, "ONCE a INCR n", "1")
					s.Sleep(100 * time.Millisecond)
					shopper.gets(causal, "ONCE b INCRBY n 100", "101")
				})
				s.visit(us).gets(strong, "GET n", "nil")
				s.neverShows(func() { comeBack(s, heal) }, nil)
				shopper.machine = s.in(eu)[0]
				shopper.gets(causal, "GET n", "100")
				s.visit(ap).gets(causal, "ONCE b INCRBY n 100", "101")
				s.settlesOn("GET n", "100")
				s.expect(slices.ContainsFunc(s.in(ap), func(m *world.Machine) bool { return len(m.SetAside()) > 0 }), "no copy of the write was set aside")
			})
		})
	}
}

// The increment that follows the lost SET carries that one's reset.
func TestALostSetResetsNoWeakerIncrement(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.visit(ap).gets(causal, "INCRBY n 100", "100")
		heal := s.loseWithAP(true, func() {
			shopper := s.visit(ap)
			shopper.gets(strong, "SET n 0", "OK")
			shopper.gets(causal, "INCR n", "1")
		})
		s.neverShows(heal, nil)
		s.settlesOn("GET n", "101")
	})
}

// The first write was committed by all, but only ap's stream has its publication under this token, and that becomes void with the second's.
func TestATokenFindsAStrongWriteWhosePublicationBecameVoid(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		_, _, inUS := s.cast(us)
		_, _, inEU := s.cast(eu)
		pair, shopper := []*world.Machine{inUS, inEU}, s.visit(ap)
		heal := s.isolate(slices.Concat(s.in(ap), pair)...)
		s.Sleep(3 * time.Second)
		shopper.gets(strong, "SET kept v", "OK")
		s.awaitDurable(pair...)
		disks := backUp(pair)
		s.visit(ap).gets(strong, "SET lost v", "OK")
		for _, machine := range pair {
			machine.ReplaceDisk(disks(machine))
		}
		heal()
		heal = s.isolate(s.in(ap)...)
		startAll(pair)
		s.Sleep(7 * time.Second)
		for _, machine := range s.in(ap) {
			s.strike(machine)
		}
		s.Sleep(10 * time.Second)
		heal()
		for end := s.Now() + 10*time.Second; s.Now() < end; s.Sleep(20 * time.Millisecond) {
			shopper.machine = s.shuffled(s.Machines)[0]
			shopper.gets(causal, "GET kept", "v", "BEHIND", "NOQUORUM")
		}
		s.settlesOn("GET kept", "v")
		s.settlesOn("GET lost", "nil")
	})
}

// The strong log has lost nothing. It lacks the write in the snapshot's stream because that was deleted, and its tombstone buried.
func TestAStruckRegionOnASnapshotTakesNoBuriedWriteForALostOne(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) {
		fullSize(shape)
		shape.Limits.TombstoneGrace = time.Second
	}, func(s scene) {
		s.Sleep(4 * time.Second)
		rejoin := s.isolate(s.in(eu)...)
		s.Sleep(3 * time.Second)
		s.visit(ap).gets(strong, "HSET cart hat 1", "1")
		s.awaitDurable(s.in(ap)...)
		old := backUp(s.in(ap))
		rejoin()
		s.Sleep(5 * time.Second)
		s.visit(us).gets(strong, "DEL cart", "1")
		s.Sleep(30 * time.Second)
		s.expect(s.counter(us, "tombstones collected") > 0, "no tombstone was collected")
		heal := s.loseWithAP(false, func() {})
		s.visit(us).gets(strong, "ONCE c HSET cart scarf 1", "1")
		s.restartOn(ap, old)
		heal()
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("HLEN cart", "1")
	})
}

// The strong log has forgotten its list of keys by the time that the disks with the write are put back.
func TestAStruckRegionThatWasPurgedBringsBackNothingOnItsOldDisks(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		heal := s.loseWithAP(true, func() { s.visit(ap).gets(strong, "ONCE a INCR n", "1") })
		s.visit(us).gets(strong, "ONCE a INCR n", "1")
		old := backUp(s.in(ap))
		s.neverShows(heal, map[string]string{"GET n": "2"})
		s.neverShows(func() { s.restartOn(ap, old) }, map[string]string{"GET n": "2"})
		s.settlesOn("GET n", "1")
	})
}

// No disk had gone back, so the unclean recovery was in doubt and yet lost nothing.
func TestAStruckRegionBringsBackItsWeakerWrites(t *testing.T) {
	t.Parallel()
	for name, comeBack := range waysBack {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, shortMemories, func(s scene) {
				heal := s.loseWithAP(false, func() {
					s.visit(ap).gets(strong, "ONCE a INCR n", "1")
					s.Sleep(100 * time.Millisecond)
					s.visit(ap).gets(causal, "INCRBY n 100", "101")
				})
				s.visit(us).gets(strong, "ONCE a INCR n", "1")
				s.visit(eu).gets(strong, "ONCE b INCR n", "2")
				s.neverShows(func() { comeBack(s, heal) }, nil)
				s.settlesOn("GET n", "102")
				s.visit(ap).gets(strong, "ONCE c INCR n", "103")
			})
		})
	}
}

// The repeat comes while the region returns, and is the only one to count.
func TestARepeatOfAWriteThatWasGivenUpCountsOnceWhileItsRegionReturns(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) {
		fullSize(shape)
		shape.Limits.ChunkBytes = 200
	}, func(s scene) {
		heal := s.loseWithAP(true, func() {
			s.fillShard(ap, 0, "a", 1000)
			s.visit(ap).gets(strong, "ONCE id INCR n", "1")
		})
		heal()
		s.awaitPurge()
		s.comesToGetAt(strong, "ONCE id INCR n", "1")
		s.settlesOn("GET n", "1")
	})
}

func (s scene) comesToGetAt(level command.Level, line, want string) {
	s.expect(s.Until(time.Minute, func() bool { return s.visit(us).ask(level, line) == want }), "%s never gives %s", line, want)
}

// Its stream and its table stay apart from the others', and each side serves what it can.
func TestStatusSaysThatAStruckRegionAwaitsItsVetting(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		heal := s.loseWithAP(true, func() { s.visit(ap).gets(strong, "ONCE id INCR n", "1") })
		s.visit(us).gets(strong, "ONCE id INCR n", "1")
		heal()
		s.atOnceWhen("ap says that it awaits its vetting", func() bool {
			return slices.ContainsFunc(s.in(ap), func(m *world.Machine) bool { return m.Status().Replicas[0].Awaits == status.NeedsVetting })
		})
		s.visit(ap).gets(strong, "GET n", "NOQUORUM", "1") // and never the 2 of both
		s.visit(us).gets(strong, "ONCE other INCR n", "2")
		s.neverShows(func() {}, map[string]string{"GET n": "3"})
		s.settlesOn("GET n", "2")
	})
}

// eu has the lost write from ap's stream, so it was not only the struck machines that had it. us is still being relayed what came before it.
func TestARepeatDoesNotOvertakeAWriteThatHadLeftAStruckRegion(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) {
		fullSize(shape)
		shape.Limits.ChunkBytes = 50
	}, func(s scene) {
		s.Sleep(4 * time.Second)
		_, _, inUS := s.cast(us)
		_, _, inEU := s.cast(eu)
		pair := []*world.Machine{inUS, inEU}
		heal := s.isolate(slices.Concat(s.in(ap), pair)...)
		s.Sleep(3 * time.Second)
		disks := backUp(pair)
		s.fillShard(ap, 0, "a", 1500)
		s.visit(ap).gets(strong, "ONCE id INCR n", "1")
		for _, machine := range pair {
			machine.ReplaceDisk(disks(machine))
		}
		s.in(ap)[0].Kill() // so that the strong log has no majority, and with the restart no leader to pass the entry on
		restart(s.in(ap)[1:]...)
		heal()
		heal = s.isolate(s.in(us)...)
		hasWrite := func(m *regional.Machine) bool { return m.Record([]byte("n")).Cell("").Live() }
		s.atOnceWhen("eu has the write", func() bool { return s.leaderIs(eu, 0, hasWrite) })
		s.cutPower(s.in(ap)...)
		s.Sleep(7 * time.Second)
		heal()
		for _, machine := range pair {
			machine.Start()
		}
		for _, machine := range s.in(ap) {
			s.strikePoweredOff(machine)
		}
		s.atOnceWhen("us writes ap off", func() bool { return s.counter(us, "regions written off") > 0 })
		s.expect(!s.leaderIs(us, 0, hasWrite), "us has the write already, and nothing could overtake it")
		s.repeatThroughRecovery("n", func() {
			s.switchOnLater(s.in(ap)...)
			s.Sleep(time.Minute) // its copy comes in very small pages
		})
	})
}

// ap is cut off just after an unclean recovery, and only then given up. eu's processes restart, and so never hear of the strike.
func TestAStrikeAfterTheUncleanRecoveryEndsTheWaitForAnAccount(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		heal := s.recoverWithoutAP()
		for _, machine := range s.in(ap) {
			s.strike(machine)
		}
		restart(s.in(eu)...)
		s.Sleep(10 * time.Second)
		s.visit(us).gets(strong, "ONCE id INCR n", "1")
		s.visit(eu).gets(strong, "ONCE id INCR n", "1")
		heal()
	})
}

// Its backlog cannot leave before it has been vetted, so it must spend some of its last room on the strong log.
func TestAStruckRegionWhoseDisksAreSpentIsVetted(t *testing.T) {
	stageWith(t, 1, briefCheckpoints, func(s scene) {
		heal := s.loseWithAP(false, func() { s.visit(ap).gets(causal, "SET k unsent", "OK") })
		giveRoom(peers.Spent, s.in(ap)...)
		s.visit(us).setsPhotos(strong, manyPhotos, 20)
		heal()
		s.expect(s.Until(time.Minute, func() bool { return s.visit(us).ask(eventual, "GET k") == "unsent" }), "the write has not left ap")
		giveRoom(peers.Ample, s.in(ap)...)
	})
}

// loseAgain has the strong log lose some writes while ap is still away, and the list of keys with them. One machine has their publications
// without their entries, and the other five go back.
func (s scene) loseAgain(write func(at *world.Machine)) {
	left, keeping := s.except(s.in(ap)), us
	if slices.ContainsFunc(s.in(us), func(m *world.Machine) bool { return m.Status().Replicas[0].Strong.Role == "leader" }) {
		keeping = eu
	}
	leader, _, keeper := s.cast(keeping)
	heal := s.Network.Sever([]*world.Machine{keeper}, s.except(s.in(keeping)))
	s.Sleep(2 * time.Second)
	disks := backUp(left)
	write(leader)
	s.Sleep(200 * time.Millisecond)
	for _, machine := range left {
		if machine != keeper {
			machine.ReplaceDisk(disks(machine))
		}
	}
	heal()
	for _, machine := range left {
		if machine != keeper {
			machine.Start()
		}
	}
	s.Sleep(7 * time.Second)
	for _, machine := range s.in(ap) {
		s.strike(machine)
	}
	s.Sleep(10 * time.Second)
}

func TestAStruckRegionBringsBackNoWriteWhoseRepeatTheStrongLogHasLostToo(t *testing.T) {
	t.Parallel()
	for name, comeBack := range waysBack {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, shortMemories, func(s scene) {
				write := func(at *world.Machine) {
					s.visitAt(at).gets(strong, "ONCE a INCR n", "1")
					s.visitAt(at).ask(strong, "ONCE a XADD thread * text hello")
				}
				heal := s.loseWithAP(true, func() { write(s.in(ap)[0]) })
				s.loseAgain(write)
				s.neverShows(func() { comeBack(s, heal) }, map[string]string{"GET n": "2", "XLEN thread": "2"})
				s.settlesOn("GET n", "1")
				s.settlesOn("XLEN thread", "1")
			})
		})
	}
}

// The lost SET is stamped an hour ahead. Its repeat is overwritten by a weaker write, which no strong request has seen.
func TestALostValueFromAFastClockDoesNotUndoAWeakerWrite(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		heal := s.loseWithAP(true, func() {
			cutOff := func(m *world.Machine) bool { return s.Network.IsCut(s.in(ap)[0], m) }
			mend := s.runAhead(slices.DeleteFunc(slices.Clone(s.Machines), cutOff)...)
			s.Sleep(5 * time.Second)
			s.visit(ap).gets(strong, "ONCE a SET k first", "OK")
			s.expect(s.positions(ap)[ap].Closed.Sub(s.positions(us)[us].Closed) > time.Hour/2, "ap has not believed the clocks")
			mend()
		})
		shopper := s.visit(us)
		shopper.gets(strong, "ONCE a SET k first", "OK")
		shopper.gets(causal, "SET k second", "OK")
		heal()
		s.Sleep(20 * time.Second)
		shopper.gets(causal, "GET k", "second")
		s.neverShows(func() {}, nil)
		s.settlesOn("GET k", "second")
	})
}

// Each cart takes a write with an id, which is no repeat. A DEL removes only the fields that it has seen, by their stamps.
func TestAStruckRegionBringsBackNoFieldThatWasDeleted(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		carts := []string{"a", "b", "c"}
		for _, cart := range carts {
			s.visit(us).gets(strong, "HSET "+cart+" hat old", "1")
		}
		heal := s.loseWithAP(true, func() {
			s.visit(ap).gets(strong, "ONCE a HDEL a hat", "1")
			s.visit(ap).gets(strong, "ONCE a HSET b hat new", "0")
			s.visit(ap).gets(strong, "ONCE a HSET c hat new", "0")
			s.Sleep(100 * time.Millisecond)
			s.visit(ap).gets(causal, "DEL c", "1")
		})
		shopper := s.visit(us)
		for _, cart := range carts {
			shopper.gets(strong, "ONCE b HSET "+cart+" scarf 1", "1")
		}
		shopper.gets(causal, "DEL a", "1")
		shopper.gets(causal, "DEL b", "1")
		s.neverShows(heal, nil)
		s.settlesOn("HGET a hat", "nil")
		s.settlesOn("HGET b hat", "nil")
		s.settlesOn("HGET c hat", "nil") // the DEL was a weaker write
	})
}

// The DEL and the XADD share a publication.
func TestALostEntryIsGivenUpThoughItComesWithARemoval(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		old := s.visit(us).ask(strong, "XADD thread * text old")
		heal := s.loseWithAP(true, func() {
			leader, _, _ := s.cast(ap)
			lines := []string{"ONCE d DEL thread", "ONCE a XADD thread * text hello"}
			s.Together(len(lines), func(index int) { s.visitAt(leader).ask(strong, lines[index]) })
			s.visitAt(leader).gets(strong, "XLEN thread", "1")
		})
		s.visit(us).ask(strong, "ONCE a XADD thread * text hello")
		want := s.visit(us).ask(strong, "XRANGE thread - +")
		s.expect(strings.Contains(want, old) && strings.Count(want, "hello") == 1, "the thread has %s", want)
		s.neverShows(heal, map[string]string{"XLEN thread": "3"})
		s.settlesOn("XRANGE thread - +", want)
	})
}

// The repeat was told that it did nothing.
func TestAStruckRegionBringsBackNoValueWhoseRepeatWasRefused(t *testing.T) {
	t.Parallel()
	for name, comeBack := range waysBack {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, shortMemories, func(s scene) {
				s.visit(us).gets(strong, "SET hold bob", "OK")
				heal := s.loseWithAP(true, func() {
					s.visit(ap).gets(strong, "DEL hold", "1")
					s.visit(ap).gets(strong, "ONCE a SET hold alice NX", "OK")
				})
				s.visit(us).gets(strong, "ONCE a SET hold alice NX", "nil")
				comeBack(s, heal)
				s.Sleep(15 * time.Second)
				s.visit(eu).gets(eventual, "GET hold", "bob")
				s.awaitHealthy("stuck: a node does not become ready")
				s.settlesOn("GET hold", "bob")
			})
		})
	}
}

// The lost SET has reset the increments that it saw, and the count has since been sold down.
func TestALostResetOfACountDoesNotFollowItsRefusedRepeat(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.visit(us).gets(strong, "INCRBY n 10", "10")
		heal := s.loseWithAP(true, func() { s.visit(ap).gets(strong, "ONCE a SET n 0 IFEQ 10", "OK") })
		s.visit(us).gets(strong, "ONCE b INCRBY n 5", "15")
		s.visit(us).gets(strong, "ONCE a SET n 0 IFEQ 10", "nil")
		s.visit(us).gets(strong, "ONCE c INCRBY n -12", "3")
		heal()
		s.Sleep(10 * time.Second)
		s.visit(us).gets(strong, "GET n", "3")
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("GET n", "3")
	})
}

// While ap stays apart, it can neither send its account to us, nor give one for eu, nor be the second region for a checkout.
func TestAStrikeEndsTheWaitsBesideARegionThatAwaitsItsVetting(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		heal := s.loseWithAP(true, func() { s.visit(ap).gets(strong, "ONCE id INCR n", "1") })
		s.visit(us).gets(strong, "ONCE id INCR n", "1")
		s.cutPower(s.in(eu)[1:]...)
		heal()
		s.Sleep(10 * time.Second)
		s.recoverWithEUStruck()
		shopper := s.visit(us)
		shopper.isOwed(strong, "GET n", "1")
		shopper.isOwed(causal, "SET cart hat", "OK")
		shopper.isOwed(strong, "ONCE other INCR n", "2")
		shopper.handTo(ap).isOwed(causal, "GET n", "2")
		s.switchOnLater(s.in(eu)...)
		s.restartOn(ap, emptyDisks)
	})
}

func (s scene) recoverWithEUStruck() {
	s.cutPower(s.in(eu)[0], s.in(us)[0], s.in(ap)[0])
	s.switchOnLater(s.in(us)[0], s.in(ap)[0])
	s.Sleep(10 * time.Second)
	for _, machine := range s.in(eu) {
		s.strike(machine)
	}
	s.Sleep(20 * time.Second)
}
