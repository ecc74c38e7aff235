package agreed

import (
	"testing"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/version"
)

const struck = 2

// withRegionWrittenOff returns a machine that has just been recovered uncleanly without that region.
func withRegionWrittenOff(t *testing.T) *Machine {
	m, doubt := emptyMachine(t), recovery.Doubt{Needed: 1}
	m.Recovered(7, doubt)
	m.RecoveredUncleanly(7, doubt, nil)
	m.beginEntry()
	m.Apply(WriteOff(regional.WriteOffs{struck: 7}))
	return m
}

// Its offer could bring a lost write that has been repeated.
func TestARegionThatIsWrittenOffOffersNothingUntilItHasBeenVetted(t *testing.T) {
	m := withRegionWrittenOff(t)
	read := Execute(&command.Request{Command: command.Command{Operation: command.Exists}}, Offer{}, 0, Barrier{Region: struck, Epoch: 1}, version.Newest)
	m.Apply(Vetted(struck, 6))
	if m.Apply(read); !m.Outcome().Refused {
		t.Error("a vetting for an earlier write-off let it through")
	}
	m.Apply(Vetted(struck, 7))
	if m.Apply(read); m.Outcome().Refused {
		t.Error("it is still refused")
	}
}
