package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// A new regional leader stamps up to a lease ahead of real time, and the strong log's clock follows.
func TestAChangeOfLeaderHandsNoLockOverEarly(t *testing.T) {
	const lifetime, left = time.Second, 180 * time.Millisecond
	// A key goes within 100 ms. A write may just have missed that, and then needs a second trip to the strong leader.
	const answeredWithin = (100 + 2*40) * time.Millisecond
	takesAFreeLock := func(line string) bool { return strings.Contains(line, "NX") || strings.HasPrefix(line, "INCR") }
	attempts := [][3]string{ // a write, its reply while the lock is held, and that once it has gone
		{"SET %s bo NX EX 1", "nil", "OK"}, {"SET %s bo NX", "nil", "OK"}, {"SETNX %s bo", "0", "1"},
		{"SET %s bo NX GET", "ann", "nil"}, {"DELIFEQ %s cy", "0", "0"}, {"SET %s cy IFEQ cy", "nil", "nil"},
		{"SET %s cy IFEQ cy EX 1", "nil", "nil"}, {"SET %s ann IFEQ ann KEEPTTL", "OK", "nil"},
		{"SET %s ann IFEQ ann PX 100", "OK", "nil"}, {"PEXPIRE %s 100", "1", "0"},
		{"HSETNX %s f v", "WRONGTYPE", "1"}, {"INCR %s", "ERR", "1"},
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
			// The second shows that the first did not end the lock.
			turns := [][3]string{attempts[index], {"SET %s di NX", "nil", "OK"}}
			taken := false
			s.Together(len(turns), func(turn int) {
				rival := s.visitAt(follower)
				rival.gets(causal, "SET cart rug", "OK")
				s.Sleep(time.Duration(turn) * 10 * time.Millisecond)
				line := fmt.Sprintf(turns[turn][0], key)
				reply := rival.ask(strong, line)
				held := reply == turns[turn][1]
				gone := reply == turns[turn][2] && s.Now() >= heldUntil
				s.expect(held || gone, "%s gave %s with %v left", line, reply, heldUntil-s.Now())
				s.expect(s.Now() < heldUntil+answeredWithin, "%s was answered %v late", line, s.Now()-heldUntil)
				if !held && takesAFreeLock(line) {
					s.expect(!taken, "%s took a lock that another rival has", line)
					taken = true
				}
			})
			s.Sleep(heldUntil + 100*time.Millisecond - s.Now())
			if taken {
				s.visit(eu).gets(strong, "SET "+key+" ed NX", "nil")
			} else {
				s.visit(eu).gets(strong, "SET "+key+" ed NX", "OK")
			}
			s.visit(eu).gets(strong, "DELIFEQ "+key+" ann", "0", "WRONGTYPE")
		})
		restart(leader)
	})
}

func TestALockThatExpiresAfterClocksAreSetBackCanBeWritten(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		client := s.visit(us)
		s.setClocksBack()
		client.gets(strong, "SET lock ann PX 1", "OK")
		for range 3 { // each write takes a stamp, which is a microsecond
			s.Together(400, func(int) { s.visit(us).gets(strong, "SET other v", "OK") })
		}
		client.gets(strong, "SET lock bo NX", "OK")
	})
}

// setClocksBack leaves every wall clock behind the stamps.
func (s scene) setClocksBack() {
	s.visit(us).gets(strong, "SET other v", "OK")
	for _, machine := range s.Machines {
		machine.Skew = -time.Hour
	}
	s.Sleep(2 * time.Second)
}

// Each attempt that an outsider forwards is a new call at the replica, which cannot tell how long the others waited.
func TestALockThatExpiresAfterClocksAreSetBackCanBeWrittenThroughAnOutsider(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) {
		fullSize(shape)
		shape.NodesPerRegion = 4
	}, func(s scene) {
		s.setClocksBack()
		s.visit(us).gets(strong, "SET lock ann PX 1", "OK")
		for range 3 {
			s.Together(400, func(int) { s.visit(us).gets(strong, "SET other v", "OK") })
		}
		holds := func(machine *world.Machine) bool { return slices.Contains(s.roster(0, us), machine) }
		s.visitAt(slices.DeleteFunc(s.in(us), holds)[0]).gets(strong, "SET lock bo NX", "OK")
	})
}

// A write whose own deadline has passed counts as a DEL. It must not be judged by a stamp that is ahead.
func TestAChangeOfLeaderEndsNoLockAsItIsTaken(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		leader, follower, _ := s.cast(us)
		holder := s.visitAt(follower)
		holder.gets(causal, "SET cart lamp", "OK")
		leader.Visit(func(n *node.Node) { n.Retire() })
		s.Sleep(40 * time.Millisecond)
		holder.gets(causal, "SET cart rug", "OK")
		const lifetime = 140 * time.Millisecond
		heldUntil := s.Now() + lifetime
		holder.gets(strong, fmt.Sprint("SET lock ann NX PXAT ", s.Wall().Add(lifetime).UnixMilli()+1), "OK")
		reply := s.visit(eu).ask(strong, "SET lock bo NX")
		s.expect(reply == "nil" || (reply == "OK" && s.Now() >= heldUntil), "%s with %v left", reply, heldUntil-s.Now())
		restart(leader)
	})
}
