package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
)

func TestASuccessorThatHasCarriedTheLoadIsReplacedOnceItsLinkIsThin(t *testing.T) {
	t.Parallel()
	stageShop(t, 3, func(s *shop) {
		first := s.firstLeader()
		s.open(shopLoad{50, 20_000}, first)
		thin := s.sentInASecond(first) * 60 / 100
		s.thin(thin, []*world.Machine{first}, s.Machines)
		s.Sleep(5 * time.Second)
		s.Network.LinkLag = nil
		s.Sleep(15 * time.Second)
		second := s.firstLeader()
		s.expect(second != first, "the first leader was not benched")
		s.clients = slices.DeleteFunc(s.in(us), func(m *world.Machine) bool { return m == second })
		s.thin(thin, []*world.Machine{second}, s.Machines)
		s.expectNoHarm(second)
	})
}

// openCold is open with far more keys than the caches hold, and values that are too large to be lent.
func (s *shop) openCold(avoided *world.Machine) {
	s.keys = 1500
	s.open(shopLoad{300, 13_000}, avoided)
	s.Sleep(7 * time.Second)
}

func withSmallCaches(limits *node.Limits) {
	limits.CacheBytes, limits.CheckpointInterval = 2<<20, time.Second
}

func TestALeaderWhoseDiskReadsSlowlyHurtsNobodyElse(t *testing.T) {
	t.Parallel()
	stageShopWith(t, 3, withSmallCaches, func(s *shop) {
		slow := s.firstLeader()
		s.openCold(slow)
		slow.ReadDelay = 300 * time.Millisecond
		s.expectNoHarm(slow)
		s.expect(slices.Equal(s.clients[0].Status().Benched, []string{slow.Name}), "nobody reports %v", slow)
		slow.ReadDelay = 0
	})
}

func TestDisksThatAllReadSlowlyDoNotPassTheLeadsRound(t *testing.T) {
	t.Parallel()
	stageShopWith(t, 3, withSmallCaches, func(s *shop) {
		s.openCold(nil)
		before := s.counter(us, "handovers")
		for _, machine := range s.in(us) {
			machine.ReadDelay = 300 * time.Millisecond
		}
		s.Sleep(20 * time.Second)
		for _, machine := range s.in(us) {
			machine.ReadDelay = 0
		}
		s.elections() // waits until all are awake
		handed := s.counter(us, "handovers") - before
		s.expect(handed <= uint64(2*len(s.Map.Shards)), "%d handovers in 20 s", handed)
	})
}
