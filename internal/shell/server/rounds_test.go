package server

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/sys/reactor"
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

// slowGlancer takes a whole turn's time over each read.
type slowGlancer struct {
	backend
	glances *atomic.Int64
}

func (s slowGlancer) TryRead(*command.Request, time.Time, []byte) (command.Response, bool) {
	time.Sleep(2 * roundTime)
	s.glances.Add(1)
	return command.Response{Reply: []byte(":1\r\n")}, true
}

func TestAPipelineOfSlowReadsGivesWay(t *testing.T) {
	const count = 200
	var glances atomic.Int64
	h := startOn(t, Limits{}, slowGlancer{describe, &glances})
	// A job that posts itself runs once in each round. Sharing a round among threads would only start the next sooner.
	var most, last atomic.Int64
	var watch func()
	watch = func() {
		now := glances.Load()
		if most.Store(max(most.Load(), now-last.Swap(now))); now < count && t.Context().Err() == nil {
			h.reactors.all[0].Post(watch)
		}
	}
	h.reactors.all[0].Post(watch)
	h.dial().script(slices.Repeat([]string{"EVENTUAL - HLEN k", "[…"}, count)...)
	h.eventually("a round has followed the last read", func() bool { return last.Load() == count })
	if most.Load() > count/2 {
		t.Errorf("one round waited for %d of %d reads", most.Load(), count)
	}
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

// laboriousSocket yields a byte at a time and takes a turn's time over each, as TLS does when KeyUpdate messages come between the records.
type laboriousSocket struct {
	net.Conn
	turn, reads uint64
	mostInTurn  *atomic.Uint64
}

func (s *laboriousSocket) NetConn() net.Conn { return s.Conn }

func (s *laboriousSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer[:1])
	if turn := reactor.Beneath(s).Turns(); turn != s.turn {
		s.turn, s.reads = turn, 0
	}
	s.reads++
	s.mostInTurn.Store(max(s.mostInTurn.Load(), s.reads))
	time.Sleep(2 * roundTime)
	return count, err
}

func TestInputThatIsSlowToDecryptEndsItsTurn(t *testing.T) {
	var mostInTurn atomic.Uint64
	p := start(t, Limits{}, describe).dialWrapped(func(socket net.Conn) net.Conn { return &laboriousSocket{Conn: socket, mostInTurn: &mostInTurn} })
	p.Write([]byte(strings.Repeat("\n", 40) + "PING\r\n"))
	if p.expect("PONG"); mostInTurn.Load() > 2 {
		t.Errorf("one turn had %d slow reads", mostInTurn.Load())
	}
}
