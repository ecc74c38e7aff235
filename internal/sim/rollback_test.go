package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/command"
	"github.com/quayside/tidemark/internal/hlc"
	"github.com/quayside/tidemark/internal/node"
	"github.com/quayside/tidemark/internal/sim/world"
)

// The scripts here put a whole region back on old disks, in a cut, and leave it no trace of that.

var everySkew = map[string]time.Duration{"right": 0, "seconds slow": -8 * time.Second, "an hour slow": -time.Hour}

// restartAlone cuts a region off and restarts it on other disks, with its clocks off until the heal.
func (s scene) restartAlone(region hlc.Region, disks diskSupply, skew time.Duration) (heal func()) {
	setSkew := func(skew time.Duration) {
		for _, machine := range s.in(region) {
			machine.Skew = skew
		}
	}
	rejoin := s.isolate(s.in(region)...)
	setSkew(skew)
	s.restartOn(region, disks)
	s.Sleep(4 * time.Second)
	return func() {
		rejoin()
		setSkew(0)
	}
}

// stageRollback has a shopper write the first of two shards' probe keys in ap, which then goes back to before that.
func stageRollback(t *testing.T, script func(s scene, shopper *visitor, heal func())) {
	for name, skew := range everySkew {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stageWith(t, 2, func(shape *Shape) {
				shape.Limits, shape.Shards, shape.DeletesAll = node.DefaultLimits(), 2, false
			}, func(s scene) {
				shopper := s.visit(ap)
				s.awaitDurable(s.Machines...)
				backups := backUp(s.in(ap))
				s.Sleep(10 * time.Second)
				shopper.gets(causal, "SET "+s.probeKeys[0]+" lost", "OK")
				s.settlesOn("GET "+s.probeKeys[0], "lost")
				script(s, shopper, s.restartAlone(ap, backups, skew))
			})
		})
	}
}

// comesToGet fails unless a causal request, by each client that next returns, is refused until one gives want.
func (s scene) comesToGet(next func() *visitor, line, want string) {
	s.expect(s.Until(recoveryBound, func() bool {
		client := next()
		answer := client.ask(causal, line)
		s.expect(answer == want || answer == "BEHIND" || answer == "NOQUORUM", "at %v, %s gave %q; want %q", client.machine, line, answer, want)
		return answer == want
	}), "%s never gives %q", line, want)
}

// With slow clocks, the new write bears a time that the other regions have long since passed.
func TestARolledBackRegionsNewWritesAreNotTakenForOldOnes(t *testing.T) {
	stageRollback(t, func(s scene, _ *visitor, heal func()) {
		newcomer := s.visit(ap)
		newcomer.gets(causal, "HSET cart hat 1", "1")
		for _, line := range []string{"HGET cart hat", "DEL cart"} {
			newcomer.handTo(us).gets(causal, line, "BEHIND")
			newcomer.handTo(eu).gets(strong, line, "BEHIND")
		}
		heal()
		s.comesToGet(func() *visitor { return newcomer.handTo(us) }, "HGET cart hat", "1")
		s.settlesOn("GET "+s.probeKeys[0], "lost")
	})
}

// One shard in us is repaired while the other has yet to hear that anything is amiss.
func TestARolledBackRegionsEffectDoesNotOutrunItsCause(t *testing.T) {
	stageRollback(t, func(s scene, _ *visitor, heal func()) {
		effect, cause, writer := "{"+s.probeKeys[0]+"}effect", s.probeKeys[1], s.visit(ap)
		writer.gets(causal, "SET "+cause+" cause", "OK")
		writer.gets(causal, "SET "+effect+" effect", "OK")
		bystander, resume := s.stallStreams(1, us)
		defer resume()
		heal()
		s.Together(2, func(index int) {
			reader := []*visitor{s.visitAt(bystander), s.visit(ap)}[index]
			s.expect(s.Until(recoveryBound, func() bool {
				reader.past = command.Past{}
				return reader.ask(eventual, "GET "+effect) == "effect"
			}), "%v never shows the effect", reader.machine)
			reader.machine = bystander
			s.comesToGet(func() *visitor { return reader }, "GET "+cause, "cause")
		})
	})
}

