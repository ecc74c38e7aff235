package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/model/topology"
)

// besideCopy is a backlog of many windows, in writes.
const besideCopy = 300

func withSpansAndACopy(spanWrites int) func(*Shape) {
	return func(shape *Shape) {
		withSpans(shape)
		shape.Limits.SpanWrites = spanWrites
		shape.Limits.BacklogBytes = 40_000
	}
}

// healWithACopyAndABacklog ends a cut of ap that has outlasted shard 0's backlog, and not shard 1's.
func (s scene) healWithACopyAndABacklog() {
	s.Sleep(4 * time.Second)
	heal := s.isolate(s.in(ap)...)
	s.fillShard(us, 0, "a", 1500)
	s.fillShard(us, 1, "a", besideCopy)
	s.visit(us).gets(causal, "SET "+s.keyIn(0, "news")+" new", "OK")
	s.Sleep(4 * time.Second)
	heal()
}

func TestALongBacklogBesideACopyShowsAtOnce(t *testing.T) {
	t.Parallel()
	for name, spanWrites := range map[string]int{"after an earlier target": 100, "too few writes for a target": 1000} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, withSpansAndACopy(spanWrites), func(s scene) {
				s.healWithACopyAndABacklog()
				rounds, shown := 0, false
				s.Go(func() {
					for seller, shopper := s.visit(us), s.visit(ap); !shown; s.Sleep(50 * time.Millisecond) {
						seller.ask(causal, "INCR "+s.keyIn(0, "listing"))
						copied := shopper.ask(causal, "EXISTS "+s.keyIn(0, "a0")) == "1"
						rounds++
						shopper.gets(causal, "INCR "+s.keyIn(1, "cart"), fmt.Sprint(rounds))
						shown = copied
					}
				})
				s.expectLittleHidden(1, func(*regional.Machine) bool { return shown })
				s.expect(s.counter(ap, "table copies") == 1, "%d tables were copied", s.counter(ap, "table copies"))
				s.Until(time.Minute, s.allHealthy)
				s.settlesOn("EXISTS "+s.keyIn(1, fmt.Sprint("a", besideCopy-1)), "1")
				s.settlesOn("GET "+s.keyIn(1, "cart"), fmt.Sprint(rounds))
			})
		})
	}
}

func TestTheLeapAfterACopyOutlastsFaultsWhileItsSpansWait(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(s scene){
		"the region restarts": func(s scene) { restart(s.in(ap)...) },
		"the origin restarts": func(s scene) { restart(s.in(us)...) },
		"the third is lost": func(s scene) {
			defer s.isolate(s.in(eu)...)()
			s.expectLeapPastCopy()
		},
		"the cut returns": func(s scene) {
			defer s.isolate(s.in(ap)...)()
			s.Sleep(8 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, withSpansAndACopy(1000), func(s scene) {
				s.healWithACopyAndABacklog()
				s.atOnceWhen("the span is whole", func() bool {
					return s.leaderIs(ap, 1, func(m *regional.Machine) bool {
						p := m.SpanProgress()
						return p.Arriving > 0 && p.Received == p.Arriving
					})
				})
				fault(s)
				s.expectLeapPastCopy()
			})
		})
	}
}

func (s scene) expectLeapPastCopy() {
	shows := func() bool {
		reader := s.visit(ap)
		return reader.ask(causal, "EXISTS "+s.keyIn(0, "a0")) == "1" &&
			reader.ask(causal, "EXISTS "+s.keyIn(1, fmt.Sprint("a", besideCopy-1))) == "1"
	}
	s.expect(s.Until(recoveryBound, shows), "ap never leaps")
}

// Shard 0 has finished its copy when the cut returns, and so takes no spans. Shard 1's then goes on from a later past.
func TestAShardThatHasCopiedHasLittleToRevealAfterALaterCopy(t *testing.T) {
	known.Bug(t, "K41r", "were left to reveal after the leap")
	stageWith(t, 1, withSpansAndACopy(1000), func(s scene) {
		s.Sleep(4 * time.Second)
		heal := s.isolate(s.in(ap)...)
		s.fillShard(us, 0, "a", 1000)
		s.fillShard(us, 1, "a", 2000)
		s.Sleep(4 * time.Second)
		heal()
		s.atOnceWhen("the small copy ends", func() bool { return s.leaderIs(ap, 0, (*regional.Machine).StandsIn) })
		heal = s.isolate(s.in(ap)...)
		s.fillShard(us, 0, "b", besideCopy)
		s.visit(us).gets(causal, "SET "+s.keyIn(1, "news")+" new", "OK")
		s.Sleep(8 * time.Second)
		heal()
		s.expectLittleHidden(0, func(m *regional.Machine) bool { return !m.StandsIn() })
	})
}

// expectLittleHidden watches what a shard of ap holds hidden of us's stream, until it has leapt. A token from a copy then
// waits for all of that, though here revealing takes no time.
func (s scene) expectLittleHidden(shard topology.ShardID, leapt func(*regional.Machine) bool) {
	var mostHidden uint64
	s.atOnceWhen("the region leaps", func() bool {
		return s.leaderIs(ap, shard, func(m *regional.Machine) bool {
			mostHidden = max(mostHidden, m.Position(us).Number-m.Position(us).RevealedNumber)
			return leapt(m)
		})
	})
	s.expect(mostHidden < besideCopy/2, "%d writes of %d were left to reveal after the leap", mostHidden, besideCopy)
}
