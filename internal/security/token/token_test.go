package token

import (
	"bytes"
	"math"
	"regexp"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

var (
	signer = NewSigner("ours", topology.FirstTokenKeys(topology.TokenSecret{1}))
	sample = command.Past{Vector: hlc.Vector{5, 1 << 50, 7}, Complete: 0b011}
)

func sign(past command.Past) string { return string(signer.Append(nil, past)) }

func TestMerging(t *testing.T) {
	other := command.Past{Vector: hlc.Vector{9, 2, 3}, Complete: 0b110}
	want := command.Past{Vector: hlc.Vector{9, 1 << 50, 7}, Complete: 0b010}
	text := sign(other) + ",-" + strings.Repeat(","+sign(sample), MaxMerged-2)
	if got, err := signer.Parse([]byte(text)); err != nil || got != want {
		t.Errorf("got %v, %v; want %v", got, err, want)
	}
	if _, err := signer.Parse([]byte(text + ",-")); err != errTooMany {
		t.Errorf("one token too many gave %v", err)
	}
}

func TestBadTokensAreRefused(t *testing.T) {
	expectAlterationsRefused(t, sign(sample))
}

func expectAlterationsRefused(t *testing.T, good string) {
	foreign := string(NewSigner("ours", topology.FirstTokenKeys(topology.TokenSecret{2})).Append(nil, sample))
	bad := []string{"", ",", "--", good + ",", "," + good, good[1:], good + "A", good[:Length-4], good[:Length] + "AAAAAAAAAAAA", foreign, good + "," + foreign}
	for index := range good {
		for replacement := range 256 {
			if altered := good[:index] + string([]byte{byte(replacement)}) + good[index+1:]; altered != good {
				bad = append(bad, altered)
			}
		}
	}
	for _, text := range bad {
		if past, err := signer.Parse([]byte(text)); err == nil || err.Class != command.BadToken {
			t.Fatalf("%q gave %v, %v", text, past, err)
		}
	}
}

func FuzzRoundTrip(f *testing.F) {
	f.Add(uint64(0), uint64(0), uint64(0), uint8(0))
	f.Add(uint64(math.MaxUint64), uint64(1), uint64(1<<52), uint8(7))
	f.Add(uint64(hlc.Max), uint64(1), uint64(1<<52), uint8(7))
	shape := regexp.MustCompile(`^[A-Za-z][A-Za-z0-9_-]{1,63}$`)
	f.Fuzz(func(t *testing.T, a, b, c uint64, complete uint8) {
		past := command.Past{Vector: hlc.Vector{hlc.Timestamp(a), hlc.Timestamp(b), hlc.Timestamp(c)}, Complete: complete}
		text := signer.Append(nil, past)
		got, err := signer.Parse(text)
		if past.Vector.Latest() > hlc.Max {
			if err != errImpossible {
				t.Errorf("the impossible %v became %v, %v", past, got, err)
			}
		} else if err != nil || got != past || !shape.Match(text) {
			t.Errorf("%v became %q, then %v, %v", past, text, got, err)
		}
	})
}

// FuzzParse checks that nothing is accepted except what was issued.
func FuzzParse(f *testing.F) {
	issued := sign(sample)
	f.Add([]byte(issued + ",-," + issued))
	f.Fuzz(func(t *testing.T, text []byte) {
		if _, err := signer.Parse(text); err != nil {
			return
		}
		for part := range bytes.SplitSeq(text, []byte(",")) {
			if string(part) != None && string(part) != issued {
				t.Errorf("accepted %q", part)
			}
		}
	})
}

func BenchmarkAppend(b *testing.B) {
	var text []byte
	for b.Loop() {
		text = signer.Append(text[:0], sample)
	}
}

// BenchmarkParse takes two tokens in turn, since the last one's sum is remembered.
func BenchmarkParse(b *testing.B) {
	for name, by := range map[string]*Signer{"HMAC": signer, "AES": aesSigner(1)} {
		texts := [2][]byte{by.Append(nil, sample), by.Append(nil, command.Past{})}
		b.Run(name, func(b *testing.B) {
			for count := 0; b.Loop(); count++ {
				by.Parse(texts[count%2])
			}
		})
	}
}
