package token

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
)

func TestATokenIsGoodUntilItsKeyIsRetired(t *testing.T) {
	keys := topology.FirstTokenKeys(topology.TokenSecret{1})
	rotating, lagging := NewSigner("ours", keys), NewSigner("ours", keys)
	change := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
		rotating.SetKeys(keys)
	}
	expect := func(at *Signer, text []byte, want command.Class) {
		t.Helper()
		past, err := at.Parse(text)
		if (err == nil && (want != "" || past != sample)) || (err != nil && err.Class != want) {
			t.Errorf("got %v, %v; want %q", past, err, want)
		}
	}
	old := rotating.Append(nil, sample)

	change(keys.Add(topology.TokenSecret{2}))
	expect(lagging, rotating.Append(nil, sample), "")
	informed := NewSigner("ours", keys)

	change(keys.Use(2))
	renewed := rotating.Append(nil, sample)
	expect(informed, renewed, "")
	expect(lagging, renewed, command.Behind)
	expect(rotating, old, "")
	expect(NewSigner("theirs", topology.FirstTokenKeys(topology.TokenSecret{3})), renewed, command.BadToken)
	if rotating.Fresh(old) || !rotating.Fresh(renewed) {
		t.Errorf("of %s and %s, only the second may be handed back unsigned", old, renewed)
	}

	change(keys.Retire(2))
	expect(rotating, old, command.BadToken)
	expect(rotating, renewed, "")
	relabelled := append(old[:Length-4:Length-4], renewed[Length-4:]...)
	expect(rotating, relabelled, command.BadToken)
}
