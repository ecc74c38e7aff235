package importer

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/model/resp"
)

// dialBesideALaggard connects to a node that has no keys. The first lags, and so refuses every read.
func dialBesideALaggard(_ context.Context, _, address string) (net.Conn, error) {
	near, far := net.Pipe()
	go func() {
		for requests := resp.NewReader(far); ; {
			request, err := requests.Read()
			switch {
			case err != nil:
				return
			case request.Elements[0].String() != "CAUSAL":
				io.WriteString(far, "-ERR unknown command\r\n")
			case address == first:
				io.WriteString(far, "-NOQUORUM this node lags\r\n")
			default:
				io.WriteString(far, "*2\r\n:0\r\n$1\r\n-\r\n")
			}
		}
	}()
	return near, nil
}

func TestAnImportAsksAnotherHolderIfOneLags(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := redis.NewClusterClient(&redis.ClusterOptions{
			Dialer: dialBesideALaggard, DisableIdentity: true, Protocol: 2,
			ClusterSlots: func(context.Context) ([]redis.ClusterSlot, error) {
				return []redis.ClusterSlot{{End: 16383, Nodes: []redis.ClusterNode{{Addr: first}, {Addr: second}}}}, nil
			},
		})
		defer time.Sleep(time.Hour) // for the library's own goroutines to end
		defer nodes.Close()
		target := Target{began: time.Now(), nodes: nodes, reads: fetcher{server: nodes, standIn: &standIn{nodes: nodes}}}
		if err := target.catchUp(t.Context(), []string{"key"}); err != nil {
			t.Error(err)
		}
	})
}
