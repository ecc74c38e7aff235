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

// The earlier batches were too large to show by their size that the sender had no more, and have taken an hour to serve.
func TestInputIsNewOnceItsSenderHasPausedBetweenRequests(t *testing.T) {
	for name, example := range map[string]struct {
		betweenRequests, waiting, old bool
		last                          time.Duration // how much of that hour the latest batch took
	}{
		"one that is sent after the replies":   {true, false, false, 0},
		"one that follows a single slow batch": {true, false, false, time.Hour},
		"one that came while they were served": {true, true, true, 0},
		"the rest of one that was cut short":   {false, false, true, 0},
	} {
		r := drive(t, New())
		c, far := connect(t)
		far.Write([]byte("a"))
		var age time.Duration
		expectEnd(t, serve(r.Reactor, c, func() error {
			readByte(c)
			c.input, c.BetweenRequests = inputAge{queued: time.Hour - example.last, readAt: time.Now().Add(-example.last)}, example.betweenRequests
			if example.waiting {
				for far.Write([]byte("b")); c.socket.empty(); {
					time.Sleep(time.Millisecond)
				}
			} else {
				r.Post(func() { far.Write([]byte("b")) })
			}
			err := readByte(c)
			age = c.Queued()
			return err
		}), nil)
		if age > 30*time.Minute != example.old {
			t.Errorf("%s seems to have waited for %v", name, age)
		}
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
