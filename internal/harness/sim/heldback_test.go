package sim

// While a shard is stopped in us, nothing that us writes shows elsewhere. That keeps the other regions' own clients served.
// The tests that are marked ask for what it gives up, when two machines die at once and no operator releases the shard.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
)

// The cause is on the dead machines alone. Its effect reaches eu, which must not show one without the other.
func TestAStoppedShardHoldsBackTheEffectsOfItsLastWrites(t *testing.T) {
	const stopped = 5
	stageWith(t, 2, sized(6, 12), func(s scene) {
		s.Sleep(4 * time.Second)
		writer, cause := s.visitAt(s.except(s.roster(stopped, us))[0]), s.keyIn(stopped, "cause")
		_, resume := s.stallStreams(stopped, us)
		writer.gets(causal, "SET "+cause+" cause", "OK")
		dead, healthy := s.stopShard(stopped)
		resume()
		s.Sleep(time.Second)
		effect := s.keyIn(healthy[0], "effect")
		writer.gets(causal, "SET "+effect+" effect", "OK")
		s.Sleep(3 * time.Second)
		writer.handTo(eu).gets(causal, "GET "+effect, "BEHIND")
		writer.handTo(eu).gets(causal, "GET "+cause, "BEHIND")
		reader := s.visit(eu)
		reader.gets(causal, "GET "+effect, "nil")
		reader.gets(causal, "GET "+cause, "nil")
		s.switchOnLater(dead...)
		s.comesToGet(func() *visitor { return writer.handTo(eu) }, "GET "+cause, "cause")
	})
}

// eu has no fault. Its sweep after ap's recovery would like to have us's later writes, and must do without them.
func TestARecoveryElsewherePassesNoShardThatHasStoppedInAThirdRegion(t *testing.T) {
	stageWith(t, 2, sized(6, 12), func(s scene) {
		s.Sleep(5 * time.Second)
		stop := s.shopInUS()
		dead, healthy := s.stopShard(5)
		s.Sleep(2 * time.Second)
		stop()
		for _, shard := range healthy { // us's word that it has swept these names its later writes
			s.visit(eu).gets(strong, "INCR "+s.keyIn(shard, "sold"), "1")
		}
		s.Sleep(4 * time.Second)
		s.restartOn(ap, (*world.Machine).Backup)
		s.Sleep(12 * time.Second)
		refused := s.refusedAtHome(eu)
		s.expect(len(refused) == 0, "a client that never left eu is refused on shards %v", refused)
		for _, shard := range healthy {
			swept := s.leaderIs(eu, topology.ShardID(shard), func(m *regional.Machine) bool { return !m.HasGap(ap) })
			s.expect(swept, "eu's sweep of shard %d still waits for us", shard)
		}
		s.switchOnLater(dead...)
	})
}

func TestAStoppedShardHoldsUpNoCheckoutOrTokenOfItsOwnRegion(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A1a", "hold mine gave")
	stageWith(t, 2, sized(6, 12), checkOutBesideTwoDeaths)
}

func checkOutBesideTwoDeaths(s scene) {
	s.Sleep(4 * time.Second)
	dead, healthy := s.stopShard(5)
	s.Sleep(3 * time.Second)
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
}

func TestHealthyShardsOweEverythingBesideOneThatHasStopped(t *testing.T) {
	t.Parallel()
	// A write that was proposed before its region could tell that nothing gets out ends in UNKNOWN, for the same reason.
	known.Bug(t, "A1a", "NOQUORUM no other region has yet received the writes", "take effect (no other region has yet received the writes",
		"BEHIND this region does not yet have")
	stageWith(t, 1, sized(6, 12), oweEverythingBesideTwoDeaths)
}

func oweEverythingBesideTwoDeaths(s scene) {
	s.Sleep(4 * time.Second)
	oracle := s.newOracle()
	oracle.owesWhatIsHeldBack = true
	dead, _ := s.stopShard(5)
	oracle.observe()
	oracle.freeze(0)
	s.switchOnLater(dead...)
}

