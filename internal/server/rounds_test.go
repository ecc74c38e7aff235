package server

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/command"
	"github.com/quayside/tidemark/internal/reactor"
	"github.com/quayside/tidemark/internal/resp"
)

// dialWrapped connects a client whose socket the server sees through wrap.
func (h *harness) dialWrapped(wrap func(net.Conn) net.Conn) *peer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		h.t.Fatal(err)
	}
	go h.Serve(wrappingListener{reactor.Listener{Listener: listener}, wrap})
	return (&harness{t: h.t, address: listener.Addr().String()}).dial()
}

// freezer holds up whoever calls freeze until the test ends.
type freezer struct {
	t      *testing.T
	frozen chan struct{}
}

func newFreezer(t *testing.T) freezer { return freezer{t, make(chan struct{}, 1)} }

func (f freezer) freeze() {
	select {
	case f.frozen <- struct{}{}:
	default:
	}
	<-f.t.Context().Done()
}

func (f freezer) expectOthersServed(h *harness) {
	f.t.Helper()
	h.eventually("the work has begun", func() bool { return len(f.frozen) > 0 })
	h.dial().script("GET k", "CAUSAL k…")
}

func TestAHandshakeHoldsUpNobodyElse(t *testing.T) {
	h, f := start(t, Limits{}, describe), newFreezer(t)
	settings := &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		f.freeze()
		return nil, errors.New("no certificate")
	}}
	// As in a node, the connection is not a bare tls.Conn.
	client := h.dialWrapped(func(socket net.Conn) net.Conn { return struct{ *tls.Conn }{tls.Server(socket, settings)} })
	go tls.Client(client, &tls.Config{ServerName: "node"}).Handshake()
	f.expectOthersServed(h)
}

type hookedSocket struct {
	net.Conn
	beforeWrite func()
}

func (s hookedSocket) NetConn() net.Conn { return s.Conn }

func (s hookedSocket) Write(content []byte) (int, error) {
	s.beforeWrite()
	return s.Conn.Write(content)
}

func TestALargeReplyHoldsUpNobodyElse(t *testing.T) {
	h, f := start(t, Limits{}, serveLarge), newFreezer(t)
	h.dialWrapped(func(socket net.Conn) net.Conn { return hookedSocket{socket, f.freeze} }).send("GET large")
	f.expectOthersServed(h)
}

// Many clients send a whole pipeline before they read any of its replies.
func TestAClientIsReadFromWhileItsRepliesWait(t *testing.T) {
	const count = 16
	reply, written := resp.AppendBulkString(nil, largeValue), make(chan struct{}, count)
	h := start(t, Limits{ConnectionBytes: 64 << 20, Stall: time.Hour}, func(call Call) {
		if call.Request.Operation.Writes() {
			written <- struct{}{}
		}
		call.Done(command.Response{Reply: reply})
	})
	client := h.dial()
	client.send(slices.Repeat([]string{"CAUSAL - GET large"}, count)...)
	if _, err := io.ReadFull(client, make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	for sent := 1; sent <= count; sent++ {
		client.send("CAUSAL - SET k v")
		h.eventually("a later command is started", func() bool { return len(written) == sent })
	}
}