func TestALaterTokenDoesNotHideALostWrite(t *testing.T) {
	stageRollback(t, func(s scene, shopper *visitor, heal func()) {
		readLost, newcomer := "GET "+s.probeKeys[0], s.visit(ap)
		newcomer.gets(causal, "SET new meanwhile", "OK")
		merged := func() *visitor {
			client := shopper.handTo(ap)
			client.past = client.past.Merge(newcomer.past)
			return client
		}
		browsing := func() *visitor {
			client := shopper.handTo(ap)
			client.ask(eventual, "INCR "+s.probeKeys[1])
			return client
		}
		holders := []func() *visitor{func() *visitor { return shopper }, merged, browsing}
		for _, holder := range holders {
			holder().gets(causal, readLost, "BEHIND")
		}
		newcomer.gets(causal, "GET new", "meanwhile")
		heal()
		s.Together(len(holders), func(index int) { s.comesToGet(holders[index], readLost, "lost") })
	})
}

// Nothing is written after the heal, so only the token itself can make ap close its streams.
func TestAProvisionalTokenWorksEverywhereAfterAnHonestRestart(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		heal := s.restartAlone(ap, (*world.Machine).Backup, 0)
		shopper := s.visit(ap)
		shopper.gets(causal, "SET k mine", "OK")
		s.expect(shopper.past.Provisional != 0, "the token is not provisional")
		heal()
		s.Sleep(30 * time.Second)
		for region := range hlc.Region(hlc.Regions) {
			traveller := shopper.handTo(region)
			traveller.gets(causal, "GET k", "mine")
			s.expect(traveller.past.Provisional == 0, "the token is still provisional")
			traveller.handTo(region.Others()[0]).gets(strong, "GET k", "mine")
		}
	})
}

// us has the new write by a copy. eu, which is away, has long since passed the time that it bears.
func TestACopiedWriteIsNotTakenForAnOldOneInTheThirdRegion(t *testing.T) {
	stageRollback(t, func(s scene, _ *visitor, heal func()) {
		s.visit(ap).gets(causal, "SET new meanwhile", "OK")
		rejoin := s.isolate(s.in(eu)...)
		heal()
		reader := s.visit(us)
		s.expect(s.Until(recoveryBound, func() bool { return reader.ask(causal, "GET new") == "meanwhile" }), "us never shows the write")
		reader.handTo(eu).gets(causal, "GET new", "BEHIND")
		rejoin()
		s.comesToGet(func() *visitor { return reader.handTo(eu) }, "GET new", "meanwhile")
	})
}

// The shopper is idle from an honest restart until a rollback, so its token is still provisional.
func TestAProvisionalTokenGuardsItsOwnWrite(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		s.awaitDurable(s.Machines...)
		backups, shopper := backUp(s.in(ap)), s.visit(ap)
		heal := s.restartAlone(ap, (*world.Machine).Backup, 0)
		shopper.gets(causal, "SET k lost", "OK")
		heal()
		s.settlesOn("GET k", "lost")
		heal = s.restartAlone(ap, backups, 0)
		shopper.gets(causal, "GET k", "BEHIND")
		heal()
		s.comesToGet(func() *visitor { return shopper }, "GET k", "lost")
	})
}

// Only the first shard is founded again at first. The second answers for the shopper's
// last write under its lease, so no log but the first's ever reaches that time.
func TestASecondHonestRestartInACutRefusesNobody(t *testing.T) {
	stageWith(t, 3, func(shape *Shape) {
		shape.Limits, shape.NodesPerRegion, shape.Shards, shape.DeletesAll = node.DefaultLimits(), 4, 2, false
	}, func(s scene) {
		defer s.isolate(s.in(ap)...)()
		s.powerCycle(s.in(ap)[:2]...)
		s.Sleep(5 * time.Second)
		shopper := s.visit(ap)
		shopper.gets(causal, "SET "+s.probeKeys[0]+" first", "OK")
		s.Sleep(60 * time.Millisecond)
		shopper.gets(causal, "SET "+s.probeKeys[0]+" last", "OK")
		s.expect(shopper.past.Provisional != 0, "the token is not provisional")
		shopper.gets(causal, "EXISTS {"+s.probeKeys[1]+"}absent", "0")
		s.Sleep(5 * time.Second)
		s.restartOn(ap, (*world.Machine).Backup)
		s.Sleep(5 * time.Second)
		shopper.gets(causal, "GET "+s.probeKeys[0], "last")
	})
}

