package transport

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/quayside/tidemark/internal/sys/hedge"
	"github.com/quayside/tidemark/internal/sys/names"
)

// headStart is how long one of a host's addresses is tried alone, before the next is tried beside it.
const headStart = 250 * time.Millisecond

// Resolving gives dial only IP addresses, so that its timeout is not spent on the name server.
func Resolving(book *names.Book, dial DialFunc) DialFunc {
	return func(ctx context.Context, name, address string) (net.Conn, error) {
		host, port, err := net.SplitHostPort(address)
		if err != nil {
			return nil, err
		}
		found, err := book.Resolve(ctx, host)
		if err != nil {
			return nil, err
		}
		attempt := func(ctx context.Context, ip netip.Addr) (net.Conn, error) {
			return dial(ctx, name, net.JoinHostPort(ip.String(), port))
		}
		return hedge.First(ctx, found, headStart, attempt, func(spare net.Conn) { spare.Close() })
	}
}
