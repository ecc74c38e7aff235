package client

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/login"
)

// A reset shows that the system has dropped the socket. After an orderly end it would go on sending what it held.
func TestAConnectionThatIsGivenUpSendsNothingMore(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	c := connect(t.Context(), login.Login{}.Dial, listener.Addr().String())
	c.send(&attempt{done: make(chan *attempt, 1)}, &request{level: Causal, token: "-", once: "a", words: []string{"INCR", "k"}}, time.Second)
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	far.SetDeadline(time.Now().Add(time.Minute))
	if _, err = far.Read(make([]byte, 1)); err == nil {
		c.end(ErrClosed)
		_, err = io.Copy(io.Discard, far)
	}
	if !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the connection ended with %v", err)
	}
}
