package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// slowCopies makes a snapshot's page hold one of the keys that fill writes.
func slowCopies(shape *Shape) {
	shape.Limits.ChunkBytes, shape.Limits.LogBytes, shape.Limits.CheckpointInterval = 250, 1000, 100*time.Millisecond
	shape.Limits.ArchiveBytes = 0 // or a member that falls behind would need no snapshot
	shape.FlushDelay, shape.SyncTime = 0, time.Millisecond
}

func (s scene) fill(machine *world.Machine, from, to int) {
	s.Together(to-from, func(index int) {
		s.Sleep(time.Duration(index) * 5 * time.Millisecond)
		s.expect(s.raw(machine, causal, "SET", fmt.Sprint(from+index), strings.Repeat("v", 1000)).Error == nil, "cannot load")
	})
}

// withASlowCopy plays a script while one follower of us copies a snapshot, which takes it about a minute. That stands
// for the hour that docs/sizing.md gives for a real machine. The copier is healthy, and its round trips are 40 ms.
func withASlowCopy(t *testing.T, fallBehind func(s scene, copier *world.Machine) (resume func()), script func(s scene, leader, other *world.Machine)) {
	stageWith(t, 3, func(shape *Shape) { fullSize(shape); slowCopies(shape) }, func(s scene) {
		s.Sleep(4 * time.Second)
		leader, other, copier := s.cast(us)
		s.fill(leader, 0, 1500)
		resume := fallBehind(s, copier)
		s.fill(leader, 1500, 1520)
		s.Sleep(2 * time.Second)
		copier.Lag = 40 * time.Millisecond
		resume()
		s.Sleep(4 * time.Second)
		s.visitAt(leader).gets(causal, "SET k before", "OK")
		s.expect(!copier.Status().Ready, "the copy is over too soon")
		script(s, leader, other)
		copier.Lag = 0
	})
}

// Two of the three machines are up, and both have every write. Beside a dead machine they would serve within a second.
func TestARestartBesideAMachineThatIsCopyingDoesNotBlock(t *testing.T) {
	t.Parallel()
	for cause, fallBehind := range map[string]func(scene, *world.Machine) func(){
		"a new disk": func(_ scene, copier *world.Machine) func() {
			copier.ReplaceDisk(world.EmptyImage())
			return copier.Start
		},
		"a short cut": func(s scene, copier *world.Machine) func() { return s.isolate(copier) },
	} {
		for _, who := range []string{"follower", "leader"} {
			t.Run(cause+"/"+who, func(t *testing.T) {
				withASlowCopy(t, fallBehind, func(s scene, leader, other *world.Machine) {
					if who == "leader" {
						leader, other = other, leader
					}
					restart(other)
					began := s.Now()
					s.Until(3*time.Minute, func() bool { return s.visitAt(leader).ask(causal, "SET k after") == "OK" })
					s.expect(s.Now()-began < 5*time.Second, "writes were refused for %v", s.Now()-began)
				})
			})
		}
	}
}

// The disk stalls for six seconds in every forty. No stall may send the copy back to its first page.
func TestACopyOutlastsAStallOfItsDisk(t *testing.T) {
	var copier *world.Machine
	withASlowCopy(t, func(_ scene, chosen *world.Machine) func() {
		copier = chosen
		copier.ReplaceDisk(world.EmptyImage())
		return copier.Start
	}, func(s scene, _, _ *world.Machine) {
		for range 5 {
			if s.Until(34*time.Second, func() bool { return copier.Status().Ready }) {
				return
			}
			copier.StickDisk(6 * time.Second)
			s.Sleep(6 * time.Second)
		}
		s.expect(false, "a copy that takes a minute has not ended after 200 s")
	})
}
