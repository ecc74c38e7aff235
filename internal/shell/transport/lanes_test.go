package transport

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/sys/reactor"
)

func TestEachConnectionOfAPeerHasItsOwnReaderAndOrder(t *testing.T) {
	const connections, each = 3, 50
	layout := &topology.Map{Nodes: []topology.Node{{Name: "a"}, {Name: "b"}}}
	a, _ := start(t, "a", "127.0.0.1:0")
	b, address := start(t, "b", "127.0.0.1:0")
	layout.Nodes[1].PeerAddress = address
	var heard [connections]chan byte
	var rounds [connections]*reactor.Reactor
	for over := range heard {
		heard[over] = make(chan byte, each)
		rounds[over] = startReactor(t)
	}
	a.Join("ours", layout, nil)
	b.Join("ours", layout, func(_ topology.NodeID, over peers.Connection) (*reactor.Reactor, ReceiveFunc) {
		return rounds[over], func(_ topology.NodeID, frames [][]byte) {
			for _, frame := range frames {
				heard[over] <- frame[0]
			}
		}
	})
	for number := range byte(connections * each) {
		over := peers.Connection(number % connections)
		a.Send(1, over, []byte{number})
		select {
		case got := <-heard[over]:
			if got != number {
				t.Fatalf("connection %d brought %d, not %d", over, got, number)
			}
		case <-time.After(patience):
			t.Fatalf("connection %d never brought %d", over, number)
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if open := len(b.inbound[0]); open != connections {
		t.Errorf("%d connections are kept", open)
	}
}
