package client

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quayside/tidemark/internal/security/login"
)

// A reset shows that the system has dropped the socket. After an orderly end it would go on sending what it held.
func TestAConnectionThatIsGivenUpSendsNothingMore(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	c := connect(t.Context(), login.Login{}.Dial, listener.Addr().String())
	c.send(&attempt{deadline: time.Now().Add(time.Hour), done: make(chan *attempt, 1)}, &request{level: Causal, token: "-", once: "a", words: []string{"INCR", "k"}})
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

// The attempt was queued while its connection was being dialled, and the process then stood still for half an hour.
func TestAnAttemptThatWaitedInAPausedClientIsNotSent(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	awake, done := make(chan struct{}), make(chan *attempt, 2)
	c := connect(t.Context(), func(context.Context, string) (net.Conn, error) {
		<-awake
		return near, nil
	}, "node")
	for _, left := range []time.Duration{time.Hour, -30 * time.Minute} {
		c.send(&attempt{deadline: time.Now().Add(left), done: done}, &request{level: Causal, token: "-", once: "a", words: []string{"INCR", "k"}})
	}
	close(awake)
	if sent, _ := io.ReadAll(far); len(sent) > 0 {
		t.Errorf("it sent %q", sent)
	}
	for range 2 {
		if failed := <-done; !failed.err.Is(ErrUnavailable) {
			t.Errorf("an attempt ended with %v, and so is not tried again", failed.err)
		}
	}
}

func TestAConnectionIsGivenUpOnlyForAReplyThatIsOverdue(t *testing.T) {
	for timeout, want := range map[time.Duration]time.Duration{0: silenceLimit, time.Minute: time.Minute + replyGrace} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			go io.Copy(io.Discard, far)
			c := connect(t.Context(), func(context.Context, string) (net.Conn, error) { return near, nil }, "node")
			time.Sleep(10*silenceLimit + time.Second)
			sent, done := time.Now(), make(chan *attempt, 1)
			unanswered := &attempt{sent: sent, timeout: timeout, deadline: sent.Add(time.Hour), done: done}
			c.send(unanswered, &request{words: []string{"PING"}})
			<-done
			if waited := time.Since(sent); waited != want || !unanswered.lost {
				t.Errorf("with a timeout of %v, the attempt ended after %v with %v", timeout, waited, unanswered.err)
			}
		})
	}
}

func TestAConnectionIsKeptWhileItsNodeGoesOnAnswering(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 5
		near, far := net.Pipe()
		go io.Copy(io.Discard, far)
		c := connect(t.Context(), func(context.Context, string) (net.Conn, error) { return near, nil }, "node")
		sent := time.Now()
		done := make(chan *attempt, count)
		for range count {
			c.send(&attempt{sent: sent, deadline: sent.Add(time.Hour), done: done}, &request{words: []string{"PING"}})
		}
		for number := range count {
			time.Sleep(silenceLimit - time.Second)
			io.WriteString(far, "+PONG\r\n")
			answered := <-done
			if answered.err != nil {
				t.Fatalf("attempt %d ended with %v", number, answered.err)
			}
		}
	})
}

// pausedSocket is that of a process which stands still in its first read, until the read's deadline has passed.
type pausedSocket struct {
	net.Conn
	pause sync.Once
}

func (s *pausedSocket) Read(buffer []byte) (int, error) {
	s.pause.Do(func() { time.Sleep(2 * silenceLimit) })
	return s.Conn.Read(buffer)
}

func TestAPausedClientTakesTheReplyThatCameMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		c := connect(t.Context(), func(context.Context, string) (net.Conn, error) { return &pausedSocket{Conn: near}, nil }, "node")
		sent, done := time.Now(), make(chan *attempt, 1)
		c.send(&attempt{sent: sent, deadline: sent.Add(time.Hour), done: done}, &request{words: []string{"PING"}})
		far.Read(make([]byte, 100))
		io.WriteString(far, "+PONG\r\n")
		if answered := <-done; answered.err != nil {
			t.Errorf("the attempt ended with %v", answered.err)
		}
	})
}

func TestAnUnusedConnectionIsClosedBeforeANodeWouldDistrustIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer far.Close()
		began := time.Now()
		connect(t.Context(), func(context.Context, string) (net.Conn, error) { return near, nil }, "node")
		far.SetDeadline(began.Add(time.Minute))
		_, err := io.ReadAll(far)
		if kept := time.Since(began); err != nil || kept < longestIdle {
			t.Errorf("the connection ended after %v with %v", kept, err)
		}
	})
}
