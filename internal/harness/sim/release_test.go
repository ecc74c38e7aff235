package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
)

// releaseAllBut releases, in one region, every shard that is not among the healthy.
func (s scene) releaseAllBut(healthy []int, region hlc.Region) {
	for shard := range s.shape.Shards {
		released := slices.Contains(healthy, shard)
		s.expect(s.Until(recoveryBound, func() bool {
			if !released {
				pick(s.Random, s.machines(s.Map.Holders(0))...).Visit(func(n *node.Node) {
					n.ReleaseShard(topology.ShardID(shard), region, func(err error) { released = released || err == nil })
				})
				s.Sleep(500 * time.Millisecond)
			}
			return released
		}), "shard %d cannot be released", shard)
	}
	s.Sleep(time.Second)
}

func TestAReleasedShardHoldsUpNoCheckoutAndShowsNoEffectWithoutItsCause(t *testing.T) {
	const stopped = 5
	stageWith(t, 2, sized(6, 12), func(s scene) {
		s.Sleep(4 * time.Second)
		writer, cause := s.visitAt(s.except(s.roster(stopped, us))[0]), s.keyIn(stopped, "cause")
		_, resume := s.stallStreams(stopped, us)
		writer.gets(causal, "SET "+cause+" cause", "OK")
		dead, healthy := s.stopShard(stopped)
		resume()
		s.Sleep(3 * time.Second)
		s.releaseAllBut(healthy, us)

		effect := s.keyIn(healthy[0], "effect")
		writer.gets(causal, "SET "+effect+" effect", "OK")
		reader := writer.handTo(eu)
		reader.gets(causal, "GET "+effect, "effect")
		reader.gets(causal, "GET "+cause, "BEHIND", "NOQUORUM")
		reader.gets(strong, "GET "+cause, "BEHIND", "NOQUORUM")
		running := slices.DeleteFunc(s.in(us), func(m *world.Machine) bool { return !m.Up() })
		s.Together(10, func(index int) {
			shopper, cart := s.visitAt(pick(s.Random, running...)), s.keyIn(pick(s.Random, healthy...), fmt.Sprint("cart", index))
			shopper.gets(causal, "HSET "+cart+" hat 1", "1")
			shopper.gets(strong, "SET "+s.keyIn(healthy[index%3], "hold")+" mine", "OK")
			for _, other := range us.Others() {
				shopper.handTo(other).gets(causal, "HGET "+cart+" hat", "1")
			}
		})
		s.switchOnLater(dead...)
		s.comesToGet(func() *visitor { return reader }, "GET "+cause, "cause")
	})
}

// reportsRelease reports whether a replica in eu says that a shard's stream from us is released.
func (s scene) reportsRelease(shard topology.ShardID) bool {
	return slices.ContainsFunc(s.roster(shard, eu)[0].Status().Replicas, func(replica status.Replica) bool {
		return replica.Shard == int(shard) && slices.Contains(replica.Released, s.Map.Regions[us])
	})
}

func TestWritesShowAbroadAfterAReleaseThoughNoTokenNeedsThem(t *testing.T) {
	const stopped = 5
	stageWith(t, 1, sized(6, 12), func(s scene) {
		s.Sleep(4 * time.Second)
		dead, healthy := s.stopShard(stopped)
		s.Sleep(3 * time.Second)
		writer, key := s.visitAt(s.except(dead)[0]), s.keyIn(healthy[0], "k")
		showsAbroad := func(value string) {
			s.Sleep(time.Second)
			for _, other := range us.Others() {
				s.visit(other).gets(eventual, "GET "+key, value)
			}
		}
		writer.gets(causal, "SET "+key+" before", "OK")
		showsAbroad("nil")
		s.releaseAllBut(healthy, us)
		showsAbroad("before")
		writer.gets(eventual, "SET "+key+" after", "OK")
		showsAbroad("after")
		s.expect(s.reportsRelease(stopped), "status does not know of the release")
		restart(dead...)
		s.expect(s.Until(recoveryBound, func() bool { return !s.reportsRelease(stopped) }), "status does not know that the release has ended")
	})
}

// ap learns of the release only when the region that it concerns has fallen silent.
func TestARegionThatWasAwayPassesAReleasedShard(t *testing.T) {
	stageWith(t, 1, sized(5, 5), func(s scene) {
		s.Sleep(4 * time.Second)
		const stopped, healthy = 2, 4
		healAP := s.isolate(s.in(ap)...)
		dead, serving := s.stopShard(stopped)
		s.Sleep(4 * time.Second)
		s.releaseAllBut(serving, us)
		shopper, key := s.visitAt(s.roster(healthy, us)[0]), s.keyIn(healthy, "cart")
		shopper.gets(causal, "SET "+key+" us", "OK")
		shopper = shopper.handTo(eu)
		shopper.gets(causal, "SET "+key+" eu", "OK")
		healUS := s.isolate(s.in(us)...)
		s.Sleep(2 * time.Second)
		healAP()
		s.comesToGet(func() *visitor { return shopper.handTo(ap) }, "GET "+key, "eu")
		healUS()
		restart(dead...)
	})
}

func TestAReleaseEndsWhenItsShardHasCaughtUp(t *testing.T) {
	const stopped = 5
	stageWith(t, 1, sized(6, 12), func(s scene) {
		s.Sleep(4 * time.Second)
		dead, healthy := s.stopShard(stopped)
		s.releaseAllBut(healthy, us)
		restart(dead...)
		s.awaitHealthy("stuck: a node does not become ready")
		writer, key := s.visitAt(s.except(dead)[0]), s.keyIn(healthy[0], "k")
		writer.gets(causal, "SET "+key+" first", "OK")
		s.Sleep(2 * time.Second)

		dead, _ = s.stopShard(stopped)
		s.Sleep(3 * time.Second)
		writer.gets(causal, "SET "+key+" second", "OK")
		writer.handTo(eu).gets(causal, "GET "+key, "BEHIND")
		restart(dead...)
	})
}
