package cluster

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/ops/admin"
)

// mover keeps whatever token each reply brings, as a user of a stock client would.
type mover struct {
	t     *testing.T
	token string
}

// does takes a request with no token, and how many tokens its reply must have.
func (m *mover) does(address, request, want string, tokens int) {
	m.t.Helper()
	level, rest, _ := strings.Cut(request, " ")
	reply, err := admin.CallWithin(m.t.Context(), patience, address, append([]string{level, m.token}, strings.Fields(rest)...)...)
	if err != nil {
		m.t.Fatalf("%s: %v", request, err)
	}
	m.token = reply.Elements[1].String()
	if got := reply.Elements[0].String(); got != want || strings.Count(m.token, ",")+1 != tokens {
		m.t.Fatalf("%s gave %q and %s, and not %q and %d tokens", request, got, m.token, want, tokens)
	}
}

func TestAUserFromALostRegionGoesOnWithPartOfHerToken(t *testing.T) {
	t.Parallel()
	cluster := startDev(t, t.TempDir(), 3)
	us, alsoUS, eu, ap := cluster.node("us-1").Addr, cluster.node("us-2").Addr, cluster.node("eu-1").Addr, cluster.node("ap-1").Addr
	ann := &mover{t, "-"}
	ann.does(ap, "CAUSAL TIMEOUT 30000 HSET cart hat 1", "1", 1)
	ann.does(us, "CAUSAL TIMEOUT 30000 PARTIAL HLEN cart", "1", 1)
	cluster.fault("cut ap")
	ann.does(ap, "CAUSAL TIMEOUT 30000 HSET cart lamp 1", "1", 1)

	// A plain wait ends in another error. The last request may wait for a minute, but its caller only for seconds.
	const stranded = "BEHIND the token names writes that are stranded"
	for _, address := range []string{us, alsoUS, eu} {
		await(t, address, "CAUSAL "+ann.token+" TIMEOUT 1000 GET listing", stranded)
		expect(t, address, "CAUSAL "+ann.token+" TIMEOUT 60000 GET listing", stranded)
	}
	ann.does(us, "CAUSAL TIMEOUT 30000 PARTIAL HSET cart cup 1", "1", 2)
	ann.does(alsoUS, "CAUSAL PARTIAL TIMEOUT 30000 HLEN cart", "2", 2)
	ann.does(us, "STRONG TIMEOUT 30000 PARTIAL SET hold ann NX", "OK", 2)
	ann.does(us, "EVENTUAL HLEN nothing", "0", 2)
	ann.does(eu, "CAUSAL TIMEOUT 30000 PARTIAL HLEN cart", "2", 2)
	ann.token = ask(t, eu, "MERGETOKENS "+ann.token+" "+ann.token)
	seen, aside, _ := strings.Cut(ann.token, ",")
	expect(t, eu, "CAUSAL "+seen+" TIMEOUT 30000 HGET cart cup", "1")
	expect(t, eu, "CAUSAL "+aside+" HGET cart cup", stranded)
	expect(t, eu, "CAUSAL "+ann.token+" HGET cart cup", stranded)

	refusal := ask(t, eu, "CAUSAL "+ann.token+" PARTIAL GET cart")
	if _, tokens, _ := strings.Cut(refusal, "; token="); !strings.Contains(tokens, ",") {
		t.Errorf("an error that tells of a key lost what was set aside: %s", refusal)
	}

	cluster.fault("heal")
	eventually(t, func() error {
		got := send(t, eu, "CAUSAL "+ann.token+" HLEN cart")
		if got.isError {
			return fmt.Errorf("after the heal: %s", got.text)
		}
		if got.text != "3" {
			t.Fatalf("her whole token shows a cart of %s", got.text)
		}
		return nil
	})
	eventually(t, func() error {
		reply, err := admin.Call(t.Context(), eu, "CAUSAL", ann.token, "PARTIAL", "HLEN", "cart")
		if err == nil && (reply.Elements[0].String() != "3" || strings.Contains(reply.Elements[1].String(), ",")) {
			return fmt.Errorf("her tokens have not been joined: %v", reply)
		}
		return err
	})
}

func TestAnIsolatedNodeCallsNoWriteStranded(t *testing.T) {
	t.Parallel()
	cluster := startDev(t, t.TempDir(), 3)
	cluster.fault("isolate us-1")
	ann := &mover{t, "-"}
	ann.does(cluster.node("ap-1").Addr, "CAUSAL TIMEOUT 30000 SET k v", "OK", 1)
	for range 6 { // seconds, which is twice the silence after which a region is given up
		expect(t, cluster.node("us-1").Addr, "CAUSAL "+ann.token+" TIMEOUT 1000 GET k", "BEHIND this region does not yet have")
	}
}
