package reactor

import (
	"io"
	"os"
	"testing"
	"time"
)

func TestAReaderTakesItsShareOfARoundAndNoMore(t *testing.T) {
	r := drive(t, New())
	c, far := connect(t)
	const shares = 8
	far.Write(make([]byte, shares*testRoundBytes))
	far.CloseWrite()
	time.Sleep(20 * time.Millisecond) // for all of it to arrive
	taken := map[int64]int{}
	expectEnd(t, serve(r.Reactor, c, func() error {
		for {
			count, err := c.Read(make([]byte, testRoundBytes/8))
			if err != nil {
				return err
			}
			taken[r.count.Load()] += count
		}
	}), io.EOF)
	for _, bytes := range taken {
		if bytes != testRoundBytes {
			t.Fatalf("the rounds read %v", taken)
		}
	}
}

// Other connections make each round long. The reader asks for more at once, so all of its wait is within Read.
func TestInputThatWaitsForRoundsCountsAsOld(t *testing.T) {
	const shares, round = 8, 10 * time.Millisecond
	r := drive(t, New())
	c, far := connect(t)
	far.Write(make([]byte, shares*testRoundBytes))
	far.CloseWrite()
	time.Sleep(20 * time.Millisecond) // for all of it to arrive
	var oldest time.Duration
	expectEnd(t, serve(r.Reactor, c, func() error {
		for {
			if _, err := c.Read(make([]byte, testRoundBytes)); err != nil {
				return err
			}
			oldest = max(oldest, c.Queued())
			r.Post(func() { time.Sleep(round) })
		}
	}), io.EOF)
	if oldest < shares/2*round {
		t.Errorf("input that waited for %d rounds of %v seems to have waited for %v", shares-1, round, oldest)
	}
}

// Each batch is too large to show by its size that the sender has no more, and takes a while to serve.
func TestInputIsNewOnceItsSenderHasPausedBetweenRequests(t *testing.T) {
	const batchBytes, service = 2 * leastSocketBytes, 20 * time.Millisecond
	r := drive(t, New())
	c, far := connect(t)
	seemedOld := false
	outcome := serve(r.Reactor, c, func() error {
		buffer := make([]byte, batchBytes)
		for {
			c.BetweenRequests = true
			count, err := c.Read(buffer)
			if err != nil {
				return err
			}
			seemedOld = seemedOld || c.task.slept && c.Queued() > 0
			c.BetweenRequests = false
			if _, err := io.ReadFull(c, buffer[count:]); err != nil {
				return err
			}
			time.Sleep(service)
			c.Write([]byte("+"))
		}
	})
	for range 20 {
		far.Write(make([]byte, batchBytes))
		far.Read(make([]byte, 1))
		time.Sleep(service / 4)
	}
	far.Close()
	expectEnd(t, outcome, io.EOF)
	if seemedOld {
		t.Error("a batch that came to an idle connection seems to have waited behind the earlier ones")
	}
}

func TestIdleConnectionsCauseNoRounds(t *testing.T) {
	r := drive(t, New())
	c, far := connect(t)
	outcome := serve(r.Reactor, c, func() error { _, err := io.Copy(c, c); return err })
	far.Write([]byte("a"))
	far.Read(make([]byte, 1))
	time.Sleep(100 * time.Millisecond)
	if count := r.count.Load(); count > 10 {
		t.Errorf("one request took %d rounds", count)
	}
	far.Close()
	expectEnd(t, outcome, nil)
}

func TestNoDescriptorIsLeftOpen(t *testing.T) {
	open := func() int {
		entries, err := os.ReadDir("/proc/self/fd")
		if err != nil {
			t.Fatal(err)
		}
		return len(entries)
	}
	before := open()
	r := New()
	stop := r.Start(0)
	for range 20 {
		c, far := connect(t)
		far.Close()
		expectEnd(t, serve(r, c, func() error { return readByte(c) }), io.EOF)
		c.Close()
	}
	if stop(); open() > before || len(r.poller.(*epoll).watched) > 0 {
		t.Errorf("%d descriptors were open before, and %d are now", before, open())
	}
}
