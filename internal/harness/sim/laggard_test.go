package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
)

var everyLag = []time.Duration{200 * time.Millisecond, 700 * time.Millisecond, 2 * time.Second}

func TestALogThatNeedsItsLaggardServes(t *testing.T) {
	t.Parallel()
	for _, lag := range everyLag {
		t.Run(lag.String(), func(t *testing.T) {
			t.Parallel()
			stageLasting(t, 4, func(s scene, judge func(time.Duration)) {
				machines := s.shuffled(s.in(us))
				laggard, dead := machines[0], machines[1]
				laggard.Lag = lag
				judge(0)
				dead.Crash()
				judge(0)
				laggard.Lag = 0
				dead.Start()
			})
		})
	}
}

func TestAStrongLogThatNeedsItsLaggardServes(t *testing.T) {
	t.Parallel()
	for _, lag := range everyLag {
		t.Run(lag.String(), func(t *testing.T) {
			t.Parallel()
			stageLasting(t, 3, func(s scene, judge func(time.Duration)) {
				laggard, dead := pick(s.Random, s.in(us)...), pick(s.Random, s.in(eu)...)
				heal := s.isolate(s.in(ap)...)
				laggard.Lag = lag
				judge(0)
				dead.Crash()
				judge(0)
				laggard.Lag = 0
				dead.Start()
				heal()
			})
		})
	}
}

// The lag begins after the third machine has died, so both that are left campaign before either knows of it.
func TestTwoSlowCampaignsDoNotSplitTheVoteForEver(t *testing.T) {
	stageLasting(t, 24, func(s scene, judge func(time.Duration)) {
		leader, follower, dead := s.cast(us)
		dead.Crash()
		judge(0)
		laggard := pick(s.Random, leader, follower)
		laggard.Lag = s.Between(time.Second, 2*time.Second)
		judge(0)
		laggard.Lag = 0
		dead.Start()
	})
}

// A recovery cannot give a vacant slot back, so the member that returns is no reason for one.
func TestAReturningMemberDoesNotSpoilASlowElection(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{330 * time.Millisecond, time.Second} {
		t.Run(lag.String(), func(t *testing.T) {
			t.Parallel()
			stageLasting(t, 3, func(s scene, judge func(time.Duration)) {
				laggard, _, away := s.cast(us)
				away.Kill()
				judge(31 * time.Second)
				laggard.Lag = lag
				away.Start() // to a group that is about to lose its leader
				judge(0)
				laggard.Lag = 0
			})
		})
	}
}

// The laggard takes two of its round trips to join, and until then the new group can elect nobody.
func TestARecoveryWaitsForItsLaggardToJoin(t *testing.T) {
	stageLasting(t, 3, func(s scene, judge func(time.Duration)) {
		restarted, laggard, dead := s.cast(us)
		dead.Crash()
		judge(31 * time.Second)
		laggard.Lag = 700 * time.Millisecond
		judge(0)
		restarted.Kill()
		restarted.Start()
		dead.Start() // and looks like a reason for another recovery
		judge(0)
		laggard.Lag = 0
	})
}

// The node that forwards is near the leader, and cannot go by its round trip to it.
func TestAForwardedWriteWaitsForALogThatNeedsItsLaggard(t *testing.T) {
	stageWith(t, 3, func(shape *Shape) {
		fullSize(shape)
		shape.NodesPerRegion = 4
	}, func(s scene) {
		s.Sleep(3 * time.Second)
		roster, outsider := s.roster(0, us), s.in(us)[3]
		roster[1].Lag = 500 * time.Millisecond
		s.Sleep(3 * time.Second)
		roster[2].Kill()
		s.Sleep(3 * time.Second)
		s.visitAt(outsider).gets(causal, "ONCE id INCRBY count 1", "1")
		roster[1].Lag = 0
		roster[2].Start()
	})
}

// Here the laggard is in another region, of which the node that forwards knows nothing.
func TestAForwardedWriteWaitsForAStrongLogThatNeedsItsLaggard(t *testing.T) {
	stageWith(t, 3, func(shape *Shape) {
		fullSize(shape)
		shape.NodesPerRegion = 4
	}, func(s scene) {
		s.Sleep(3 * time.Second)
		heal, roster := s.isolate(s.in(ap)...), s.roster(0, eu)
		roster[1].Lag = 1300 * time.Millisecond
		s.Sleep(3 * time.Second)
		roster[2].Kill()
		s.Sleep(10 * time.Second)
		request := parse(strong, "INCRBY", "stock", "-1")
		request.Once, request.Timeout = []byte("id"), 7*time.Second
		response := s.in(us)[3].Call(&request)
		s.expect(response.Error == nil, "the write got %v", response.Error)
		roster[1].Lag = 0
		roster[2].Start()
		heal()
	})
}

// The lag grows slowly, so the leader never misses its quorum. It must hand over though writes keep coming,
// and though it hears that its successor has them all only after Raft would have given up.
func TestALeaderThatLagsHandsOverUnderLoad(t *testing.T) {
	stageLasting(t, 3, func(s scene, judge func(time.Duration)) {
		laggard, follower, _ := s.cast(us)
		stop := s.keepWriting(follower)
		for laggard.Lag < 600*time.Millisecond {
			laggard.Lag += 150 * time.Millisecond
			s.Sleep(50 * time.Millisecond)
		}
		s.awaitSuccessor(laggard, follower, false)
		judge(0)
		stop()
		laggard.Lag = 0
	})
}

// keepWriting sends writes to some machines, and waits only briefly for each.
func (s scene) keepWriting(machines ...*world.Machine) (stop func()) {
	busy := true
	s.Go(func() {
		for ; busy; s.Sleep(20 * time.Millisecond) {
			request := parse(eventual, "SET", "k", "v")
			request.Timeout = 50 * time.Millisecond
			pick(s.Random, machines...).Call(&request)
		}
	})
	return func() { busy = false }
}

// The leader logs the swap and then falls, so there is no call for a recovery. The rebooted
// machine answers promptly, but its vote is gone, and the election must wait for the laggard's.
func TestAnElectionDoesNotCountOnAMachineThatHasRebooted(t *testing.T) {
	stageLasting(t, 3, func(s scene, judge func(time.Duration)) {
		_, rebooted, laggard := s.cast(us)
		laggard.Lag = 700 * time.Millisecond
		rebooted.Crash()
		rebooted.Start()
		judge(0)
		laggard.Lag = 0
	})
}
