package server

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
)

func TestPrefixedRequests(t *testing.T) {
	start(t, Limits{}, describe).dial().script(
		"eventual - get k", "[EVENTUAL k[] past=0 once= 2s "+tokenAt(0)+"]",
		"CAUSAL "+tokenAt(7)+" GET k", "[CAUSAL k[] past=7 once= 2s "+tokenAt(7)+"]",
		"STRONG "+tokenAt(7)+" ONCE a TIMEOUT 50 SET k v IFEQ w", "[STRONG k[v w] past=7 once=a 50ms "+tokenAt(8)+"]",
		"CAUSAL "+tokenAt(9)+","+tokenAt(3)+" timeout 1 once b DEL k", "[CAUSAL k[] past=9 once=b 1ms …",
		"SESSION", tokenAt(0),
	)
}

func TestBadRequestsNeverReachTheBackend(t *testing.T) {
	start(t, Limits{}, func(call Call) { t.Errorf("served %+v", call.Request) }).dial().script(
		"CAUSAL - SET k v NX", "(error) LEVEL …",
		"EVENTUAL - INCREX k BYINT 1", "(error) LEVEL …",
		"CAUSAL GET k", "(error) BADTOKEN …",
		"SESSION nonsense", "(error) BADTOKEN …",
		"STRONG -", "(error) ERR wrong number…",
		"STRONG - ONCE a", "(error) ERR wrong number…",
		"STRONG - ONCE  DEL k", "(error) ERR a ONCE id…",
		"STRONG - ONCE "+strings.Repeat("a", 65)+" DEL k", "(error) ERR a ONCE id…",
		"STRONG - ONCE a ONCE b DEL k", "(error) ERR syntax error",
		"STRONG - TIMEOUT 0 GET k", "(error) ERR TIMEOUT…",
		"STRONG - TIMEOUT 9223372036854775807 GET k", "(error) ERR TIMEOUT…",
		"CAUSAL - FRESH -1 GET k", "(error) ERR FRESH must be…",
		"CAUSAL - FRESH 9223372036854775807 GET k", "(error) ERR FRESH must be…",
		"CAUSAL - FRESH 0 FRESH 0 GET k", "(error) ERR syntax error",
		"CAUSAL - FRESH 5", "(error) ERR wrong number…",
		"STRONG - FRESH 5 GET k", "(error) ERR FRESH cannot follow STRONG…",
		"EVENTUAL - FRESH 5 INCR k", "(error) ERR FRESH is only for a read…",
		"CAUSAL - FRESH 5 SCAN 0", "(error) ERR FRESH is only for a read…",
		"STRONG - PING", "(error) ERR PING takes no level…",
		"STRONG - EXEC", "(error) ERR EXEC without MULTI",
		"SET k "+strings.Repeat("v", 5<<20), "(error) ERR command is too large…",
		"POST / HTTP/1.1", "(error) ERR this port…",
		"DEL k", "(closed) EOF",
	)
}

func TestBareCommandsRunInOrderInTheSession(t *testing.T) {
	late := func(call Call) {
		if string(call.Request.Key) == "bad" {
			call.Done(command.Response{Error: command.Errorf(command.NoQuorum, "sorry")})
			return
		}
		time.AfterFunc(rand.N(time.Millisecond), func() { describe(call) })
	}
	client := start(t, Limits{}, late).dial()
	client.script(
		"SET k v", "CAUSAL k[v] past=0 …",
		"SET bad v", "(error) NOQUORUM sorry",
		"SET k v NX", "STRONG k[v] past=1 …",
		"SESSION", tokenAt(2),
		"CONSISTENCY sometimes", "(error) ERR …",
		"CONSISTENCY eventual", "OK",
	)
	client.script(
		"SESSION "+tokenAt(40), "OK",
		"SESSION "+tokenAt(5), "OK",
		"INCR k", "EVENTUAL k[] past=40 …",
		"RESET", "RESET",
		"GET k", "CAUSAL k[] past=0 …",
	)
}

func TestAnErrorThatTellsOfAKeyAdvancesTheToken(t *testing.T) {
	backend := func(call Call) {
		past := call.Request.Past
		switch string(call.Request.Key) {
		case "cart":
			past.Vector[0] += 10
			call.Done(command.Response{Error: command.Errorf(command.WrongType, "a cart"), Past: past})
		case "away":
			call.Done(command.Response{Error: command.Errorf(command.NoQuorum, "sorry")})
		default:
			describe(call)
		}
	}
	// Merging the pasts of several keys also notes that one region has all of its own writes.
	merged := func(timestamp hlc.Timestamp) string {
		return string(signer.Append(nil, command.Past{Vector: hlc.Vector{timestamp}, Complete: 1}))
	}
	start(t, Limits{}, backend).dial().script(
		"CAUSAL "+tokenAt(7)+" GET cart", "(error) WRONGTYPE a cart; token="+tokenAt(17),
		"STRONG "+tokenAt(7)+" INCR cart", "(error) WRONGTYPE a cart; token="+tokenAt(17),
		"CAUSAL "+tokenAt(7)+" MGET k cart away", "(error) WRONGTYPE a cart; token="+merged(17),
		"CAUSAL "+tokenAt(7)+" MGET away cart", "(error) NOQUORUM sorry",
		"CAUSAL "+tokenAt(7)+" GET away", "(error) NOQUORUM sorry",
		"SESSION", tokenAt(0),
		"GET cart", "(error) WRONGTYPE a cart",
		"SESSION", tokenAt(10),
		"INCR cart", "(error) WRONGTYPE a cart",
		"MGET k cart", "(error) WRONGTYPE a cart",
		"GET away", "(error) NOQUORUM sorry",
		"SESSION", merged(30),
		"DEL k away", "(error) UNKNOWN DEL was applied to 1 of 2…",
		"SESSION", merged(31),
	)
}

