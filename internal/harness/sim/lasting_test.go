package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// stageLasting plays a script whose faults the liveness oracle judges, once the preferred leaders lead.
func stageLasting(t *testing.T, seeds uint64, script func(s scene, judge func(hold time.Duration))) {
	stageWith(t, seeds, fullSize, func(s scene) {
		s.Sleep(3 * time.Second)
		oracle := s.newOracle()
		script(s, func(hold time.Duration) {
			oracle.observe()
			oracle.freeze(hold)
		})
	})
}

func TestSeedsWithLastingFaults(t *testing.T) {
	t.Parallel()
	seeds := seedCount(40)
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			expectPass(t, Run(seed, Options{Lasting: true}))
		})
	}
}

func TestSeedsWithPartialFaults(t *testing.T) {
	t.Parallel()
	seeds := seedCount(20)
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			expectPass(t, Run(seed, Options{Faults: []string{}, Lasting: true, Partial: true}))
		})
	}
}

// A region stops, and the oracle is told of only some of its machines. So it takes the rest for the core's failing.
func TestTheLivenessOracleCanFail(t *testing.T) {
	t.Parallel()
	shape := Shape{NodesPerRegion: 3, Shards: 1, SyncTime: time.Millisecond}
	fullSize(&shape)
	for want, known := range map[string]int{"unavailable": 0, "status does not say": 2} {
		result := newRun(1, Options{}, shape).play(func(r *run) {
			oracle := r.newOracle()
			r.kill(r.in(us)[:known]...)
			oracle.observe()
			r.kill(r.in(us)[known:]...)
			oracle.freeze(0)
			r.switchOnLater(r.in(us)...)
		})
		if !slices.ContainsFunc(result.Failures, func(f world.Failure) bool { return strings.HasPrefix(f.Kind, want) }) {
			t.Errorf("no failure begins with %q: %v", want, result.Failures)
		}
	}
}

// The leader is still leading when the newcomer asks to join, and must not propose what cannot commit.
func TestAFollowerMayRebootAtOnceBesideAVacantSlot(t *testing.T) {
	stageLasting(t, 3, func(s scene, judge func(time.Duration)) {
		_, follower, dead := s.cast(us)
		dead.Crash()
		judge(31 * time.Second)
		follower.Crash()
		follower.Start()
		judge(0)
		dead.Start()
	})
}

func TestOnePairThatCannotTalkStopsNothingWhileARegionIsAway(t *testing.T) {
	stageLasting(t, 3, func(s scene, judge func(time.Duration)) {
		heal := s.isolate(s.in(ap)...)
		judge(11 * time.Second)
		one, _, _ := s.cast(us)
		other, _, _ := s.cast(eu)
		mend := s.Network.Separate([]*world.Machine{one}, []*world.Machine{other})
		judge(0)
		mend()
		heal()
	})
}

// The strong log has five members left, and its leader hears them all. The rest of ap hears only four, and so refuses.
func TestAMemberThatHearsOnlyAMinoritySaysSoThoughItHasALeader(t *testing.T) {
	stageWith(t, 3, func(shape *Shape) {
		fullSize(shape)
		shape.Home = us
	}, func(s scene) {
		s.Sleep(3 * time.Second)
		oracle, dead, apart := s.newOracle(), s.in(us)[2], s.in(ap)[2]
		dead.Crash()
		heal, mend := s.isolate(s.in(eu)...), s.Network.Separate([]*world.Machine{apart}, s.neighboursOf(apart))
		oracle.observe()
		oracle.freeze(5 * time.Second)
		mend()
		heal()
		dead.Start()
	})
}

// A leader whose disk has hung sends nothing. If it still appended, it would have the best log, and a
// recovery would have to wait for it.
func TestAHungLeaderDoesNotOutrunItsFollowers(t *testing.T) {
	stageLasting(t, 5, func(s scene, judge func(time.Duration)) {
		hung, rebooted, bystander := s.cast(us)
		free := hung.HangDisk()
		rebooted.Crash()
		rebooted.Start()
		stop := s.keepWriting(hung, bystander)
		judge(0)
		stop()
		free()
	})
}

// All three run, but the one whose disk has just hung proposes the recovery. Its entry never reaches a disk or a
// peer, so it must not make that log the best.
func TestAHungProposerDoesNotStopTheNextRecovery(t *testing.T) {
	stageLasting(t, 3, func(s scene, judge func(time.Duration)) {
		heal := s.isolate(s.in(us)...)
		for _, machine := range s.in(us) {
			machine.Crash()
			machine.Start()
		}
		judge(3 * time.Second)
		free := s.in(us)[0].HangDisk()
		heal()
		judge(0)
		free()
	})
}

// The leader's disk hangs just after it has synced an entry that the others have not, and they lose power. Nothing
// shows that their disks never had it, so the shard must wait. The oracle may excuse that, and only while the entry is there.
func TestAHungDiskIsWaitedForOnlyIfItHasTheBestLog(t *testing.T) {
	t.Parallel()
	for name, ahead := range map[string]bool{"ahead": true, "level": false} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 3, fullSize, func(s scene) {
				s.Sleep(3 * time.Second)
				oracle := s.newOracle()
				leader, second, third := s.cast(us)
				if ahead {
					second.StickDisk(100 * time.Millisecond)
					third.StickDisk(100 * time.Millisecond)
					s.Go(func() { s.visitAt(leader).ask(causal, "SET k v") })
					s.Sleep(50 * time.Millisecond)
				}
				defer leader.HangDisk()()
				for _, machine := range []*world.Machine{second, third} {
					machine.CrashLosingUnsynced()
					machine.Start()
				}
				oracle.observe()
				s.expect(oracle.model.Weak(0, us) != ahead, "service is owed: %v", oracle.model.Weak(0, us))
				oracle.freeze(0)
			})
		})
	}
}
