package sim

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
)

// A log of that version could fold a deleted key back in.
func TestACutHealsWithoutSpansAtVersionThree(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) {
		withSpans(shape)
		shape.Version = version.Third
	}, func(s scene) {
		b := s.cutAndWrite()
		b.heal()
		b.converge()
		b.expectNoCopy()
		for region := range hlc.Region(hlc.Regions) {
			for _, step := range []string{"span targets", "spans merged", "span folds"} {
				s.expect(s.counter(region, step) == 0, "region %d counts %s", region, step)
			}
		}
	})
}
