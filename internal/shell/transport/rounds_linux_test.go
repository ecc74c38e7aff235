package transport

import (
	"bytes"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/security/certificate"
	"github.com/quayside/tidemark/internal/sys/reactor"
)

// TLS reads a record at a time. At one read a round, a busy node would take
// seconds over a large frame, and the heartbeats behind it.
func TestALargeFrameTakesFewRoundsUnderTLS(t *testing.T) {
	const frameBytes = 8 << 20
	ours, rounds := newAuthority(t), reactor.New()
	defer rounds.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	endpoint := New(listener, Config{Name: "b", Keyring: certificate.NewKeyring(ours.keys(t, certificate.Node("b"))), Logger: slog.New(slog.DiscardHandler)})
	defer endpoint.Close()
	var inRound atomic.Bool
	var heard [][]byte
	endpoint.Join("ours", &topology.Map{Nodes: []topology.Node{{Name: "a"}, {Name: "b"}}}, readWith(rounds, func(_ topology.NodeID, frames [][]byte) {
		if heard = append(heard, frames...); !inRound.Load() {
			t.Error("frames were delivered outside a round")
		}
	}))
	connection, err := (&secured{address: listener.Addr().String()}).connect(t, ours.dialer(t, certificate.Node("a")))
	if err != nil {
		t.Fatal(err)
	}
	// The first frame's last byte is in hand when its reader steps aside for more room.
	barely, large := bytes.Repeat([]byte("b"), trustedBytes+1), bytes.Repeat([]byte("l"), frameBytes)
	go connection.Write(appendFrame(appendFrame(nil, barely), large))

	count := 0
	for deadline := time.Now().Add(patience); len(heard) < 2 && time.Now().Before(deadline); count++ {
		time.Sleep(5 * time.Millisecond) // the rest of a busy turn
		rounds.Wait(time.Second)
		inRound.Store(true)
		rounds.Run(0)
		inRound.Store(false)
	}
	if len(heard) != 2 || !bytes.Equal(heard[0], barely) || !bytes.Equal(heard[1], large) || count > frameBytes/(48<<10) {
		t.Errorf("%d frames came in %d rounds", len(heard), count)
	}
}
