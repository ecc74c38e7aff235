package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/status"
)

func TestAStrikeReachesAMachineThatStartsAfterIt(t *testing.T) {
	onlyLocalDisksPass(t, "P38", owedRefusal, func(t *testing.T, disks declaration) {
		stageWith(t, 1, disks.and(fullSize), func(s scene) {
			s.Sleep(4 * time.Second)
			stayer, late, dead := s.cast(eu)
			s.visitAt(stayer).gets(causal, "SET k v", "OK")
			s.cutPower(late, dead)
			s.Sleep(7 * time.Second)
			s.strike(dead)
			restart(stayer) // so that it does not matter which of the two would propose
			late.Start()
			s.Sleep(15 * time.Second)
			s.visitAt(stayer).isOwed(causal, "GET k", "v")
			s.strike(dead)
			s.comesToGet(func() *visitor { return s.visitAt(stayer) }, "GET k", "v")
			dead.Start()
		})
	})
}

func TestAStrikeOutlastsTheRestartOfEveryNodeThatWasTold(t *testing.T) {
	onlyLocalDisksPass(t, "P38", `INCR n gave "NOQUORUM"`, func(t *testing.T, disks declaration) {
		stageWith(t, 2, disks.and(fullSize), func(s scene) {
			s.Sleep(4 * time.Second)
			stayer, late, dead := s.cast(eu)
			s.visitAt(stayer).gets(causal, "INCR n", "1")
			s.cutPower(late, dead)
			s.Sleep(7 * time.Second)
			s.strike(dead)
			s.Sleep(30 * time.Second)
			for _, machine := range s.except([]*world.Machine{late, dead}) { // so that no process which was told is left
				restart(machine)
				s.Sleep(2 * time.Second)
			}
			late.Start()
			s.Sleep(15 * time.Second)
			s.visitAt(stayer).gets(causal, "INCR n", "2")
			dead.Start()
		})
	})
}

// The other regions never hear of ap's return, and so keep their strikes.
func TestAStrikeGivesUpNoWriteOfARegionThatReturnedBehindACut(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		s.visit(ap).gets(causal, "SET k old", "OK")
		s.settlesOn("GET k", "old")
		heal := s.isolate(s.in(ap)...)
		s.kill(s.in(ap)...)
		s.Sleep(7 * time.Second)
		for _, machine := range s.in(ap) {
			s.strike(machine)
		}
		restart(s.in(ap)...)
		s.Sleep(10 * time.Second)
		holder, second, third := s.cast(ap)
		writer := s.visitAt(holder)
		writer.gets(causal, "SET k new", "OK")
		s.awaitDurable(holder)
		s.cutPower(s.in(ap)...)
		heal()
		for _, machine := range []*world.Machine{second, third} {
			machine.ReplaceDisk(world.EmptyImage())
			machine.Start()
		}
		s.Sleep(20 * time.Second)
		writer.machine = second
		writer.gets(causal, "GET k", "NOQUORUM")
		holder.Start()
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("GET k", "new")
	})
}

func TestStatusSaysThatStrikingTwoRegionsEndsNothing(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		lost := s.except(s.in(us))
		s.cutPower(lost...)
		s.Sleep(7 * time.Second)
		s.expectStatus(us, "says that too few run", func(r status.Replica) bool { return r.Strong.TooFew && !r.Strong.AllStruck })
		for _, machine := range lost {
			s.strikePoweredOff(machine)
		}
		s.expectStatus(us, "says that all are struck", func(r status.Replica) bool { return r.Strong.AllStruck })
		startAll(lost)
	})
}

// The remedy is the one that status gives.
func TestEmptyMachinesInAStruckRegionEndTheWaitOfOneThatWasEmptied(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.visit(us).gets(strong, "SET k kept", "OK")
		s.settlesOn("GET k", "kept")
		s.cutPower(s.in(ap)...)
		s.restartOn(us, emptyDisks)
		s.Sleep(7 * time.Second)
		for _, machine := range s.in(ap) {
			s.strike(machine)
		}
		s.Sleep(15 * time.Second)
		s.expectStatus(us, "says that it awaits the regions", func(r status.Replica) bool { return r.Regional.AwaitsRegions })
		s.restartOn(ap, emptyDisks)
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("GET k", "kept")
	})
}

