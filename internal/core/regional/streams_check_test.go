package regional

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// Each case does what a bug might, to a machine that has revealed some writes and made one.
func TestABrokenInvariantStopsTheMachineWithItsNumber(t *testing.T) {
	appendAt := func(m *Machine, stamp hlc.Timestamp, past hlc.Vector) {
		m.streams.appendOwn(stamp, past, cell.Delta{Key: []byte("key")}, receipt{})
	}
	for _, test := range []struct {
		name   string
		number int
		bug    func(m *Machine)
	}{
		{"closed time goes back", 1, func(m *Machine) { m.positions[us].Closed-- }},
		{"the clock goes back", 1, func(m *Machine) { m.clock-- }},
		{"a write in closed time", 2, func(m *Machine) {
			m.Apply(Cover(m.clock+10, hlc.Vector{}))
			appendAt(m, m.clock, hlc.Vector{})
		}},
		{"a write in leased time", 2, func(m *Machine) {
			m.lease = m.clock + 10
			NewLease(new(hlc.Clock), m).Close(m.lease)
			m.increment(t, "key", hlc.Vector{})
		}},
		{"a write below its past", 3, func(m *Machine) { appendAt(m, m.clock+1, hlc.Vector{eu: m.clock + 1}) }},
		{"revealed beyond closed", 4, func(m *Machine) {
			m.positions[us].Revealed++
			m.Apply(Vet(0))
		}},
		{"the frontier goes back", 5, func(m *Machine) {
			m.frontier[us]--
			m.admitted[us]--
		}},
		{"the frontier runs ahead", 5, func(m *Machine) { m.admitted[us] = m.positions[us].Closed + 1 }},
		{"a view of a machine that has stopped", 8, func(m *Machine) {
			m.forked = true
			m.PublishView(0, time.Second)
		}},
		{"a table is retired under its readers", 8, func(m *Machine) {
			m.PublishView(0, time.Second)
			m.data.retire(m.table, m.tableNumber)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			m, last := conversation(t, 4, 1)
			m.increment(t, "key", last)
			defer func() {
				cause := fmt.Sprint(recover())
				if !strings.HasPrefix(cause, fmt.Sprintf("invariant %d ", test.number)) {
					t.Errorf("want invariant %d to stop it, and got %s", test.number, cause)
				}
			}()
			test.bug(m)
			m.beginEntry()
		})
	}
}

func BenchmarkCheckPromises(b *testing.B) {
	m := servingMachine(b, us)
	for b.Loop() {
		m.streams.checkPromises()
	}
}
