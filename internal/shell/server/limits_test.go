package server

import (
	"fmt"
	"io"
	"net"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/sys/reactor"
)

var largeValue = strings.Repeat("v", command.MaxValueBytes)

// serveLarge makes a fresh copy of a large value for each read of "large", as a real backend would.
func serveLarge(call Call) {
	if string(call.Request.Key) != "large" {
		describe(call)
		return
	}
	call.Done(command.Response{Reply: resp.AppendBulkString(nil, largeValue)})
}

func liveBytes() int {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestClientsThatNeverReadHoldBoundedMemory(t *testing.T) {
	t.Run("replies that are not made", func(t *testing.T) { neverRead(t, 24, func(b backend) Backend { return b }) })
	t.Run("replies that are dropped", func(t *testing.T) { neverRead(t, 4, func(b backend) Backend { return eager{b} }) })
	t.Run("a gigabyte that is dropped", func(t *testing.T) {
		if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
			t.Skip("the race detector takes half a minute to shadow it, and the other cases share its code")
		}
		neverRead(t, 24, func(b backend) Backend { return eager{b} })
	})
}

func neverRead(t *testing.T, hostile int, wrap func(backend) Backend) {
	const total = 16 << 20
	var serving sync.RWMutex
	h := startOn(t, Limits{TotalBytes: total, Stall: time.Minute}, wrap(func(call Call) {
		serving.RLock()
		defer serving.RUnlock()
		serveLarge(call)
	}))
	before := liveBytes()
	for range hostile {
		h.dial().send(slices.Repeat([]string{"CAUSAL - GET large"}, 40)...)
	}
	h.eventually("the pool is spent", func() bool { return h.lent() > total-2*command.MaxValueBytes })
	h.dial().script("SET k v", "CAUSAL k…", "CAUSAL - GET k", "[CAUSAL k…")
	// The backend stands still, as the collector counts whatever is made during its cycle as live.
	serving.Lock()
	defer serving.Unlock()
	if grown := liveBytes() - before; grown > total+hostile*(256<<10) {
		t.Errorf("the heap grew by %d MiB", grown>>20)
	}
}

func TestRepliesThatWouldBeDroppedAreNotMade(t *testing.T) {
	const reads = 40
	var made atomic.Int64
	client := start(t, Limits{ConnectionBytes: 3 << 20}, func(call Call) {
		made.Add(1)
		serveLarge(call)
	}).dial()
	client.script(slices.Repeat([]string{"CAUSAL - GET large", "[" + largeValue + " …"}, reads)...)
	if made.Load() > reads*3/2 {
		t.Errorf("%d replies were made for %d reads", made.Load(), reads)
	}
}

func TestAnMGETThatFindsNoRoomReadsNoMoreKeys(t *testing.T) {
	const commands, keys = 6, 15
	var made atomic.Int64
	client := start(t, Limits{TotalBytes: 3 << 20}, func(call Call) {
		made.Add(1)
		serveLarge(call)
	}).dial()
	client.script(slices.Repeat([]string{"CAUSAL - MGET" + strings.Repeat(" large", keys), "(error) OVERLOADED …"}, commands)...)
	if made.Load() > commands*keys/2 {
		t.Errorf("%d values were read, of which two at a time fit", made.Load())
	}
}

func TestCallsThatABackendKeepsHoldNoValues(t *testing.T) {
	var kept []Call
	client := start(t, Limits{}, func(call Call) {
		kept = append(kept, call)
		serveLarge(call)
	}).dial()
	before := liveBytes()
	for range 3 {
		client.script("CAUSAL - MGET"+strings.Repeat(" large", 17), "(error) ERR …")
	}
	if grown := liveBytes() - before; grown > 20<<20 {
		t.Errorf("%d finished calls hold %d MiB", len(kept), grown>>20)
	}
}

func TestStrongReadsStillRunTogetherAfterADroppedReply(t *testing.T) {
	const strong = 5
	var waiting []Call
	client := start(t, Limits{ConnectionBytes: 3 << 20}, func(call Call) {
		if call.Request.Level != command.Strong {
			serveLarge(call)
		} else if waiting = append(waiting, call); len(waiting) == strong {
			for _, call := range waiting {
				describe(call)
			}
		}
	}).dial()
	client.script(append(slices.Repeat([]string{"CAUSAL - GET large", "[" + largeValue + " …"}, 4),
		slices.Repeat([]string{"STRONG - GET k", "[STRONG k…"}, strong)...)...)
}

