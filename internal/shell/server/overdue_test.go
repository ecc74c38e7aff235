package server

import (
	"strings"
	"testing"
	"time"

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
