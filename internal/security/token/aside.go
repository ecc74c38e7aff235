package token

import (
	"bytes"
	"encoding/base64"

	"github.com/quayside/tidemark/internal/model/command"
)

// A request that acts on only part of its token gets two back: one for what it has seen, and one that is set aside, for
// the rest. The second is a token like any other, but for a mark. The mark keeps the two from being merged in passing,
// which would lose the record of what the client has seen in this region.

// asideMark is a spare bit beside those of command.Past.Complete.
const asideMark = 1 << 7

// AppendAside appends a comma, and the token for a past that a request has not acted on.
func (s *Signer) AppendAside(dst []byte, past command.Past, origin Origin) []byte {
	return s.reissue(append(dst, ','), past, origin, asideMark)
}

// IsAside reports whether a token was set aside. It checks no signature.
func IsAside(single []byte) bool {
	var head [3]byte
	if len(single) != Length {
		return false
	}
	_, err := base64.RawURLEncoding.Decode(head[:], single[:4])
	return err == nil && head[1]&asideMark != 0
}

// HasAside is IsAside for any of some tokens that are joined by commas.
func HasAside(text []byte) bool {
	if len(text) <= Length { // one that stands alone has nothing to be kept apart from
		return false
	}
	for single := range bytes.SplitSeq(text, []byte(",")) {
		if IsAside(single) {
			return true
		}
	}
	return false
}

// Pile is the merge of some tokens that clients have sent. The zero Pile has none.
type Pile struct {
	Past   command.Past
	Origin Origin
	filled bool
}

// Empty reports whether the pile has no token.
func (p *Pile) Empty() bool { return !p.filled }

// Sort merges each of some tokens that are joined by commas into the pile that pileOf chooses for it.
func (s *Signer) Sort(text []byte, pileOf func(single []byte, past command.Past) *Pile) *command.Error {
	if bytes.Count(text, []byte(",")) >= MaxMerged {
		return errTooMany
	}
	for single := range bytes.SplitSeq(text, []byte(",")) {
		past, origin, err := s.Open(single)
		if err != nil {
			return err
		}
		pile := pileOf(single, past)
		if pile.filled {
			past, origin = s.Merge(pile.Past, pile.Origin, past, origin)
		}
		*pile = Pile{Past: past, Origin: origin, filled: true}
	}
	return nil
}
