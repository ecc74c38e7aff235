package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

func TestAWriteAfterRecoveryFollowsThoseTakenBack(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		s.Sleep(2 * time.Second)
		backups := backUp(s.in(us))
		// The link that carries ap's stream to eu congests. The others must not, since us needs the strong log to recover.
		shipper := s.roster(0, ap)[0]
		for lag := time.Duration(0); lag < 8*time.Second; lag += 20 * time.Millisecond {
			s.Network.LinkLag = func(from, to *world.Machine) time.Duration {
				if from == shipper && to.Region == eu {
					return lag
				}
				return 0
			}
			s.Sleep(40 * time.Millisecond)
		}
		a := s.must(s.in(ap)[0], command.Causal, nil, "SET", "a", "1")
		s.must(s.in(us)[0], command.Causal, a, "SET", "w1", "1")
		s.Sleep(300 * time.Millisecond)
		s.restartOn(us, backups)
		s.Until(5*time.Second, func() bool { return s.in(us)[0].Status().Ready })
		w2 := s.must(s.in(us)[0], command.Causal, nil, "SET", "w2", "mine")
		s.expectValue(s.must(s.in(eu)[0], command.Causal, w2, "GET", "w2"), "mine")
		s.Network.LinkLag = nil
		s.Sleep(10 * time.Second)
	})
}

// us is copying from eu when eu loses its disks. ap is whole throughout.
func TestARepairSurvivesTheLossOfItsSource(t *testing.T) {
	stageAtFullSize(t, func(limits *node.Limits) { limits.ChunkBytes = 200 }, func(s scene) {
		for index := range 300 {
			s.raw(s.in(eu)[0], command.Causal, "SET", fmt.Sprint("k", index), "some value")
		}
		s.Sleep(3 * time.Second)
		stop := false
		s.Go(func() {
			for !stop {
				s.raw(s.in(eu)[0], command.Causal, "SET", "busy", "x")
				s.Sleep(5 * time.Millisecond)
			}
		})
		s.restartOn(us, emptyDisks)
		s.Until(20*time.Second, func() bool { return s.counter(us, "table copies") > 0 })
		heal := s.isolate(s.in(ap)...)
		s.Sleep(200 * time.Millisecond)
		stop = true
		s.restartOn(eu, emptyDisks)
		heal()
		s.expect(s.Until(120*time.Second, s.allHealthy), "still not healthy after two minutes: us %+v", s.in(us)[0].Status().Replicas)
	})
}

// us comes back empty while eu, which has its latest write, is away. ap, which lacks it, must not be taken as witness.
func TestAnEmptyRegionWaitsForBothOthers(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		machine := s.in(us)[0]
		old := s.must(machine, command.Causal, nil, "SET", "k", "old")
		s.Sleep(2 * time.Second)
		healAp := s.isolate(s.in(ap)...)
		write := s.must(machine, command.Causal, old, "SET", "k", "new")
		s.expectValue(s.must(s.in(eu)[0], command.Causal, write, "GET", "k"), "new")
		healEu := s.isolate(s.in(eu)...)
		healAp()
		s.restartOn(us, emptyDisks)
		s.Sleep(5 * time.Second)
		for _, region := range []hlc.Region{us, ap} {
			if read := s.try(s.in(region)[0], command.Causal, write, "GET", "k"); read.Answered() {
				s.expectValue(read, "new")
			}
		}
		healEu()
	})
}

// The operator's word is false. By its own clocks the region's stamps would fall below what the others have closed.
func TestARegionThatRolledBackWithSlowClocksLosesNothing(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		machine := s.in(us)[0]
		s.must(machine, command.Causal, nil, "SET", "k", "old")
		s.Sleep(time.Second)
		backups := backUp(s.in(us))
		s.Sleep(20 * time.Second)
		s.must(machine, command.Causal, nil, "SET", "k", "new")
		s.Sleep(time.Second)
		heal := s.isolate(s.in(us)...)
		for _, machine := range s.in(us) {
			machine.Skew = -10 * time.Second
		}
		s.restartOn(us, backups)
		s.Sleep(3 * time.Second)
		s.refusesEverything(us, "k")
		s.trust(us)
		s.must(machine, command.Causal, nil, "SET", "after", "acknowledged")
		heal()
		for _, machine := range s.in(us) {
			machine.Skew = 0
		}
		s.Sleep(40 * time.Second)
		for region := range hlc.Region(hlc.Regions) {
			s.expectValue(s.must(s.in(region)[0], command.Eventual, nil, "GET", "after"), "acknowledged")
			s.expectValue(s.must(s.in(region)[0], command.Eventual, nil, "GET", "k"), "new")
		}
	})
}

func TestARegionThatRolledBackBringsNoDeletedValueBack(t *testing.T) {
	for _, skew := range []time.Duration{0, -time.Hour} {
		for _, rolledBack := range []hlc.Region{us, ap} {
			stageAtFullSize(t, nil, func(s scene) {
				writer, victims := s.visit(eu), s.in(rolledBack)
				writer.gets(causal, "SET value old", "OK")
				writer.gets(strong, "INCR count", "1")
				writer.gets(causal, "HSET cart line 1", "1")
				s.Sleep(5 * time.Second)
				backups := backUp(victims)
				for _, key := range []string{"value", "count", "cart"} {
					writer.gets(strong, "DEL "+key, "1")
				}
				s.Sleep(20 * time.Second) // the tombstones are collected
				heal := s.isolate(victims...)
				for _, machine := range victims {
					machine.Mislead(skew)
				}
				s.restartOn(rolledBack, backups)
				s.Sleep(5 * time.Second)
				s.refusesEverything(rolledBack, "value")
				s.trust(rolledBack) // falsely
				s.visit(rolledBack).gets(causal, "HSET cart meanwhile 1", "1")
				heal()
				for _, machine := range victims {
					machine.Skew = 0
				}
				s.Sleep(15 * time.Second)
				s.settlesOn("EXISTS value", "0")
				s.settlesOn("EXISTS count", "0")
				s.settlesOn("HLEN cart", "1")
				s.settlesOn("HGET cart meanwhile", "1")
			})
		}
	}
}

// us is copying when both other regions lose their disks. It must still have what it had.
func TestACopyGivesUpNothingUntilItIsComplete(t *testing.T) {
	stageAtFullSize(t, func(limits *node.Limits) { limits.ChunkBytes, limits.BacklogBytes = 200, 1<<10 }, func(s scene) {
		fill := func(region hlc.Region, prefix string) {
			for index := range 300 {
				s.raw(s.in(region)[0], command.Causal, "SET", fmt.Sprint(prefix, index), "kept")
			}
		}
		fill(us, "early")
		s.Sleep(3 * time.Second)
		heal := s.isolate(s.in(us)...)
		fill(ap, "z")
		s.Sleep(4 * time.Second)
		heal()
		s.expect(s.Until(10*time.Second, func() bool { return s.counter(us, "table copies") > 0 }), "us did not copy")
		s.Sleep(300 * time.Millisecond)
		s.expect(s.in(us)[0].Status().Replicas[0].Repairing, "the copy ended too soon")
		s.restartOn(ap, emptyDisks)
		s.restartOn(eu, emptyDisks)
		s.expect(s.Until(2*time.Minute, s.allHealthy), "not healthy after two minutes")
		s.settlesOn("GET early299", "kept")
	})
}
