package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// shopInUS has a client for each shard fill a cart and check out, until stop is called. Nobody leaves us.
func (s scene) shopInUS() (stop func()) {
	shopping := true
	for shard := range s.shape.Shards {
		s.Go(func() {
			for ; shopping; s.Sleep(100 * time.Millisecond) {
				running := slices.DeleteFunc(s.in(us), func(m *world.Machine) bool { return !m.Up() })
				if len(running) == 0 {
					return
				}
				shopper := s.visitAt(pick(s.Random, running...))
				shopper.ask(causal, "HINCRBY "+s.keyIn(shard, "cart")+" hat 1")
				shopper.ask(strong, "DECR "+s.keyIn(shard, "stock"))
			}
		})
	}
	return func() { shopping = false }
}

// refusedAtHome has a new client of a region look at every stock count, and returns the shards on which
// it then cannot fill a cart of its own. It uses only causal requests, and never leaves the region.
func (s scene) refusedAtHome(region hlc.Region) (refused []int) {
	shopper := s.visit(region)
	for shard := range s.shape.Shards {
		shopper.ask(causal, "GET "+s.keyIn(shard, "stock"))
	}
	for shard := range s.shape.Shards {
		if answer := shopper.ask(causal, fmt.Sprint("SET ", s.keyIn(shard, "own"), region, " v")); answer != "OK" {
			refused = append(refused, shard)
		}
	}
	return refused
}

func TestAShardThatStopsInOneRegionRefusesNobodyWhoStaysInAnother(t *testing.T) {
	stageWith(t, 2, sized(6, 12), func(s scene) {
		s.Sleep(5 * time.Second)
		stop := s.shopInUS()
		s.Sleep(time.Second)
		dead, _ := s.stopShard(5)
		s.Sleep(5 * time.Second)
		for _, region := range us.Others() {
			refused := s.refusedAtHome(region)
			s.expect(len(refused) == 0, "a client that never left %s is refused on shards %v", s.Map.Regions[region], refused)
		}
		stop()
		s.switchOnLater(dead...)
	})
}

// Batteries run out, a fire spreads, or an operator shuts the machines down in turn.
func TestARegionThatGoesDownMachineByMachineLeavesTheOthersWorking(t *testing.T) {
	stageWith(t, 2, sized(10, 20), func(s scene) {
		s.Sleep(5 * time.Second)
		stop := s.shopInUS()
		for _, machine := range s.in(us) {
			s.Sleep(time.Second)
			s.cutPower(machine)
		}
		stop()
		s.Sleep(time.Minute)
		for _, region := range us.Others() {
			refused := s.refusedAtHome(region)
			s.expect(len(refused) == 0, "a minute after us went, a client that never left %s is refused on %d of %d shards: %v",
				s.Map.Regions[region], len(refused), s.shape.Shards, refused)
		}
		s.switchOnLater(s.in(us)...)
	})
}

// ap has been away for longer than one shard's backlog lasts. Its old table is meant to serve until the copy ends.
func TestARegionThatCopiesAShardAfreshStillServesItsOwnClients(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) {
		sized(3, 3)(shape)
		shape.Limits.BacklogBytes, shape.Limits.ChunkBytes = 40<<10, 512
	}, func(s scene) {
		s.Sleep(5 * time.Second)
		heal := s.isolate(s.in(ap)...)
		s.Together(20, func(writer int) {
			for index := range 200 {
				s.raw(s.in(us)[0], causal, "SET", s.keyIn(0, fmt.Sprint(writer, "-", index)), fmt.Sprintf("%0100d", index))
			}
		})
		s.Sleep(5 * time.Second)
		heal()
		stop := s.shopInUS()
		copying := func() (afresh bool) {
			s.in(ap)[0].Visit(func(n *node.Node) { afresh = n.Replica(0).Regional().CopiesAfresh() })
			return afresh
		}
		s.expect(s.Until(10*time.Second, copying), "ap does not copy")
		refused, clients := 0, 0
		for ; copying(); s.Sleep(500 * time.Millisecond) {
			s.visit(ap).ask(strong, "DECR "+s.keyIn(1, "stock"))
			clients++
			if len(s.refusedAtHome(ap)) > 0 && copying() {
				refused++
			}
		}
		stop()
		s.expect(refused == 0, "%d of %d causal clients that never left ap were refused during the copy", refused, clients)
	})
}
