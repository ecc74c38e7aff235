package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// Two seconds is both the lag that is promised and the usual length of several timers.
var promisedLags = []time.Duration{2 * time.Second, 2050 * time.Millisecond, 3 * time.Second}

func stageSlowQuorums(t *testing.T, tune func(*node.Limits), script func(s scene, lag time.Duration)) {
	for _, lag := range promisedLags {
		t.Run(lag.String(), func(t *testing.T) {
			t.Parallel()
			stageAtFullSize(t, tune, func(s scene) {
				s.Sleep(3 * time.Second)
				script(s, lag)
			})
		})
	}
}

// slowDown leaves a region's log with a leader, one follower that lags and one that is dead, and lets that settle.
func (s scene) slowDown(region hlc.Region, lag time.Duration) (leader *visitor, mend func()) {
	first, laggard, dead := s.cast(region)
	laggard.Lag = lag
	s.Sleep(3 * time.Second)
	dead.Crash()
	s.Sleep(35 * time.Second)
	return s.visitAt(first), func() {
		laggard.Lag = 0
		dead.Start()
	}
}

// askPatiently is ask with a timeout that no lag explains.
func (v *visitor) askPatiently(level command.Level, words ...string) string {
	request := parse(level, words...)
	request.Past, request.Timeout = v.past, 30*time.Second
	response := v.machine.Call(&request)
	if response.Error != nil {
		return response.Error.Error()
	}
	v.past = response.Past
	return ""
}

// us reboots with nothing wrong in it. eu can commit, but only in a round trip to its laggard.
func TestARegionRecoversWhileAnothersQuorumIsSlow(t *testing.T) {
	t.Parallel()
	stageSlowQuorums(t, nil, func(s scene, lag time.Duration) {
		_, mend := s.slowDown(eu, lag)
		defer mend()
		shopper := s.visit(us)
		shopper.gets(causal, "SET k before", "OK")
		s.powerCycle(s.in(us)...)
		var answer string
		s.expect(s.Until(2*time.Minute, func() bool {
			answer = shopper.ask(causal, "GET k")
			return answer == "before"
		}), "two minutes after its reboot, us answers %s", answer)
	})
}

// The same, but it is eu's disks that are slow, and its links are prompt.
func TestARegionRecoversWhileAnothersDisksAreSlow(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		s.Sleep(3 * time.Second)
		for _, machine := range s.in(eu) {
			machine.DiskDelay = 1500 * time.Millisecond
			defer func() { machine.DiskDelay = 0 }()
		}
		shopper := s.visit(us)
		shopper.gets(causal, "SET k before", "OK")
		s.Sleep(5 * time.Second)
		s.powerCycle(s.in(us)...)
		var answer string
		s.expect(s.Until(30*time.Second, func() bool {
			answer = shopper.ask(causal, "GET k")
			return answer == "before"
		}), "half a minute after its reboot, us answers %s", answer)
	})
}

// With ap away, only eu can say that it has the write in the token, and that takes it a round trip to its laggard.
func TestTheBarrierWaitsForASlowQuorum(t *testing.T) {
	t.Parallel()
	stageSlowQuorums(t, nil, func(s scene, lag time.Duration) {
		defer s.isolate(s.in(ap)...)()
		_, mend := s.slowDown(eu, lag)
		defer mend()
		shopper := s.visit(us)
		for round := range 6 {
			s.Sleep(10 * time.Second)
			shopper.gets(causal, fmt.Sprint("SET cart ", round), "OK")
			failure := shopper.askPatiently(strong, "INCRBY", "stock", "-1")
			s.expect(failure == "", "checkout %d: %s", round, failure)
		}
	})
}

