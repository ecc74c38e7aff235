package regional

import (
	"testing"

	"github.com/quayside/tidemark/internal/hlc"
	"github.com/quayside/tidemark/internal/transfer"
	"github.com/quayside/tidemark/internal/wire"
)

// checkpointAt returns the header of a region that has revealed every stream up to a time.
func checkpointAt(through, horizon hlc.Timestamp) header {
	h := header{horizon: horizon}
	for origin := range h.streams {
		h.streams[origin] = Position{Closed: through, Revealed: through}
	}
	return h
}

func (h header) encoded() []byte {
	var w wire.Writer
	h.encode(&w)
	return w.Bytes
}

// The table is as of time 100, and the first checkpoint as of 200.
func TestACopyContinuesOnlyFromACheckpointWithEveryTombstoneThatItNeeds(t *testing.T) {
	for name, test := range map[string]struct {
		afresh    bool
		later     header
		continues bool
	}{
		"afresh, collected up to the first checkpoint": {true, checkpointAt(300, 200), true},
		"afresh, collected beyond it":                  {true, checkpointAt(300, 201), false},
		"afresh, from an earlier checkpoint":           {true, checkpointAt(199, 50), false},
		"merging, collected up to what the table has":  {false, checkpointAt(300, 100), true},
		"merging, collected beyond it":                 {false, checkpointAt(300, 101), false},
	} {
		t.Run(name, func(t *testing.T) {
			m := servingMachine(t, ap)
			m.streams, m.clock = checkpointAt(100, 0).streams, 100
			if !test.afresh {
				m.claimStrays()
			}
			m.Apply(BeginCopy(1, checkpointAt(200, 50).encoded(), Rewinds{}))
			m.Apply(CopyRows(1, transfer.Page{Next: []byte("next")}))
			if !m.Copying() || m.CopiesAfresh() != test.afresh {
				t.Fatalf("Copying is %v, and CopiesAfresh %v", m.Copying(), m.CopiesAfresh())
			}
			m.Apply(ContinueCopy(2, test.later.encoded(), []byte("next")))
			if continues := !m.Outcome().Refused; continues != test.continues {
				t.Errorf("the copy continues: %v", continues)
			}
		})
	}
}
