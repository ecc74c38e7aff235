package backup

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/ops/backup/service"
)

// pausedNode is a port at which the kernel accepts connections, and nobody reads them.
func pausedNode(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// slowNode answers a ping at once, and any other command with a layout after a delay.
func slowNode(t *testing.T, delay time.Duration) string {
	listener := pausedNode(t)
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer client.Close()
				command, _ := resp.NewReader(client).Read()
				if len(command.Elements) > 1 {
					time.Sleep(delay)
				}
				layout := service.Message{Cluster: "ours", Data: []byte("{}")}
				client.Write(resp.AppendBulkString(nil, layout.Encode()))
			}()
		}
	}()
	return listener.Addr().String()
}

func TestAPausedNodeIsGivenUpBeforeItsCommandTimesOut(t *testing.T) {
	t.Parallel()
	_, err := call(t.Context(), pausedNode(t).Addr().String(), "TIDEMARK", "BACKUP")
	if err == nil || !strings.Contains(err.Error(), "it does not answer") {
		t.Errorf("got %v", err)
	}
}

func TestASlowNodeIsWaitedForBesideAPausedRegion(t *testing.T) {
	t.Parallel()
	paused := admin.Member{Address: pausedNode(t).Addr().String()}
	slow := admin.Member{Address: slowNode(t, service.StepTimeout)}
	cluster, err := Open(t.Context(), []admin.Member{paused, paused, paused, slow})
	if err != nil || cluster.id != "ours" {
		t.Errorf("got %+v, %v", cluster, err)
	}
}

func TestAPausedNodeHoldsUpOnlyOneStep(t *testing.T) {
	t.Parallel()
	var asked []string
	paused := "a"
	c := &Cluster{Call: func(_ context.Context, address string, _ ...string) (resp.Value, error) {
		if asked = append(asked, address); address == paused {
			return resp.Value{}, errSilent
		}
		return resp.Value{Bytes: []byte(service.Message{}.Encode())}, nil
	}}
	c.layout.Nodes = []topology.Node{{ClientAddress: "a"}, {ClientAddress: "b"}}
	for _, paused = range []string{"a", "a", "b", "b"} {
		if _, _, err := c.ask(t.Context(), []topology.NodeID{0, 1}, service.Mark, service.Message{}); err != nil {
			t.Fatal(err)
		}
	}
	if got := strings.Join(asked, " "); got != "a b b b a a" {
		t.Errorf("the steps went to %s", got)
	}
}
