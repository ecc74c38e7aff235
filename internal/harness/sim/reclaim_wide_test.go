package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
)

// A reclaim that goes in steps must reach the last, whether its key is left alone or is written all the while.
func TestAWideKeyThatHasExpiredGoesInSteps(t *testing.T) {
	const size = 20_000
	for name, busy := range map[string]bool{"quiet": false, "busy": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stageWith(t, 1, func(shape *Shape) { fullSize(shape); shape.Limits.TombstoneGrace = time.Second }, func(s scene) {
				client, words := s.visit(us), []string{"SADD", "online"}
				for member := range size {
					words = append(words, fmt.Sprint(member))
				}
				s.raw(client.machine, causal, words...)
				client.gets(causal, "PEXPIRE online 500", "1")
				s.Sleep(time.Second)
				hidden := func(region int) (count int) {
					s.Machines[3*region].Visit(func(n *node.Node) { count = n.Replica(0).Regional().Record([]byte("online")).HiddenElements() })
					return count
				}
				left, steps, added := size, 0, 0
				for end := s.Now() + 40*time.Second; left > 0 && s.Now() < end; s.Sleep(100 * time.Millisecond) {
					if busy {
						client.gets(causal, fmt.Sprint("SADD online new", added), "1")
						added++
					}
					if now := hidden(0); now < left {
						left, steps = now, steps+1
					}
				}
				s.Sleep(time.Second)
				s.expect(steps > 1 && left+hidden(1)+hidden(2) == 0, "after %d steps, %d members are left", steps, left)
				client.gets(causal, "SCARD online", fmt.Sprint(added))
			})
		})
	}
}
