package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

const fiftyYears = 50 * 365 * 24 * time.Hour

// restartWithSkew restarts processes, so that they forget the clocks of the peers that they no longer hear.
func (s scene) restartWithSkew(machines []*world.Machine, skew time.Duration) {
	for _, machine := range machines {
		machine.Kill()
		machine.Mislead(skew)
	}
	for _, machine := range machines {
		machine.Start()
	}
}

// tour has one client use every level in every region, and fails at the first error.
func (v *visitor) tour() {
	for _, level := range []command.Level{eventual, causal, strong} {
		for _, region := range []hlc.Region{ap, us, eu} {
			v = v.handTo(region)
			v.gets(level, "SET toured yes", "OK")
		}
	}
}

func TestATokenFromTheFutureMovesNoClock(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		honest := s.visit(us)
		honest.gets(causal, "SET k v", "OK")
		present := honest.past.Vector[us]
		forger := s.visit(us)
		forger.past = command.Past{Vector: hlc.Vector{present.Add(fiftyYears), 0, 0}}
		for _, level := range []command.Level{eventual, causal, strong} {
			forger.gets(level, "SET k forged", "BEHIND")
		}
		forger.gets(causal, "GET k", "BEHIND")
		honest.tour()
		honest.gets(causal, "SET k w", "OK")
		s.expect(honest.past.Vector[us].Sub(present) < time.Hour, "the clock has come to %d", honest.past.Vector[us])
	})
}

func TestATokenCannotPutTheFrontierInTheFuture(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		forger := s.visit(us)
		forger.gets(causal, "SET k v", "OK")
		later := forger.past.Vector[us].Add(time.Hour)
		forger.past = command.Past{Vector: hlc.Vector{0, later, later}, Complete: 1 << us}
		forger.ask(causal, "GET k")
		forger.machine.Visit(func(n *node.Node) {
			s.expect(n.Frontier.Frontier().Latest() < later, "the frontier has come to %v", n.Frontier.Frontier())
		})
	})
}

func TestHonestTokensOutlastClocksThatWereDecadesFast(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		s.restartWithSkew(s.Machines, fiftyYears)
		s.awaitHealthy("stuck: the cluster does not restart")
		shopper := s.visit(us)
		shopper.gets(strong, "SET k v", "OK")
		shopper.tour()

		s.restartWithSkew(s.Machines, 0)
		s.awaitHealthy("stuck: the cluster does not restart")
		shopper.handTo(ap).gets(causal, "GET k", "v")
		shopper.tour()

		shopper.gets(causal, "SET k w", "OK")
		heal := s.cutOff(us)
		shopper.handTo(us).gets(causal, "SET k x", "OK")
		s.expect(believes(s.in(eu)[0], shopper), "an honest token from across the cut is not believed")
		heal()
		s.Sleep(time.Second)
		shopper.handTo(eu).gets(eventual, "INCR other", "1")
	})
}

func TestATokenFromARegionWithFastClocksWaitsForNewsOfThem(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		heal := s.cutOff(ap)
		shopper := s.visit(ap)
		for _, skew := range []time.Duration{20 * time.Hour, fiftyYears} {
			s.restartWithSkew(s.in(ap), skew)
			s.Sleep(3 * time.Second)
			shopper.gets(causal, "SET k v", "OK")
			shopper.handTo(us).gets(eventual, "INCR other", "BEHIND")
			s.expect(believes(s.in(us)[0], shopper) == (skew != fiftyYears), "a token that is %v ahead is misjudged", skew)
		}
		heal()
		shopper.tour()
	})
}

func believes(machine *world.Machine, client *visitor) (credible bool) {
	machine.Visit(func(n *node.Node) { credible = n.Credible(client.past.Vector) })
	return credible
}
