package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

func (s scene) elections() (total uint64) {
	for region := range hlc.Region(hlc.Regions) {
		total += s.counter(region, "elections won")
	}
	return total
}

func TestAnIdleClusterRestsAndWakesWithoutAnElection(t *testing.T) {
	stage(t, func(s scene) {
		s.Sleep(15 * time.Second)
		elections := s.elections()
		for round := range 6 {
			frames := s.Network.Frames
			s.Sleep(time.Second)
			sent := s.Network.Frames - frames
			s.expect(sent < 50*uint64(len(s.Machines)), "an idle cluster sent %d frames in a second", sent)
			s.Sleep(s.Between(0, time.Second))
			write := s.try(s.in(hlc.Region(round % hlc.Regions))[1], command.Strong, nil, "SET", "k", fmt.Sprint(round))
			s.expect(write.Answered(), "the first request after a rest got %v", write.Outcome)
			s.Sleep(10 * time.Second)
		}
		s.expect(s.elections() == elections, "%d elections with no fault", s.elections()-elections)
	})
}

func TestARestingNodeReportsOnlyTheDeadAsSilent(t *testing.T) {
	stage(t, func(s scene) {
		s.Sleep(15 * time.Second)
		for range 20 {
			s.Sleep(s.Between(0, time.Second))
			report := s.in(us)[0].Status()
			s.expect(len(report.Silent) == 0 && report.BehindMilliseconds["eu"] == 0, "at rest it misses %v and trails by %v", report.Silent, report.BehindMilliseconds)
		}
		dead := s.in(us)[2]
		dead.Crash()
		s.Sleep(15 * time.Second)
		silent := s.in(us)[0].Status().Silent
		s.expect(len(silent) == 1 && silent[0] == dead.Name, "with %s dead it misses %v", dead.Name, silent)
		dead.Start()
	})
}

// watchLag returns the most that any of a region's nodes says that it trails us by, at any time in a spell.
func (s scene) watchLag(region hlc.Region, spell time.Duration) (most time.Duration) {
	for end := s.Now() + spell; s.Now() < end; s.Sleep(time.Millisecond) {
		for _, machine := range s.in(region) {
			most = max(most, time.Duration(machine.Status().BehindMilliseconds["us"])*time.Millisecond)
		}
	}
	return most
}

func TestTheFirstWriteAfterARestIsNotReportedAsLag(t *testing.T) {
	stageWith(t, 3, sized(4, 3), func(s scene) {
		s.Sleep(3 * time.Second)
		shopper := s.visitAt(s.in(us)[0])
		shopper.gets(causal, "SET k before", "OK")
		s.Sleep(2 * time.Minute)
		// So that eu is sure to hear of the write a moment before it has it.
		for _, machine := range s.in(eu) {
			machine.StickDisk(200 * time.Millisecond)
		}
		shopper.gets(causal, "SET k after", "OK")
		lag := s.watchLag(eu, time.Second)
		s.expect(lag < time.Second, "eu says that it is %v behind", lag)
	})
}

func TestACutIsNotTakenForARest(t *testing.T) {
	stageWith(t, 3, sized(4, 3), func(s scene) {
		s.Sleep(3 * time.Second)
		shopper := s.visitAt(s.in(us)[0])
		shopper.gets(causal, "SET k before", "OK")
		s.Sleep(10 * time.Second)
		heal := s.isolate(s.in(eu)...)
		for range 30 {
			s.Sleep(time.Second)
			shopper.gets(causal, "SET k during", "OK")
		}
		// With slow disks, eu hears of the writes well before it has them.
		for _, machine := range s.in(eu) {
			machine.StickDisk(1500 * time.Millisecond)
		}
		heal()
		s.Sleep(time.Second)
		lag := s.watchLag(eu, 100*time.Millisecond)
		s.expect(lag > 28*time.Second, "eu says that it is only %v behind", lag)
	})
}

func TestRestingLeadersAreReplaced(t *testing.T) {
	stage(t, func(s scene) {
		s.Sleep(15*time.Second + s.Between(0, time.Second))
		leader := s.in(eu)[0] // of both logs
		leader.Crash()
		s.shape.Timeout = 2 * time.Second
		for _, level := range []command.Level{command.Causal, command.Strong} {
			write := s.try(s.in(eu)[1], level, nil, "SET", level.String(), "v")
			limit := map[command.Level]time.Duration{command.Causal: 300 * time.Millisecond, command.Strong: time.Second}[level]
			s.expect(write.Answered() && write.Return-write.Call < limit, "%v", write)
		}
		leader.Start()
	})
}

// Every kind of fault, begun while the cluster rests.
func TestFaultsDuringARest(t *testing.T) {
	t.Parallel()
	for _, name := range FaultNames() {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, func(*Shape) {}, func(s scene) {
				write := s.must(s.in(us)[0], command.Causal, nil, "SET", "k", "v")
				s.Sleep(12 * time.Second)
				faults[name](s.run)
				s.Sleep(8 * time.Second)
				s.expectValue(s.must(s.in(ap)[1], command.Strong, write, "GET", "k"), "v")
			})
		})
	}
}

func TestAMendedLinkComesUpInAnIdleCluster(t *testing.T) {
	stageWith(t, 5, fullSize, func(s scene) {
		restart(s.Machines...) // so that they beat in step
		s.awaitHealthy("stuck: a node does not become ready")
		heal := s.Network.Separate(s.in(us), s.in(ap))
		s.Sleep(20 * time.Second)
		heal()
		s.Sleep(4 * time.Second)
		for _, machine := range s.in(us) {
			s.expect(machine.Status().Linked["ap"], "%v has no link with ap", machine)
		}
	})
}

func TestOnlyANodeThatIsHungOrIsolatedIsApart(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		healRegion, healNode := s.cutOff(ap), s.isolate(s.in(us)[2])
		s.Sleep(5 * time.Second)
		for _, machine := range s.Machines {
			s.expect(machine.Status().Apart == (machine == s.in(us)[2]), "%v is misjudged", machine)
		}
		healNode()
		healRegion()
	})
}
