//go:build outages

package outages

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/bench/report"
	"github.com/quayside/tidemark/internal/model/command"
)

// At every size us-1, us-2 and us-3 hold shard 0, and us-1 and eu-1 prefer to lead it.

// longDead is how long a machine has been gone by the time of a second fault.
const longDead = 30 * time.Second

func TestALaggardAndAReboot(t *testing.T) {
	t.Parallel()
	for _, lag := range []string{"200ms", "2s"} {
		t.Run(lag, func(t *testing.T) {
			playAtEachSize(t, setup{}, func(s *stage) {
				s.probes.avoid("us-1", "us-3")
				s.fault("lag", "us-3", lag)
				time.Sleep(calmPeriod)
				rebooted := time.Now()
				s.fault("crash", "us-1")
				s.fault("start", "us-1")
				s.expectRecovery("from the reboot", rebooted, 15*time.Second, everywhere)
			})
		})
	}
}

func TestADeadMachineAndAReboot(t *testing.T) {
	playAtEachSize(t, setup{}, func(s *stage) {
		s.probes.avoid("us-3")
		s.fault("crash", "us-3")
		time.Sleep(longDead)
		s.fault("crash", "us-2")
		started := time.Now()
		s.fault("start", "us-2")
		s.expectRecovery("from its start", started, 15*time.Second, everywhere)
	})
}

func TestAHungDiskAndARestart(t *testing.T) {
	playAtEachSize(t, setup{}, func(s *stage) {
		s.probes.avoid("us-3")
		s.fault("hang", "us-3")
		hung := time.Now()
		named := eventually(s.Context(), time.Minute, func() bool {
			status, _ := s.tidemark("status")
			return strings.Contains(status, "its disk has hung")
		})
		if !named {
			s.Error("status does not name the hung disk")
		}
		s.fault("kill", "us-2")
		s.fault("start", "us-2")
		restarted := time.Now()
		what := "from the restart, " + seconds(restarted.Sub(hung)) + " into the hang"
		s.expectRecovery(what, restarted, time.Minute, everywhere)
	})
}

func TestARegionAwayAndASeveredPair(t *testing.T) {
	playAtEachSize(t, setup{}, func(s *stage) {
		s.fault("cut", "ap")
		time.Sleep(calmPeriod)
		leaders := s.overview().Shards[0].RegionalLeaders
		s.fault("sever", leaders["us"], leaders["eu"])
		s.expectRecovery("from the severing", time.Now(), 5*time.Second, outsideAP)
	})
}

func TestACutThatOutlastsTheBacklog(t *testing.T) {
	// There is enough data, and enough distance, for a copy to outlast a request's patience.
	far := [3]time.Duration{80 * time.Millisecond, 120 * time.Millisecond, 160 * time.Millisecond}
	playAtEachSize(t, setup{backlogKiB: 16, items: 150_000, roundTrips: far}, func(s *stage) {
		s.fault("cut", "ap")
		time.Sleep(20 * time.Second)
		s.fault("heal")
		healed := time.Now()
		if !eventually(s.Context(), time.Minute, func() bool { return s.copiesBegun() > 0 }) {
			s.Error("no shard was copied, so the cut did not outlast the backlog")
		}
		// Its shards change leader while they copy.
		s.probes.avoid("ap-1")
		s.fault("pause", "ap-1", "1s")
		s.expectRecovery("every region serves, from the heal", healed, time.Minute, everywhere)
		s.awaitHealthy()
		s.note("copies begun", fmt.Sprint(s.copiesBegun()), fmt.Sprint(len(s.layout.Shards), ", one for each shard"))

		var all, eventualReads share
		s.probes.each(healed, time.Now(), func(p *probe, made attempt) {
			if outsideAP(p) {
				all.add(made.err)
			}
			if outsideAP(p) && p.level == command.Eventual && !made.write {
				eventualReads.add(made.err)
			}
		})
		var slowest time.Duration
		for _, sample := range s.shop.between(healed, time.Now()) {
			if sample.Region != ap && sample.Class == report.EventualRead {
				eventualReads.addSample(sample)
				slowest = max(slowest, sample.Latency)
			}
		}
		s.note("us and eu after the heal: slowest eventual read", seconds(slowest), "no wait")
		s.expectShare("us and eu after the heal: eventual reads", eventualReads, 100)
		s.expectShare("us and eu after the heal: all requests", all, 99.9)
	})
}

