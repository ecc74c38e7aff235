package regional

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/table"
)

func TestTryReadServesATicketOnlyIfConfirmedAndWithNoGap(t *testing.T) {
	m := servingMachine(t, ap)
	m.increment(t, "key", hlc.Vector{})
	expect := func(when string, ticket uint64, want bool) {
		t.Helper()
		m.PublishView(m.Closed()[ap], time.Second)
		if _, ok := m.TryRead(0, []byte("key"), hlc.Vector{}, ticket, new(table.Record)); ok != want {
			t.Errorf("%s, TryRead with ticket %d gives %v", when, ticket, ok)
		}
	}
	m.streams.resumedIn = 0
	m.streams.gapFrom = hlc.Vector{}
	m.Confirm(2)
	expect("once confirmed", 2, true)
	expect("once confirmed", 3, false)

	m.streams.gapFrom[ap] = 1
	expect("with a gap", 2, false)
	m.streams.gapFrom[ap] = 0
	m.streams.resumedIn = hlc.Max
	expect("after a loss", 2, false)
	m.streams.resumedIn = 0
	expect("with all regained", 2, true)

	m.RevokeView()
	expect("after a repair", 2, false)
	expect("after a repair", 0, true)
}
