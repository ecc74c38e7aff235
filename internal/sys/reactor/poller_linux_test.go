package reactor

import (
	"io"
	"net"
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

// The rest of the process runs meanwhile, so it does not lapse however long that takes.
func TestInputThatWaitsForAStalledReactorCountsAsOld(t *testing.T) {
	const stall = 100 * time.Millisecond
	r := New()
	r.longestPark = stall / 10
	drive(t, r)
	c, far := connect(t)
	var ages [2]time.Duration
	expectEnd(t, serve(r, c, func() (err error) {
		r.Post(func() {
			far.Write([]byte("ab"))
			time.Sleep(stall)
		})
		for index := range ages {
			err = readByte(c)
			ages[index] = c.Queued()
		}
		return err
	}), nil)
	if min(ages[0], ages[1]) < stall/2 {
		t.Errorf("input that waited for %v seems to have waited for %v", stall, ages)
	}
}

func TestAWaitForTheSenderIsNoStall(t *testing.T) {
	r := New()
	defer r.Close()
	r.longestPark = time.Millisecond
	c, far := connect(t)
	var age time.Duration
	began, ended := false, false
	outcome := serve(r, c, func() error {
		began = true
		err := readByte(c)
		age, ended = c.Queued(), true
		return err
	})
	runUntil := func(done func() bool) {
		for !done() {
			r.Wait(Forever)
			r.Run(0)
		}
	}
	runUntil(func() bool { return began })
	c.input = inputAge{} // without the time that it took to be served
	quietFrom := time.Now()
	runUntil(func() bool { return time.Since(quietFrom) > 100*time.Millisecond })
	quietUntil := r.lastPoll()
	far.Write([]byte("a"))
	runUntil(func() bool { return ended })
	if most := time.Since(quietUntil); age > most {
		t.Errorf("input from the last %v seems to have waited for %v", most, age)
	}
	expectEnd(t, outcome, nil)
}

func TestInputThatWaitsToBeAcceptedOrServedCountsAsOld(t *testing.T) {
	const stall = 100 * time.Millisecond
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	far, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	far.Write([]byte("a"))
	time.Sleep(stall)
	accepted, err := Listener{listener}.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	time.Sleep(stall)
	c := Beneath(accepted)
	expectEnd(t, serve(drive(t, New()).Reactor, c, func() error { return readByte(c) }), nil)
	if age := c.Queued(); age < stall*3/2 {
		t.Errorf("input that waited twice for %v seems to have waited for %v", stall, age)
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
