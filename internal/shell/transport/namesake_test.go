package transport

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/topology"
)

func TestANameBelongsToTheProcessThatAnswersAtItsAddress(t *testing.T) {
	layout := &topology.Map{Nodes: []topology.Node{{Name: "a"}, {Name: "b"}}}
	p := &pair{layout: layout, heard: make(chan []byte, 1<<16), hungUp: make(chan struct{}, 1)}
	p.a, layout.Nodes[0].PeerAddress = start(t, "a", "127.0.0.1:0")
	p.b, layout.Nodes[1].PeerAddress = start(t, "b", "127.0.0.1:0")
	namesake, _ := start(t, "a", "127.0.0.1:0")
	p.a.Join("ours", layout, readWith(startReactor(t), func(topology.NodeID, [][]byte) {}))
	namesake.Join("ours", layout, nil)
	p.joinB(t)
	call := func(from *Endpoint, to topology.NodeID) error {
		connection, err := from.connect(t.Context(), to, peers.Common)
		if err == nil {
			t.Cleanup(func() { connection.Close() })
		}
		return err
	}
	// On a starved machine a name may lapse between two steps, so each outcome is awaited.
	await := func(what string, happened func() bool) {
		t.Helper()
		for deadline := time.Now().Add(patience); !happened(); time.Sleep(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("gave up waiting until %s", what)
			}
		}
	}
	await("b has called a", func() bool { return call(p.b, 0) == nil })

	// The namesake gains nothing by being first.
	await("the namesake is let in", func() bool { return call(namesake, 1) == nil })
	if err := call(p.a, 1); errors.Is(err, ErrRefused) {
		t.Fatalf("the node itself got %v", err)
	}
	await("the namesake is refused", func() bool {
		p.awaitContact(t, time.Now().String())
		err := call(namesake, 1)
		return errors.Is(err, ErrRefused) && strings.Contains(err.Error(), "another process")
	})
	// A machine that loses power closes no connection, and its next process must get in.
	await("the silent node's name is free", func() bool { return call(namesake, 1) == nil })
}

// The node has missed the map that removed the name's last owner, which still runs.
func TestFramesFollowANameToItsNewAddress(t *testing.T) {
	p := newPair(t)
	p.awaitContact(t, "to the last owner")
	later := p.layout.Clone()
	successor := &pair{a: p.a, layout: later, heard: make(chan []byte, 1<<16), hungUp: make(chan struct{}, 1)}
	successor.b, later.Nodes[1].PeerAddress = start(t, "b", "127.0.0.1:0")
	successor.joinB(t)
	p.a.Follow(later)
	successor.awaitContact(t, "to the next")
}
