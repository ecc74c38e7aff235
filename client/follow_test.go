package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/client"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/shell/server"
)

// giveEntry answers XFOLLOW with one entry, whose id counts the cursor's steps.
func giveEntry(call server.Call) {
	cursor, _ := command.ParseFollowCursor(call.Request.Arguments[0], call.Request.Key)
	cursor.Positions[0]++
	reply := resp.AppendBulk(resp.AppendArray(nil, 2), cursor.AppendText(nil, call.Request.Key))
	reply = resp.AppendBulkString(resp.AppendArray(resp.AppendArray(reply, 1), 2), fmt.Sprint(cursor.Positions[0], "-0"))
	call.Done(command.Response{Reply: resp.AppendCommand(reply, "text", "hello"), Past: call.Request.Past})
}

func TestBlockedCallsHoldUpNoOthersAndHangUpWhenCancelled(t *testing.T) {
	const followers = 40 // more than a queue has connections
	held := make(chan server.Call, 3*followers)
	session := startRegion(t, func(node int, call server.Call) {
		switch string(call.Request.Key) {
		case "{a}quiet":
			held <- call
		case "{a}busy":
			giveEntry(call)
		default:
			succeed(node, call)
		}
	}).dial(t).Session()
	ctx, cancel := context.WithCancel(t.Context())
	patient := client.FollowOptions{Block: time.Minute}
	var following sync.WaitGroup
	var blocked []server.Call
	for range followers {
		following.Go(func() {
			_, err := session.XFollow(ctx, client.Causal, "{a}quiet", "", patient)
			if !errors.Is(err, context.Canceled) {
				t.Errorf("a cancelled call gave %v", err)
			}
		})
		blocked = append(blocked, <-held)
	}
	_, _, getErr := session.Get(ctx, client.Causal, "{a}value")
	_, followErr := session.XFollow(ctx, client.Causal, "{a}busy", "", patient)
	if getErr != nil || followErr != nil || len(held) > 0 {
		t.Errorf("other calls gave %v and %v, and %d blocked ones were sent again", getErr, followErr, len(held))
	}
	cancel()
	following.Wait()
	for _, call := range blocked {
		for ctx := within(t, time.Minute); !call.Request.Abandoned(); time.Sleep(time.Millisecond) {
			if ctx.Err() != nil {
				t.Fatal("a cancelled call is still parked")
			}
		}
	}
}

func TestFollowKeepsItsPlaceThroughErrorsThatPass(t *testing.T) {
	var refusal atomic.Value
	refusal.Store(command.Class(""))
	r := startRegion(t, func(_ int, call server.Call) {
		if class := refusal.Load().(command.Class); class != "" {
			refuse(call, class)
		} else {
			giveEntry(call)
		}
	})
	options := client.Options{Addresses: []string{r.layout.Nodes[0].ClientAddress}, Timeout: 2 * time.Second}
	c, err := client.Dial(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	var got []string
	next := map[int]command.Class{1: command.NoQuorum, 3: command.WrongType}
	for batch, err := range c.Session().Follow(t.Context(), client.Causal, "chat", "") {
		if failure, failed := errors.AsType[*client.Error](err); failed {
			got = append(got, failure.Class)
		} else {
			got = append(got, batch.Entries[0].ID)
		}
		refusal.Store(next[len(got)])
	}
	if fmt.Sprint(got) != "[1-0 NOQUORUM 2-0 WRONGTYPE]" {
		t.Errorf("the loop got %v", got)
	}
}
