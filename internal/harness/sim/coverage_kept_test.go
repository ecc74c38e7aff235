package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// Each sale raises the stock's past beyond what the other regions have received, and has merged the views that far.
func TestTransactionsOnABusyWeakerKeySeldomFallShort(t *testing.T) {
	stageTransactions(t, nil, func(s scene) {
		took := s.sellBesideViews("ATOMIC 2 DECR {mug}stock 2 GET {mug}views", func() {})
		again := s.counter(us, offeredAgain) + s.counter(eu, offeredAgain) + s.counter(ap, offeredAgain)
		fmt.Fprintln(t.Output(), "answered:", len(took), "offered again:", again)
		s.expect(int(again) < len(took)/20, "%d of %d transactions were offered again", again, len(took))
	})
}

// Replicas that restart must keep the same coverage as the rest, and a region that restarts whole begins a new history.
func TestKeptCoverageShowsNoPriceWithoutItsListingThroughRestarts(t *testing.T) {
	stageWith(t, 6, func(shape *Shape) { shape.Shards = 2 }, func(s scene) {
		s.Sleep(4 * time.Second)
		everywhere := []hlc.Region{us, eu, ap}
		m := market{scene: s, sellers: everywhere, buyers: []hlc.Region{s.anyRegion()}, mayFail: true}
		m.readers, m.writes = slices.Repeat(everywhere, 3), s.Random.IntN(2) == 0
		var answered []int
		s.Together(2, func(part int) {
			if part == 0 {
				answered = m.trade(15 * time.Second)
				return
			}
			for range 4 {
				s.Sleep(s.Between(time.Second, 2*time.Second))
				victims := pick(s.Random, s.in(s.anyRegion()), []*world.Machine{pick(s.Random, s.Machines...)})
				for _, victim := range victims {
					victim.Kill()
				}
				s.Sleep(s.Between(0, 2*time.Second))
				for _, victim := range victims {
					victim.Start()
				}
			}
		})
		s.expect(slices.Max(answered) > 0, "no transaction was answered")
	})
}
