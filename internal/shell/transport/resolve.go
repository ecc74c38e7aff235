package transport

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"time"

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
		return dialAny(ctx, dial, name, found, port)
	}
}

type dialed struct {
	connection net.Conn
	err        error
}

// dialAny returns the first connection to be made, or else the first failure.
func dialAny(ctx context.Context, dial DialFunc, name string, untried []netip.Addr, port string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan dialed, len(untried))
	var failure error
	for running := 0; running > 0 || len(untried) > 0; {
		var next <-chan time.Time
		if len(untried) > 0 {
			address := net.JoinHostPort(untried[0].String(), port)
			untried = untried[1:]
			running++
			next = time.After(headStart)
			go func() {
				connection, err := dial(ctx, name, address)
				outcomes <- dialed{connection, err}
			}()
		}
		select {
		case <-next:
		case outcome := <-outcomes:
			running--
			if outcome.err == nil {
				go closeLosers(outcomes, running)
				return outcome.connection, nil
			}
			failure = cmp.Or(failure, outcome.err)
		}
	}
	return nil, failure
}

func closeLosers(outcomes <-chan dialed, count int) {
	for range count {
		outcome := <-outcomes
		if outcome.err == nil {
			outcome.connection.Close()
		}
	}
}
