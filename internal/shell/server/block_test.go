package server

import (
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/quayside/tidemark/internal/security/access"
)

func TestABlockedReadLearnsThatItsClientHasHungUp(t *testing.T) {
	behind := []string{"PING"}
	if runtime.GOOS == "linux" {
		behind = append(behind, "SESSION") // for which the reader waits, and so does not come to the end of its input
	}
	for _, next := range behind {
		held := make(chan Call, 1)
		h := start(t, Limits{}, func(call Call) { held <- call })
		client := h.dial()
		client.send("XFOLLOW chat 0 BLOCK 60000", next)
		blocked := <-held
		if blocked.Request.Abandoned() {
			t.Fatal("the read is abandoned while its client waits")
		}
		var told atomic.Bool
		blocked.Request.WhenCallerGone(func() { told.Store(blocked.Request.Abandoned()) })
		client.CloseWrite()
		h.eventually("the read is abandoned", told.Load)
		describe(blocked)
		client.expect("CAUSAL chat…")
		h.eventually("the connection ends", func() bool { return h.connected() == 0 })
	}
}

func TestAUserWhoIsRemovedDuringABlockGetsNoEntries(t *testing.T) {
	for _, prefix := range []string{"", "CAUSAL - "} {
		held := make(chan Call, 1)
		g := guard(start(t, Limits{}, func(call Call) { held <- call }))
		client := g.dialAs("shop")
		client.script("XFOLLOW log:1 0", "(error) NOPERM…", "STRONG - XFOLLOW cart:1 0", "(error) LEVEL…")
		client.send(prefix + "XFOLLOW cart:1 0 BLOCK 60000")
		blocked := <-held
		g.config.Guard.Enforce(&access.Policy{Users: access.Users{}})
		describe(blocked)
		client.expect("(error) NOAUTH…")
	}
}
