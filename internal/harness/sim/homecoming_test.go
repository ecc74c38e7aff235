package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// stageHomecoming plays a script from the moment at which eu, the home region, returns from a cut.
// It has missed 2,000 writes, and a backlog of backlogBytes has been kept for it.
func stageHomecoming(t *testing.T, backlogBytes int, script func(s scene, catchingUp func() bool)) {
	stageWith(t, 2, func(shape *Shape) {
		usualLimits(shape)
		shape.Limits.BacklogBytes, shape.Limits.ChunkBytes, shape.FlushDelay, shape.SyncTime = backlogBytes, 2<<10, 0, time.Millisecond
	}, func(s scene) {
		s.Sleep(3 * time.Second)
		heal := s.isolate(s.in(eu)...)
		s.Together(10, func(writer int) {
			for index := range 200 {
				s.raw(s.in(us)[0], causal, "SET", fmt.Sprint(writer, "-", index), fmt.Sprintf("%0100d", index))
			}
		})
		s.raw(s.in(us)[0], causal, "SET", "last", "yes")
		s.Sleep(8 * time.Second)
		heal()
		script(s, func() (catchingUp bool) {
			for _, machine := range s.in(eu) {
				machine.Visit(func(n *node.Node) {
					catchingUp = catchingUp || n.Replica(0).Regional().Record([]byte("last")).Vector() == hlc.Vector{}
				})
			}
			return catchingUp
		})
	})
}

func (s scene) strongLeadIsHome() bool {
	leader, _ := s.leaders(s.in(us)[0], 0)
	return leader.Region == eu
}

// Catching up is hard work, and it begins only after the first frames have come. Here eu's disks are slow
// meanwhile, and one of its machines stands still now and then: the strong leader, if that is there.
func TestAReturningHomeRegionHoldsUpNoStrongWriteElsewhere(t *testing.T) {
	t.Parallel()
	for name, backlogBytes := range map[string]int{"it copies": 10 << 10, "it drains": 1 << 30} {
		t.Run(name, func(t *testing.T) {
			stageHomecoming(t, backlogBytes, func(s scene, catchingUp func() bool) {
				straining, writes, slowest := true, 0, time.Duration(0)
				for _, region := range eu.Others() {
					s.Go(func() {
						for client := s.visit(region); straining; s.Sleep(50 * time.Millisecond) {
							began := s.Now()
							client.gets(strong, fmt.Sprint("SET stock", region, " 1"), "OK")
							writes, slowest = writes+1, max(slowest, s.Now()-began)
						}
					})
				}
				for _, machine := range s.in(eu) {
					machine.DiskDelay = 20 * time.Millisecond
				}
				for s.Sleep(500 * time.Millisecond); catchingUp(); s.Sleep(time.Second) {
					if leader, _ := s.leaders(s.in(us)[0], 0); leader.Region == eu {
						leader.Pause(600 * time.Millisecond)
					} else {
						s.in(eu)[0].Pause(600 * time.Millisecond)
					}
				}
				straining = false
				for _, machine := range s.in(eu) {
					machine.DiskDelay = 0
				}
				s.expect(writes >= 20, "eu caught up within %d writes", writes)
				s.expect(slowest < 400*time.Millisecond, "a strong write took %v", slowest)
				s.expect(s.Until(10*time.Second, s.strongLeadIsHome), "the strong log is not handed back")
			})
		})
	}
}

func TestAnUnwellStrongLeaderPassesOverARegionThatIsCatchingUp(t *testing.T) {
	stageHomecoming(t, 10<<10, func(s scene, catchingUp func() bool) {
		s.Sleep(500 * time.Millisecond)
		old, _ := s.leaders(s.in(us)[0], 0)
		old.SetDiskFull(true)
		s.awaitSuccessor(old, s.in(us)[0], true)
		s.expect(catchingUp(), "eu has caught up too soon")
		s.expect(!s.strongLeadIsHome(), "the strong log was handed to eu")
		old.SetDiskFull(false)
	})
}

// A region that is silent has no backlog to give, however far eu is behind it.
func TestTheStrongLeadGoesHomeWhileAThirdRegionIsAway(t *testing.T) {
	stageHomecoming(t, 1<<30, func(s scene, _ func() bool) {
		heal := s.isolate(s.in(ap)...)
		s.expect(s.Until(30*time.Second, s.strongLeadIsHome), "the strong log is not handed back")
		heal()
	})
}
