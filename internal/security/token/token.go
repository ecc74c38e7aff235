// Package token owns the text form of a client's causal past.
//
// A token is a version, a command.Past and a MAC, in URL-safe base64. Its length
// does not depend on the size of the cluster. Only a holder of one of the cluster's
// keys can make one, so a client cannot drag clocks forward or claim that a
// region holds what it does not.
package token

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"strings"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

const (
	// None is what a client sends when it has no token.
	None = "-"
	// Length is the number of characters in a token.
	Length = (bodyBytes + macBytes) / 3 * 4
	// InError comes between the text of an error that tells of a key's state and the token with which it ends.
	InError = "; token="
	// MaxMerged is how many tokens may be joined by commas.
	MaxMerged = 16

	version   = 2
	bodyBytes = 2 + 8*hlc.Regions // version, Complete, Vector
	// macBytes makes the size a multiple of three. Base64 then has no spare
	// bits, so a past has exactly one spelling.
	macBytes = 13

	// eraMark is a spare bit beside those of command.Past.Complete. It means that each time has a byte of the
	// past's Era above it, which no time reaches.
	eraMark  = 1 << 6
	eraShift = 56
)

var (
	errMalformed  = command.Errorf(command.BadToken, "this is not a token; send one from an earlier reply, or - for none")
	errVersion    = command.Errorf(command.BadToken, "this token is damaged, or from another version of Tidemark")
	errImpossible = command.Errorf(command.BadToken, "this token names a time that no cluster can have reached")
	errTooMany    = command.Errorf(command.BadToken, "at most %d tokens can be merged in one request", MaxMerged)
)

// Append appends the token for a past that owes nothing to a client's token. Any other needs Reissue.
func (s *Signer) Append(dst []byte, past command.Past) []byte { return s.Reissue(dst, past, Origin{}) }

func (o Origin) append(dst []byte, past command.Past, mark uint8) []byte {
	w := o.keys.takeWorkspace()
	defer w.release()
	if past.Era != 0 {
		mark |= eraMark | completeIn(past) // for clients, which take any time that is not zero for a write
	}
	body := append(w.raw[:0], version, past.Complete|mark)
	for region, timestamp := range past.Vector {
		body = binary.BigEndian.AppendUint64(body, uint64(timestamp)|uint64(uint8(past.Era>>(8*region)))<<eraShift)
	}
	return base64.RawURLEncoding.AppendEncode(dst, append(body, w.sign(o.index, body)...))
}

// Parse returns the past that text names. Text is None, a token, or up to
// MaxMerged of those joined by commas.
func (s *Signer) Parse(text []byte) (command.Past, *command.Error) {
	past, _, err := s.Open(text)
	return past, err
}

// Open is Parse for a past that will be signed again.
func (s *Signer) Open(text []byte) (command.Past, Origin, *command.Error) {
	w := s.keys.Load().takeWorkspace()
	defer w.release()
	first, rest, more := bytes.Cut(text, []byte(","))
	merged, oldest, err := w.parse(first)
	for count := 1; more && err == nil; count++ {
		if count == MaxMerged {
			return command.Past{}, Origin{}, errTooMany
		}
		var past command.Past
		var origin Origin
		first, rest, more = bytes.Cut(rest, []byte(","))
		past, origin, err = w.parse(first)
		merged, oldest = s.Merge(merged, oldest, past, origin)
	}
	if err != nil {
		return command.Past{}, Origin{}, err
	}
	return merged, oldest, nil
}

func (w *workspace) parse(text []byte) (past command.Past, origin Origin, err *command.Error) {
	if string(text) == None {
		return past, origin, nil
	}
	if len(text) != Length {
		return past, origin, errMalformed
	}
	size, malformed := base64.RawURLEncoding.Decode(w.raw[:], text)
	if malformed != nil || size != len(text)/4*3 {
		return past, origin, errMalformed
	}
	body, mac := w.raw[:size-macBytes], w.raw[size-macBytes:size]
	if w.raw[0] != version {
		return past, origin, errVersion
	}
	if origin, err = w.check(body, mac); err != nil {
		return past, origin, err
	}
	if past = pastIn(body); past.Vector.Latest() > hlc.Max {
		return command.Past{}, origin, errImpossible
	}
	return past, origin, nil
}

func pastIn(body []byte) (past command.Past) {
	past.Complete = body[1] &^ (asideMark | eraMark)
	for region := range past.Vector {
		past.Vector[region] = hlc.Timestamp(binary.BigEndian.Uint64(body[2+8*region:]))
		if body[1]&eraMark != 0 {
			past.Era |= command.Era(past.Vector[region]>>eraShift) << (8 * region)
			past.Vector[region] &= 1<<eraShift - 1
		}
	}
	return past
}

// completeIn has a bit for each region that holds all of a past.
func completeIn(past command.Past) (regions uint8) {
	for region := range hlc.Region(hlc.Regions) {
		if past.CompleteIn(region) {
			regions |= 1 << region
		}
	}
	return regions
}

// Everywhere is the AtHomeIn of a request that waits for no token.
const Everywhere = 1<<hlc.Regions - 1

// AtHomeIn has a bit for each region in which tokens that are joined by commas wait for no other region's writes.
// It checks no signature, so it is only a hint, for a client that has no key. What is no token is refused at once everywhere.
func AtHomeIn(text string) uint8 {
	regions := uint8(Everywhere)
	for single := range strings.SplitSeq(text, ",") {
		var raw [bodyBytes + macBytes]byte
		if len(single) != Length {
			continue
		}
		if _, err := base64.RawURLEncoding.Decode(raw[:], []byte(single)); err != nil || raw[0] != version {
			continue
		}
		regions &= completeIn(pastIn(raw[:]))
	}
	return regions
}
