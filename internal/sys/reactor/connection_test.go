package reactor

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"
)

const testRoundBytes = 4 << 10

// connect returns the two ends of a connection, whose buffers are small.
func connect(t *testing.T) (*Connection, *net.TCPConn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := Listener{listener}.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialed.Close(); accepted.Close() })
	c, far := Beneath(accepted), dialed.(*net.TCPConn)
	c.Conn.(*net.TCPConn).SetWriteBuffer(128 << 10)
	far.SetReadBuffer(128 << 10)
	far.SetDeadline(time.Now().Add(patience))
	return c, far
}

func serve(r *Reactor, c *Connection, body func() error) <-chan error {
	outcome := make(chan error, 1)
	go func() {
		var err error
		r.Serve(c, testRoundBytes, func() { err = body() })
		outcome <- err
	}()
	return outcome
}

func expectEnd(t *testing.T, outcome <-chan error, want error) {
	t.Helper()
	if err := await(t, "the served code ended", outcome); !errors.Is(err, want) {
		t.Fatalf("the served code ended with %v, not %v", err, want)
	}
}

func noise(size int) []byte {
	content := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func readByte(c *Connection) error {
	_, err := c.Read(make([]byte, 1))
	return err
}

func TestBytesAreEchoedWholeAndInOrder(t *testing.T) {
	withEachPoller(t, func(t *testing.T, r *Reactor) {
		t.Cleanup(r.Start(2))
		sent := noise(2 << 20)
		verdicts := make(chan bool)
		const clients = 6
		for range clients {
			c, far := connect(t)
			serve(r, c, func() error {
				defer c.Close()
				io.CopyBuffer(c, c, make([]byte, 1+rand.N(20000)))
				c.StepAside()
				return c.Drain()
			})
			go func() {
				for rest := sent; len(rest) > 0; {
					count := min(len(rest), 1+rand.N(30000))
					far.Write(rest[:count])
					rest = rest[count:]
				}
				far.CloseWrite()
			}()
			go func() {
				time.Sleep(20 * time.Millisecond) // lets a backlog form
				echoed, _ := io.ReadAll(far)
				verdicts <- bytes.Equal(echoed, sent)
			}()
		}
		for range clients {
			if !await(t, "the echo ended", verdicts) {
				t.Error("the echo differs")
			}
		}
	})
}

// Each byte races with its reader's going to sleep, by whichever way.
func TestNoInputIsSleptThrough(t *testing.T) {
	withEachPoller(t, func(t *testing.T, r *Reactor) {
		rounds := drive(t, r)
		c, far := connect(t)
		outcome := serve(r, c, func() error {
			for buffer := make([]byte, 8); ; {
				count, err := c.Read(buffer)
				if !rounds.inside.Load() {
					t.Error("Read returned outside a round")
				}
				if err != nil {
					return err
				}
				way := buffer[0] % 3
				if way > 0 {
					c.StepAside()
				}
				if c.Write(buffer[:count]); way == 2 {
					if c.StepBack(); !rounds.inside.Load() {
						t.Error("StepBack returned outside a round")
					}
				}
			}
		})
		for index := range 1500 {
			far.Write([]byte{byte(index)})
			if _, err := far.Read(make([]byte, 1)); err != nil {
				t.Fatalf("byte %d: %v", index, err)
			}
		}
		far.Close()
		expectEnd(t, outcome, io.EOF)
	})
}

func TestInputThatComesWhileAsideIsNotForgotten(t *testing.T) {
	withEachPoller(t, func(t *testing.T, r *Reactor) {
		drive(t, r)
		c, far := connect(t)
		far.Write([]byte("a"))
		expectEnd(t, serve(r, c, func() error {
			c.Read(make([]byte, 8))
			c.StepAside()
			far.Write([]byte("b"))
			time.Sleep(20 * time.Millisecond) // for the reactor to hear of it
			c.StepBack()
			return readByte(c)
		}), nil)
	})
}

func TestAnEndThatComesWithTheDataIsSeen(t *testing.T) {
	withEachPoller(t, func(t *testing.T, r *Reactor) {
		drive(t, r)
		c, far := connect(t)
		far.Write([]byte("a"))
		expectEnd(t, serve(r, c, func() error {
			c.Read(make([]byte, 8))
			far.Write([]byte("last")) // the round holds back the news until both are there
			far.CloseWrite()
			time.Sleep(20 * time.Millisecond)
			_, err := io.ReadFull(c, make([]byte, 8))
			return err
		}), io.ErrUnexpectedEOF)
	})
}

func TestASleepingReaderIsEnded(t *testing.T) {
	withEachPoller(t, func(t *testing.T, r *Reactor) {
		drive(t, r)
		soon := func() time.Time { return time.Now().Add(20 * time.Millisecond) }
		c, _ := connect(t)
		c.SetReadDeadline(soon())
		expectEnd(t, serve(r, c, func() error { return readByte(c) }), os.ErrDeadlineExceeded)

		c, _ = connect(t)
		expectEnd(t, serve(r, c, func() error {
			c.SetReadDeadline(soon())
			c.SetReadDeadline(time.Time{})
			time.AfterFunc(50*time.Millisecond, func() { c.Close() })
			return readByte(c)
		}), net.ErrClosed)

		c, _ = connect(t)
		c.Close()
		expectEnd(t, serve(r, c, func() error { return readByte(c) }), net.ErrClosed)
	})
}

func TestABacklogIsSentWithoutBeingAskedFor(t *testing.T) {
	withEachPoller(t, func(t *testing.T, r *Reactor) {
		drive(t, r)
		c, far := connect(t)
		sent := noise(2 << 20)
		expectEnd(t, serve(r, c, func() error { _, err := c.Write(sent); return err }), nil)
		if !c.Backlogged() {
			t.Error("there is no backlog")
		}
		got := make([]byte, len(sent))
		if _, err := io.ReadFull(far, got); err != nil || !bytes.Equal(got, sent) || c.Drain() != nil || c.Backlogged() {
			t.Errorf("the backlog did not arrive as it was written: %v", err)
		}
	})
}

func TestNothingFollowsAFailedDrain(t *testing.T) {
	withEachPoller(t, func(t *testing.T, r *Reactor) {
		drive(t, r)
		for want, end := range map[error]func(*Connection){
			os.ErrDeadlineExceeded: func(c *Connection) { c.SetWriteDeadline(time.Now().Add(20 * time.Millisecond)) },
			net.ErrClosed:          func(c *Connection) { time.AfterFunc(50*time.Millisecond, func() { c.Close() }) },
		} {
			c, _ := connect(t)
			end(c)
			expectEnd(t, serve(r, c, func() error {
				c.Write(make([]byte, 2<<20))
				c.StepAside()
				c.Drain()
				c.SetWriteDeadline(time.Time{})
				_, err := c.Write([]byte("after the gap"))
				return err
			}), want)
		}
	})
}

func TestAClientThatNeverReadsIsNotReadFrom(t *testing.T) {
	withEachPoller(t, func(t *testing.T, r *Reactor) {
		drive(t, r)
		c, far := connect(t)
		const asked, replyBytes = 256, 64 << 10
		far.Write(make([]byte, asked))
		c.SetWriteDeadline(time.Now().Add(300 * time.Millisecond))
		answered := 0
		outcome := serve(r, c, func() (err error) {
			for ; answered < asked && readByte(c) == nil && err == nil; answered++ {
				_, err = c.Write(make([]byte, replyBytes))
			}
			return err
		})
		if expectEnd(t, outcome, os.ErrDeadlineExceeded); answered > asked/4 {
			t.Errorf("%d replies were taken", answered)
		}
	})
}
