package regional

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/hlc"
)

func TestAGapIsExcusedOnlyForTheQuestionThatAnOperatorsWordEnded(t *testing.T) {
	const origin = 1
	m, beyond := servingMachine(t, 0), hlc.Vector{origin: 500}
	m.positions[origin] = Position{Closed: 100, Epoch: 10}
	m.Apply(Fence(origin, 200))
	if !m.MayExcuse(origin, 10) || m.MayExcuse(origin, 201) {
		t.Error("a gap may be excused if, and only if, its origin has not resumed from a loss since")
	}
	m.Apply(Fence(origin, 300))
	if m.Apply(Excuse(origin, 200)); !m.SpansGap(beyond) {
		t.Error("a word from before the second question excuses that too")
	}
	if m.Apply(Excuse(origin, 300)); m.SpansGap(beyond) || !m.HasGap(origin) {
		t.Error("an excused gap must hold up no token, and must still be swept")
	}
	if m.Apply(Fence(origin, 400)); !m.SpansGap(beyond) {
		t.Error("a third question opens no gap")
	}
}