func TestPrefixedRequestsOverlapAndReplyInOrder(t *testing.T) {
	const count = 300
	held := make(chan Call, count)
	client := start(t, Limits{}, func(call Call) { held <- call }).dial()
	var calls []Call
	for index := range count {
		client.send(fmt.Sprint("CAUSAL - GET k", index))
		calls = append(calls, <-held)
	}
	client.CloseWrite()
	for _, call := range slices.Backward(calls) {
		describe(call)
	}
	for index := range count {
		client.expect(fmt.Sprintf("[CAUSAL k%d[] …", index))
	}
	client.expect("(closed) EOF")
}

func TestEarlierRepliesDoNotWaitForALaterRequest(t *testing.T) {
	client := start(t, Limits{}, func(call Call) {
		if string(call.Request.Key) != "stuck" {
			describe(call)
		}
	}).dial()
	client.send("PING", "GET k", "GET stuck", "GET k")
	client.expect("PONG", "CAUSAL k…")
}

func TestABatchIsAnsweredWithOneWrite(t *testing.T) {
	h := start(t, Limits{}, describe)
	h.dial().script("CAUSAL - GET a", "[…", "GET b", "CAUSAL…", "PING", "PONG", "GET c", "CAUSAL…", "STRONG - GET d", "[…")
	if writes := h.writes.Load(); writes != 1 {
		t.Errorf("%d writes", writes)
	}
}

// Every wait and hand-over in the pipeline happens here, under tight limits.
func TestMixedTrafficKeepsItsOrder(t *testing.T) {
	padding := strings.Repeat(".", 9000)
	h := start(t, Limits{Pending: 16, ConnectionBytes: 24 << 10}, func(call Call) {
		reply := string(call.Request.Key) + " "
		if !call.Request.Operation.Writes() && rand.N(4) == 0 {
			reply += padding
		}
		finish := func() { call.Done(command.Response{Reply: resp.AppendBulkString(nil, reply)}) }
		if rand.N(2) == 0 {
			finish()
		} else {
			go finish()
		}
	})
	forms := [][2]string{{"CAUSAL - GET %d", "[%d …"}, {"GET %d", "%d …"}, {"ECHO %d", "%d"}, {"STRONG - SET %d " + padding, "[%d …"}}
	var senders sync.WaitGroup
	defer senders.Wait()
	var checks []func()
	for range 4 {
		var lines, replies []string
		for index := range 3000 {
			form := forms[rand.N(len(forms))]
			lines, replies = append(lines, fmt.Sprintf(form[0], index)), append(replies, fmt.Sprintf(form[1], index))
		}
		client := h.dial()
		senders.Go(func() { client.send(lines...) })
		checks = append(checks, func() { client.expect(replies...) })
	}
	for _, check := range checks {
		check()
	}
}

func TestRESP3(t *testing.T) {
	replies := map[command.Operation]string{
		command.RedisStreamLength: "-WRONGTYPE sorry\r\n",
		command.Get:               "$-1\r\n",
		command.HashGetAll:        "*2\r\n$1\r\nf\r\n$1\r\nv\r\n",
		command.HashGetMany:       "*3\r\n$-1\r\n$5\r\n$-1\r\n\r\n$0\r\n\r\n",
	}
	client := start(t, Limits{}, func(call Call) {
		call.Done(command.Response{Reply: []byte(replies[call.Request.Operation])})
	}).dial()
	client.send("GET k", "HELLO 3", "GET k", "HGETALL k", "CAUSAL - HMGET k a b c", "HELLO 2", "HGETALL k", "CAUSAL - XLEN k", "QUIT")
	wire, _ := io.ReadAll(client)
	for _, want := range []string{
		"$-1\r\n%7\r\n",
		"_\r\n%1\r\n$1\r\nf\r\n$1\r\nv\r\n*2\r\n*3\r\n_\r\n$5\r\n$-1\r\n\r\n$0\r\n\r\n$52\r\n" + tokenAt(0) + "\r\n*14\r\n",
		replies[command.HashGetAll] + replies[command.RedisStreamLength] + "+OK\r\n",
	} {
		if !bytes.Contains(wire, []byte(want)) {
			t.Errorf("%q is missing from %q", want, wire)
		}
	}
}

