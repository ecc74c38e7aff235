package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quayside/tidemark/internal/sys/names"
)

func TestAPeerIsReachedThroughASlowNameServerAndPastDeadAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slowly := func(context.Context, string, string) ([]netip.Addr, error) {
			time.Sleep(5 * connectTimeout)
			return []netip.Addr{
				netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("::1"),
			}, nil
		}
		working, _ := net.Pipe()
		dial := Resolving(names.NewBook(slowly, nil), func(ctx context.Context, _, address string) (net.Conn, error) {
			switch address {
			case "[::1]:7100":
				return working, nil
			case "127.0.0.1:7100":
				<-ctx.Done()
			}
			return nil, errors.New("unreachable")
		})
		if connection, err := dial(t.Context(), "b", "b.example:7100"); connection != working {
			t.Errorf("the working address was not reached: %v", err)
		}
		if _, err := dial(t.Context(), "b", "b.example:7101"); err == nil {
			t.Error("no address works, yet there is no error")
		}
	})
}
