package server

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/security/access"
)

// Of the harness's two shards, the keys a and d are in one, and b and c in the other.

// replyWithPlaces answers each write with its place in its chain.
func replyWithPlaces(call Call) {
	response := command.Response{Reply: resp.AppendInteger(nil, 0)}
	for index := range call.Request.Chain {
		response.Chain = append(response.Chain, command.Response{Reply: resp.AppendInteger(nil, int64(index+1))})
	}
	call.Done(response)
}

func TestOnlyWritesThatCanShareACommitAreChained(t *testing.T) {
	start(t, Limits{}, replyWithPlaces).dial().script(
		"SET a v", "0", "INCR d", "1", "HSET a f v", "2",
		"SET b v", "0", "SET c v", "1",
		"GET c", "0", "SET c v", "0",
		"SET c v NX", "0", "SET c v", "0",
		"DEL b c", "0", "SET c v", "0",
		"CONSISTENCY EVENTUAL", "OK",
		"INCR c", "0", "INCR c", "1",
		"SET c v", "2", "INCR c", "3",
	)
}

// fickleLog takes any part of each chain, and records the amounts of the increments that have taken effect.
type fickleLog struct {
	t      *testing.T
	mutex  sync.Mutex
	random *rand.Rand
	taken  []int64
	told   hlc.Timestamp // in the latest response that had a past
}

func (l *fickleLog) serve(call Call) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	request := call.Request
	if request.Past.Vector[0] != l.told {
		l.t.Errorf("write %d came with the past %d, after %d", request.Number, request.Past.Vector[0], l.told)
	}
	var responses []command.Response
	offered := append([]command.Command{request.Command}, request.Chain...)
	for _, write := range offered[:l.random.IntN(len(offered)+1)] {
		l.taken = append(l.taken, write.Number)
		past := command.Past{Vector: hlc.Vector{hlc.Timestamp(len(l.taken))}}
		responses = append(responses, command.Response{Reply: resp.AppendInteger(nil, write.Number), Past: past})
	}
	response := command.Response{Error: command.Errorf(command.NoQuorum, "as drawn")}
	if l.random.IntN(8) == 0 {
		response.Error = command.Errorf(command.Unknown, "as drawn")
	} else if len(responses) > 0 {
		response = responses[0]
		response.Chain = responses[1:]
		l.told = hlc.Timestamp(len(l.taken))
	}
	if l.random.IntN(2) == 0 {
		go call.Done(response)
	} else {
		call.Done(response)
	}
}

func TestPipelinedWritesTakeEffectInOrderWhateverBecomesOfTheirChains(t *testing.T) {
	const count = 3000
	for seed := range uint64(4) {
		log := &fickleLog{t: t, random: rand.New(rand.NewPCG(seed, 0))}
		var lines []string
		for number := range count {
			lines = append(lines, fmt.Sprintf("INCRBY %c %d", "adadadadadb"[log.random.IntN(11)], number))
		}
		client := start(t, Limits{Pending: 100}, log.serve).dial()
		client.send(lines...)
		var replies []string
		for range count {
			replies = append(replies, client.read())
		}
		log.mutex.Lock()
		if !slices.IsSorted(log.taken) || len(slices.Compact(slices.Clone(log.taken))) != len(log.taken) {
			t.Errorf("seed %d: writes took effect twice, or out of order", seed)
		}
		for number, reply := range replies {
			want := "(error) NOQUORUM as drawn"
			if slices.Contains(log.taken, int64(number)) {
				want = fmt.Sprint(number)
			}
			if reply != want && !strings.Contains(reply, "UNKNOWN") {
				t.Errorf("seed %d: write %d got %s; want %s", seed, number, reply, want)
			}
		}
		log.mutex.Unlock()
	}
}

