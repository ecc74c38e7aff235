package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/placement"
	"github.com/quayside/tidemark/internal/model/topology"
)

func TestTheClusterRemovesADismissedMachine(t *testing.T) {
	for _, dead := range []bool{false, true} {
		stageWith(t, 1, sized(5, 2), func(s scene) {
			s.Sleep(3 * time.Second)
			dismissed, drained := s.roster(0, us)[1], s.roster(0, eu)[1]
			if dead {
				dismissed.Crash()
			}
			s.expect(s.mustChangeMap(placement.Dismiss(dismissed.Name)), "%v cannot be dismissed", dismissed)
			s.expect(s.mustChangeMap(placement.Drain(drained.Name)), "%v cannot be drained", drained)
			removed := func() bool { return s.Map.Nodes[dismissed.ID].State == topology.Removed }
			s.expect(s.Until(recoveryBound, removed), "%v stays a member", dismissed)
			s.Sleep(5 * time.Second)
			s.expect(s.Map.Nodes[drained.ID].State == topology.Draining, "a machine that was only drained is %s", s.Map.Nodes[drained.ID].State)
			if dead {
				dismissed.Start()
			}
			s.takeBack(dismissed)
		})
	}
}

// A log that has stopped may need the copy of a machine to which the map gives nothing.
func TestADismissedMachineStaysWhileALogOfItsRegionHasStopped(t *testing.T) {
	stageWith(t, 1, sized(4, 1), func(s scene) {
		s.Sleep(3 * time.Second)
		roster := s.roster(0, us)
		spare := s.except(s.machines(s.Map.Holders(0)))[0]
		s.expect(s.Map.Nodes[spare.ID].Region == us, "%v is in another region", spare)
		roster[0].Kill()
		roster[1].Kill()
		s.Sleep(3 * time.Second)
		s.expect(s.mustChangeMap(placement.Dismiss(spare.Name)), "%v cannot be dismissed", spare)
		s.Sleep(3 * time.Second)
		s.expect(s.Map.Nodes[spare.ID].State == topology.Dismissed, "%v is %s", spare, s.Map.Nodes[spare.ID].State)
		roster[0].Start()
		roster[1].Start()
		s.expect(s.Until(recoveryBound, func() bool { return s.Map.Nodes[spare.ID].State == topology.Removed }), "%v stays a member", spare)
		s.takeBack(spare)
	})
}
