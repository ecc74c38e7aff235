package host

import "testing"

func TestOnePeersMapDoesNotMakeANodeTurnClientsAway(t *testing.T) {
	var r removal
	r.follow(3, false)
	if r.refuse(1, 9) || r.refuse(1, 10) || r.refuse(2, 2) || r.removed.Load() {
		t.Error("the node took the word of one peer, or of one with an older map")
	}
	if !r.refuse(2, 9) || !r.removed.Load() {
		t.Error("the node did not take the word of two peers")
	}
	if r.follow(11, false); r.removed.Load() {
		t.Error("a later map did not take the node back")
	}
	if !r.follow(12, true) {
		t.Error("the node did not believe its own map")
	}
}
