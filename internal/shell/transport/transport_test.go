package transport

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/harness/dev/testport"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/security/certificate"
	"github.com/quayside/tidemark/internal/sys/hostid"
	"github.com/quayside/tidemark/internal/sys/reactor"
)

const patience = 30 * time.Second

// pair is nodes a and b, of which b hands what it hears to a channel.
type pair struct {
	layout *topology.Map
	a, b   *Endpoint
	heard  chan []byte
	// hungUp gets a value when b is told that a has closed its connection.
	hungUp chan struct{}
}

func newPair(t *testing.T) *pair {
	p := &pair{layout: &topology.Map{Nodes: []topology.Node{{Name: "a"}, {Name: "b"}}}, heard: make(chan []byte)}
	p.hungUp = make(chan struct{}, 1)
	listeners := testport.Listeners(t, 2) // each is still dialled once it has closed, and may come back
	p.a, p.layout.Nodes[0].PeerAddress = startOn(t, listeners[0], Config{Name: "a"})
	p.b, p.layout.Nodes[1].PeerAddress = startOn(t, listeners[1], Config{Name: "b"})
	p.a.Join("ours", p.layout, nil)
	p.joinB(t)
	return p
}

func (p *pair) joinB(t *testing.T) {
	p.b.Join("ours", p.layout, readWith(startReactor(t), func(_ topology.NodeID, frames [][]byte) {
		if len(frames) == 0 && len(p.hungUp) == 0 {
			p.hungUp <- struct{}{}
		}
		for _, frame := range frames {
			select {
			case p.heard <- frame:
			case <-t.Context().Done():
			}
		}
	}))
}

func readWith(rounds *reactor.Reactor, receive ReceiveFunc) ReaderFunc {
	return func(topology.NodeID, peers.Connection) (*reactor.Reactor, ReceiveFunc) { return rounds, receive }
}

func start(t *testing.T, name, address string) (*Endpoint, string) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	return startOn(t, listener, Config{Name: name})
}

func startOn(t *testing.T, listener net.Listener, config Config) (*Endpoint, string) {
	echo := func(_ certificate.Holder, question json.RawMessage) (json.RawMessage, error) { return question, nil }
	config.Dial, config.Answer, config.Logger = DialTCP, echo, slog.New(slog.DiscardHandler)
	endpoint := New(listener, config)
	t.Cleanup(endpoint.Close)
	return endpoint, listener.Addr().String()
}

func (p *pair) expect(t *testing.T, want []byte) {
	t.Helper()
	select {
	case got := <-p.heard:
		if !bytes.Equal(got, want) {
			t.Fatalf("heard %d bytes (%.20q), want %d (%.20q)", len(got), got, len(want), want)
		}
	case <-time.After(patience):
		t.Fatalf("never heard %.20q", want)
	}
}

// awaitContact sends until something gets through, skipping other frames.
func (p *pair) awaitContact(t *testing.T, word string) {
	t.Helper()
	resend, deadline := time.Tick(10*time.Millisecond), time.After(patience)
	for {
		select {
		case <-resend:
			p.a.Send(1, peers.Common, []byte(word))
		case frame := <-p.heard:
			if string(frame) == word {
				return
			}
		case <-deadline:
			t.Fatal("contact was never made")
		}
	}
}

func TestFramesArriveWholeAndInOrder(t *testing.T) {
	p := newPair(t)
	var frames [][]byte
	for index := range 3000 {
		frames = append(frames, bytes.Repeat(fmt.Append(nil, index), index%300))
	}
	for _, size := range []int{readBufferBytes - headerBytes, readBufferBytes, trustedBytes + 1, MaxFrameBytes} {
		frames = append(frames, bytes.Repeat([]byte("0123456"), size/7+1)[:size])
	}
	for _, frame := range frames {
		p.a.Send(1, peers.Common, frame)
	}
	for _, frame := range frames {
		p.expect(t, frame)
	}
}

func TestAPeerThatHangsUpIsReported(t *testing.T) {
	p := newPair(t)
	p.awaitContact(t, "hello")
	if len(p.hungUp) > 0 {
		t.Fatal("a peer that is connected was reported")
	}
	p.a.Close()
	for deadline := time.After(patience); ; {
		select {
		case <-p.heard:
		case <-p.hungUp:
			return
		case <-deadline:
			t.Fatal("it was never reported")
		}
	}
}

func TestTheFirstFrameReachesARestartedPeer(t *testing.T) {
	p := newPair(t)
	p.a.Send(1, peers.Common, []byte("before"))
	p.expect(t, []byte("before"))
	p.b.Close()
	time.Sleep(500 * time.Millisecond) // a process does not come back before its sockets have closed
	p.b, _ = start(t, "b", p.layout.Nodes[1].PeerAddress)
	p.joinB(t)
	p.a.Send(1, peers.Common, []byte("after"))
	p.expect(t, []byte("after"))
}

func TestAPeerThatStopsReadingCostsBoundedMemory(t *testing.T) {
	p := newPair(t)
	const count = 10 * maxQueuedBytes >> 20
	frame := make([]byte, 1<<20)
	for range count {
		p.a.Send(1, peers.Common, frame)
	}
	if dropped := p.a.Dropped(); dropped < count/2 {
		t.Errorf("only %d of %d frames were dropped", dropped, count)
	}
	p.awaitContact(t, "recovered")
}

func TestAStalledConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	stalled := false
	p.a.config.Dial = func(ctx context.Context, name, address string) (net.Conn, error) {
		if stalled {
			return DialTCP(ctx, name, address)
		}
		stalled = true
		near, far := net.Pipe()
		go func() { // shakes hands, and is never heard from again
			readGreeting(bufio.NewReader(far), new(hello))
			writeGreeting(far, welcome{})
		}()
		return near, nil
	}
	p.awaitContact(t, "through")
}

func TestOnlyTheRightPeersAreLetIn(t *testing.T) {
	p := newPair(t)
	_, unjoined := start(t, "b", "127.0.0.1:0")
	address := p.layout.Nodes[1].PeerAddress
	for _, attempt := range []struct {
		address  string
		greeting hello
		refusal  string
	}{
		{address, hello{To: "b", From: "a", Cluster: "theirs"}, "belongs to cluster ours"},
		{address, hello{To: "c", From: "a", Cluster: "ours"}, "is b's, not c's"},
		{address, hello{To: "b", From: "z", Cluster: "ours"}, `no node called "z"`},
		{address, hello{To: "b", From: "a", Cluster: "ours", Host: hostid.Host{Boot: 1}}, hostid.Shared},
		{unjoined, hello{To: "b", From: "a"}, "still starting"},
	} {
		_, _, err := greet(t.Context(), DialTCP, attempt.address, attempt.greeting)
		if !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), attempt.refusal) {
			t.Errorf("%+v got %v, want a refusal with %q", attempt.greeting, err, attempt.refusal)
		}
	}
	if answer, err := Ask(t.Context(), DialTCP, "b", unjoined, []byte("42")); string(answer.Answer) != "42" {
		t.Errorf("a question got %q, %v", answer.Answer, err)
	}
}

func TestAnotherVersionIsRefused(t *testing.T) {
	err := readGreeting(bufio.NewReader(strings.NewReader(magic+string(rune(Format-1))+" and a new format")), new(hello))
	if !errors.Is(err, ErrRefused) {
		t.Errorf("got %v", err)
	}
}

func TestAReleaseWithOtherFramesIsRefusedBeforeItCanAnswerAQuestion(t *testing.T) {
	p := newPair(t)
	for _, theirs := range []version.Number{version.Oldest - 1, version.Newest + 1} {
		greeting := hello{To: "b", Question: []byte("42"), Versions: version.Range{Oldest: theirs, Newest: theirs}}
		_, _, err := greet(t.Context(), DialTCP, p.layout.Nodes[1].PeerAddress, greeting)
		if !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), greeting.Versions.String()) {
			t.Errorf("a caller of %v got %v", greeting.Versions, err)
		}
	}
}

func TestStrangersCannotKeepPeersOut(t *testing.T) {
	p := newPair(t)
	for index := range 2 * MostStrangers {
		stranger, err := net.Dial("tcp", p.layout.Nodes[1].PeerAddress)
		if err != nil {
			t.Fatal(err)
		}
		defer stranger.Close()
		if index%8 == 0 {
			io.WriteString(stranger, "GET / HTTP/1.1\r\n\r\n")
		}
	}
	p.awaitContact(t, "through")
}

func TestAnAnnouncementAloneAllocatesLittle(t *testing.T) {
	for _, size := range []uint32{MaxFrameBytes, MaxFrameBytes + 1, 1<<32 - 1} {
		reader := bufio.NewReader(bytes.NewReader(binary.BigEndian.AppendUint32(nil, size)))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := readFrame(reader, MaxFrameBytes)
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; err == nil || allocated > MaxFrameBytes/8 {
			t.Errorf("announcing %d bytes allocated %d and gave %v", size, allocated, err)
		}
	}
}

func FuzzIncomingBytes(f *testing.F) {
	f.Add([]byte(magic + "\x01\x00\x00\x00\x0a{\"to\":\"b\"}\x00\x00\x00\x01x"))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := bufio.NewReader(bytes.NewReader(input))
		for err := readGreeting(reader, new(hello)); err == nil; {
			promised := frameIsBuffered(reader)
			if _, err = readFrame(reader, MaxFrameBytes); promised && err != nil {
				t.Fatalf("a buffered frame could not be read: %v", err)
			}
		}
	})
}

func startReactor(t testing.TB) *reactor.Reactor {
	rounds := reactor.New()
	t.Cleanup(rounds.Start(0))
	return rounds
}

func TestTheFloorKeepsAnEarlierReleasesFramesOutButNotItsQuestions(t *testing.T) {
	raised := &topology.Map{Gate: topology.Gate{Floor: version.Newest + 1}}
	var e Endpoint
	e.membership.Store(&membership{layout: raised})
	if err := e.checkVersions(hello{Versions: version.Runs()}); err == nil {
		t.Error("a release below the floor may send frames")
	}
	if err := e.checkVersions(hello{Versions: version.Runs(), Question: []byte("42")}); err != nil {
		t.Errorf("it cannot ask for the map: %v", err)
	}
}