// The third machine never hears of the pair's return, and so keeps its strike.
// With the snapshot, those who run have the same disks and hear the same as in TestAStrikeReachesAMachineThatStartsAfterIt.
func TestAStrikeGivesUpNoWriteOfAPairThatReturnedBehindACut(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ snapshot, poweredOff, partnerTold bool }{
		"the partner is emptied":            {},
		"the partner goes back":             {snapshot: true},
		"it was powered off":                {snapshot: true, poweredOff: true},
		"the partner was cut off only then": {partnerTold: true},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, fullSize, func(s scene) {
				s.Sleep(4 * time.Second)
				s.visit(ap).gets(causal, "SET k old", "OK")
				stayer, struck, partner := s.cast(ap)
				stopped, strike := []*world.Machine{struck, partner}, s.strike
				if c.partnerTold {
					stopped = stopped[:1]
				}
				if c.poweredOff {
					strike = s.strikePoweredOff
				}
				var disks diskSupply = emptyDisks
				if c.snapshot {
					disks = backUp(s.in(ap))
				}
				s.kill(stopped...)
				s.Sleep(7 * time.Second)
				strike(struck)
				heal := s.isolate(struck, partner)
				restart(struck, partner)
				s.Sleep(10 * time.Second)
				writer := s.visitAt(struck)
				writer.gets(causal, "SET k new", "OK")
				s.awaitDurable(struck)
				s.cutPower(struck, partner)
				heal()
				partner.ReplaceDisk(disks(partner))
				partner.Start()
				s.Sleep(20 * time.Second)
				writer.machine = stayer
				writer.gets(causal, "GET k", "NOQUORUM")
				s.expectStatus(ap, "waits for the struck machine again", func(r status.Replica) bool {
					return slices.Equal(r.Regional.WaitingFor, []string{s.Map.Name(struck.ID)})
				})
				struck.Start()
				s.awaitHealthy("stuck: a node does not become ready")
				s.settlesOn("GET k", "new")
			})
		})
	}
}

// ap and the pair are a quorum of the strong log.
func TestAStrikeGivesUpNoStrongWriteOfARegionThatReturnedBehindACut(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		_, _, inUS := s.cast(us)
		_, _, inEU := s.cast(eu)
		pair := []*world.Machine{inUS, inEU}
		s.kill(s.in(ap)...)
		s.Sleep(7 * time.Second)
		for _, machine := range s.in(ap) {
			s.strike(machine)
		}
		disks := backUp(pair)
		heal := s.isolate(slices.Concat(s.in(ap), pair)...)
		restart(s.in(ap)...)
		s.Sleep(6 * time.Second)
		s.visit(ap).gets(strong, "SET pay paid", "OK")
		s.kill(s.in(ap)...)
		for _, machine := range pair {
			machine.ReplaceDisk(disks(machine))
		}
		s.Sleep(time.Second)
		heal()
		startAll(pair)
		s.Sleep(20 * time.Second)
		s.visit(us).gets(strong, "GET pay", "NOQUORUM")
		restart(s.in(ap)...)
		s.awaitHealthy("stuck: a node does not become ready")
		s.visit(us).gets(strong, "GET pay", "paid")
	})
}

// The stayer has the best log, and so must propose. Its disk is proven, so the struck machine has committed nothing that it lacks.
func TestAStrikeReachesAProposerThatRestartsAfterIt(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		stayer, emptied, dead := s.cast(eu)
		s.visitAt(stayer).gets(causal, "SET k v", "OK")
		s.cutPower(emptied, dead)
		s.kill(stayer)
		emptied.ReplaceDisk(world.EmptyImage())
		emptied.Start()
		s.Sleep(7 * time.Second)
		s.strike(dead)
		restart(stayer)
		s.Sleep(15 * time.Second)
		s.visitAt(stayer).gets(causal, "GET k", "v")
		dead.Start()
	})
}
