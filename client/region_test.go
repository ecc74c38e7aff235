package client_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quayside/tidemark/client"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/security/access"
	"github.com/quayside/tidemark/internal/security/token"
	"github.com/quayside/tidemark/internal/shell/server"
	"github.com/quayside/tidemark/internal/sys/reactor"
)

var signer = token.NewSigner("test", topology.FirstTokenKeys(topology.TokenSecret{1}))

func tokenOf(vector hlc.Vector) string {
	return string(signer.Append(nil, command.Past{Vector: vector}))
}

// region is three real front ends, whose backends follow a script.
type region struct {
	layout  *topology.Map
	servers []*server.Server
	script  func(node int, call server.Call)
	guard   access.Guard

	mutex  sync.Mutex
	leader int // of every shard; -1 leaves each to the first of its roster
	seen   []seen
}

type seen struct {
	node int
	once string
	past hlc.Vector
}

// startRegion adjusts the map before any server can read it.
func startRegion(t *testing.T, script func(node int, call server.Call), adjustments ...func(*topology.Map)) *region {
	r := &region{script: script}
	listeners := devtest.Listeners(t, 3) // so that no other test takes the port of a server that this one closes
	nodes := []topology.Node{3: {Name: "eu", Region: 1}, 4: {Name: "ap", Region: 2}}
	for index, listener := range listeners {
		nodes[index] = topology.Node{Name: fmt.Sprint(index), ClientAddress: listener.Addr().String()}
	}
	r.layout = topology.New([hlc.Regions]string{"us", "eu", "ap"}, 0, nodes, 6)
	for _, adjust := range adjustments {
		adjust(r.layout)
	}
	for index, listener := range listeners {
		s := server.New(server.Config{
			Backend: backend{r, index}, Tokens: signer, Guard: &r.guard,
			Map: func() *topology.Map { return r.layout }, Self: topology.NodeID(index),
		})
		go s.Serve(reactor.Listener{Listener: listener})
		t.Cleanup(func() { s.Close() })
		r.servers = append(r.servers, s)
	}
	return r
}

func calledEU(layout *topology.Map) { layout.Regions = [hlc.Regions]string{"eu", "us", "ap"} }

func (r *region) dial(t *testing.T) *client.Client {
	c, err := client.Dial(t.Context(), client.Options{Addresses: []string{r.layout.Nodes[0].ClientAddress}, Timeout: 30 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func (r *region) setLeader(node int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.leader = node
}

// take returns the requests that have come since it was last called.
func (r *region) take() (requests []seen) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	requests, r.seen = r.seen, nil
	return requests
}

type backend struct {
	*region
	node int
}

func (backend) TryRead(*command.Request, time.Time, []byte) (_ command.Response, answered bool) {
	return
}

func (b backend) Serve(calls []server.Call) {
	for _, call := range calls {
		b.mutex.Lock()
		b.seen = append(b.seen, seen{b.node, string(call.Request.Once), call.Request.Past.Vector})
		b.mutex.Unlock()
		b.script(b.node, call)
	}
}

func (backend) Locate(topology.ShardID) status.Location { return status.Location{} }

func (b backend) RegionView() topology.RegionView {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return topology.RegionView{Leaders: slices.Repeat([]topology.NodeID{topology.NodeID(b.leader)}, len(b.layout.Shards))}
}

func (backend) Elsewhere() []topology.NodeID { return nil }

func (backend) Admin(context.Context, []string) (string, error) { return "", nil }

// succeed replies with the node's number, and moves the past on if the request writes.
func succeed(node int, call server.Call) {
	past := call.Request.Past
	if call.Request.Operation.Writes() {
		past.Vector[0]++
	}
	call.Done(command.Response{Reply: resp.AppendBulkString(nil, fmt.Sprint(node)), Past: past})
}

func refuse(call server.Call, class command.Class) {
	call.Done(command.Response{Error: command.Errorf(class, "as scripted")})
}

func (backend) Ticket() uint64 { return 1 }
