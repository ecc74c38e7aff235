package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/placement"
	"github.com/quayside/tidemark/internal/model/topology"
)

// A member sleeps through `tidemark replace`. It wakes to a log that names a machine which its map does not have,
// and a leader that is stopping hands over to it before the new map has come.
func TestALeaderWhoseMapLacksAVoterDoesNotPanic(t *testing.T) {
	stageWith(t, 20, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		described := topology.Node{Name: "us-4", Region: us, ClientAddress: "us-4", PeerAddress: "us-4"}
		newcomer := s.AddMachine(described)
		sleeper, leader, leaver := s.cast(us)
		heal := s.isolate(sleeper)
		s.Sleep(2 * time.Second)
		for !s.changeMap(placement.Add(described)) {
		}
		s.Until(recoveryBound, func() bool { return s.Map.Find("us-4") != topology.Nobody })
		newcomer.GiveMap()
		newcomer.Start()
		for !s.changeMap(placement.Drain(leaver.Name)) {
		}
		s.Sleep(5 * time.Second)
		// It hears the other regions a moment before they hear it, so its first requests for the map are lost.
		abroad := s.except(s.in(us))
		healAbroad, healNear := s.Network.Cut([]*world.Machine{sleeper}, abroad), s.Network.Separate([]*world.Machine{sleeper}, s.in(us))
		heal()
		s.Sleep(150 * time.Millisecond)
		healNear()
		s.Sleep(100 * time.Millisecond)
		leader.Visit(func(n *node.Node) { n.Retire() })
		s.Sleep(500 * time.Millisecond)
		healAbroad()
		restart(leader)
	})
}
