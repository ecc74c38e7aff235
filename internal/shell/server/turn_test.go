package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/model/command"
)

// startHolding answers at once, but for the keys that begin with "first" or "marker".
func startHolding(t *testing.T) (*peer, chan Call) {
	held := make(chan Call, 4)
	return start(t, Limits{}, func(call Call) {
		if key := string(call.Request.Key); strings.HasPrefix(key, "first") || key == "marker" {
			held <- call
		} else {
			describe(call)
		}
	}).dial(), held
}

func TestABareStrongCommandsTimeRunsFromItsArrival(t *testing.T) {
	t.Parallel()
	client, held := startHolding(t)
	client.send("SET first v NX", "SET batch v NX", "CAUSAL - GET marker")
	calls := []Call{<-held, <-held}
	time.Sleep(2 * burstTime)
	client.send("SET lock v NX", "GET k", "CAUSAL - GET marker")
	calls = append(calls, <-held)
	time.Sleep(defaultTimeout / 2)
	for _, call := range calls {
		describe(call)
	}
	client.expect("STRONG first…", "STRONG batch[v] past=1 once= 2s", "[CAUSAL marker…")
	client.expect("(error) OVERLOADED not run…", "CAUSAL k[] past=2 once= 2s", "[CAUSAL marker…")
	client.script("SET lock v NX", "STRONG lock…")
}

func TestBareCommandsDoNotEachWaitOutTheSameShard(t *testing.T) {
	for _, class := range []command.Class{command.NoQuorum, command.Unknown} {
		t.Run(string(class), func(t *testing.T) {
			t.Parallel()
			client, held := startHolding(t)
			// The tags are of different shards.
			client.send("GET first{a}", "GET {a}", "SET {a} v", "GET {b}", "CAUSAL - GET marker")
			calls := []Call{<-held, <-held}
			time.Sleep(defaultTimeout)
			for _, call := range calls {
				call.Done(command.Response{Error: command.Errorf(class, "no answer")})
			}
			client.expect("(error) "+string(class)+"…", "(error) NOQUORUM…", "(error) NOQUORUM…", "CAUSAL {b}[] past=0 once= 250ms", "(error) …")
			client.script("GET {a}", "CAUSAL {a}[] past=0 once= 2s")
		})
	}
}

func TestTheBackendIsToldWhenAPatientCallerLeaves(t *testing.T) {
	client, held := startHolding(t)
	client.send("STRONG - TIMEOUT 60000 MGET first")
	call := <-held
	if call.Request.Abandoned() {
		t.Error("its caller still waits")
	}
	client.Close()
	for began := time.Now(); !call.Request.Abandoned(); time.Sleep(time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatal("the hang-up went unnoticed")
		}
	}
	describe(call)
}

func TestOneConnectionRunsManyBareStrongCommandsASecond(t *testing.T) {
	t.Parallel()
	known.Bug(t, "V21", "OVERLOADED not run")
	const roundTrip, callers = 50 * time.Millisecond, 100
	client := start(t, Limits{}, func(call Call) { time.AfterFunc(roundTrip, func() { describe(call) }) }).dial()
	for caller := range callers {
		client.send(fmt.Sprint("SET limit:", caller, " v NX"))
		time.Sleep(roundTrip / 5)
	}
	client.expect(slices.Repeat([]string{"STRONG limit:…"}, callers)...)
}

func TestAnAnsweredCommandDoesNotSplitTheNextBatch(t *testing.T) {
	t.Parallel()
	client, held := startHolding(t)
	client.script("GET k", "CAUSAL k…")
	time.Sleep(burstTime * 8 / 10)
	client.send("SET first v NX")
	call := <-held
	began := time.Now()
	time.Sleep(burstTime * 3 / 10)
	client.send("SET batch v NX", "CAUSAL - GET marker")
	describe(<-held)
	if time.Since(began) > burstTime*7/10 {
		describe(call)
		t.Skip("the machine was too slow to send one batch")
	}
	time.Sleep(defaultTimeout * 6 / 10)
	describe(call)
	client.expect("STRONG first…", "STRONG batch…", "[CAUSAL marker…")
}
