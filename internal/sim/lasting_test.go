package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/sim/world"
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

// A region stops, and the oracle is told of only some of its machines. So it takes the rest for the core's failing.
func TestTheLivenessOracleCanFail(t *testing.T) {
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

var everyLag = []time.Duration{200 * time.Millisecond, 700 * time.Millisecond, 2 * time.Second}

func TestALogThatNeedsItsLaggardServes(t *testing.T) {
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
