package server

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
)

func TestStrangersAreBoundedFarBelowTheConnections(t *testing.T) {
	g := startGuarded(t, Limits{Strangers: 4, Stall: time.Hour})
	user := g.dialAs("shop")
	var strangers []*peer
	for range 20 {
		stranger := g.dial()
		stranger.script("PING", "(error) NOAUTH…")
		strangers = append(strangers, stranger)
	}
	for _, evicted := range strangers[:16] {
		evicted.expect("(closed) …")
	}
	strangers[16].script("AUTH shop "+g.passwords["shop"], "OK")
	user.script("PING", "PONG")
	g.dialAs("operator")
}

func TestAResetConnectionPaysForItsCallsUntilTheBackendIsDone(t *testing.T) {
	value := strings.Repeat("v", command.MaxKeyBytes)
	for name, load := range map[string]struct {
		line            string
		commands, calls int
	}{
		"writes":       {"CAUSAL - SET k " + value, 500, 500},
		"several keys": {"CAUSAL - MGET" + strings.Repeat(" "+value, 100), 5, 500},
	} {
		t.Run(name, func(t *testing.T) {
			var mutex sync.Mutex
			var held []Call
			h := start(t, Limits{Connections: 1}, func(call Call) {
				mutex.Lock()
				defer mutex.Unlock()
				held = append(held, call)
			})
			client := h.dial()
			client.send(slices.Repeat([]string{load.line}, load.commands)...)
			h.eventually("the backend has every call", func() bool {
				mutex.Lock()
				defer mutex.Unlock()
				return len(held) == load.calls
			})
			client.SetLinger(0)
			client.Close()
			h.eventually("the server has noticed", func() bool { return h.aborted() == h.connected() })
			time.Sleep(50 * time.Millisecond) // for a refund, if there is to be one
			if lent := h.lent(); lent < load.calls*len(value) {
				t.Errorf("the backend holds %d bytes, and %d are accounted for", load.calls*len(value), lent)
			}
			h.dial().expect("(error) OVERLOADED max number of clients reached")

			for _, call := range held {
				if !call.Postponed() {
					describe(call)
				}
			}
			h.eventually("all is returned", func() bool { return h.lent() == 0 && h.connected() == 0 })
		})
	}
}

func (h *harness) aborted() (count int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for p := range h.pipelines {
		p.mutex.Lock()
		if p.aborted {
			count++
		}
		p.mutex.Unlock()
	}
	return count
}
