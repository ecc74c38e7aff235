package identity

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/shell/config"
	"github.com/quayside/tidemark/internal/shell/transport"
	"github.com/quayside/tidemark/internal/sys/hostid"
)

// A memoryNetwork has a listener for each name. Under synctest its time passes only when every node is idle,
// so a node that is starved of CPU is not taken for one that is down.
type memoryNetwork map[string]*memoryListener

type memoryListener struct {
	calls  chan net.Conn
	closed chan struct{}
}

func (l *memoryListener) Accept() (net.Conn, error) {
	select {
	case call := <-l.calls:
		return call, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *memoryListener) Close() error {
	close(l.closed)
	return nil
}

func (l *memoryListener) Addr() net.Addr { return &net.TCPAddr{} }

func (n memoryNetwork) dial(ctx context.Context, name, _ string) (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case n[name].calls <- far:
		return near, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// startInMemory is startNamed for a test under synctest. The nodes that hosts does not name share one computer.
func startInMemory(
	t *testing.T, hosts map[string]hostid.Host, names ...string,
) (*config.Config, []*Keeper, transport.DialFunc) {
	settings := &config.Config{Regions: []string{"us", "eu", "ap"}}
	network := memoryNetwork{}
	var keepers []*Keeper
	for _, name := range names {
		network[name] = &memoryListener{calls: make(chan net.Conn), closed: make(chan struct{})}
		settings.Nodes = append(settings.Nodes, config.Node{Name: name, Region: name[:2], Peer: name + ":1"})
		keeper := NewKeeper(settings, name, t.TempDir(), nil)
		keeper.Host = hosts[name]
		keepers = append(keepers, keeper)
		endpoint := transport.New(network[name], transport.Config{
			Name: name, Host: keeper.Host, Answer: keeper.Answer, Logger: slog.New(slog.DiscardHandler),
		})
		t.Cleanup(func() {
			endpoint.Close()
			time.Sleep(time.Second) // it pauses after Accept fails, and synctest lets no goroutine stay behind
		})
	}
	return settings, keepers, network.dial
}
