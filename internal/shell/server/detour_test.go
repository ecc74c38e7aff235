package server

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
)

const moved = "(error) MOVED …"

// healing is out of service until it is given a key that it does not refuse.
type healing struct {
	backend
	served *atomic.Int64
}

func (b healing) Elsewhere() []topology.NodeID {
	if b.served.Load() > 0 {
		return nil
	}
	return []topology.NodeID{us2}
}

func startHealing(t *testing.T, limits Limits) (*harness, *atomic.Int64) {
	served := new(atomic.Int64)
	return startOn(t, limits, healing{served: served, backend: func(call Call) {
		if string(call.Request.Key) != "NOQUORUM" {
			served.Add(1)
		}
		failAsNamed(call)
	}}), served
}

func TestNothingOvertakesACommandThatGotMoved(t *testing.T) {
	for _, pending := range []int{1, 2, 100} {
		h, served := startHealing(t, Limits{Pending: pending})
		client := h.dial()
		client.send("SET NOQUORUM first", "GET a", "MGET a b", "SET a second", "INCR d", "SET a v NX", "DEL a b")
		client.expect("(error) MOVED 7786 host:2", "(error) MOVED 15495 host:2")
		client.expect(slices.Repeat([]string{moved}, 5)...)
		if count := served.Load(); count != 0 {
			t.Errorf("with room for %d calls, %d ran behind a MOVED", pending, count)
		}
	}
}

func TestADetourOutlastsTheFaultAndEndsWithItsConnection(t *testing.T) {
	served, release := new(atomic.Int64), make(chan struct{})
	h := startOn(t, Limits{}, healing{served: served, backend: func(call Call) {
		switch string(call.Request.Key) {
		case "held":
			go func() {
				<-release
				describe(call)
			}()
			return
		case "a":
			served.Add(1)
		}
		failAsNamed(call)
	}})
	client := h.dial()
	client.script(
		"CONSISTENCY EVENTUAL", "OK",
		"SET NOQUORUM v", moved,
		"GET a", "EVENTUAL a…",
		"SET a v", "(error) NOQUORUM not run…",
	)
	h.dial().script("SET a v", "CAUSAL a…")
	client.send("CAUSAL - GET held") // so that it is the next command which ends the connection
	time.Sleep(detourTime + detourTime/4)
	client.send("INCR a", "INCR b")
	h.eventually("the node has read all three", func() bool { return h.pending() == 3 })
	close(release)
	client.expect("[CAUSAL held…", "(error) NOQUORUM not run…", "(error) NOQUORUM not run…", "(closed) EOF")
}

func TestAnUnusedConnectionThatGotMovedIsClosedOnceItsNodeIsBack(t *testing.T) {
	h, _ := startHealing(t, Limits{})
	client := h.dial()
	client.script("SET NOQUORUM v", moved)
	time.Sleep(2 * detourTime)
	client.script("PING", "PONG")
	h.dial().script("SET a v", "CAUSAL a…")
	client.expect("(closed) EOF")
}

func TestEachMovedProlongsADetour(t *testing.T) {
	h, served := startHealing(t, Limits{})
	p := &pipeline{server: h.Server, aborted: true} // so that nothing tries to close it
	arriving := func(at time.Duration) *call {
		return &call{request: command.Request{Level: command.Causal}, pipeline: p, readAt: at}
	}
	d := &p.session.detour
	for _, sentAt := range []time.Duration{time.Hour, 2 * time.Hour} {
		refused := arriving(0)
		refused.response.Error = errBehindMoved
		served.Store(0)
		p.mutex.Lock()
		d.consider(refused)
		d.noteLeaving(refused)
		p.mutex.Unlock()
		served.Store(1)
		if p.outlivesDetour(arriving(sentAt)) {
			t.Fatalf("at %v, the connection ended before the socket had taken the MOVED", sentAt)
		}
		p.mutex.Lock()
		d.noteSent(time.Now().Add(-sentAt))
		p.mutex.Unlock()
		if p.outlivesDetour(arriving(sentAt + detourTime)) {
			t.Fatalf("at %v, the connection ended just after a MOVED", sentAt)
		}
	}
	late := arriving(3 * time.Hour)
	if late.queued = time.Hour; p.outlivesDetour(late) {
		t.Error("the connection ended for a command that had been in the socket since the MOVED")
	}
	if late.queued = 0; !p.outlivesDetour(late) {
		t.Error("the connection did not end")
	}
}

func TestThePartOfAPipelineThatComesLateOvertakesNothing(t *testing.T) {
	h, served := startHealing(t, Limits{})
	client := h.dial()
	client.send("SET NOQUORUM first")
	h.eventually("the MOVED has been sent", func() bool { return h.writes.Load() > 0 })
	time.Sleep(detourTime + detourTime/4)
	client.send("SET a second")
	client.expect(moved, moved)
	if served.Load() > 0 {
		t.Error("a later write ran before the client had read the MOVED")
	}
}

func TestARefusalIsNotMovedOnceItsLinksHaveRun(t *testing.T) {
	refuseFirst := func(call Call) {
		call.Done(command.Response{Error: command.Errorf(command.Overloaded, "as asked"), Chain: []command.Response{{Reply: replyOK}}})
	}
	startOn(t, Limits{}, troubled{backend: refuseFirst, elsewhere: []topology.NodeID{us2}}).dial().script(
		"SET a first", "(error) OVERLOADED as asked",
		"SET a second", "OK",
	)
}
