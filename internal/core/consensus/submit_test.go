package consensus

import "testing"

func TestTheOldestHeldCommandGivesWay(t *testing.T) {
	var l leading
	huge := make([]byte, 2*mostUnappliedBytes)
	l.hold(heldCommand{packed: huge})
	l.hold(heldCommand{packed: huge[:100]})
	if len(l.held) != 2 {
		t.Fatal("a small command has pushed out one that is past the bound by itself, which could then never be admitted")
	}
	for range 20 {
		l.hold(heldCommand{packed: huge[:mostUnappliedBytes/4]})
	}
	l.hold(heldCommand{packed: huge[:200]})
	if len(l.held) != 5 || l.heldBytes != mostUnappliedBytes+200 || len(l.held[4].packed) != 200 || l.inboxBytes != 0 {
		t.Errorf("%d commands of %d bytes are held, and the inbox counts %d", len(l.held), l.heldBytes, l.inboxBytes)
	}
}
