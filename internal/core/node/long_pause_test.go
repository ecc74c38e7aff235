package node_test

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/keyed"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
)

func TestAProcessThatWasAwayLeavesNoProofOfItsDisk(t *testing.T) {
	saved, random := make([]byte, consensus.MementoBytes(1)), rand.New(rand.NewPCG(1, 1))
	n, err := node.New(node.Config{
		Map: topology.New([...]string{"us", "eu", "ap"}, 0, []topology.Node{{Region: 0}, {Region: 1}, {Region: 2}}, 1),
		Log: memory.New(), State: memory.New(), Send: func(topology.NodeID, peers.Connection, []byte) {},
		Random: random, DigestKey: keyed.NewKey(random), Logger: slog.New(slog.DiscardHandler), Limits: node.DefaultLimits(),
		SaveMemento: func(offset int, word []byte) { copy(saved[offset:], word) },
	}, node.Time{})
	if err != nil {
		t.Fatal(err)
	}
	// A start that is slow is no pause, or the node would never get past it.
	const started = time.Hour
	n.SetTime(node.Time{Monotonic: started})
	if n.SetTime(node.Time{Monotonic: started + peers.LongestDelay}); n.LongPause() != nil {
		t.Fatal(n.LongPause())
	}
	copy(saved, "what it has acknowledged")
	n.SetTime(node.Time{Monotonic: started + 2*peers.LongestDelay + time.Second})
	if n.LongPause() == nil || !bytes.Equal(saved, make([]byte, len(saved))) {
		t.Errorf("after a long pause the reason to stop is %v, and the memento %q", n.LongPause(), saved)
	}
}
