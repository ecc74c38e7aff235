package admin

import (
	"context"
	"encoding/json"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/status"
)

// fenced returns a member that gives the same answer to every command.
func fenced(t *testing.T, name string, fence status.Fence) Member { return answering(t, name, fence) }

func answering(t *testing.T, name string, answer any) Member {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	encoded, _ := json.Marshal(answer)
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			resp.NewReader(connection).Read()
			connection.Write(resp.AppendBulk(nil, encoded))
			connection.Close()
		}
	}()
	return Member{Name: name, Address: listener.Addr().String()}
}

// lateContext has a timer that fires well after its deadline, as on a busy machine.
type lateContext struct {
	context.Context
	deadline time.Time
}

func (c lateContext) Deadline() (time.Time, bool) { return c.deadline, true }

func TestWhatKeepsStrongOnlyFromBeingInForce(t *testing.T) {
	both := []string{"us-1", "us-2"}
	for want, fences := range map[string][2]status.Fence{
		"us-3 is a member too": {{Members: both}, {Members: append(both, "us-3")}},
		"shard map 4":          {{Members: both, MapVersion: 3}, {Members: both, MapVersion: 4}},
		"repairing shard 7": {
			{Members: both, Replicas: []status.Progress{{Shard: 7}}},
			{Members: both, Replicas: []status.Progress{{Shard: 7, Lineages: [3]status.Lineage{{Strays: 1}}}}},
		},
		"us-2 has []": {{Members: both, StrongOnly: []string{"stock:"}}, {Members: both}},
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			members := []Member{fenced(t, "us-1", fences[0]), fenced(t, "us-2", fences[1])}
			if _, err := AwaitStrongOnly(lateContext{ctx, time.Now().Add(time.Second)}, members); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v", err)
			}
		})
	}
}
