package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// A stall stops some machines, or a part of each, for a while.
type stall func(s scene, machines []*world.Machine, length time.Duration)

// pauseProcesses also drops the frames that are sent meanwhile, so that none is waiting when the processes wake.
func pauseProcesses(s scene, machines []*world.Machine, length time.Duration) {
	s.After(length, s.isolate(machines...))
	for _, machine := range machines {
		machine.Pause(length)
	}
}

// pauseOtherLanes stops a lane that does not have the shard. The node then takes no frames in any lane.
func pauseOtherLanes(_ scene, machines []*world.Machine, length time.Duration) {
	for _, machine := range machines {
		machine.PauseLane((machine.LaneOf(0)+1)%machine.LaneCount(), length)
	}
}

// stickDisks begins with a cut, which ends before anything is extended. A region that returns from one has less time
// to show more of its stream than a log with stuck disks takes to lose its leader.
func stickDisks(s scene, machines []*world.Machine, length time.Duration) {
	s.After(1150*time.Millisecond, s.isolate(machines...))
	for _, machine := range machines {
		machine.StickDisk(length)
	}
}

func TestARegionThatStallsDestroysNoKeyThatWasExtendedMeanwhile(t *testing.T) {
	t.Parallel()
	twoLanes := func(shape *Shape) {
		fullSizeNoGrace(shape)
		shape.fixLanes(2)
	}
	for name, stop := range map[string]stall{"processes": pauseProcesses, "lanes": pauseOtherLanes, "disks": stickDisks} {
		// The first outlasts the wait for a region that is silent, and the second that for one whose stream stands still.
		for _, length := range []time.Duration{3 * time.Second, 4700 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " for ", length), func(t *testing.T) {
				t.Parallel()
				stageUnderBothRules(t, 2, twoLanes, func(s scene) { s.extendDuringStall(stop, length) })
			})
		}
	}
}

// extendDuringStall has ap extend some hashes while us is stalled. Writes to them reach us just before its stall ends.
func (s scene) extendDuringStall(stop stall, length time.Duration) {
	s.Sleep(4 * time.Second) // for leaders to stop moving
	far := s.visit(ap)
	far.eachGets(causal, "HSET cart%d hat 1", "1")
	far.eachGets(causal, "PEXPIRE cart%d 2200", "1")
	s.Sleep(300 * time.Millisecond)
	s.visit(us).eachGets(causal, "HGET cart%d hat", "1")

	stop(s, s.in(us), length)
	endsAt := s.Now() + length
	far.gets(causal, "SET news 1", "OK")
	for _, machine := range s.in(us) { // from here on each waits for more of the stream from ap
		reader := s.visitAt(machine)
		reader.past = far.past
		s.Go(func() { reader.ask(causal, "GET news") })
	}
	s.Sleep(1400 * time.Millisecond)
	s.Together(4, func(index int) { // so that the extensions queue behind these, outside the log in us
		far.gets(causal, fmt.Sprint("SET filler", index, " ", strings.Repeat("x", s.shape.Limits.ChunkBytes)), "OK")
	})
	far.eachGets(causal, "EXPIRE cart%d 600", "1")

	s.Sleep(endsAt - 100*time.Millisecond - s.Now())
	s.Together(severalKeys, func(index int) {
		s.visitAt(s.in(us)[index%3]).ask(causal, fmt.Sprintf("HSET cart%d scarf 1", index))
	})
	s.awaitHealthy("stuck: a node does not become ready")
	s.eachSettlesOn("HGET cart%d hat", "1")
}
