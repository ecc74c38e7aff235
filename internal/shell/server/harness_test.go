package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/security/token"
	"github.com/quayside/tidemark/internal/sys/reactor"
)

const patience = 30 * time.Second

var signer = token.NewSigner("test", topology.FirstTokenKeys(topology.TokenSecret{1}))

// tokenAt returns a token whose past is one timestamp in the first region.
func tokenAt(timestamp hlc.Timestamp) string {
	return string(signer.Append(nil, command.Past{Vector: hlc.Vector{timestamp}}))
}

// backend answers with a function. It says that us-2 leads everything.
type backend func(Call)

func (backend) TryRead(*command.Request, time.Time, []byte) (_ command.Response, answered bool) {
	return
}

func (backend) Ticket() uint64 { return 1 }

func (b backend) Serve(calls []Call) {
	for _, call := range calls {
		if !call.Postponed() {
			b(call)
		}
	}
}

// eager runs even the calls that could be postponed, as when they were under way before room ran out.
type eager struct{ backend }

func (e eager) Serve(calls []Call) {
	for _, call := range calls {
		e.backend(call)
	}
}

func (backend) Locate(shard topology.ShardID) status.Location {
	return status.Location{Shard: int(shard), RegionalLeader: "us-2"}
}

func (backend) RegionView() topology.RegionView {
	return topology.RegionView{Leaders: []topology.NodeID{1, 1}}
}

func (backend) Elsewhere() []topology.NodeID { return nil }

func (backend) Admin(_ context.Context, words []string) (string, error) {
	if words[0] == "FAIL" {
		return "", errors.New("as asked")
	}
	return strings.Join(words, "+"), nil
}

// describe replies with what the request said. A write moves the past on by one.
func describe(call Call) {
	r := call.Request
	text := fmt.Sprintf("%v %s%s past=%d once=%s %v", r.Level, r.Key, r.Arguments, r.Past.Vector[0], r.Once, r.Timeout)
	past := r.Past
	if r.Operation.Writes() {
		past.Vector[0]++
	}
	call.Done(command.Response{Reply: resp.AppendBulkString(nil, text), Past: past})
}

type harness struct {
	*Server
	t       testing.TB
	address string
	writes  atomic.Int64
}

func start(t testing.TB, limits Limits, serve backend) *harness { return startOn(t, limits, serve) }

func startOn(t testing.TB, limits Limits, serve Backend) *harness {
	return startSigning(t, limits, serve, signer)
}

func startSigning(t testing.TB, limits Limits, serve Backend, tokens *token.Signer) *harness {
	return startWith(t, Config{Backend: serve, Tokens: tokens, Limits: limits})
}

// startWith makes the changes to the map before the server can read it.
func startWith(t testing.TB, config Config, changes ...func(*topology.Map)) *harness {
	var nodes []topology.Node
	for index, name := range []string{"us-1", "us-2", "eu-1", "ap-1"} {
		nodes = append(nodes, topology.Node{Name: name, Region: hlc.Region(max(index-1, 0)), ClientAddress: fmt.Sprint("host:", index+1)})
	}
	layout := topology.New([hlc.Regions]string{"us", "eu", "ap"}, 1, nodes, 2)
	for _, change := range changes {
		change(layout)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	h := &harness{t: t, address: listener.Addr().String()}
	config.Map = func() *topology.Map { return layout }
	h.Server = New(config)
	go h.Serve(wrappingListener{reactor.Listener{Listener: listener}, func(socket net.Conn) net.Conn {
		return countingSocket{reactor.Beneath(socket), &h.writes}
	}})
	t.Cleanup(func() {
		h.Close()
		if lent := h.lent(); lent != 0 {
			t.Errorf("%d bytes were never returned to the pool", lent)
		}
	})
	return h
}

func (h *harness) lent() int { return h.config.Limits.TotalBytes - int(h.memory.free.Load()) }

func (h *harness) connected() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.pipelines)
}

func (h *harness) eventually(what string, condition func() bool) {
	h.t.Helper()
	for deadline := time.Now().Add(patience); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			h.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

type wrappingListener struct {
	net.Listener
	wrap func(net.Conn) net.Conn
}

func (l wrappingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.wrap(socket), nil
}

type countingSocket struct {
	*reactor.Connection
	writes *atomic.Int64
}

func (s countingSocket) NetConn() net.Conn { return s.Connection }

func (s countingSocket) Write(data []byte) (int, error) {
	s.writes.Add(1)
	return s.Connection.Write(data)
}

type peer struct {
	*net.TCPConn
	t       testing.TB
	replies *resp.Reader
}

func (h *harness) dial() *peer {
	socket, err := net.Dial("tcp", h.address)
	if err != nil {
		h.t.Fatal(err)
	}
	h.t.Cleanup(func() { socket.Close() })
	socket.SetDeadline(time.Now().Add(patience))
	return &peer{socket.(*net.TCPConn), h.t, resp.NewReader(socket)}
}

// send pipelines commands in one write.
func (p *peer) send(lines ...string) {
	p.t.Helper()
	var wire []byte
	for _, line := range lines {
		wire = resp.AppendCommand(wire, strings.Split(line, " ")...)
	}
	if _, err := p.Write(wire); err != nil {
		p.t.Fatal(err)
	}
}

func (p *peer) read() string {
	reply, err := p.replies.Read()
	if err != nil {
		return "(closed) " + err.Error()
	}
	return reply.String()
}

// expect reads a reply for each of want. One that ends in "…" gives only the beginning.
func (p *peer) expect(want ...string) {
	p.t.Helper()
	for _, one := range want {
		got := p.read()
		if prefix, open := strings.CutSuffix(one, "…"); got != one && !(open && strings.HasPrefix(got, prefix)) {
			p.t.Fatalf("\n got %.300s\nwant %.300s", got, one)
		}
	}
}

// script pipelines commands, each followed by the reply that it must get.
func (p *peer) script(pairs ...string) {
	p.t.Helper()
	var lines, replies []string
	for index := 0; index < len(pairs); index += 2 {
		lines, replies = append(lines, pairs[index]), append(replies, pairs[index+1])
	}
	p.send(lines...)
	p.expect(replies...)
}

// pending counts the calls, over all connections, whose replies have not been sent.
func (h *harness) pending() (count int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for p := range h.pipelines {
		p.mutex.Lock()
		count += p.pending
		p.mutex.Unlock()
	}
	return count
}
