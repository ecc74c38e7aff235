package server

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
)

func TestAStalledBackendsCallsAreFailedOnceAndInOrder(t *testing.T) {
	stuck := make(chan Call, 3)
	h := start(t, Limits{}, func(call Call) { stuck <- call })
	client := h.dial()
	client.send("CAUSAL - TIMEOUT 1 SET k v", "CAUSAL - TIMEOUT 1 GET k", "CAUSAL - TIMEOUT 60000 GET patient")
	calls := []Call{<-stuck, <-stuck, <-stuck}
	time.Sleep(2 * time.Millisecond)
	h.FailOverdue()
	for _, class := range []string{"UNKNOWN", "OVERLOADED"} {
		if reply, err := client.replies.Read(); err != nil || !strings.HasPrefix(string(reply.Bytes), class) {
			t.Fatalf("got %q, %v; want %s", reply.Bytes, err, class)
		}
	}
	if string(calls[1].Request.Key) != "k" {
		t.Error("a request was reused while the backend still had it")
	}
	for _, call := range calls {
		describe(call)
	}
	if reply, err := client.replies.Read(); err != nil || reply.Kind != resp.Array || !strings.Contains(string(reply.Elements[0].Bytes), "patient") {
		t.Errorf("the next reply is %+v, %v", reply, err)
	}
}

func TestBareCommandsDoNotEachWaitOutTheSameToken(t *testing.T) {
	held := make(chan Call, 4)
	client := start(t, Limits{}, func(call Call) {
		if key := string(call.Request.Key); key == "first" || key == "marker" {
			held <- call
		} else {
			describe(call)
		}
	}).dial()
	client.send("GET first", "GET k", "SET k v", "CAUSAL - GET marker")
	calls := []Call{<-held, <-held} // so all four have been read
	time.Sleep(defaultTimeout)
	for _, call := range calls {
		call.Done(command.Response{Error: command.Errorf(command.Behind, "not yet")})
	}
	client.expect(slices.Repeat([]string{"(error) BEHIND not yet"}, 4)...)
	client.script("GET k", "CAUSAL k…")
}

func TestATokenThatReplacesAnotherTakesNoneOfItsWait(t *testing.T) {
	client := start(t, Limits{}, func(call Call) {
		if string(call.Request.Key) != "first" {
			describe(call)
			return
		}
		time.AfterFunc(defaultTimeout, func() { call.Done(command.Response{Error: command.Errorf(command.Behind, "not yet")}) })
	}).dial()
	client.send("GET first", "SESSION REPLACE -", "SET j v", "GET k", "GET k")
	client.expect("(error) BEHIND not yet", "…", "CAUSAL j…", "CAUSAL k…", "CAUSAL k…")
}
