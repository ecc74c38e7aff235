package token

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
)

func aesSigner(secret byte) *Signer {
	keys := topology.FirstTokenKeys(topology.TokenSecret{secret})
	s := NewSigner("ours", keys)
	s.SignWith(keys, AES)
	return s
}

// Clients keep tokens for ever, so neither spelling may change.
func TestEitherAlgorithmsTokenIsGoodAtEveryNode(t *testing.T) {
	signers := map[string]*Signer{
		"AgMAAAAAAAAABQAEAAAAAAAAAAAAAAAAAAfLrzb8Eq-bfKk1IiN7": signer,
		"AgMAAAAAAAAABQAEAAAAAAAAAAAAAAAAAAe7wUicZI9qpwMMQlif": aesSigner(1),
	}
	for text, maker := range signers {
		if made := string(maker.Append(nil, sample)); made != text {
			t.Errorf("got %s, want %s", made, text)
		}
		for _, checker := range signers {
			if past, err := checker.Parse([]byte(text)); err != nil || past != sample {
				t.Errorf("%s gave %v, %v", text, past, err)
			}
		}
	}
}

func TestBadAESTokensAreRefused(t *testing.T) {
	good := string(aesSigner(1).Append(nil, sample))
	expectAlterationsRefused(t, good)
	const labelText = 4
	for _, bad := range []string{
		string(aesSigner(2).Append(nil, sample)),
		good[:Length-labelText] + sign(sample)[Length-labelText:],
		sign(sample)[:Length-labelText] + good[Length-labelText:],
	} {
		if _, err := signer.Parse([]byte(bad)); err != errForged {
			t.Errorf("%s gave %v", bad, err)
		}
	}
}

func TestAnAESTokenFollowsItsKeysRotation(t *testing.T) {
	keys := topology.FirstTokenKeys(topology.TokenSecret{1})
	rotating := aesSigner(1)
	old := rotating.Append(nil, sample)
	for _, err := range []error{keys.Add(topology.TokenSecret{2}), keys.Use(2), keys.Retire(2)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	rotating.SignWith(keys, AES)
	if _, err := rotating.Parse(old); err != errForged {
		t.Errorf("a retired key's token gave %v", err)
	}
	if _, err := signer.Parse(rotating.Append(nil, sample)); err == nil || err.Class != command.Behind {
		t.Errorf("a node that lacks the new key said %v", err)
	}
}
