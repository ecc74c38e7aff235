package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
)

func TestABacklogIsBoundedOnlyWhileItsDisksAreShortOfRoom(t *testing.T) {
	stageWith(t, 3, func(shape *Shape) { shape.Limits.BacklogBytes = 200 }, func(s scene) {
		total := 0
		copiesAfterCut := func(roomyAtTheEnd bool) uint64 {
			setRoomy := func(roomy bool) {
				for _, machine := range append(s.in(us), s.in(eu)...) {
					machine.Visit(func(n *node.Node) { n.SetDiskRoomy(roomy) })
				}
			}
			setRoomy(true)
			heal := s.cutOff(ap)
			client := s.visit(us)
			for range 50 {
				total++
				client.gets(causal, "INCR n", fmt.Sprint(total))
			}
			setRoomy(roomyAtTheEnd)
			s.Sleep(5 * time.Second)
			heal()
			s.settlesOn("GET n", fmt.Sprint(total))
			return s.counter(ap, "table copies")
		}
		s.expect(copiesAfterCut(true) == 0, "a backlog was dropped though the disks had room")
		s.expect(copiesAfterCut(false) > 0, "a backlog was kept though the disks had no room")
	})
}
