package server

import (
	"testing"
	"time"
)

func TestAReplyDoesNotLingerForAReadThatIsStuck(t *testing.T) {
	client, held := startHolding(t)
	for range 100 {
		client.send("GET first", "GET k", "GET marker", "GET k")
		describe(<-held)
		stuck := <-held
		client.expect("CAUSAL first…", "CAUSAL k…")
		describe(stuck)
		client.expect("CAUSAL marker…", "CAUSAL k…")
	}
}

// Only a pipeline whose reads are slower than lingerTime takes more, and one that the machine holds up is that.
func TestReadsThatAreAnsweredLaterShareAWrite(t *testing.T) {
	h := start(t, Limits{}, func(call Call) { go describe(call) })
	client := h.dial()
	for deadline := time.Now().Add(patience / 2); time.Now().Before(deadline); {
		before := h.writes.Load()
		client.script("GET a", "CAUSAL a…", "GET b", "CAUSAL b…", "GET c", "CAUSAL c…", "GET d", "CAUSAL d…")
		if h.writes.Load() == before+1 {
			return
		}
	}
	t.Error("no pipeline's replies left together")
}
