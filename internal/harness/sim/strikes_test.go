package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/status"
)

func TestAStrikeReachesAMachineThatStartsAfterIt(t *testing.T) {
	t.Parallel()
	known.Bug(t, "P38", owedRefusal)
	stageWith(t, 1, fullSize, func(s scene) {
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
}

func TestAStrikeOutlastsTheRestartOfEveryNodeThatWasTold(t *testing.T) {
	t.Parallel()
	known.Bug(t, "P38", `INCR n gave "NOQUORUM"`)
	stageWith(t, 2, fullSize, func(s scene) {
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
func TestAStrikeGivesUpNoWriteOfAPairThatReturnedBehindACut(t *testing.T) {
	t.Parallel()
	known.Bug(t, "P38a", `GET k gave "old"`)
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		s.visit(ap).gets(causal, "SET k old", "OK")
		stayer, struck, partner := s.cast(ap)
		heal := s.isolate(struck, partner)
		s.kill(struck, partner)
		s.Sleep(7 * time.Second)
		s.strike(struck)
		restart(struck, partner)
		s.Sleep(10 * time.Second)
		writer := s.visitAt(struck)
		writer.gets(causal, "SET k new", "OK")
		s.cutPower(struck, partner)
		heal()
		partner.ReplaceDisk(world.EmptyImage())
		partner.Start()
		s.Sleep(20 * time.Second)
		writer.machine = stayer
		writer.gets(causal, "GET k", "NOQUORUM", "new")
		struck.Start()
	})
}

// eu has the only copy of the end of ap's stream, as well as of its own.
func TestAStruckRegionBringsBackNoStrongWriteWithoutTheOneBefore(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K89", `HKEYS order gave "[shipped]"`)
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		heal := s.isolate(s.in(us)...)
		s.Sleep(4 * time.Second)
		payer := s.visit(eu)
		payer.gets(strong, "HSET order paid 1", "1")
		shipper := payer.handTo(ap)
		shipper.gets(strong, "HSET order shipped 1", "1")
		shipper.handTo(eu).gets(causal, "HLEN order", "2")
		s.Sleep(time.Second)
		s.cutPower(s.except(s.in(us))...)
		s.restartOn(ap, emptyDisks)
		heal()
		s.Sleep(7 * time.Second)
		for _, machine := range s.in(eu) {
			s.strikePoweredOff(machine)
		}
		s.Sleep(8 * time.Second)
		startAll(s.in(eu))
		s.awaitHealthy("stuck: a node does not become ready")
		s.Sleep(5 * time.Second)
		s.visit(us).gets(strong, "HKEYS order", "[]", "[paid]", "[paid shipped]")
	})
}
