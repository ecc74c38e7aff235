package transport

import (
	"bufio"
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"

	"github.com/quayside/tidemark/internal/security/certificate"
)

// The outbox's goroutine is held back at first, so whatever arrives meanwhile was written by its sender.
// The kernel's buffers then fill, and cut some record short.
func TestFramesUnderTLSLeaveAtOnceAndStayWholeWhenTheKernelIsFull(t *testing.T) {
	ours := newAuthority(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	secured := certificate.NewKeyring(ours.keys(t, certificate.Node("b"))).AcceptPeers(listener)
	readers := make(chan *bufio.Reader, 1)
	go func() {
		defer close(readers)
		if socket, err := secured.Accept(); err == nil {
			context.AfterFunc(t.Context(), func() { socket.Close() })
			reader := bufio.NewReader(socket)
			reader.Peek(1)
			readers <- reader
		}
	}()
	connection, err := ours.dialer(t, certificate.Node("a"))(t.Context(), "b", listener.Addr().String())
	if err == nil {
		_, err = connection.Write(oneFrame)
	}
	if err != nil {
		t.Fatal(err)
	}
	reader := <-readers
	expect := func(want []byte) {
		t.Helper()
		if got, err := readFrame(reader, MaxFrameBytes); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("read %d bytes (%v), want %d others", len(got), err, len(want))
		}
	}
	expect(oneFrame[headerBytes:])
	box := &outbox{
		connect: func(context.Context) (net.Conn, error) { return connection, nil },
		logger:  slog.New(slog.DiscardHandler), filled: make(chan struct{}, 1), peerBytes: new(atomic.Int64),
	}
	if err := box.write(t.Context(), nil); err != nil {
		t.Fatal(err)
	}

	if box.add([]byte("prompt")); box.bytes != 0 {
		t.Fatal("a small frame was left for the goroutine")
	}
	expect([]byte("prompt"))

	random := rand.NewChaCha8([32]byte{})
	var frames [][]byte
	for box.bytes < 4*writeBufferBytes {
		frame := make([]byte, 1+random.Uint64()%(writeBufferBytes-headerBytes))
		random.Read(frame)
		if frames = append(frames, frame); !box.add(frame) {
			t.Fatal("a frame was dropped")
		}
	}
	go box.run(t.Context())
	for _, frame := range frames {
		expect(frame)
	}
}
