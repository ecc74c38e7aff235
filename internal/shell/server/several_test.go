package server

import (
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
)

// asKeySays answers later, as each key asks: with the error that it names, or
// else with 1 and a past as late as the key is long.
func asKeySays(call Call) {
	key := string(call.Request.Key)
	response := command.Response{Reply: []byte(":1\r\n"), Past: command.Past{Vector: hlc.Vector{hlc.Timestamp(len(key))}}}
	if key == strings.ToUpper(key) {
		response = command.Response{Error: command.Errorf(command.Class(key), "as asked")}
	}
	time.AfterFunc(time.Duration(len(key))*time.Millisecond, func() { call.Done(response) })
}

func TestEachKeyGetsTheWholeContext(t *testing.T) {
	start(t, Limits{}, describe).dial().script(
		"STRONG "+tokenAt(7)+" TIMEOUT 50 MGET b a", "[[STRONG b[] past=7 once= 50ms STRONG a[] past=7 once= 50ms] …",
		"SET k v", "CAUSAL k…",
		"MGET k", "[CAUSAL k[] past=1 once= 2s]",
	)
}

func TestTheNewPastIncludesEveryKey(t *testing.T) {
	client := start(t, Limits{}, asKeySays).dial()
	client.send("DEL a bbb cc bbb", "SESSION")
	client.expect("3")
	if past, err := signer.Parse([]byte(client.read())); err != nil || past.Vector[0] != 3 {
		t.Errorf("the session is %v, %v; want the past of bbb", past, err)
	}
}

func TestADeletionIsRefusedOnlyIfEveryKeyIs(t *testing.T) {
	start(t, Limits{}, asKeySays).dial().script(
		"CAUSAL - DEL BEHIND NOQUORUM", "(error) BEHIND as asked",
		"CAUSAL - DEL a NOQUORUM", "(error) UNKNOWN DEL was applied to 1 of 2 keys and is in doubt for 0…",
		"CAUSAL - DEL OVERLOADED UNKNOWN", "(error) UNKNOWN DEL was applied to 0 of 2 keys and is in doubt for 1…",
		"DEL ERR a", "(error) UNKNOWN …",
		"CAUSAL - DEL BEHIND ERR a", "(error) UNKNOWN DEL was applied to 1 of 3 keys and is in doubt for 0; "+
			"no retry with this ONCE id can complete it. One key's error: ERR as asked…",
		"MGET a NOQUORUM BEHIND", "(error) NOQUORUM as asked",
		"EXISTS a OVERLOADED", "(error) OVERLOADED as asked",
	)
}

func TestGatheredRepliesAreBounded(t *testing.T) {
	large := func(count int) string { return "CAUSAL - MGET" + strings.Repeat(" large", count) }
	client := start(t, Limits{ConnectionBytes: 3 << 20}, serveLarge).dial()
	client.script(large(17), "(error) ERR the reply would be over …")
	// Each is past the connection's limit, so it must wait for its turn.
	client.script(slices.Repeat([]string{large(4), "[[" + largeValue + " …"}, 4)...)

	start(t, Limits{TotalBytes: 3 << 20}, serveLarge).dial().script(large(4), "(error) OVERLOADED …", large(2), "[[v…")
}

func TestAnMGETMayHaveExactlyItsLimitOfValues(t *testing.T) {
	values := map[string]string{"large": strings.Repeat("v", command.MaxValueBytes), "byte": "v", "empty": ""}
	client := start(t, Limits{}, func(call Call) {
		call.Done(command.Response{Reply: resp.AppendBulk(nil, []byte(values[string(call.Request.Key)]))})
	}).dial()
	full := "CAUSAL - MGET" + strings.Repeat(" large", command.MaxGatheredBytes/command.MaxValueBytes)
	client.script(full+" empty", "[[v…", full+" byte", "(error) ERR the reply would be over …")
}

// Every read outdates the others, and the first two pins are lost. All the rounds' values together would pass the limit.
func TestAnMGETPaysOnlyForItsLastRound(t *testing.T) {
	var reads, pinnedReads atomic.Uint64
	h := start(t, Limits{TotalBytes: 5 << 20}, func(call Call) {
		request := call.Request
		response := command.Response{Reply: resp.AppendBulk(nil, []byte(largeValue)), Past: request.Past}
		switch {
		case request.Step != command.ReadPinned:
			response.Past.Vector[0] = hlc.Timestamp(reads.Add(1))
			response.Coverage = &command.Coverage{Covered: request.Past.Vector}
		case pinnedReads.Add(1) <= 2 || string(request.Key) == "unlucky":
			response = command.Response{Error: command.ErrPinLost}
		default:
			response.Reply = resp.AppendInteger(nil, int64(request.Past.Vector[0]))
		}
		call.Done(response)
	})
	h.dial().script("MGET a b", "[8 8]")
	h.dial().script("CAUSAL - TIMEOUT 20 MGET a unlucky", "(error) OVERLOADED the time ran out…")
}

