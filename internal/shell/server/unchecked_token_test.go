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

func TestAnEventualReadHandsBackATokenWhoseKeyTheNodeLacks(t *testing.T) {
	keys := topology.FirstTokenKeys(topology.TokenSecret{1})
	if err := cmp.Or(keys.Add(topology.TokenSecret{2}), keys.Use(keys.Newest())); err != nil {
		t.Fatal(err)
	}
	newer := string(token.NewSigner("test", keys).Append(nil, command.Past{Vector: hlc.Vector{ap: 7}}))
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