func TestMaroonedRegionsUnderLoad(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			expectPass(t, Run(seed, Options{Faults: []string{"rollback"}}))
			expectPass(t, Run(seed, Options{Faults: []string{"maroon", "crash", "partial-cut"}}))
		})
	}
}

// The second founding is later than all that the others have closed, and the first is not.
func TestARolledBackRegionThatRestartsAgainLosesNothing(t *testing.T) {
	stageRollback(t, func(s scene, _ *visitor, heal func()) {
		key := "{" + s.probeKeys[0] + "}new"
		s.visit(ap).gets(causal, "SET "+key+" kept", "OK")
		s.awaitDurable(s.in(ap)...)
		healAgain := s.restartAlone(ap, (*world.Machine).Backup, 0)
		heal()
		healAgain()
		s.settlesOn("GET "+key, "kept")
		s.settlesOn("GET "+s.probeKeys[0], "lost")
	})
}

// When the snapshot was taken, ap had yet to send the value. It has since been sent, deleted and collected.
func TestASnapshotFromAnEarlierCutBringsNoDeletedValueBack(t *testing.T) {
	for name, skew := range everySkew {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stageAtFullSize(t, func(limits *node.Limits) { limits.TombstoneGrace = 0 }, func(s scene) {
				heal, shopper := s.restartAlone(ap, (*world.Machine).Backup, 0), s.visit(ap)
				shopper.gets(causal, "SET k doomed", "OK")
				s.awaitDurable(s.in(ap)...)
				backups := backUp(s.in(ap))
				heal()
				s.settlesOn("GET k", "doomed")
				shopper.gets(causal, "DEL k", "1")
				for range 15 {
					shopper.gets(causal, "SET busy on", "OK")
					s.Sleep(time.Second)
				}
				heal = s.restartAlone(ap, backups, skew)
				s.visit(ap).gets(causal, "SET new kept", "OK")
				heal()
				s.settlesOn("GET new", "kept")
				s.Sleep(5 * time.Second)
				s.settlesOn("GET k", "nil")
			})
		})
	}
}

// ap's new writes outgrow its backlog, so the others copy its table before any batch has shown them that it went back.
func TestCopyingARolledBackRegionKeepsWhatItLost(t *testing.T) {
	stageAtFullSize(t, func(limits *node.Limits) { limits.BacklogBytes = 1 << 10 }, func(s scene) {
		s.awaitDurable(s.Machines...)
		backups, shopper := backUp(s.in(ap)), s.visit(ap)
		s.Sleep(time.Second)
		shopper.gets(causal, "SET k lost", "OK")
		s.Sleep(time.Second)
		heal, newcomer := s.restartAlone(ap, backups, 0), s.visit(ap)
		for index := range 100 {
			newcomer.gets(causal, fmt.Sprint("SET filler:", index, " v"), "OK")
		}
		s.Sleep(3 * time.Second)
		heal()
		s.settlesOn("GET filler:0", "v")
		s.settlesOn("GET k", "lost")
	})
}

func TestAnEventualRequestDoesNotHideALostProvisionalWrite(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		defer s.restartAlone(ap, (*world.Machine).Backup, 0)()
		s.awaitDurable(s.in(ap)...)
		backups, shopper := backUp(s.in(ap)), s.visit(ap)
		s.Sleep(time.Second)
		shopper.gets(causal, "SET k lost", "OK")
		defer s.restartAlone(ap, backups, 0)()
		shopper.gets(eventual, "INCR views", "1")
		shopper.gets(causal, "GET k", "BEHIND")
	})
}

// backUpUnevenly backs up ap while its second shard is kept from us's writes, which resume ends.
// The reader's token is from after that.
func (s scene) backUpUnevenly(writer *visitor, resume func()) (backups func(*world.Machine) world.Image, reader *visitor) {
	ahead, behind := s.probeKeys[0], s.probeKeys[1]
	writer.gets(causal, "SET "+ahead+" v", "OK")
	s.Sleep(time.Second)
	backups = backUp(s.in(ap))
	resume()
	writer.gets(causal, "SET "+behind+" v", "OK")
	reader = writer.handTo(ap)
	reader.gets(causal, "GET "+behind, "v")
	return backups, reader
}

