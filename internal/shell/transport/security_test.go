package transport

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/security/certificate"
)

// authority is a folder with certificates for nodes a, b and c.
type authority string

func newAuthority(t *testing.T) authority {
	folder := authority(t.TempDir())
	folder.make(t, certificate.Order{})
	return folder
}

func (a authority) make(t *testing.T, order certificate.Order) {
	order.Hosts = map[string][]string{"a": nil, "b": nil, "c": nil}
	if _, err := certificate.Make(string(a), order); err != nil {
		t.Fatal(err)
	}
}

func (a authority) keys(t *testing.T, holder certificate.Holder) *certificate.Keys {
	keys, err := certificate.Load(string(a), holder)
	if err != nil {
		t.Fatal(err)
	}
	return keys
}

func (a authority) dialer(t *testing.T, holder certificate.Holder) DialFunc {
	return Dialer(certificate.NewKeyring(a.keys(t, holder)))
}

// secured is node b, which counts what reaches it.
type secured struct {
	address   string
	endpoint  *Endpoint
	keyring   *certificate.Keyring
	questions atomic.Int32
	heard     chan topology.NodeID
}

func startSecured(t *testing.T, keys *certificate.Keys) *secured {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := &secured{address: listener.Addr().String(), keyring: certificate.NewKeyring(keys), heard: make(chan topology.NodeID, 16)}
	endpoint := New(listener, Config{Name: "b", Keyring: s.keyring, Logger: slog.New(slog.DiscardHandler),
		Answer: func(_ certificate.Holder, question json.RawMessage) (json.RawMessage, error) {
			s.questions.Add(1)
			return question, nil
		}})
	s.endpoint = endpoint
	t.Cleanup(endpoint.Close)
	layout := &topology.Map{Nodes: []topology.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}}
	endpoint.Join("ours", layout, readWith(startReactor(t), func(from topology.NodeID, _ [][]byte) { s.heard <- from }))
	return s
}

var oneFrame = []byte{0, 0, 0, 1, 'x'}

// connect opens a connection for frames, claiming to be node a.
func (s *secured) connect(t *testing.T, dial DialFunc) (net.Conn, error) {
	connection, _, err := greet(t.Context(), dial, s.address, hello{To: "b", From: "a", Cluster: "ours"})
	if err == nil {
		t.Cleanup(func() { connection.Close() })
	}
	return connection, err
}

func (s *secured) expectHeard(t *testing.T, connection net.Conn) {
	t.Helper()
	connection.Write(oneFrame)
	select {
	case <-s.heard:
	case <-time.After(patience):
		t.Fatal("a frame from a trusted peer never arrived")
	}
}

// careless dials without checking the other end, as an attacker would.
func careless(certificates ...tls.Certificate) DialFunc {
	return func(_ context.Context, _, address string) (net.Conn, error) {
		return tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true, Certificates: certificates})
	}
}

func TestAStrangerCanNeitherAskNorSend(t *testing.T) {
	ours, theirs := newAuthority(t), newAuthority(t)
	b := startSecured(t, ours.keys(t, certificate.Node("b")))
	forged, err := tls.LoadX509KeyPair(string(theirs)+"/nodes/a.pem", string(theirs)+"/nodes/a.pem")
	if err != nil {
		t.Fatal(err)
	}
	for stranger, dial := range map[string]DialFunc{"plain TCP": DialTCP, "no certificate": careless(), "another authority": careless(forged)} {
		if _, err := Ask(t.Context(), dial, "b", b.address, []byte("1")); err == nil {
			t.Errorf("a caller with %s had a question answered", stranger)
		}
		if _, err := b.connect(t, dial); err == nil {
			t.Errorf("a caller with %s was taken for a peer", stranger)
		}
	}
	if b.questions.Load() != 0 {
		t.Error("a stranger's question was acted on")
	}
	for _, holder := range []certificate.Holder{certificate.Operator, certificate.Node("c")} {
		if _, err := Ask(t.Context(), ours.dialer(t, holder), "b", b.address, []byte("1")); err != nil {
			t.Errorf("%v could not ask: %v", holder, err)
		}
	}
}

func TestEachEndMustBeTheNodeThatItClaims(t *testing.T) {
	ours := newAuthority(t)
	b := startSecured(t, ours.keys(t, certificate.Node("b")))
	for _, impostor := range []certificate.Holder{certificate.Operator, certificate.Node("c")} {
		if _, err := b.connect(t, ours.dialer(t, impostor)); !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), `not to node "a"`) {
			t.Errorf("%v, claiming to be a, got %v", impostor, err)
		}
	}
	dial := ours.dialer(t, certificate.Node("a"))
	for _, keys := range []*certificate.Keys{ours.keys(t, certificate.Node("c")), newAuthority(t).keys(t, certificate.Node("b"))} {
		impostor := startSecured(t, keys)
		if _, err := Ask(t.Context(), dial, "b", impostor.address, []byte("1")); !errors.Is(err, ErrRefused) || impostor.questions.Load() != 0 {
			t.Errorf("a question for b went to an impostor: %v", err)
		}
	}
	connection, err := b.connect(t, dial)
	if err != nil {
		t.Fatal(err)
	}
	b.expectHeard(t, connection)
}

