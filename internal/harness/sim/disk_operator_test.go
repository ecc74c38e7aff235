package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/status"
)

// regionsMissingWrites returns those of which status says that a token names a write which they lack.
func (r *run) regionsMissingWrites() (regions []string) {
	for _, log := range r.logsMissingWrites() {
		regions = append(regions, r.Map.Regions[log.region])
	}
	slices.Sort(regions)
	return slices.Compact(regions)
}

// The waits are made up, as a faulty node might report them.
func TestTheOperatorStrikesOnlyWhatTheFaultsExplain(t *testing.T) {
	stageWith(t, 1, sized(5, 5), func(s scene) {
		s.Sleep(4 * time.Second)
		roster, operator := s.roster(0, us), newDiskOperator(s.run)
		report := status.Group{WaitingFor: []string{roster[0].Name, roster[1].Name, roster[2].Name}}
		strikes := func(when string, want ...*world.Machine) {
			struck := operator.answer(s.diskWait(0, report, us))
			s.expect(len(struck) == len(want) && all(want, among(struck)), "%s, it strikes %v", when, struck)
		}
		lose := func(machine *world.Machine) {
			machine.ReplaceDisk(world.EmptyImage())
			machine.Start()
			s.awaitHealthy("stuck: a node does not become ready")
		}
		strikes("with no fault")
		lose(roster[0])
		strikes("with one disk lost")
		for _, other := range s.in(us) {
			if !slices.Contains(roster, other) {
				lose(other)
			}
		}
		strikes("with the other shards' disks lost too")
		s.strikes[roster[1].ID]++
		strikes("with a second machine struck, though it has missed nothing")
		lose(roster[1])
		strikes("with two disks lost", roster[0], roster[1])
	})
}

func TestTheOperatorCountsTheWaitsForMachinesThatWereLeftOut(t *testing.T) {
	t.Parallel()
	counts := func(s scene) {
		s.keepsLostDisks = false
		s.endsWith("GET k", "unsent")
		s.expect(s.Counters[leftOutWaits] > 0 && s.Counters[laggardWaits] == 0, "no wait was counted as A82; if that is mended, the operator must stop excusing it")
	}
	t.Run("struck", func(t *testing.T) { stageStruckReturn(t, counts) })
	t.Run("vacant", func(t *testing.T) {
		stageVacantSwap(t, func(v vacantSwap) {
			v.writeUnsentAndGoBack(false)
			counts(v.scene)
		})
	})
}
