package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// Slow links stand for a backlog that arrives in steps: us gets the short deadline when it has passed, and what ended it later.
func TestADeadlineThatWasRemovedInTimeTakesNothingThoughItArrivesLate(t *testing.T) {
	t.Parallel()
	stageUnderBothRules(t, 1, fullSize, func(s scene) {
		near, far := s.visit(us), s.visit(ap)
		near.gets(causal, "HSET cart hat 1", "1")
		near.gets(causal, "EXPIRE cart 3600", "1")
		s.Network.LinkLag = func(from, to *world.Machine) time.Duration {
			if (from.Region == ap) != (to.Region == ap) {
				return 3 * time.Second
			}
			return 0
		}
		s.Sleep(10 * time.Second)
		near.gets(causal, "HSET cart boots 1", "1")
		near.gets(causal, "SADD tags lasting", "1")
		far.gets(causal, "SADD tags passing", "1")
		far.gets(causal, "PEXPIRE tags 1500", "1")
		far.gets(causal, "PEXPIRE cart 1500", "1")
		s.Sleep(time.Second)
		far.gets(causal, "DEL tags", "1")
		far.gets(causal, "EXPIRE cart 3600", "1")
		far.gets(causal, "DEL cart", "1")
		far.gets(causal, "HSET cart scarf 1", "1")
		s.Sleep(10 * time.Second)
		s.Network.LinkLag = nil
		s.Sleep(10 * time.Second)
		s.staysAs("HKEYS cart", "[boots scarf]", "SMEMBERS tags", "[lasting]")
	})
}

func TestAFieldThatAnotherLogLeftToExpireStaysOutOfTheKeysNextLife(t *testing.T) {
	t.Parallel()
	stageUnderBothRules(t, 1, fullSize, func(s scene) {
		near := s.visit(us)
		near.gets(causal, "HSET session user old", "1")
		near.gets(causal, "EXPIRE session 2", "1")
		s.Sleep(time.Second)
		heal := s.cutOff(ap)
		near.gets(causal, "HSET session role admin", "1")
		near.gets(strong, "EXPIRE session 1", "1")
		s.Sleep(2 * time.Second)
		near.gets(strong, "HKEYS session", "[]")
		s.visit(ap).gets(causal, "HSET session user bob", "1")
		heal()
		s.staysAs("HKEYS session", "[user]")
	})
}

// When the cut begins, ap has the extension in the strong log, but not the write that it depends on.
func TestAStrongExtensionThatHasRunOutHoldsUpNoWriteInACut(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, func(shape *Shape) { fullSize(shape); shape.Shards = 2 }, func(s scene) {
		s.Sleep(4 * time.Second) // for the two shards' leaders to move apart
		near, count, cause := s.visit(us), s.probeKeys[0], s.probeKeys[1]
		near.gets(causal, "SET "+count+" 5 EX 5", "OK")
		s.Sleep(time.Second)
		_, resume := s.stallStreams(1, ap)
		near.gets(causal, "SET "+cause+" 1", "OK")
		near.gets(strong, "EXPIRE "+count+" 6", "1")
		s.Sleep(300 * time.Millisecond)
		heal := s.cutOff(ap)
		s.Sleep(5 * time.Second)
		s.visit(ap).gets(causal, "INCR "+count, "1")
		resume()
		heal()
		s.staysAs("GET "+count, "1")
	})
}

// With no writes, a stream is as far behind as one with a backlog. So is that of a region whose shard has stopped.
func TestAKeyWhoseDeadlineRacedAWriteExpiresThoughNoStreamMoves(t *testing.T) {
	t.Parallel()
	for _, stopped := range []int{0, 2} {
		stageWith(t, 1, fullSize, func(s scene) {
			near := s.visit(us)
			near.gets(causal, "HSET login user ann", "1")
			near.gets(causal, "EXPIRE login 3", "1")
			s.visit(eu).gets(causal, "HSET login seen 1", "1")
			s.Sleep(time.Second)
			s.cutPower(s.in(ap)[:stopped]...)
			s.Sleep(2100 * time.Millisecond)
			began := s.Now()
			s.visit(eu).gets(eventual, "HKEYS login", "[]")
			s.expect(s.Now()-began < 100*time.Millisecond, "the read waited for another region")
			s.switchOnLater(s.in(ap)[:stopped]...)
		})
	}
}

func writeAfterAReturnWithAStoppedShard(t *testing.T, before func(s scene)) {
	stageWith(t, 1, fullSize, func(s scene) {
		rejoin := s.isolate(s.in(ap)...)
		s.Sleep(2 * time.Second)
		s.cutPower(s.in(ap)[:2]...)
		s.visit(us).gets(eventual, "SET tries 5 PX 100", "OK")
		rejoin()
		s.Sleep(2500 * time.Millisecond)
		before(s)
		began := s.Now()
		s.visit(us).gets(eventual, "INCR tries", "1")
		s.expect(s.Now()-began < time.Second, "a later write still waited")
		s.switchOnLater(s.in(ap)[:2]...)
	})
}

func TestARegionThatReturnsWithAStoppedShardSoonHoldsUpNoWrite(t *testing.T) {
	t.Parallel()
	writeAfterAReturnWithAStoppedShard(t, func(s scene) {
		s.visit(us).gets(eventual, "EXPIRE tries 9", "0", "NOQUORUM") // which asks for ap's word
	})
}

func TestARegionThatReturnsWithAStoppedShardHoldsUpNoFirstWrite(t *testing.T) {
	t.Parallel()
	writeAfterAReturnWithAStoppedShard(t, func(s scene) {
		began := s.Now()
		s.visit(us).ask(eventual, "EXPIRE tries 9")
		s.expect(s.Now()-began < time.Second/2, "the write waited for a shard with no leader")
	})
}