// The first read holds up the queue, so that the large replies find no room, and the reads behind them are put off.
// The large ones are overdue too by their turn, but have nothing to wait for.
func TestReadsThatWaitTheirTurnShareOneTimeout(t *testing.T) {
	var failed atomic.Bool
	var startedLate atomic.Int64
	client := start(t, Limits{ConnectionBytes: 3 << 20}, func(call Call) {
		if string(call.Request.Key) != "stuck" {
			serveLarge(call)
			return
		}
		if failed.Load() {
			startedLate.Add(int64(call.Request.Timeout))
		}
		time.AfterFunc(call.Request.Timeout, func() {
			failed.Store(true)
			call.Done(command.Response{Error: command.Errorf(command.Behind, "in a cut")})
		})
	}).dial()
	stuck := []string{"CAUSAL - TIMEOUT 500 GET stuck", "(error) …"}
	large := []string{"CAUSAL - TIMEOUT 500 GET large", "[" + largeValue + " …"}
	client.script(slices.Concat(stuck, slices.Repeat(large, 4), slices.Repeat(stuck, 10))...)
	if late := time.Duration(startedLate.Load()); late > 250*time.Millisecond {
		t.Errorf("reads whose time had run out were let wait for %v more", late)
	}
}

func TestAClientThatNeverReadsIsDisconnected(t *testing.T) {
	h := start(t, Limits{Stall: 200 * time.Millisecond}, serveLarge)
	client := h.dial()
	client.script("PING", "PONG")
	client.send(slices.Repeat([]string{"CAUSAL - GET large"}, 100)...)
	h.eventually("it is gone", func() bool { return h.connected() == 0 })
}

// Time here passes only while both ends wait, and a pipe holds nothing back.
func TestTheTimeToTakeAReplyIsForEachReply(t *testing.T) {
	const stall, replies, replyBytes = 10 * time.Second, 20, 100 << 10
	for name, client := range map[string]struct {
		pieces, pieceBytes int // it takes one piece every half stall
		cutAfter           time.Duration
	}{
		"it reads steadily":       {pieces: replies, pieceBytes: replyBytes},
		"it never reads":          {cutAfter: stall},
		"it stops reading":        {pieces: 4, pieceBytes: replyBytes, cutAfter: 4*stall/2 + stall},
		"it dawdles over a reply": {pieces: replies, pieceBytes: replyBytes / 10, cutAfter: stall},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				near, far := net.Pipe()
				var reader sync.WaitGroup
				defer reader.Wait()
				defer near.Close()
				reader.Go(func() {
					for range client.pieces {
						time.Sleep(stall / 2)
						io.CopyN(io.Discard, far, int64(client.pieceBytes))
					}
				})
				var calls *call
				for range replies {
					calls = &call{next: calls, response: command.Response{Reply: make([]byte, replyBytes)}, abandoned: true} // so not reused
				}
				o := output{socket: near, started: time.Now(), stall: stall}
				err := o.send(calls, patientWriter{near, new(reactor.Connection)})
				switch took := time.Since(o.started); {
				case client.cutAfter == 0 && err != nil:
					t.Errorf("cut off after %v: %v", took, err)
				case client.cutAfter != 0 && (err == nil || took < client.cutAfter || took > client.cutAfter+stall/8):
					t.Errorf("ended after %v with %v; want it cut off after %v", took, err, client.cutAfter)
				}
			})
		})
	}
}

func TestAClientThatReadsGetsRepliesBeyondItsLimit(t *testing.T) {
	client := start(t, Limits{ConnectionBytes: 3 << 20}, serveLarge).dial()
	client.script(slices.Repeat([]string{"CAUSAL - GET large", "[" + largeValue + " …", "GET large", largeValue}, 10)...)
	client.script(slices.Repeat([]string{"CAUSAL - GET large", "[" + largeValue + " …"}, 30)...)
}

func TestWithoutMemoryOnlyLargeRequestsAreShed(t *testing.T) {
	start(t, Limits{TotalBytes: 100 << 10}, serveLarge).dial().script(
		"SET k "+largeValue, "(error) OVERLOADED …",
		"GET large", "(error) OVERLOADED …",
		"SET k v", "CAUSAL k[v] past=0 …",
	)
}

func TestUnfinishedLargeCommands(t *testing.T) {
	const announcement = "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1048576\r\n"
	h := start(t, Limits{Stall: 200 * time.Millisecond}, describe)
	for range 100 {
		client := h.dial()
		io.WriteString(client, "PING\r\n"+announcement)
		client.expect("PONG")
	}
	if h.lent() != 0 {
		t.Errorf("announcements alone took %d bytes", h.lent())
	}
	client := h.dial()
	io.WriteString(client, announcement+largeValue[:500000])
	client.expect("(closed) EOF")
}

func TestARefusedCommandMustStillArriveInTime(t *testing.T) {
	const stall = time.Second
	h := start(t, Limits{Stall: stall, TotalBytes: 100 << 10}, describe)
	finished := h.dial()
	finished.script("SET k "+largeValue[:200000], "(error) OVERLOADED …")
	for announced, refusal := range map[string]string{"1048576": "(error) OVERLOADED …", "99999999": "(error) ERR …"} {
		client := h.dial()
		io.WriteString(client, "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$"+announced+"\r\n"+largeValue[:200000])
		client.expect(refusal, "(closed) EOF")
	}
	finished.script("PING", "PONG") // its clock stopped, two stalls ago
}

