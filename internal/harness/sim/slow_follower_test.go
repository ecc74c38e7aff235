package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/topology"
)

// The follower's disk takes the log as fast as any, but is slow to give it the keys that it must apply that to.
func TestAFollowerThatIsSlowToApplyIsSentEachEntryOnceAndReadsNothingInItsCore(t *testing.T) {
	t.Parallel()
	const keys, writers = 3000, 20
	stageWith(t, 1, func(shape *Shape) {
		withColdKeys(shape)
		shape.Shards, shape.SyncTime = 1, time.Millisecond
	}, func(s scene) {
		roster := s.roster(0, us)
		leader, sound, slow := roster[0], roster[1], roster[2]
		setAll := func(value string) {
			s.Together(writers, func(first int) {
				for key, writer := first, s.visitAt(leader); key < keys; key += writers {
					writer.gets(causal, fmt.Sprintf("SET k%d %s", key, value), "OK")
				}
			})
		}
		setAll(strings.Repeat("x", 13_000)) // too large to be lent
		s.Sleep(3 * time.Second)

		sent := map[topology.NodeID]int{}
		s.Network.Drops = func(_ *world.Machine, frame []byte) bool {
			if from, to := peers.Ends(frame); from == leader.ID {
				sent[to] += len(frame)
			}
			return false
		}
		readInCore := func() uint64 { return slow.Status().Counters["keys read by the core"] }
		before := readInCore()
		slow.ReadDelay = 100 * time.Millisecond
		last := strings.Repeat("y", 13_000)
		setAll(last)
		applied := func(m *world.Machine) uint64 { return m.Status().Replicas[0].Regional.Applied }
		s.expect(s.Until(5*time.Minute, func() bool { return applied(slow) >= applied(sound) }), "it has not caught up")
		s.expect(sent[slow.ID] < sent[sound.ID]*5/4, "it was sent %d bytes, and its neighbour %d", sent[slow.ID], sent[sound.ID])
		s.expect(readInCore()-before < keys/100, "its core read %d keys", readInCore()-before)
		s.Network.Drops, slow.ReadDelay = nil, 0
		s.settlesOn(fmt.Sprint("GET k", keys-1), last)
	})
}
