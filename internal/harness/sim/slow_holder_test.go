package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
)

// stageSlowHolder gives a script the leader of a shard, and a way to time reads at a machine that lacks the shard.
func stageSlowHolder(t *testing.T, script func(s scene, leader *world.Machine, timeReads func() (sorted []time.Duration))) {
	stageWith(t, 3, sized(6, 6), func(s scene) {
		s.Sleep(4 * time.Second)
		roster := s.roster(0, us)
		outsider := s.in(us)[slices.IndexFunc(s.in(us), func(m *world.Machine) bool { return !slices.Contains(roster, m) })]
		reader, key := s.visitAt(outsider), s.keyIn(0, "listing")
		reader.gets(causal, "SET "+key+" hat", "OK")
		s.Sleep(100 * time.Millisecond) // until then only the leader may know that the write is committed
		script(s, roster[0], func() (took []time.Duration) {
			for index := range 200 {
				began := s.Now()
				reader.gets([]command.Level{causal, eventual}[index%2], "GET "+key, "hat")
				took = append(took, s.Now()-began)
				s.Sleep(3 * time.Millisecond)
			}
			slices.Sort(took)
			return took
		})
	})
}

func TestForwardedReadsGoRoundALeaderThatLagsAndReturnToIt(t *testing.T) {
	const lag, detours = 30 * time.Millisecond, "reads that went round a slow holder"
	stageSlowHolder(t, func(s scene, leader *world.Machine, timeReads func() []time.Duration) {
		timeReads()
		s.expect(s.counter(us, detours) == 0, "%d reads went round a prompt leader", s.counter(us, detours))
		leader.Lag = lag // too little for it to hand over
		took := timeReads()
		s.expect(took[190] < lag/5, "one read in twenty took %v", took[190])
		leader.Lag = 0
		s.Sleep(3 * time.Second)
		before := s.counter(us, detours)
		timeReads()
		s.expect(s.counter(us, detours) == before, "reads still go round the leader")
	})
}

func TestAForwardedReadDoesNotWaitOutALeadersStall(t *testing.T) {
	const stall = 100 * time.Millisecond
	stageSlowHolder(t, func(s scene, leader *world.Machine, timeReads func() []time.Duration) {
		leader.Pause(stall)
		took := timeReads()
		s.expect(took[199] < stall/4, "a read took %v", took[199])
	})
}
