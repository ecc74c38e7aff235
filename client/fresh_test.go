package client_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/client"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/shell/server"
)

func TestNoReadOfAFreshSessionDropsItsBound(t *testing.T) {
	session := startRegion(t, func(_ int, call server.Call) {
		if call.Request.Fresh == 0 {
			refuse(call, command.NoPermission)
		} else {
			giveEntry(call)
		}
	}).dial(t).Session().Fresh(time.Second)

	for _, options := range []client.FollowOptions{{}, {Block: time.Second}} {
		_, err := session.XFollow(t.Context(), client.Causal, "chat", "", options)
		if err != nil {
			t.Errorf("XFollow with %+v gave %v", options, err)
		}
	}
	// The feed cannot keep a bound, so the node must get the chance to say so.
	var first error
	for _, first = range session.Changes(t.Context(), "", "") {
		break
	}
	if !errors.Is(first, client.ErrInvalid) || !strings.Contains(first.Error(), "FRESH") {
		t.Errorf("Changes gave %v", first)
	}
}
