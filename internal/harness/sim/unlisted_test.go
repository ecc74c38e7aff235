package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/placement"
	"github.com/quayside/tidemark/internal/model/topology"
)

// No map on the snapshots names the tenth machine, which has the only copy of a strong write.
func TestSnapshotsFromBeforeAMachineWasAddedWaitForIt(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.keepsLostDisks = true
		s.visit(us).gets(strong, "SET order open", "OK")
		s.Sleep(4 * time.Second)
		founders := slices.Clone(s.Machines)
		older := backUp(founders)
		described := topology.Node{Name: "us-4", Region: us, ClientAddress: "us-4", PeerAddress: "us-4"}
		added := s.AddMachine(described)
		added.Configured = true
		for _, change := range []placement.Change{placement.Add(described), placement.Drain(s.in(us)[0].Name)} {
			s.expect(s.Until(recoveryBound, func() bool { return s.changeMap(change) }), "the map cannot be changed")
			s.Sleep(time.Second)
		}
		added.GiveMap()
		added.Start()
		s.awaitMove()
		s.visitAt(added).gets(strong, "SET order paid", "OK")
		s.awaitDurable(s.Machines...)
		own := backUp(founders)

		s.cutPower(s.Machines...)
		s.swapDisks(founders, older)
		s.Sleep(30 * time.Second)
		s.visit(eu).gets(strong, "GET order", "NOQUORUM")
		namesIt := func(machine *world.Machine) bool {
			return slices.Contains(machine.Status().Replicas[0].Strong.WaitingFor, added.Name)
		}
		s.expect(slices.ContainsFunc(founders, namesIt), "status does not name the tenth machine")

		s.swapDisks(founders, own)
		added.Start()
		s.awaitHealthy("stuck: a node does not become ready")
		s.visit(eu).gets(strong, "GET order", "paid")
	})
}
