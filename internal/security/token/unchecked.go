package token

import (
	"bytes"
	"encoding/base64"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// SplitUnchecked takes, from tokens that are joined by commas, the one whose key this node has yet to get.
// It finds none if there are several, since a reply has room to hand back only one.
func (s *Signer) SplitUnchecked(text []byte) (rest, unchecked []byte) {
	if bytes.Count(text, []byte(",")) >= MaxMerged {
		return text, nil
	}
	rest = []byte(None) // in place of the one that is taken
	for single := range bytes.SplitSeq(text, []byte(",")) {
		switch _, err := s.Parse(single); {
		case err != errNewKey:
			rest = append(append(rest, ','), single...)
		case unchecked != nil && !bytes.Equal(unchecked, single):
			return text, nil
		default:
			unchecked = single
		}
	}
	return rest, unchecked
}

// Claimed returns what a token that SplitUnchecked has taken says. Anyone could have written it.
func Claimed(unchecked []byte) hlc.Vector {
	raw, _ := base64.RawURLEncoding.AppendDecode(nil, unchecked)
	return pastIn(raw).Vector
}
