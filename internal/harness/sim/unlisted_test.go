package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/placement"
	"github.com/quayside/tidemark/internal/model/topology"
)

// addTenthAndPay takes snapshots of the nine machines, and then has a tenth join and take a strong write.
func (s scene) addTenthAndPay() (founders []*world.Machine, older diskSupply, added *world.Machine) {
	s.keepsLostDisks = true
	s.visit(us).gets(strong, "SET order open", "OK")
	s.Sleep(4 * time.Second)
	founders = slices.Clone(s.Machines)
	older = backUp(founders)
	described := topology.Node{Name: "us-4", Region: us, ClientAddress: "us-4", PeerAddress: "us-4"}
	added = s.AddMachine(described)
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
	return founders, older, added
}

// No map on the snapshots names the tenth machine, which has the only copy of a strong write.
func TestSnapshotsFromBeforeAMachineWasAddedWaitForIt(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		founders, older, added := s.addTenthAndPay()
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

// Nothing that the nine have, on their disks or in their configuration, differs from a power cut before the tenth was added.
func TestSnapshotsFromBeforeAMachineWasConfiguredWaitForIt(t *testing.T) {
	t.Parallel()
	known.Limit(t, "F10", `gave "open"`)
	stageWith(t, 1, fullSize, func(s scene) {
		founders, older, added := s.addTenthAndPay()
		own := backUp(founders)
		added.Configured = false
		s.cutPower(s.Machines...)
		s.swapDisks(founders, older)
		s.Sleep(30 * time.Second)
		s.visit(eu).gets(strong, "GET order", "NOQUORUM")
		s.swapDisks(founders, own) // which lets the script end
		added.Start()
	})
}
