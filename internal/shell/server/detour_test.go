package server

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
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

func TestADetourOutlastsTheFaultAndThenEnds(t *testing.T) {
	h, _ := startHealing(t, Limits{})
	client := h.dial()
	client.script(
		"CONSISTENCY EVENTUAL", "OK",
		"SET NOQUORUM v", moved,
		"GET a", "EVENTUAL a…",
		"SET a v", "(error) NOQUORUM not run…",
	)
	h.dial().script("SET a v", "CAUSAL a…")
	h.eventually("a client that stays and keeps trying is served", func() bool {
		client.send("INCR a")
		return client.read() == "EVENTUAL a[] past=0 once= 2s"
	})
}

func TestEachMovedProlongsADetour(t *testing.T) {
	h, _ := startHealing(t, Limits{})
	arriving := func(at time.Duration) *call {
		return &call{request: command.Request{Level: command.Causal}, pipeline: &pipeline{server: h.Server}, readAt: at}
	}
	var d detour
	for _, sentAt := range []time.Duration{time.Hour, 2 * time.Hour} {
		refused := arriving(0)
		refused.response.Error = errBehindMoved
		d.consider(refused)
		d.noteLeaving(refused)
		if d.divert(arriving(sentAt)) == nil {
			t.Fatalf("at %v, a command ran before the socket had taken the MOVED", sentAt)
		}
		d.noteSent(time.Now().Add(-sentAt))
		if d.divert(arriving(sentAt+detourTime)) == nil {
			t.Fatalf("at %v, a command ran just after a MOVED", sentAt)
		}
	}
	late := arriving(3 * time.Hour)
	if late.queued = time.Hour; d.divert(late) == nil {
		t.Error("a command ran that had been in the socket since the MOVED")
	}
	if late.queued = 0; d.divert(late) != nil {
		t.Error("the detour did not end")
	}
}

func TestThePartOfAPipelineThatComesLateOvertakesNothing(t *testing.T) {
	known.Bug(t, "F36r", "a later write ran")
	h, served := startHealing(t, Limits{})
	client := h.dial()
	client.send("SET NOQUORUM first")
	for began := time.Now(); served.Load() == 0 && time.Since(began) < patience/2; {
		time.Sleep(detourTime + detourTime/4)
		client.send("SET a second")
	}
	client.expect(moved)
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