func TestAHeldCommandIsAuthorizedAgainAtItsTurn(t *testing.T) {
	first := make(chan Call, 1)
	g := guard(start(t, Limits{}, func(call Call) {
		if call.Request.Operation.Writes() {
			replyWithPlaces(call)
		} else {
			first <- call
		}
	}))
	client := g.dialAs("shop")
	client.send("GET cart:1", "SET cart:1 a", "SET cart:1 b")
	waiting := <-first
	g.config.Guard.Enforce(&access.Policy{Users: access.Users{}})
	describe(waiting)
	client.expect("(error) NOAUTH…", "(error) NOAUTH…", "(error) NOAUTH…")
}

// The weaker ones are more than a connection may have unanswered.
func TestWeakerRequestsRunWhileAStrongOneBeforeThemWaits(t *testing.T) {
	const weaker = 100
	for _, before := range [][]string{{"STRONG - GET k"}, {"SET k v NX", "GET k"}} {
		strong := make(chan Call, 1)
		var served atomic.Int64
		h := start(t, Limits{Pending: 8}, func(call Call) {
			if call.Request.Level == command.Strong {
				strong <- call
				return
			}
			served.Add(1)
			go describe(call)
		})
		client := h.dial()
		client.send(append(before, slices.Repeat([]string{"CAUSAL - GET k"}, weaker)...)...)
		h.eventually("the weaker requests have run", func() bool { return served.Load() == weaker })
		describe(<-strong)
		if first := client.read(); !strings.Contains(first, "STRONG") {
			t.Errorf("the first reply is %s", first)
		}
	}
}

// The reads are held behind a write, so it is not the reader that starts them.
func TestSlowReadsThatWereHeldGiveWay(t *testing.T) {
	const count = 100
	var glances atomic.Int64
	write := make(chan Call, 1)
	h := startOn(t, Limits{}, slowGlancer{func(call Call) { write <- call }, &glances})
	h.dial().send(append([]string{"SET k v"}, slices.Repeat([]string{"HLEN k"}, count)...)...)
	var most, last atomic.Int64
	var watch func()
	watch = func() {
		now := glances.Load()
		most.Store(max(most.Load(), now-last.Swap(now)))
		if now < count && t.Context().Err() == nil {
			h.reactors.all[0].Post(watch)
		}
	}
	h.reactors.all[0].Post(watch)
	describe(<-write)
	h.eventually("a round has followed the last read", func() bool { return last.Load() == count })
	if most.Load() > count/2 {
		t.Errorf("one round waited for %d of %d reads", most.Load(), count)
	}
}

// The replies wait behind a strong one, so that none can leave. None comes until the whole pipeline has been read,
// since the node would stop reading it.
func TestTheValuesThatWritesReturnStayWithinTheNodesMemory(t *testing.T) {
	const count, total = 64, 16 << 20
	value := resp.AppendBulk(nil, make([]byte, command.MaxValueBytes))
	for _, line := range []string{"CAUSAL - GETEX k EX 9", "GETEX k EX 9"} {
		strong := make(chan Call, 2)
		allRead := make(chan struct{})
		var served atomic.Int64
		h := start(t, Limits{TotalBytes: total}, func(call Call) {
			if call.Request.Level == command.Strong {
				strong <- call
				return
			}
			links := slices.Repeat([]command.Response{{Reply: value}}, len(call.Request.Chain))
			go func() {
				<-allRead
				call.Done(command.Response{Reply: value, Chain: links})
				served.Add(int64(1 + len(links)))
			}()
		})
		client := h.dial()
		client.send(append([]string{"STRONG - GET k"}, slices.Repeat([]string{line}, count)...)...)
		client.send("STRONG - GET last")
		first := <-strong
		describe(<-strong)
		close(allRead)
		h.eventually("the writes have run", func() bool { return served.Load() == count })
		describe(first)
		client.expect("[STRONG…")
		kept := 0
		for range count {
			reply := client.read()
			if len(reply) >= command.MaxValueBytes {
				kept += command.MaxValueBytes
			} else if !strings.HasPrefix(reply, "(error) UNKNOWN") {
				t.Fatalf("%s took effect, and got %s", line, reply)
			}
		}
		if kept > total || kept < total/2 {
			t.Errorf("%s: the node kept %d bytes of replies, with a limit of %d", line, kept, total)
		}
	}
}