// eu is to pass the stopped shard while ap is away, and then loses the rest of us. Its writes depend on what lies beyond.
func TestARegionThatWasAwayPassesAShardThatTheOtherHasPassed(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A1a", `gave "BEHIND"`)
	stageWith(t, 1, sized(5, 5), func(s scene) {
		s.Sleep(4 * time.Second)
		const stopped, healthy = 0, 2
		healAP := s.isolate(s.in(ap)...)
		dead := s.roster(stopped, us)[:2]
		s.cutPower(dead...)
		s.Sleep(4 * time.Second)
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

// eu passes the shard that holds us back, since it has stopped there too. That lets the checkout through the barrier, and ap cannot show its past.
func TestAShardThatStopsInTwoRegionsRefusesNoStrongRequestInTheThird(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A1a", `stock gave "BEHIND"`)
	stageWith(t, 1, sized(5, 5), func(s scene) {
		s.Sleep(4 * time.Second)
		const stopped, healthy = 0, 2
		dead := slices.Concat(s.roster(stopped, us)[:2], s.roster(stopped, eu)[:2])
		s.cutPower(dead...)
		s.Sleep(8 * time.Second)
		shopper, stock := s.visitAt(s.roster(healthy, us)[0]), s.keyIn(healthy, "stock")
		shopper.gets(causal, "SET "+s.keyIn(healthy, "cart")+" hat", "OK")
		shopper.ask(strong, "INCR "+stock)
		s.visit(ap).gets(strong, "GET "+stock, "1", "nil")
		restart(dead...)
	})
}

// A visitor has us pass its stopped shard. The client that stays reads only another shard, and its token then names writes that the first can get only after the heal.
func TestAShardThatWasPassedServesItsOwnClientsIfItResumesInACut(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A64", owedRefusal)
	stageWith(t, 1, sized(5, 5), func(s scene) {
		s.Sleep(6 * time.Second)
		const stopped, healthy = 0, 2
		dead, cart, price := s.roster(stopped, us)[:2], s.keyIn(stopped, "cart"), s.keyIn(healthy, "price")
		shopper := s.visitAt(s.roster(healthy, us)[0])
		s.kill(dead...)
		s.Sleep(3 * time.Second)
		seller := s.visit(eu)
		seller.gets(causal, "SET "+price+" 5", "OK")
		seller.machine = shopper.machine
		seller.ask(causal, "GET "+price)
		shopper.gets(causal, "GET "+price, "5", "nil")
		heal := s.isolate(s.in(us)...)
		restart(dead...)
		s.Sleep(15 * time.Second)
		s.visit(us).gets(causal, "SET "+cart+" hat", "OK")
		shopper.isOwed(causal, "GET "+cart, "hat")
		lacksEU := func(r status.Replica) bool { return r.Shard == stopped && slices.Contains(r.Lacks, "eu") }
		s.expect(slices.ContainsFunc(dead[0].Status().Replicas, lacksEU), "status does not say what the shard waits for")
		heal()
		s.comesToGet(func() *visitor { return shopper }, "GET "+cart, "hat")
	})
}

// ap's part of the stopped shard cannot recover without us's, and the table that it copies for a healthy one may depend on that.
func TestARegionThatIsRestoredBesideAStoppedShardServesItsOthers(t *testing.T) {
	stageWith(t, 1, sized(5, 5), func(s scene) {
		const stopped, healthy = 0, 2
		s.Sleep(4 * time.Second)
		snapshots := backUp(s.in(ap))
		s.Together(60, func(index int) {
			writer := s.visitAt(s.roster(healthy, hlc.Region(index%hlc.Regions))[0])
			writer.gets(causal, "SET "+s.keyIn(healthy, fmt.Sprint("k", index))+" v", "OK")
		})
		s.Sleep(3 * time.Second)
		dead := s.roster(stopped, us)[:2]
		s.cutPower(dead...)
		s.Sleep(4 * time.Second)
		s.restartOn(ap, snapshots)
		s.Sleep(30 * time.Second)
		s.visitAt(s.roster(healthy, ap)[0]).gets(causal, "SET "+s.keyIn(healthy, "later")+" x", "OK")
		restart(dead...)
	})
}
