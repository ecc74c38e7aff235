package token

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

func TestAnEraSurvivesInATokenOfTheUsualLength(t *testing.T) {
	for _, era := range []command.Era{1, 0x010203, command.MaxEra} {
		past := command.Past{Vector: hlc.Vector{0, hlc.Max, 0}, Complete: 0b011, Era: era}
		text := sign(past)
		if got, err := signer.Parse([]byte(text)); err != nil || got != past || len(text) != Length {
			t.Errorf("%q gave %v, %v; want %v", text, got, err, past)
		}
		if merged, err := signer.Parse([]byte(sign(sample) + "," + text)); err != nil || merged.Era != era {
			t.Errorf("a merge gave %v, %v; want era %d", merged, err, era)
		}
		if got := AtHomeIn(text); got != past.Complete {
			t.Errorf("it is at home in %b; want %b", got, past.Complete)
		}
	}
}
