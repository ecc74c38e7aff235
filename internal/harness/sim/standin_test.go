package sim

// In these scripts ap returns from a cut that has outlasted some shards' backlogs, and no disk is lost.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// One shard copies a small table and one a large. The third has a backlog that is within
// its bound, and larger than a stream's window. The links come and go all through.
func TestARegionServesItsOwnClientsWheneverTheCutReturns(t *testing.T) {
	stageWith(t, 5, func(shape *Shape) {
		smallBacklog(3)(shape)
		shape.Limits.BacklogBytes = 20_000
	}, func(s scene) {
		s.Sleep(4 * time.Second)
		heal := s.isolate(s.in(ap)...)
		for shard, count := range []int{500, 1200, 150} {
			s.fillShard(us, shard, "a", count)
		}
		s.Sleep(4 * time.Second)
		shopping, rounds := true, 0
		s.Go(func() {
			for seller := s.visit(us); shopping; s.Sleep(200 * time.Millisecond) {
				seller.ask(causal, "INCR "+s.keyIn(s.Random.IntN(3), "listing"))
				seller.machine = pick(s.Random, s.except(s.in(ap))...)
			}
		})
		stopped := false
		s.Go(func() {
			for shopper := s.visit(ap); shopping; s.Sleep(50 * time.Millisecond) {
				rounds++
				for shard := range 3 {
					shopper.ask(causal, "GET "+s.keyIn(shard, "listing"))
					shopper.gets(causal, "INCR "+s.keyIn(shard, "cart"), fmt.Sprint(rounds))
					s.visit(ap).gets(eventual, "EXISTS "+s.keyIn(shard, "none"), "0")
				}
			}
			stopped = true
		})
		heal()
		s.atOnceWhen("the small copy ends", func() bool { return s.leaderIs(ap, 0, (*regional.Machine).StandsIn) })
		caughtUp := func() bool { return s.visit(ap).ask(eventual, "EXISTS "+s.keyIn(1, "a0")) == "1" }
		for cuts := 0; !caughtUp() && cuts < 40; cuts++ {
			heal = s.isolate(s.in(ap)...)
			s.Sleep(3 * time.Second)
			heal()
			s.Sleep(time.Duration(500+s.Random.IntN(2000)) * time.Millisecond)
		}
		s.expect(caughtUp(), "ap never catches up")
		shopping = false
		s.Until(time.Minute, func() bool { return stopped })
		s.Until(time.Minute, s.allHealthy)
		for shard := range 3 {
			s.settlesOn("GET "+s.keyIn(shard, "cart"), fmt.Sprint(rounds))
		}
	})
}

// cutWhileATableStandsIn returns with ap cut off for a second time. Shard 0 has finished its copy, and shard 1 has not.
// The writer's token names the key, which only the copy has.
func (s scene) cutWhileATableStandsIn() (writer *visitor, key string, heal func()) {
	s.Sleep(4 * time.Second)
	heal = s.isolate(s.in(ap)...)
	writer, key = s.visit(us), s.keyIn(0, "news")
	writer.gets(causal, "SET "+key+" new", "OK")
	s.fillShard(us, 0, "a", 100)
	s.fillShard(us, 1, "a", 600)
	s.Sleep(4 * time.Second)
	heal()
	s.atOnceWhen("the small copy ends", func() bool { return s.leaderIs(ap, 0, (*regional.Machine).StandsIn) })
	return writer, key, s.isolate(s.in(ap)...)
}

func TestAnOldTableAnswersThroughRestartsAndKeepsItsWrites(t *testing.T) {
	stageWith(t, 3, smallBacklog(2), func(s scene) {
		_, key, heal := s.cutWhileATableStandsIn()
		shopper, cart := s.visit(ap), s.keyIn(0, "cart")
		shopper.gets(causal, "INCR "+cart, "1")
		s.Sleep(15 * time.Second) // for a checkpoint
		shopper.gets(causal, "INCR "+cart, "2")
		restart(s.in(ap)...)
		s.Sleep(5 * time.Second)
		shopper.gets(causal, "GET "+key, "nil")
		shopper.gets(causal, "INCR "+cart, "3")
		heal()
		s.Until(time.Minute, s.allHealthy)
		s.settlesOn("GET "+cart, "3")
		s.settlesOn("GET "+key, "new")
	})
}

