package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
)

// quickMachines has every node lead a shard, on disks so quick that only pacing makes writes share a sync.
func quickMachines(shape *Shape) {
	fullSize(shape)
	shape.Shards = 3
	shape.FlushDelay = 0
	shape.SyncTime = 100 * time.Microsecond
	shape.Limits.CrowdPerSecond = 5000 // a crowd of the default size would be slow to simulate
	shape.fixLanes(1)
}

// offerWrites sends causal writes to all nodes in turn. It returns the first node's rate of syncs, and the latencies in order.
func (s scene) offerWrites(perSecond int, duration time.Duration) (syncsPerSecond float64, took []time.Duration) {
	before := s.Machines[0].LogSyncs()
	count := int(duration.Seconds() * float64(perSecond))
	for index := range count {
		write := s.probeWrite(s.Random.IntN(s.shape.Shards), command.Causal)
		write.Timeout = time.Second
		began := s.Now()
		s.Machines[index%len(s.Machines)].Visit(func(n *node.Node) {
			n.Serve(&write, func(response command.Response) {
				s.expect(response.Error == nil, "a write got %v", response.Error)
				took = append(took, s.Now()-began)
			})
		})
		s.Sleep(time.Second / time.Duration(perSecond))
	}
	syncsPerSecond = float64(s.Machines[0].LogSyncs()-before) / duration.Seconds()
	s.expect(s.Until(time.Second, func() bool { return len(took) == count }), "not all writes were answered")
	slices.Sort(took)
	return syncsPerSecond, took
}

func TestRoundsAreSharedOnlyWhileThereIsACrowd(t *testing.T) {
	stageWith(t, 3, quickMachines, func(s scene) {
		s.Sleep(3 * time.Second) // for the leaders to spread
		_, before := s.offerWrites(300, 300*time.Millisecond)
		s.offerWrites(30_000, 120*time.Millisecond)
		syncs, crowded := s.offerWrites(30_000, 100*time.Millisecond)
		s.Sleep(200 * time.Millisecond)
		_, after := s.offerWrites(300, 300*time.Millisecond)
		// A simulated disk begins to sync at a round's first write, so each of the 500 rounds takes two.
		s.expect(syncs <= 1100, "a crowd took %.0f syncs a second", syncs)
		s.expect(slices.Max(crowded) < 4*time.Millisecond, "a write in a crowd took %v", slices.Max(crowded))
		for _, light := range [][]time.Duration{before, after} {
			median := light[len(light)/2]
			s.expect(median < 800*time.Microsecond, "a write on its own usually took %v", median)
		}
	})
}

func TestARegionOfThreeHasOneLeaderAndKeepsOneWhenThatDies(t *testing.T) {
	stageWith(t, 3, func(shape *Shape) {
		quickMachines(shape)
		shape.SpreadLeaders = false
	}, func(s scene) {
		leadersSeenBy := func(witness *world.Machine) map[*world.Machine]bool {
			leaders := map[*world.Machine]bool{}
			for shard := range topology.ShardID(s.shape.Shards) {
				_, regional := s.leaders(witness, shard)
				leaders[regional] = true
			}
			return leaders
		}
		first, second, third := s.in(us)[0], s.in(us)[1], s.in(us)[2]
		s.Sleep(4 * time.Second)
		s.expect(maps.Equal(leadersSeenBy(third), map[*world.Machine]bool{first: true}), "the first machine does not lead every shard")
		s.offerWrites(30_000, 120*time.Millisecond)
		_, crowded := s.offerWrites(30_000, 100*time.Millisecond)
		s.expect(slices.Max(crowded) < 4*time.Millisecond, "a write in a crowd took %v", slices.Max(crowded))
		s.switchOff(first)
		s.Sleep(4 * time.Second)
		s.expect(maps.Equal(leadersSeenBy(third), map[*world.Machine]bool{second: true}), "the second machine has not taken over every shard")
		s.switchOn(first)
	})
}

func TestABusyLaneCollectsFewTombstonesAtATime(t *testing.T) {
	const keys = 200
	stageWith(t, 1, func(shape *Shape) {
		quickMachines(shape)
		shape.Shards = 1
		shape.Limits.BusyPerSecond = 0
		shape.Limits.TombstoneGrace = 2 * time.Second
	}, func(s scene) {
		client := s.visit(us)
		for key := range keys {
			client.gets(causal, fmt.Sprintf("HSET cart%d hat 1", key), "1")
			client.gets(causal, fmt.Sprintf("HDEL cart%d hat", key), "1")
		}
		var collected, mostAtOnce uint64
		for end := s.Now() + 20*time.Second; collected < keys && s.Now() < end; s.Sleep(4 * time.Millisecond) {
			total := s.counter(us, "tombstones collected")
			mostAtOnce = max(mostAtOnce, total-collected)
			collected = total
		}
		s.expect(collected == keys, "%d of %d tombstones were collected", collected, keys)
		s.expect(mostAtOnce <= 24, "%d tombstones were collected within 4 ms", mostAtOnce)
	})
}
