package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// A restarted machine asks to join, but its leader falls before the request arrives, and the machine gets
// its vote back by other means. The request then reaches the next leader, just as the third machine returns.
func TestAJoinDelayedAcrossAnElectionKeepsNobodyOut(t *testing.T) {
	stageWith(t, 16, usualLimits, func(s scene) {
		const answerDelay = 30 * time.Millisecond
		s.Sleep(3 * time.Second)
		leader, restarted, third := s.cast(us)
		third.Kill()
		s.Sleep(time.Second)

		// The leader's answers are slow, so the probes get through before the joins are set aside.
		s.Network.LinkLag = func(from, to *world.Machine) time.Duration {
			if from == leader && to == restarted {
				return answerDelay
			}
			return 0
		}
		restarted.Kill()
		restarted.Start()
		s.Sleep(2 * answerDelay)
		deliverJoins := s.Network.SetAside(restarted, leader, func() { s.Sleep(4 * answerDelay) })
		s.Network.LinkLag = nil
		s.must(leader, causal, nil, "GET", "k")
		rejoined := s.Until(recoveryBound, func() bool { return restarted.Status().Ready })
		s.expect(rejoined, "%v does not rejoin", restarted)

		deliverJoins()
		third.Start()
		s.expect(s.Until(5*time.Second, func() bool { return third.Status().Ready }), "%v is kept out", third)
		s.visitAt(third).gets(causal, "SET k v", "OK")
	})
}

// Every machine of a cut-off region has restarted and is up, but one shard has lost two disks and cannot start.
// A token whose latest write went to that shard is still good on the others.
func TestAShardThatCannotStartCostsNoTokenOnTheOthers(t *testing.T) {
	stageWith(t, 3, func(shape *Shape) {
		fullSize(shape)
		shape.NodesPerRegion, shape.Shards = 5, 3
	}, func(s scene) {
		const stopped, sound = 0, 2
		shopper := s.visitAt(s.roster(sound, us)[1])
		shopper.gets(causal, "SET "+s.probeKey(sound, "cart")+" filled", "OK")
		s.Sleep(time.Second)
		shopper.gets(causal, "SET "+s.probeKey(stopped, "note")+" left", "OK")

		heal := s.isolate(s.in(us)...)
		for _, machine := range s.in(us) {
			machine.Kill()
		}
		for _, machine := range s.roster(stopped, us)[:2] {
			machine.ReplaceDisk(world.EmptyImage())
			machine.Crash()
		}
		for _, machine := range s.in(us) {
			machine.Start()
		}
		s.Sleep(5 * time.Second)
		shopper.gets(causal, "GET "+s.probeKey(stopped, "note"), "NOQUORUM")
		shopper.gets(causal, "GET "+s.probeKey(sound, "cart"), "filled")
		shopper.gets(causal, "SET "+s.probeKey(sound, "cart")+" emptied", "OK")
		heal()
	})
}