func TestAClientMayLeaveWhileItsKeysAreGathered(t *testing.T) {
	slow := make(chan Call, 1)
	h := start(t, Limits{}, func(call Call) {
		if string(call.Request.Key) == "slow" {
			slow <- call
			return
		}
		serveLarge(call)
	})
	h.dial().send("MGET large slow")
	last := <-slow
	if h.lent() == 0 {
		t.Error("the value that has been gathered is not counted")
	}
	h.Close()
	last.Done(command.Response{Reply: []byte("$-1\r\n")})
}

func TestEveryDataCommandHasItsUsage(t *testing.T) {
	for _, syntax := range command.Syntaxes {
		if describeData(syntax).usage == "" {
			t.Errorf("COMMAND DOCS has no arguments for %s", syntax.Name)
		}
	}
}

func manyKeys(count int) (keys []string) {
	for index := range count {
		keys = append(keys, strconv.Itoa(index))
	}
	return keys
}

func TestACommandMayNameAsManyKeysAsItHasWords(t *testing.T) {
	var underWay, most atomic.Int64
	client := start(t, Limits{}, func(call Call) {
		most.Store(max(most.Load(), underWay.Add(1)))
		reply := []byte(":1\r\n")
		if call.Request.Shape == command.ValueList {
			reply = resp.AppendBulk(nil, call.Request.Key)
		}
		go func() {
			underWay.Add(-1)
			call.Done(command.Response{Reply: reply})
		}()
	}).dial()
	keys := strings.Join(manyKeys(command.MaxWords-1), " ")
	client.script("DEL "+keys, "65535")
	client.script("EXISTS "+keys, "65535")
	client.script("MGET "+keys, "["+keys+"]")
	client.script("DEL one more "+keys, "(error) ERR command is too large…")
	if most.Load() > batchKeys {
		t.Errorf("the backend had %d keys of one command at once", most.Load())
	}
}

func TestKeysThatGetNoTurnInTimeAreNotTakenForMissing(t *testing.T) {
	var served atomic.Int64
	client := start(t, Limits{}, func(call Call) {
		served.Add(1)
		time.AfterFunc(call.Request.Timeout, func() { call.Done(command.Response{Reply: []byte(":1\r\n")}) })
	}).dial()
	keys := strings.Join(manyKeys(batchKeys+1), " ")
	client.script("CAUSAL - TIMEOUT 20 DEL "+keys, "(error) UNKNOWN DEL was applied to 1000 of 1001 keys…")
	client.script("CAUSAL - TIMEOUT 20 EXISTS "+keys, "(error) OVERLOADED the time ran out…")
	client.script("CAUSAL - TIMEOUT 20 MGET "+keys, "(error) OVERLOADED the time ran out…")
	if served.Load() != 3*batchKeys {
		t.Errorf("%d keys were served", served.Load())
	}
}

// A pin that had only a batch's time would be gone before the last batch of the next round, and then again after each new pinning.
func TestTheKeysOfALongMGETArePinnedUntilAllHaveBeenRead(t *testing.T) {
	var reads, shortPins atomic.Uint64
	client := start(t, Limits{}, func(call Call) {
		request := call.Request
		response := command.Response{Reply: []byte(":1\r\n"), Past: request.Past}
		if request.Step != command.ReadPinned {
			response.Past.Vector[0] = hlc.Timestamp(reads.Add(1))
			response.Coverage = &command.Coverage{Covered: request.Past.Vector}
		}
		if request.Step == command.PinKey && request.Timeout <= defaultTimeout {
			shortPins.Add(1)
		}
		call.Done(response)
	}).dial()
	const count = 8 * batchKeys
	client.script("MGET "+strings.Join(manyKeys(count), " "), "["+strings.TrimSpace(strings.Repeat("1 ", count))+"]")
	if reads.Load() <= 2*count || shortPins.Load() > 0 {
		t.Errorf("%d reads were made, and %d pins had only the time of one batch", reads.Load(), shortPins.Load())
	}
}