// A ONCE id from before version 4 gives a write the reply of whichever command first used it.
func TestAReplyOfAnotherShapeIsNotConverted(t *testing.T) {
	replies := map[string]string{
		"count": ":0\r\n", "large": ":900\r\n", "status": "+OK\r\n", "pair": "*2\r\n:1\r\n:1\r\n", "text": "$6\r\na\r\n+OK\r\n",
	}
	h := start(t, Limits{}, func(call Call) { call.Done(command.Response{Reply: []byte(replies[string(call.Request.Key)])}) })
	for key, reply := range replies {
		client := h.dial()
		client.send("HELLO 3", "CAUSAL - ONCE used ZINCRBY "+key+" 1 member", "QUIT")
		if wire, _ := io.ReadAll(client); !bytes.Contains(wire, []byte("*2\r\n"+reply+"$52\r\n")) {
			t.Errorf("%q was sent as %q", reply, wire)
		}
	}
}

func TestLocalCommands(t *testing.T) {
	h := start(t, Limits{}, describe)
	merged, _ := signer.Parse([]byte(tokenAt(3) + "," + tokenAt(9)))
	h.dial().script(
		"CLUSTER KEYSLOT foo", "12182",
		"LOCATE foo", `{"shard":1,…`,
		"MERGETOKENS "+tokenAt(3)+" - "+tokenAt(9)+","+tokenAt(4), string(signer.Append(nil, merged)),
		"SESSION", tokenAt(0),
		"MERGETOKENS "+tokenAt(3)+" nonsense", "(error) BADTOKEN …",
		"MERGETOKENS"+strings.Repeat(" -", maxMergedLists+1), "(error) ERR …",
		"TIDEMARK a b", "a+b",
		"TIDEMARK FAIL", "(error) ERR as asked",
		"HELLO 4", "(error) NOPROTO …",
		"HELLO 3 AUTH default secret", "(error) ERR AUTH …",
		"HELLO 3 SETNAME till", "{server tidemark version 7.0.0 proto 3 …",
		"CLIENT GETNAME", "till",
		"CONFIG GET append*", "{appendonly yes appendfsync always}",
		"CONFIG SET save 1", "(error) ERR unknown subcommand…",
		"COMMAND INFO get nothing", "[[get 2 [readonly] 1 1 1 [] [] [] []] (nil)]",
		"COMMAND INFO del", "[[del -2 [write] 1 -1 1 [] [] [] []]]",
		"COMMAND DOCS nothing xlen", "{xlen {summary …",
		"INFO persistence", "# Persistence\r\nloading:0\r\nrdb_bgsave_in_progress:0\r\naof_rewrite_in_progress:0\r\n",
		"SELECT 1", "(error) ERR DB index…",
	)
}

func TestBrokenProtocolEndsTheConnectionAfterEarlierReplies(t *testing.T) {
	client := start(t, Limits{}, func(call Call) { go describe(call) }).dial()
	io.WriteString(client, "GET k\r\n*1\r\n$x\r\n"+strings.Repeat("PING\r\n", 20000))
	client.expect("CAUSAL k…", "(error) ERR Protocol error: invalid bulk length", "(closed) EOF")
}

func TestCloseDoesNotWaitForTheBackend(t *testing.T) {
	held := make(chan Call, 1)
	h := start(t, Limits{}, func(call Call) { held <- call })
	client := h.dial()
	client.send("GET a", "GET b")
	call := <-held
	h.Close()
	describe(call)
	client.expect("(closed) …")
}

// BenchmarkReads measures the server alone, over loopback, with a backend that does nothing.
func BenchmarkReads(b *testing.B) {
	reply := resp.AppendBulk(nil, make([]byte, 300))
	for _, depth := range []int{1, 32} {
		b.Run(fmt.Sprint("pipeline=", depth), func(b *testing.B) {
			client := start(b, Limits{}, func(call Call) {
				past := call.Request.Past
				past.Vector[1]++
				call.Done(command.Response{Reply: reply, Past: past})
			}).dial()
			requests := bytes.Repeat(resp.AppendCommand(nil, "CAUSAL", tokenAt(1), "GET", "listing:12345"), depth)
			replies := bytes.Repeat(resp.AppendBulkString(append([]byte("*2\r\n"), reply...), tokenAt(1)), depth)
			b.ResetTimer()
			for range b.N / depth {
				client.Write(requests)
				if _, err := io.ReadFull(client, replies); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestAScanLearnsThatItsCallerHasGone(t *testing.T) {
	held := make(chan Call, 1)
	client := start(t, Limits{}, func(call Call) { held <- call }).dial()
	client.send("CAUSAL - SCAN 0")
	scan := <-held
	defer describe(scan)
	if scan.Request.Abandoned() {
		t.Fatal("the scan is abandoned while its caller waits")
	}
	client.SetLinger(0)
	client.Close()
	for deadline := time.Now().Add(time.Minute); !scan.Request.Abandoned(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the scan is still wanted after its connection was reset")
		}
	}
}