// A shard has stopped in us, so its strong reads of three large carts wait at another shard's barrier for as long as that holds anything.
func TestWhatWaitsAtTheBarrierKeepsOutNoOtherRegion(t *testing.T) {
	const stopped, healthy, fields = 0, 2, 11
	stageWith(t, 1, sized(5, 5), func(s scene) {
		s.Sleep(4 * time.Second)
		roster, value := s.roster(healthy, us), strings.Repeat("x", command.MaxValueBytes)
		cart := func(index int) string { return s.keyIn(healthy, fmt.Sprint("cart", index)) }
		for index, machine := range roster {
			for field := range fields {
				s.visitAt(machine).gets(causal, fmt.Sprint("HSET ", cart(index), " ", field, " ", value), "1")
			}
		}
		s.Sleep(time.Second)
		dead, _ := s.stopShard(stopped)
		s.Sleep(3 * time.Second)
		s.Together(len(roster), func(index int) {
			shopper := s.visitAt(roster[index])
			shopper.gets(causal, "HSET "+cart(index)+" hat 1", "1")
			shopper.gets(strong, "HLEN "+cart(index), "NOQUORUM")
		})
		for _, region := range us.Others() {
			// The checkout depends on the write before it, so it waits at the barrier too.
			shopper, name := s.visit(region), s.Map.Regions[region]
			shopper.gets(causal, "SET "+s.keyIn(healthy, name+"-cart")+" hat", "OK")
			shopper.gets(strong, "INCR "+s.keyIn(healthy, name+"-sold"), "1")
		}
		s.Sleep(10 * time.Second) // so that the carts never enter the strong log, whose nine copies are all in memory here
		s.switchOnLater(dead...)
	})
}

// The cut outlasts the backlog, so eu must copy a table, and commit each page by a round trip to its laggard.
func TestARegionWithASlowQuorumCanCopyATable(t *testing.T) {
	t.Parallel()
	stageSlowQuorums(t, func(limits *node.Limits) { limits.BacklogBytes = 1 << 10 }, func(s scene, lag time.Duration) {
		reader, mend := s.slowDown(eu, lag)
		defer mend()
		heal, writer := s.isolate(s.in(eu)...), s.visit(us)
		for index := range 100 {
			writer.gets(causal, fmt.Sprintf("SET key:%d %0100d", index, index), "OK")
			s.Sleep(50 * time.Millisecond)
		}
		writer.gets(causal, "SET k last", "OK")
		s.Sleep(3 * time.Second)
		heal()
		var answer string
		s.expect(s.Until(2*time.Minute, func() bool {
			answer = reader.ask(eventual, "GET k")
			return answer == "last"
		}), "two minutes after the heal, eu answers %s", answer)
	})
}

// The group must be recovered with the laggard, and then elect a leader with it. A probe, a prepare and a campaign
// take four round trips. Fetching the log must add none.
func TestARecoveryWithALaggardWastesNoCampaign(t *testing.T) {
	t.Parallel()
	stageSlowQuorums(t, nil, func(s scene, lag time.Duration) {
		restarted, laggard, dead := s.cast(eu)
		laggard.Lag = lag
		s.Sleep(10 * time.Second)
		dead.Kill()
		restart(restarted)
		began := s.Now()
		s.Until(time.Minute, func() bool { return restarted.Status().Replicas[0].Regional.Leader != "" })
		s.expect(s.Now()-began < 5*lag, "there was no leader for %v", s.Now()-began)
		laggard.Lag = 0
		dead.Start()
	})
}

// us stands still while it elects a leader with its laggard. More is written meanwhile than is kept for a region that has stalled.
func TestARegionThatIsOnlySlowNeedsNoCopyOfATable(t *testing.T) {
	t.Parallel()
	stageSlowQuorums(t, func(limits *node.Limits) { limits.BacklogBytes = 1 << 10 }, func(s scene, lag time.Duration) {
		dead, _, laggard := s.cast(us)
		laggard.Lag = lag
		s.Sleep(10 * time.Second)
		dead.Crash()
		writer := s.visit(eu)
		for index := range 100 {
			writer.gets(causal, fmt.Sprintf("SET key:%d %0100d", index, index), "OK")
			s.Sleep(300 * time.Millisecond)
		}
		s.expect(s.counter(us, "table copies") == 0, "us copied a table")
		laggard.Lag = 0
		dead.Start()
	})
}