func (s *stage) copiesBegun() (count uint64) {
	for _, answer := range s.overview().Nodes {
		if answer.Report != nil {
			count += answer.Report.Counters["table copies"]
		}
	}
	return count
}

// losePower crashes every machine of us, and starts all but us-3. It returns when the first started.
func (s *stage) losePower() (started time.Time) {
	s.probes.avoid("us-3")
	crashes := make(chan error)
	region := s.layout.NodesIn(us)
	for _, id := range region {
		go func() { crashes <- s.cluster.Fault(s.Context(), "crash", s.layout.Name(id)) }()
	}
	for range region {
		s.must(<-crashes)
	}
	started = time.Now()
	for _, id := range region {
		if name := s.layout.Name(id); name != "us-3" {
			s.fault("start", name)
		}
	}
	return started
}

// Both of the machines that kept their votes have rebooted, so neither can prove that the third never returned.
// The shard must wait, and an operator's word must end the wait and lose nothing.
func TestPowerLossWithAMachineLongDead(t *testing.T) {
	playAtEachSize(t, setup{}, func(s *stage) {
		s.probes.avoid("us-3")
		s.fault("crash", "us-3")
		time.Sleep(longDead)
		s.expectWaitUntil(s.losePower(), "trust-disks", "us", "--yes")
	})
}

// The absent machine may hold the only copy of a write, if another's disk has gone back. None has, so neither
// command may lose anything.
func TestPowerLossThatOneMachineDoesNotSurvive(t *testing.T) {
	t.Parallel()
	for _, remedy := range [][]string{{"strike", "us-3", "--accept-loss"}, {"trust-disks", "us", "--yes"}} {
		t.Run(remedy[0], func(t *testing.T) {
			playAtEachSize(t, setup{}, func(s *stage) {
				s.expectWaitUntil(s.losePower(), remedy[0], remedy[1:]...)
			})
		})
	}
}

// expectWaitUntil checks that shards wait for us-3 after a loss of power, that status says so, and that the
// command which it offers ends the wait.
func (s *stage) expectWaitUntil(powerReturned time.Time, remedy string, arguments ...string) {
	const target = 15 * time.Second
	if _, stuck := s.probes.awaitRecovery(powerReturned, target, everywhere); len(stuck) == 0 {
		s.Error("every shard serves, although us-3 may hold the only copy of a write")
	}
	status, _ := s.tidemark("status")
	if !strings.Contains(status, "tidemark strike us-3") || !strings.Contains(status, "tidemark "+remedy) {
		s.Errorf("status does not name the machine and the command:\n%s", status)
	}
	given := time.Now()
	output, err := s.tidemark(remedy, arguments...)
	if err != nil {
		s.Errorf("%s: %v\n%s", remedy, err, output)
	}
	s.expectRecovery("from the command", given, target, everywhere)
}

func TestARollingRebootOfEveryMachine(t *testing.T) {
	playAtEachSize(t, setup{}, func(s *stage) {
		began := time.Now()
		output, err := s.tidemark("rolling-restart", "--reboot", "--timeout", healTimeout.String())
		if err != nil {
			s.Errorf("%v:\n%s", err, output)
		}
		var requests share
		for _, sample := range s.shop.between(began, time.Now()) {
			requests.addSample(sample)
		}
		s.note("for each machine", seconds(time.Since(began)/time.Duration(len(s.members))), "none")
		s.expectShare("the shop's requests, which are never retried", requests, 99)
	})
}