// The frontier is told of a token that lies beyond the old table and short of the copy's past, as when it has passed the shard.
func TestAnOldTableAnswersNoTokenThatOnlyTheCopyCovers(t *testing.T) {
	stageWith(t, 3, smallBacklog(2), func(s scene) {
		writer, key, heal := s.cutWhileATableStandsIn()
		for _, machine := range s.in(ap) {
			machine.Visit(func(n *node.Node) { n.Frontier.Learn(writer.past.Vector) })
		}
		s.Sleep(time.Second)
		reader := writer.handTo(ap)
		reader.gets(causal, "GET "+key, "NOQUORUM")
		reader.gets(causal, "DEL "+key, "NOQUORUM")
		heal()
	})
}

// ap holds strays, so it cannot start afresh. Its leader restarts once while it copies us's rows, and once while it copies its own.
func TestARegionServesItsOwnClientsWhileItMerges(t *testing.T) {
	stageWith(t, 3, smallBacklog(2), func(s scene) {
		s.Sleep(4 * time.Second)
		s.fillShard(us, 0, "a", 10)
		s.fillShard(eu, 0, "b", 10)
		s.fillShard(ap, 0, "c", 300)
		s.Sleep(4 * time.Second)
		heal, old := s.isolate(s.in(ap)...), "ONCE old INCR "+s.keyIn(0, "old")
		s.visit(ap).gets(causal, old, "1")
		s.abandonAMerge(ap)
		s.fillShard(us, 0, "a", 600)
		s.Sleep(4 * time.Second)
		shopping, stopped, rounds := true, false, 0
		s.Go(func() {
			for shopper := s.visit(ap); shopping; s.Sleep(50 * time.Millisecond) {
				rounds++
				for shard := range 2 {
					increment := fmt.Sprint("ONCE ", rounds, " INCR ", s.keyIn(shard, "cart"))
					for shopper.ask(causal, increment) != fmt.Sprint(rounds) { // its machine may be the one that restarts
						shopper.machine = pick(s.Random, s.in(ap)...)
						s.Sleep(50 * time.Millisecond)
					}
				}
				s.expect(!s.leaderIs(ap, 0, func(m *regional.Machine) bool { return !m.Serving() }), "the shard does not serve")
			}
			stopped = true
		})
		heal()
		restartWhen := func(what string, holds func(*regional.Machine) bool) {
			s.atOnceWhen(what, func() bool { return s.leaderIs(ap, 0, holds) })
			leader, _, _ := s.cast(ap)
			restart(leader)
		}
		restartWhen("ap merges", func(m *regional.Machine) bool { return m.Copying() && !m.CopiesAfresh() })
		restartWhen("ap copies its own rows", func(m *regional.Machine) bool {
			from, _ := m.OwnRowsFrom()
			return len(from) > 0
		})
		s.Until(time.Minute, s.allHealthy)
		shopping = false
		s.Until(time.Minute, func() bool { return stopped })
		s.visit(ap).gets(causal, old, "1")
		s.settlesOn("GET "+s.keyIn(0, "old"), "1")
		s.settlesOn("GET "+s.keyIn(0, "cart"), fmt.Sprint(rounds))
		s.settlesOn("GET "+s.keyIn(0, "a0"), "some value")
		s.settlesOn("GET "+s.keyIn(0, "c0"), "some value")
	})
}

// Only us can give ap the table, and that has a write which a stopped shard holds back. So the leap gets no nearer.
func TestAnOldTableServesWhenItsLeapIsGivenUp(t *testing.T) { holdUpALeap(t, slowRefill{}) }

