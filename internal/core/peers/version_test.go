package peers_test

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

func TestAFrameRaisesItsReceiverBeforeItsMessagesAreTaken(t *testing.T) {
	const next = version.Newest + 1
	n := newNetwork(t, [3]time.Duration{})
	n.nodes[us].SetNewest(next)
	n.nodes[us].RaiseVersion(next)
	n.nodes[us].Send(ap, peers.Address{}, func(w *wire.Writer) { w.Uint(1) })
	n.clocks[us].Advance(n.now + 10*time.Millisecond)
	n.nodes[us].Flush()

	var takenIn version.Number
	receive := func() error {
		return n.nodes[ap].Receive(n.inFlight[0].bytes, func(topology.NodeID, peers.Address, []byte) error {
			takenIn = n.nodes[ap].Version()
			return nil
		})
	}
	if err := receive(); err == nil || takenIn != 0 {
		t.Errorf("a release that lacks the version gave %v, and took the message in %d", err, takenIn)
	}
	n.nodes[ap].SetNewest(next)
	if err := receive(); err != nil || takenIn != next {
		t.Errorf("a release that has it gave %v, and took the message in %d", err, takenIn)
	}
}
