package server

import (
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/security/token"
)

// Each way in which a node signs what a client sent it.
var reissues = map[string][]string{
	"merged":          {"MERGETOKENS OLD"},
	"merged with new": {"MERGETOKENS NEW NEW,OLD"},
	"read":            {"EVENTUAL NEW,OLD GET k"},
	"read of several": {"EVENTUAL OLD EXISTS j k"},
	"session":         {"SESSION NEW", "SESSION OLD", "GET k", "SESSION"},
}

func TestANewKeyVouchesOnlyForWhatTheNodeKnows(t *testing.T) {
	honest := command.Past{Vector: hlc.Vector{5, hlc.At(time.Now())}, Complete: 0b111}
	forged := command.Past{Vector: hlc.Vector{5, hlc.At(time.Now().Add(time.Hour))}}
	for name, commands := range reissues {
		t.Run(name, func(t *testing.T) {
			h, rotate, retire := startWithOwnKeys(t)
			tokens := h.config.Tokens
			old := map[command.Past]string{honest: string(tokens.Append(nil, honest)), forged: string(tokens.Append(nil, forged))}
			rotate()
			reissued := map[command.Past][]byte{}
			for past, text := range old {
				p, reply := h.dial(), ""
				for _, line := range commands {
					p.send(strings.NewReplacer("OLD", text, "NEW", string(tokens.Append(nil, command.Past{}))).Replace(line))
					reply = strings.TrimSuffix(p.read(), "]")
				}
				reissued[past] = []byte(reply[len(reply)-token.Length:])
				if got, err := tokens.Parse(reissued[past]); err != nil || !past.Vector.Within(got.Vector) {
					t.Fatalf("before the retirement, %q names %v, %v", reply, got, err)
				}
			}
			retire()
			if got, err := tokens.Parse(reissued[honest]); err != nil || got.CompleteIn(2) {
				t.Errorf("the honest token should survive, without the old key's word for what a region holds: %v, %v", got, err)
			}
			if got, err := tokens.Parse(reissued[forged]); err == nil {
				t.Errorf("the forged token outlived its key: %v", got)
			}
		})
	}
}

func TestAnOpenSessionKeepsNoForgedTokenAlive(t *testing.T) {
	h, rotate, retire := startWithOwnKeys(t)
	at := func(when time.Time) string {
		return string(h.config.Tokens.Append(nil, command.Past{Vector: hlc.Vector{hlc.At(when)}}))
	}
	honest, thief := h.dial(), h.dial()
	honest.script("SESSION "+at(time.Now()), "OK")
	thief.script("SESSION "+at(time.Now().Add(time.Hour)), "OK")
	rotate()
	retire()
	honest.script("GET k", "CAUSAL k…")
	thief.send("SESSION")
	thief.script("MERGETOKENS "+thief.read(), "(error) BADTOKEN…", "SET k v", "(error) BADTOKEN…", "RESET", "RESET", "GET k", "CAUSAL k…")
}

// The second token is of the new key, and from a region whose clocks are fast.
func TestASessionThatIdledThroughARetirementTakesAnHonestToken(t *testing.T) {
	h, rotate, retire := startWithOwnKeys(t)
	at := func(when time.Time) string {
		return string(h.config.Tokens.Append(nil, command.Past{Vector: hlc.Vector{hlc.At(when)}}))
	}
	p := h.dial()
	p.script("SESSION "+at(time.Now()), "OK")
	rotate()
	retire()
	p.script("SESSION "+at(time.Now().Add(time.Hour)), "OK", "GET k", "CAUSAL k…")
	p.send("SESSION")
	if _, err := h.config.Tokens.Parse([]byte(p.read())); err != nil {
		t.Errorf("the session's token gets %v", err)
	}
}

// The token of the new key is from a region whose clocks are fast. That of the old one says nothing that is in doubt.
func TestAnOldHonestTokenTakesNoNewerOneWithItsKey(t *testing.T) {
	h, rotate, retire := startWithOwnKeys(t)
	at := func(when time.Time) string {
		return string(h.config.Tokens.Append(nil, command.Past{Vector: hlc.Vector{hlc.At(when)}}))
	}
	old := at(time.Now())
	rotate()
	fast, p := at(time.Now().Add(time.Hour)), h.dial()
	p.script("SESSION "+fast, "OK", "SESSION "+old, "OK")
	p.send("SESSION", "MERGETOKENS "+old+" "+fast, "MERGETOKENS "+fast+","+old)
	merged := []string{p.read(), p.read(), p.read()}
	retire()
	for way, text := range merged {
		if _, err := h.config.Tokens.Parse([]byte(text)); err != nil {
			t.Errorf("merged token %d gets %v", way, err)
		}
	}
	p.script("GET k", "CAUSAL k…")
}

func startWithOwnKeys(t *testing.T) (h *harness, rotate, retire func()) {
	keys := topology.FirstTokenKeys(topology.TokenSecret{1})
	tokens := token.NewSigner("ours", keys)
	h = startSigning(t, Limits{}, backend(describe), tokens)
	rotate = func() {
		keys.Add(topology.TokenSecret{2})
		keys.Use(keys.Newest())
		tokens.SetKeys(keys)
	}
	return h, rotate, func() {
		keys.Retire(keys.Signing)
		tokens.SetKeys(keys)
	}
}
