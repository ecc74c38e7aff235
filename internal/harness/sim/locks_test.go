package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
)

// A new regional leader stamps up to a lease ahead of real time, and the strong log's clock follows.
func TestAChangeOfLeaderHandsNoLockOverEarly(t *testing.T) {
	const lifetime, left = time.Second, 180 * time.Millisecond
	attempts := [][2]string{
		{"SET %s bo NX EX 1", "nil"}, {"SET %s bo NX", "nil"}, {"SETNX %s bo", "0"}, {"SET %s bo NX GET", "ann"},
		{"DELIFEQ %s cy", "0"}, {"SET %s cy IFEQ cy", "nil"}, {"SET %s cy IFEQ cy EX 1", "nil"},
	}
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second) // for leaders to stop moving
		leader, follower, _ := s.cast(us)
		heldUntil := s.Now() + lifetime
		s.Together(len(attempts), func(index int) {
			s.visit(eu).gets(strong, fmt.Sprintf("SET lock%d ann NX EX 1", index), "OK")
		})
		s.Sleep(heldUntil - left - s.Now())
		s.visit(us).gets(causal, "SET cart lamp", "OK") // which renews the lease
		leader.Visit(func(n *node.Node) { n.Retire() })
		s.Sleep(40 * time.Millisecond)
		s.Together(len(attempts), func(index int) {
			key := fmt.Sprint("lock", index)
			// The second shows that the first, in failing, did not end the lock.
			turns := [][2]string{attempts[index], {"SET %s di NX", "nil"}}
			s.Together(len(turns), func(turn int) {
				rival := s.visitAt(follower)
				rival.gets(causal, "SET cart rug", "OK")
				s.Sleep(time.Duration(turn) * 10 * time.Millisecond)
				line := fmt.Sprintf(turns[turn][0], key)
				reply := rival.ask(strong, line)
				s.expect(reply == turns[turn][1], "%s gave %s with %v left", line, reply, heldUntil-s.Now())
			})
			s.Sleep(heldUntil + 100*time.Millisecond - s.Now())
			s.visit(eu).gets(strong, "SET "+key+" ed NX", "OK")
		})
		restart(leader)
	})
}