// In the snapshot one shard has more of us's writes than the other. An old token says that both have them all.
func TestAnOldTokenDoesNotStrandARolledBackRegionsNewClients(t *testing.T) {
	stageWith(t, 3, func(shape *Shape) {
		shape.Limits, shape.Shards, shape.DeletesAll = node.DefaultLimits(), 2, false
	}, func(s scene) {
		s.Sleep(4 * time.Second) // for the two shards' leaders to move apart
		ahead, behind, writer := s.probeKeys[0], s.probeKeys[1], s.visit(us)
		_, resume := s.stallStreams(1, ap)
		backups, reader := s.backUpUnevenly(writer, resume)

		defer s.restartAlone(ap, backups, 0)()
		reader.gets(causal, "GET "+behind, "BEHIND", "NOQUORUM")
		newcomer := s.visit(ap)
		newcomer.gets(causal, "GET "+ahead, "nil")
		newcomer.gets(causal, "GET "+behind, "nil")
	})
}

// eu holds a lost write, still hidden, that depends on more of us than the new write behind it does.
func TestAHiddenLostWriteDoesNotMaskANewOne(t *testing.T) {
	stageWith(t, 4, func(shape *Shape) {
		shape.Limits, shape.Shards, shape.DeletesAll = node.DefaultLimits(), 2, false
	}, func(s scene) {
		s.Sleep(4 * time.Second) // for the two shards' leaders to move apart
		backups, key, shopper := backUp(s.in(ap)), "{"+s.probeKeys[0]+"}new", s.visit(us)
		shopper.gets(causal, "SET cause v", "OK")
		shopper = shopper.handTo(ap)
		shopper.gets(causal, "GET cause", "v")
		_, resume := s.stallStreams(1, ap)
		shopper.gets(causal, "SET "+s.probeKeys[0]+" lost", "OK")
		s.Sleep(500 * time.Millisecond)
		heal, newcomer := s.restartAlone(ap, backups, 0), s.visit(ap)
		resume()
		newcomer.gets(causal, "SET "+key+" v", "OK")
		heal()
		s.Together(3, func(index int) {
			s.comesToGet(func() *visitor { return &visitor{scene: s, machine: s.in(eu)[index], past: newcomer.past} }, "GET "+key, "v")
		})
	})
}

// So many foundings that Descent forgets some, and takes honest restarts for a fork.
func TestManyHonestRestartsInACutLoseNothing(t *testing.T) {
	stageWith(t, 2, usualLimits, func(s scene) {
		s.visit(ap).gets(causal, "SET gone x", "OK")
		s.settlesOn("GET gone", "x")
		reboot := func() {
			s.restartOn(ap, (*world.Machine).Backup)
			s.Sleep(6 * time.Second)
			s.visit(ap).ask(causal, "INCR n")
		}
		healUS := s.isolate(s.in(us)...)
		reboot()
		s.Sleep(time.Second)
		healAP := s.isolate(s.in(ap)...)
		s.visit(eu).gets(causal, "DEL gone", "1")
		for range 6 {
			reboot()
		}
		healAP()
		s.Sleep(10 * time.Second)
		healUS()
		s.settlesOn("GET n", "7")
		s.settlesOn("GET gone", "nil")
	})
}

// As with three nodes, but the token reaches machines that do not hold the shard that is behind.
func TestAnOldTokenDoesNotStrandNewClientsOfALargerRegion(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) {
		shape.Limits, shape.NodesPerRegion, shape.Shards, shape.DeletesAll = node.DefaultLimits(), 7, 2, false
	}, func(s scene) {
		s.Sleep(4 * time.Second)
		ahead, behind, writer := s.probeKeys[0], s.probeKeys[1], s.visit(us)
		heal := s.Network.Separate(s.roster(1, ap), s.except(s.in(ap)))
		backups, reader := s.backUpUnevenly(writer, heal)

		defer s.restartAlone(ap, backups, 0)()
		for _, reader.machine = range s.in(ap) {
			reader.gets(causal, "GET "+behind, "BEHIND", "NOQUORUM")
		}
		newcomer := s.visit(ap)
		newcomer.gets(causal, "GET "+ahead, "nil")
		newcomer.gets(causal, "GET "+behind, "nil")
	})
}