func TestDroppingAnAuthorityHangsUpOnItsPeersAndNothingElseDoes(t *testing.T) {
	ours := newAuthority(t)
	b, stolen := startSecured(t, ours.keys(t, certificate.Node("b"))), ours.keys(t, certificate.Node("a"))
	old, _ := os.ReadFile(certificate.TrustPath(string(ours)))
	connection, err := b.connect(t, Dialer(certificate.NewKeyring(stolen)))
	if err != nil {
		t.Fatal(err)
	}
	ours.make(t, certificate.Order{NewAuthority: true, Renew: true})
	b.keyring.Replace(ours.keys(t, certificate.Node("b")))
	b.expectHeard(t, connection)

	both, _ := os.ReadFile(certificate.TrustPath(string(ours)))
	os.WriteFile(certificate.TrustPath(string(ours)), both[len(old):], 0o644)
	b.keyring.Replace(ours.keys(t, certificate.Node("b")))
	expectHungUp(t, connection, "a peer whose authority was dropped")
	if connection, err = b.connect(t, ours.dialer(t, certificate.Node("a"))); err != nil {
		t.Fatal(err)
	}
	b.expectHeard(t, connection)
}

func expectHungUp(t *testing.T, connection net.Conn, whose string) {
	t.Helper()
	connection.SetReadDeadline(time.Now().Add(patience))
	if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("%s is still connected", whose)
	}
}

func TestARevokedCertificateIsShutOutAndItsSuccessorIsNot(t *testing.T) {
	ours := newAuthority(t)
	b := startSecured(t, ours.keys(t, certificate.Node("b")))
	beforeRenewal := ours.dialer(t, certificate.Node("a"))
	ours.make(t, certificate.Order{Renew: true})
	stolen := map[string]DialFunc{
		"an earlier certificate of a": beforeRenewal,
		"a":                           ours.dialer(t, certificate.Node("a")),
		"the operator":                ours.dialer(t, certificate.Operator),
	}
	bystander := ours.dialer(t, certificate.Node("c"))
	open, err := b.connect(t, stolen["a"])
	if err != nil {
		t.Fatal(err)
	}
	b.expectHeard(t, open)

	ours.make(t, certificate.Order{Revoke: []certificate.Holder{certificate.Node("a"), certificate.Operator}})
	b.keyring.Replace(ours.keys(t, certificate.Node("b")))
	expectHungUp(t, open, "a peer whose certificate was revoked")
	for whose, dial := range stolen {
		if _, err := Ask(t.Context(), dial, "b", b.address, []byte("1")); !errors.Is(err, ErrRefused) {
			t.Errorf("the revoked certificate of %s got %v", whose, err)
		}
	}
	good := []DialFunc{bystander, ours.dialer(t, certificate.Node("a")), ours.dialer(t, certificate.Operator)}
	for _, dial := range good {
		if _, err := Ask(t.Context(), dial, "b", b.address, []byte("1")); err != nil {
			t.Errorf("a good certificate got %v", err)
		}
	}
}

func TestARemovedNodeIsHungUpOnAndRefusedUntilItIsAddedAgain(t *testing.T) {
	ours := newAuthority(t)
	b, dial := startSecured(t, ours.keys(t, certificate.Node("b"))), ours.dialer(t, certificate.Node("a"))
	follow := func(version uint64, state topology.State) {
		nodes := []topology.Node{{Name: "a", State: state}, {Name: "b"}, {Name: "c"}}
		b.endpoint.Follow(&topology.Map{Version: version, Nodes: nodes})
	}
	follow(1, topology.Draining)
	open, err := b.connect(t, dial)
	if err != nil {
		t.Fatal(err)
	}
	b.expectHeard(t, open)

	follow(2, topology.Removed)
	expectHungUp(t, open, "a removed node")
	if _, err := b.connect(t, dial); !errors.Is(err, removedError{mapVersion: 2}) {
		t.Errorf("a removed node that dialled got %v", err)
	}
	if _, err := Ask(t.Context(), dial, "b", b.address, []byte("1")); err == nil || b.questions.Load() != 0 {
		t.Errorf("a removed node's question got %v", err)
	}

	follow(3, topology.Active)
	if open, err = b.connect(t, dial); err != nil {
		t.Fatal(err)
	}
	b.expectHeard(t, open)
}

func TestNothingIsSentToARemovedNode(t *testing.T) {
	p := newPair(t)
	p.a.Send(1, peers.Common, []byte("before"))
	p.expect(t, []byte("before"))
	without := p.layout.Clone()
	without.Nodes[1].State = topology.Removed
	p.a.Follow(without)
	p.a.Send(1, peers.Common, []byte("while removed"))
	p.a.Follow(p.layout)
	p.a.Send(1, peers.Common, []byte("after"))
	p.expect(t, []byte("after"))
}
