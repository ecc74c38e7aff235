package server

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
)

// shifting is a backend whose view can change, in a cluster that may have heard of loose watches.
type shifting struct {
	backend
	view            atomic.Pointer[topology.RegionView]
	lately, earlier atomic.Bool
}

func (b *shifting) RegionView() topology.RegionView { return *b.view.Load() }

func (b *shifting) NoteLooseWatch() { b.lately.Store(true) }

func (b *shifting) LooseWatches() (lately, beforeStart bool) {
	return b.lately.Load(), b.earlier.Load()
}

func startShifting(t *testing.T) (*harness, *shifting) {
	b := &shifting{backend: joiner}
	b.view.Store(&topology.RegionView{})
	activate := func(layout *topology.Map) { layout.Gate.Active = version.Transactions }
	return startWith(t, Config{Backend: b, Tokens: signer, LooseWatches: b}, activate), b
}

func (h *harness) dialAsIoredis() *peer {
	client := h.dial()
	client.script("CLIENT SETINFO LIB-NAME ioredis", "OK")
	return client
}

const (
	ranUnwatched = "[[]]"
	mayBeLost    = "(error) EXECABORT Transaction discarded because a connection or route…"
)

func (p *peer) transact(key, want string) {
	p.t.Helper()
	p.script("MULTI", "OK", "INCR "+key, "QUEUED", "EXEC", want)
}

func (h *harness) awaitUnwatched(client *peer) {
	h.eventually("an unwatched transaction runs", func() bool {
		client.send("MULTI", "INCR {t}n", "EXEC")
		client.expect("OK", "QUEUED")
		return client.read() == ranUnwatched
	})
}

func TestIoredisHasTransactionsRefusedAfterAnEventThatLosesWatches(t *testing.T) {
	t.Run("a connection ends", func(t *testing.T) {
		h, _ := startShifting(t)
		first := h.dialAsIoredis()
		first.script("WATCH {t}a", "OK")
		h.dialAsIoredis().transact("{t}n", ranUnwatched)
		first.Close()
		h.eventually("it has ended", func() bool { return h.connected() == 1 })
		h.dial().transact("{t}n", ranUnwatched)
		next := h.dialAsIoredis()
		next.transact("{u}n", ranUnwatched)
		next.transact("{t}n", mayBeLost)
		next.transact("{t}n", ranUnwatched)
	})
	t.Run("a connection ends between two watches", func(t *testing.T) {
		h, _ := startShifting(t)
		first := h.dialAsIoredis()
		first.script("WATCH {t}a", "OK")
		first.Close()
		h.eventually("it has ended", func() bool { return h.connected() == 0 })
		next := h.dialAsIoredis()
		for _, want := range []string{"[[{{t}b }]]", "[[{{t}b {t}b}]]"} {
			next.script("WATCH {t}b", "OK")
			next.transact("{t}n", want)
		}
	})
	t.Run("the node restarts", func(t *testing.T) {
		h, b := startShifting(t)
		b.lately.Store(true)
		b.earlier.Store(true)
		client := h.dialAsIoredis()
		client.transact("{t}n", mayBeLost)
		client.script("WATCH {t}a", "OK")
		client.transact("{t}n", "[[{{t}a {t}a}]]")
		h.awaitUnwatched(client)
	})
	for watches, want := range map[bool]string{true: mayBeLost, false: ranUnwatched} {
		t.Run(fmt.Sprint("the routes change, and ioredis watches: ", watches), func(t *testing.T) {
			h, b := startShifting(t)
			b.lately.Store(watches)
			client := h.dialAsIoredis()
			b.view.Store(&topology.RegionView{Lost: []topology.NodeID{us1}})
			h.lookForWatchLosses()
			h.awaitUnwatched(client)
			b.view.Store(&topology.RegionView{Lost: []topology.NodeID{us2}})
			client.transact("{t}n", want)
			h.awaitUnwatched(client)
		})
	}
}

func TestAWatchThatIoredisLeftBehindCostsOneRound(t *testing.T) {
	h, _ := startShifting(t)
	client := h.dialAsIoredis()
	client.script("WATCH {u}a", "OK", "WATCH {t}a", "OK")
	client.transact("{t}n", "[[{{t}a }]]")
	client.script("WATCH {t}a", "OK")
	client.transact("{t}n", "[[{{t}a {t}a}]]")

	for number := range 300 {
		client.script(fmt.Sprint("WATCH {t}", number), "OK")
	}
	client.transact("{t}n", "[[{{t}256 } …")

	// A client that means to watch two slots is told so.
	for _, want := range []string{"[[{{t}a }]]", "(error) CROSSSLOT …"} {
		client.script("WATCH {u}a", "OK", "WATCH {t}a", "OK")
		client.transact("{t}n", want)
	}
}

func TestTheRoutesOfIoredisDoNotFollowLeaders(t *testing.T) {
	b := &shifting{backend: joiner}
	h := startWith(t, Config{Backend: b, Tokens: signer}, func(layout *topology.Map) { layout.Gate.Active = version.Fifth - 1 })
	routesOf := func(client *peer, leader topology.NodeID) string {
		b.view.Store(&topology.RegionView{Leaders: []topology.NodeID{leader, leader}})
		client.send("CLUSTER SLOTS")
		return client.read()
	}
	if other := h.dial(); routesOf(other, us1) == routesOf(other, us2) {
		t.Error("another client's routes did not change")
	}
	if client := h.dialAsIoredis(); routesOf(client, us1) != routesOf(client, us2) {
		t.Error("the routes of ioredis changed")
	}
}

func TestATransactionThatWasSentToFindItsWatchNeverRuns(t *testing.T) {
	h, _ := startShifting(t)
	client := h.dialAsIoredis()
	client.script("WATCH {t}n", "OK", "ASKING", "OK")
	client.transact("{t}n", "[[{{t}n }]]")
	client.script("WATCH {t}other", "OK", "ASKING", "OK")
	client.transact("{t}n", mayBeLost)
	client.script("ASKING", "OK")
	client.transact("{t}n", mayBeLost)
	client.transact("{t}n", ranUnwatched)
}
