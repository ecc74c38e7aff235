package peers_test

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// Its successor would take that row for a vote, and so vouch for whatever the wall clock says.
func TestAProcessThatWasNeverSureSavesNoTime(t *testing.T) {
	n := newNetwork(t, [3]time.Duration{})
	n.clocks[ap] = hlc.Clock{}
	n.start(ap)
	if kept := n.nodes[ap].KeptTime(1, time.Minute); kept != nil {
		t.Errorf("a process that has heard nobody saves %x", kept)
	}
	n.run(time.Second)
	if n.nodes[ap].KeptTime(1, time.Minute) == nil {
		t.Error("a process that has heard its peers saves nothing")
	}
}
