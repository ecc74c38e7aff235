package server

import (
	"cmp"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/security/token"
)

func tokenOfTheNextKey(t *testing.T) string {
	keys := topology.FirstTokenKeys(topology.TokenSecret{1})
	if err := cmp.Or(keys.Add(topology.TokenSecret{2}), keys.Use(keys.Newest())); err != nil {
		t.Fatal(err)
	}
	return string(token.NewSigner("test", keys).Append(nil, command.Past{Vector: hlc.Vector{ap: 7}}))
}

func TestAnEventualReadHandsBackATokenWhoseKeyTheNodeLacks(t *testing.T) {
	newer := tokenOfTheNextKey(t)
	client := startOutage(t, true).dial()
	for tokens, want := range map[string]string{newer: "[0 ", newer + "," + tokenOfAP(5): "[5 "} {
		client.send("EVENTUAL " + tokens + " GET k")
		if got := client.read(); !strings.HasPrefix(got, want) || !strings.HasSuffix(got, ","+newer+"]") {
			t.Errorf("a read with %s gave %s", tokens, got)
		}
	}
	for _, request := range []string{"CAUSAL " + newer + " GET k", "EVENTUAL " + newer + " SET k v"} {
		client.send(request)
		if got := client.read(); !strings.Contains(got, "BEHIND") {
			t.Errorf("%s gave %s", request, got)
		}
	}
}

func TestAPartialCallGoesOnWithATokenWhoseKeyTheNodeLacks(t *testing.T) {
	newer := tokenOfTheNextKey(t)
	o := startOutage(t, true)
	client := o.dial()
	for through, want := range map[hlc.Timestamp]string{5: "[5 ", 10: "[7 "} {
		o.hear(through, true)
		for _, words := range []string{"GET k", "SET k v"} {
			client.send("CAUSAL " + newer + " TIMEOUT 30000 PARTIAL " + words)
			if got := client.read(); !strings.HasPrefix(got, want) || !strings.HasSuffix(got, ","+newer+"]") {
				t.Errorf("%s gave %s in a region that has come as far as %d", words, got, through)
			}
		}
	}
	o.hear(10, false)
	client.script("CAUSAL "+newer+" PARTIAL GET k", "(error) BEHIND …") // with no outage, the key is on its way
}
