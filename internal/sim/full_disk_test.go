package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/known"
	"github.com/quayside/tidemark/internal/node"
)

// None of it can be trimmed, since no other region has it.
func TestABacklogPastItsLimitIsNotReadForEachWrite(t *testing.T) {
	const values, valueBytes = 240, 100 << 10
	stageWith(t, 1, func(shape *Shape) {
		briefCheckpoints(shape)
		shape.Limits.BacklogBytes = 1 << 20
	}, func(s scene) {
		heal := s.cutOff(ap)
		leader, _, _ := s.cast(ap)
		shopper := s.visitAt(leader)
		for range values {
			shopper.gets(causal, "SET photo "+strings.Repeat("x", valueBytes), "OK")
		}
		s.Sleep(4 * s.Limits.CheckpointInterval)
		before := leader.ScannedBytes()
		for count := 1; count <= 20; count++ {
			shopper.gets(causal, "INCR n", fmt.Sprint(count))
		}
		read := leader.ScannedBytes() - before
		s.expect(read < values*valueBytes/4, "20 small writes read %d KiB of a backlog of %d KiB", read>>10, values*valueBytes>>10)
		heal()
		s.settlesOn("GET n", "20")
	})
}

func TestOtherRegionsWritesWaitWhileADiskIsExhausted(t *testing.T) {
	const values, valueBytes = 40, 50 << 10
	stageWith(t, 2, briefCheckpoints, func(s scene) {
		exhaust := func(exhausted bool) {
			for _, machine := range s.in(ap) {
				machine.SetDiskFull(exhausted)
				machine.Visit(func(n *node.Node) { n.SetDiskExhausted(exhausted) })
			}
		}
		s.visit(ap).gets(causal, "SET own left", "OK")
		exhaust(true)
		shopper, witness := s.visit(us), s.in(ap)[0]
		before := witness.LogBytes() + witness.StateBytes()
		for number := range values {
			shopper.gets(causal, fmt.Sprint("SET photo", number, " ", strings.Repeat("x", valueBytes)), "OK")
		}
		shopper.gets(causal, "SET last arrived", "OK")
		s.Sleep(5 * time.Second)
		grown := witness.LogBytes() + witness.StateBytes() - before
		s.expect(grown < values*valueBytes/4, "a disk with no room took %d KiB more", grown>>10)
		shopper.handTo(eu).gets(causal, "GET own", "left")
		shopper.gets(strong, "INCR n", "1")
		exhaust(false)
		s.settlesOn("GET last", "arrived")
	})
}

// Only a leader looks at its room. A real follower goes on to its last byte, and can then free nothing.
func TestAFollowerWithAnExhaustedDiskKeepsItsLastRoom(t *testing.T) {
	known.Bug(t, "C5a", "a follower with no room took")
	const values, valueBytes = 40, 50 << 10
	stageWith(t, 1, briefCheckpoints, func(s scene) {
		leader, follower, _ := s.cast(ap)
		follower.SetDiskFull(true)
		follower.Visit(func(n *node.Node) { n.SetDiskExhausted(true) })
		shopper, before := s.visitAt(leader), follower.LogBytes()+follower.StateBytes()
		for number := range values {
			shopper.gets(causal, fmt.Sprint("SET photo", number, " ", strings.Repeat("x", valueBytes)), "OK")
		}
		s.Sleep(5 * time.Second)
		grown := follower.LogBytes() + follower.StateBytes() - before
		s.expect(grown < values*valueBytes/4, "a follower with no room took %d KiB more", grown>>10)
	})
}