// The node stops reading in the middle of the last command, since the first holds up the room that it needs.
func TestAClientIsNotBlamedForTheTimeThatTheNodeDidNotRead(t *testing.T) {
	const stall, fillers = 2 * time.Second, 15
	client := start(t, Limits{ConnectionBytes: 2 << 20, Stall: stall}, func(call Call) {
		answer := func() { call.Done(command.Response{Reply: []byte("+OK\r\n")}) }
		if string(call.Request.Key) == "slow" {
			time.AfterFunc(stall+stall/4, answer)
		} else {
			answer()
		}
	}).dial()
	go func() {
		client.send(append([]string{"CAUSAL - GET slow"}, slices.Repeat([]string{"CAUSAL - SET a " + largeValue[:100<<10]}, fillers)...)...)
		io.WriteString(client, "*3\r\n$3\r\nSET\r\n$1\r\nc\r\n$1048576\r\n"+largeValue)
	}()
	for range 1 + fillers {
		client.expect("[OK…")
	}
	time.Sleep(stall / 20) // so that the node has to wait for the end
	io.WriteString(client, "\r\n")
	client.expect("OK")
}

func TestNorIsItBlamedWhileARefusalWaitsForRoom(t *testing.T) {
	const stall, size = 2 * time.Second, 5 << 20
	client := start(t, Limits{Pending: 1, Stall: stall}, func(call Call) {
		time.AfterFunc(stall+stall/4, func() { call.Done(command.Response{Reply: []byte("+OK\r\n")}) })
	}).dial()
	client.send("CAUSAL - GET slow")
	fmt.Fprintf(client, "*2\r\n$4\r\nECHO\r\n$%d\r\n", size)
	client.expect("[OK…")
	client.expect("(error) ERR command is too large…")
	time.Sleep(stall / 20)
	io.WriteString(client, strings.Repeat("v", size)+"\r\n")
	client.script("PING", "PONG")
}

func TestPendingRequestsAreBounded(t *testing.T) {
	const limit, count = 10, 200
	var running atomic.Int64
	client := start(t, Limits{Pending: limit}, func(call Call) {
		if running.Add(1) > limit {
			t.Error("too many requests at once")
		}
		time.AfterFunc(time.Millisecond, func() {
			running.Add(-1)
			describe(call)
		})
	}).dial()
	client.script(slices.Repeat([]string{"STRONG - GET k", "[STRONG k…"}, count)...)
}

func TestConnectionsAreBounded(t *testing.T) {
	h := start(t, Limits{Connections: 1}, describe)
	first := h.dial()
	first.script("PING", "PONG")
	h.dial().expect("(error) OVERLOADED max number of clients reached", "(closed) EOF")
	first.Close()
	h.eventually("the first has gone", func() bool { return h.connected() == 0 })
	h.dial().script("PING", "PONG")
}

// SESSION waits for the bare commands, so the write is not even parsed until the client could have repeated it elsewhere.
func TestAWriteThatHasWaitedLongBehindOthersIsNotStarted(t *testing.T) {
	const attempt = time.Second
	slowReads := func(call Call) {
		if string(call.Request.Key) == "slow" {
			time.AfterFunc(2*attempt, func() { describe(call) })
		} else if !call.Postponed() {
			describe(call)
		}
	}
	for name, between := range map[string]int{"in hand": 0, "in the socket": 10_000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client := start(t, Limits{Attempt: attempt}, slowReads).dial()
			lines := slices.Concat([]string{"GET slow", "CAUSAL…"}, slices.Repeat([]string{"GET k", "CAUSAL…"}, between+1))
			client.script(append(lines, "SESSION", "…",
				"CAUSAL - ONCE a INCR k", "(error) OVERLOADED…",
				"CAUSAL - ONCE a DEL j k", "(error) OVERLOADED…",
				"CAUSAL - INCR k", "[CAUSAL…")...)
		})
	}
}

// exhaustedListener fails so many times, as when the process has no file descriptor left.
type exhaustedListener struct {
	net.Listener
	failures int
}

func (l *exhaustedListener) Accept() (net.Conn, error) {
	if l.failures--; l.failures >= 0 {
		return nil, syscall.EMFILE
	}
	return l.Listener.Accept()
}

func TestAWriteThatWaitedLongToBeAcceptedIsNotStarted(t *testing.T) {
	t.Parallel()
	h := start(t, Limits{Attempt: time.Second}, func(call Call) {
		if !call.Postponed() {
			describe(call)
		}
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	h.address = listener.Addr().String()
	client := h.dial()
	go h.Serve(&exhaustedListener{reactor.Listener{Listener: listener}, 20})
	client.script(
		"CAUSAL - ONCE a INCR k", "(error) OVERLOADED…",
		"CAUSAL - INCR k", "[CAUSAL…")
}
