package server

import (
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
)

// bulky makes each reply anew. It answers the key "quick" without a lane, and "stuck" only when the test ends.
type bulky struct {
	backend
	mutex sync.Mutex
	stuck []Call
}

func replyOf(bytes int) command.Response {
	return command.Response{Reply: resp.AppendBulk(nil, make([]byte, bytes))}
}

func (*bulky) TryRead(request *command.Request, _ time.Time, _ []byte) (_ command.Response, answered bool) {
	if string(request.Key) != "quick" {
		return
	}
	return replyOf(1 << 20), true
}

func (b *bulky) serve(call Call) {
	switch key := string(call.Request.Key); {
	case key == "stuck":
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.stuck = append(b.stuck, call)
	case call.Request.Operation == command.GetWatch && !call.Request.Operation.IsTransaction():
		call.Done(replyOf(100))
	case call.Request.Operation.IsTransaction():
		reply := resp.AppendArray(nil, len(call.Request.Steps()))
		for range call.Request.Steps() {
			reply = append(reply, replyOf(100).Reply...)
		}
		call.Done(command.Response{Reply: reply})
	case strings.HasPrefix(key, "large"):
		call.Done(replyOf(100 << 10))
	default:
		call.Done(replyOf(1))
	}
}

func liveHeap() int {
	var stats runtime.MemStats
	for range 3 { // a sync.Pool lets go at the second
		runtime.GC()
	}
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func keysNamed(prefix string, count, length int) string {
	keys := make([]string, count)
	for index := range keys {
		keys[index] = fmt.Sprintf("%s%0*d", prefix, length, index)
	}
	return strings.Join(keys, " ")
}

func TestTheLiveHeapIsWithinWhatInfoAdmits(t *testing.T) {
	const connections, totalBytes = 64, 4 << 20
	// Beside its allowance, a connection has its parser's buffer and its own state. Its client is on this heap too.
	const eachBytes = allowanceBytes + 32<<10
	behindStuck := func(line string) []string {
		return append([]string{"CAUSAL - GET stuck"}, slices.Repeat([]string{line}, 8)...)
	}
	for name, story := range map[string]struct {
		lines []string
		// idle means that the client takes every reply.
		idle bool
	}{
		"a large reply to many words": {[]string{"MGET " + keysNamed("large", 9, 1)}, true},
		"a large reply to a long key": {[]string{"GET " + keysNamed("large", 1, 300)}, true},
		"a command on many keys":      {[]string{"EXISTS " + keysNamed("k", 2000, 20)}, true},
		"watches":                     {[]string{"WATCH " + keysNamed("{w}", 128, 1000), "PING"}, true},
		"quick replies that wait":     {behindStuck("EVENTUAL - GET quick"), false},
		"the server's own that wait":  {behindStuck("COMMAND DOCS"), false},
		"slow replies that wait":      {behindStuck("CAUSAL - GET large"), false},
	} {
		t.Run(name, func(t *testing.T) {
			b := new(bulky)
			b.backend = b.serve
			activate := func(layout *topology.Map) { layout.Gate.Active = version.Newest }
			h := startWith(t, Config{Backend: b, Tokens: signer, Limits: Limits{TotalBytes: totalBytes, Stall: time.Minute}}, activate)
			h.dial().script("COMMAND DOCS", "…")
			before := liveHeap()
			clients := make([]*peer, connections)
			for index := range clients {
				clients[index] = h.dial()
				clients[index].send(story.lines...)
				if story.idle {
					clients[index].expect(slices.Repeat([]string{"…"}, len(story.lines))...)
				}
				clients[index].replies = nil
			}
			h.eventually("every connection has begun", func() bool {
				b.mutex.Lock()
				defer b.mutex.Unlock()
				return story.idle || len(b.stuck) == connections
			})

			info := h.dial()
			info.send("INFO clients")
			_, figure, _ := strings.Cut(info.read(), "client_buffer_bytes:")
			admitted, err := strconv.Atoi(strings.TrimSpace(figure))
			if err != nil || admitted > totalBytes {
				t.Fatalf("INFO admits %q", figure)
			}
			// Some readers may not have got as far as they will, so their share of the pool is allowed for.
			if !story.idle {
				admitted = totalBytes
			}
			if grown := liveHeap() - before; grown > admitted+connections*eachBytes {
				t.Errorf("the heap has grown by %d KiB, and INFO admits %d", grown>>10, admitted>>10)
			}
			runtime.KeepAlive(clients)
		})
	}
}

func TestAStrongReadKeepsItsKeyAfterItsReply(t *testing.T) {
	keys := make(chan []byte, 100)
	client := start(t, Limits{}, func(call Call) {
		keys <- call.Request.Key
		describe(call)
	}).dial()
	for index := range cap(keys) {
		client.script(fmt.Sprint("STRONG - GET k", index), "[STRONG …")
	}
	for index := range cap(keys) {
		if key := string(<-keys); key != fmt.Sprint("k", index) {
			t.Fatalf("key %d has become %q", index, key)
		}
	}
}
