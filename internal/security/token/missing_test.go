package token

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

func TestALaterTokenHidesNoMissingWrite(t *testing.T) {
	watchful := NewSigner("ours", topology.FirstTokenKeys(topology.TokenSecret{1}))
	watchful.KeepMissing(func(region hlc.Region, at hlc.Timestamp) bool { return region == 2 && at == 50 })
	lost, later := sign(command.Past{Vector: hlc.Vector{50, 0, 50}}), sign(command.Past{Vector: hlc.Vector{60, 70, 80}})
	for _, text := range []string{lost + "," + later, later + "," + lost + "," + later} {
		if got, err := watchful.Parse([]byte(text)); err != nil || got.Vector != (hlc.Vector{60, 70, 50}) {
			t.Errorf("the merge is %v, %v", got, err)
		}
	}
}
