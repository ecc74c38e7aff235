package importer

import (
	"context"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/model/resp"
)

const first, paused, second = "127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3" // never dialled

// dialPipe connects to a node that answers a ping, unless its address is paused.
func dialPipe(_ context.Context, _, address string) (net.Conn, error) {
	near, far := net.Pipe()
	go func() {
		for requests := resp.NewReader(far); ; {
			request, err := requests.Read()
			switch {
			case err != nil:
				return
			case address == paused:
			case request.Elements[0].String() == "ping":
				io.WriteString(far, "+PONG\r\n")
			default:
				io.WriteString(far, "-ERR unknown command\r\n")
			}
		}
	}()
	return near, nil
}

func TestAnImportLearnsNoRoutesFromAPausedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := redis.Options{Dialer: dialPipe, DisableIdentity: true}
		if got := answering(t.Context(), []string{first, paused, second}, options); !slices.Equal(got, []string{first, second}) {
			t.Errorf("it would ask %q", got)
		}
		if got := answering(t.Context(), []string{paused}, options); len(got) != 1 {
			t.Errorf("with no other node, it would ask %q", got)
		}
	})
}
