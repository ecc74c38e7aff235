package server

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/topology"
)

func TestASlowNodeRedirectsOnlyTheRefusalsOfClusterClients(t *testing.T) {
	quicker := func() []topology.NodeID { return []topology.NodeID{us2} }
	h := startWith(t, Config{Backend: backend(failAsNamed), Tokens: signer, Quicker: quicker})
	h.dial().script(
		"SET NOQUORUM v", "(error) NOQUORUM as asked",
		"CAUSAL - GET OVERLOADED", "(error) OVERLOADED as asked",
		"READONLY", "OK",
		"GET k", "CAUSAL k…",
		"CAUSAL - GET NOQUORUM", "(error) MOVED 7786 host:2",
		"SET NOQUORUM v", "(error) MOVED 7786 host:2",
		"SET k v", "(error) MOVED …", // or it would overtake the one that is sent again
	)
	h.dial().script("READONLY", "OK", "INCR UNKNOWN", "(error) UNKNOWN as asked")
}
