package client_test

import (
	"context"
	"testing"

	"github.com/quayside/tidemark/client"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/shell/server"
)

func replyWithKey(call server.Call) {
	call.Done(command.Response{Reply: resp.AppendBulk(nil, call.Request.Key), Past: call.Request.Past})
}

func TestTheReplyToACancelledCallReachesNoOther(t *testing.T) {
	withheld, cancels := make(chan server.Call, 100), make(chan context.CancelFunc, 1)
	r := startRegion(t, func(_ int, call server.Call) {
		if string(call.Request.Key) == "cancelled" {
			withheld <- call
			select {
			case cancel := <-cancels:
				cancel()
			default:
			}
			return
		}
		for {
			select {
			case earlier := <-withheld:
				replyWithKey(earlier)
			default:
				replyWithKey(call)
				return
			}
		}
	})
	session := r.dial(t).Session()
	for range 20 {
		ctx, cancel := context.WithCancel(t.Context())
		cancels <- cancel
		session.Get(ctx, client.Causal, "cancelled")
		if value, _, err := session.Get(t.Context(), client.Causal, "next"); value != "next" {
			t.Fatalf("the next call got %q, %v", value, err)
		}
	}
}