// The shard that holds the write back has a leader, but has lost its disks and takes long to get its table again.
// Both sources are equally near, so that the copy outlasts the script's wait, and ends within recoveryBound more.
func TestAnOldTableServesWhileItsLeapWaitsForAnotherRegionsCopy(t *testing.T) {
	const near = 40 * time.Millisecond
	holdUpALeap(t, slowRefill{keys: 14000, roundTrips: [hlc.Regions]time.Duration{near, near, near}})
}

// Either region may be the source, and a page takes a round trip. So this copy takes 53 s from eu, and 104 s from ap.
func TestAnOldTableServesWhileItsLeapWaitsForALargerCopyFromAfar(t *testing.T) {
	const ms = time.Millisecond
	holdUpALeap(t, slowRefill{keys: 16000, roundTrips: [hlc.Regions]time.Duration{40 * ms, 60 * ms, 80 * ms}, within: 110 * time.Second})
}

// A slowRefill is the copy that us needs once it has lost its disks. With no keys, it keeps them.
type slowRefill struct {
	keys       int
	roundTrips [hlc.Regions]time.Duration
	// within bounds the whole copy, if it may still be going on when the script ends.
	within time.Duration
}

func holdUpALeap(t *testing.T, refill slowRefill) {
	refills := refill.keys > 0
	stageWith(t, 1, func(shape *Shape) {
		smallBacklog(6)(shape)
		shape.NodesPerRegion = 6
		if refills {
			shape.RoundTrips = refill.roundTrips
		}
	}, func(s scene) {
		s.Sleep(4 * time.Second)
		const stopped = 5
		var healthy []int
		for shard := range s.shape.Shards {
			if !slices.Contains(s.roster(topology.ShardID(shard), us), s.roster(stopped, us)[0]) {
				healthy = append(healthy, shard)
			}
		}
		copied, streamed := healthy[1], healthy[0] // so that no shard stops in both us and eu
		if refills {
			s.fillShard(us, stopped, "a", refill.keys)
			s.Sleep(90 * time.Second) // for any copies that this causes
		}
		heal := s.isolate(s.in(ap)...)
		s.fillShard(us, copied, "a", 100)
		s.visit(us).gets(causal, "SET "+s.keyIn(streamed, "news")+" new", "OK")
		s.Sleep(4 * time.Second)
		dead, _ := s.stopShard(stopped)
		dead = append(dead, s.roster(topology.ShardID(copied), eu)[:2]...)
		s.cutPower(dead[2:]...)
		s.Sleep(2 * time.Second)
		s.visitAt(s.except(slices.Concat(dead, s.in(eu), s.in(ap)))[0]).gets(causal, "SET "+s.keyIn(copied, "held-back")+" v", "OK")
		heal()
		s.atOnceWhen("the copy ends", func() bool { return s.leaderIs(ap, topology.ShardID(copied), (*regional.Machine).StandsIn) })
		if refills {
			s.cutPower(s.roster(stopped, us)[2])
			for _, machine := range s.roster(stopped, us) {
				machine.ReplaceDisk(world.EmptyImage())
				s.switchOn(machine)
			}
			dead = dead[2:]
			s.atOnceWhen("us copies", func() bool { return s.leaderIs(us, stopped, isCopying) })
		}
		began := s.Now()
		s.Sleep(30 * time.Second)
		s.expect(!refills || s.leaderIs(us, stopped, isCopying), "us's copy has ended already")
		shopper := s.visit(ap)
		shopper.ask(causal, "GET "+s.keyIn(streamed, "news"))
		answer := shopper.ask(causal, "SET "+s.keyIn(copied, "cart")+" v")
		s.expect(answer == "OK", "a client that never left ap gets %s once the leap is given up", answer)
		if refill.within > 0 {
			ended := func() bool { return !s.leaderIs(us, stopped, isCopying) }
			s.expect(s.Until(began+refill.within-s.Now(), ended), "us's copy takes over %v", refill.within)
		}
		s.switchOnLater(dead...)
	})
}
