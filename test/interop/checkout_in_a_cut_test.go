package interop

import (
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/known"
)

func TestTheManualsCheckoutLeavesALineThatWasRemovedAndAddedAgain(t *testing.T) {
	known.Bug(t, "U204", "her cart has {}")
	c := startCluster(t, dev.Options{NodesPerRegion: 1, RoundTrips: nearby})
	recipe, _, _ := strings.Cut(firstModellingExample(t, "python"), "\nwith Client")
	const sessions = `
import sys
worker, ann = (Client([address], timeout=120).session(*sys.argv[3:]) for address in sys.argv[1:3])
`
	run := func(code string, tokens string) string {
		arguments := []string{"-c", recipe + sessions + code, c.addresses["us-1"], c.addresses["ap-1"]}
		return strings.TrimSpace(runBesideTheCheckout(t, append(arguments, strings.Fields(tokens)...)...))
	}
	tokens := run(`
ann.strong.set("stock:{acme}:cup", "9")
ann.causal.hincrby("cart:ann", "cup", 3)
finish = lambda *_: None
checkout(ann, "ann", "1", {"cup": 2})
print(ann.token)`, "")
	run(`read_cart(worker, "ann"), worker.causal.hgetall("order:{acme}:1")`, tokens)
	c.fault(t, "cut", "ap")
	tokens = run(`
ann.causal.hdel("cart:ann", "cup")
read_cart(ann, "ann")
ann.causal.hincrby("cart:ann", "cup", 2)
finish(worker, "1")
print(ann.token, worker.token)`, tokens)
	c.fault(t, "heal")
	if cart := run(`print(read_cart(ann, "ann"))`, tokens); cart != "{'cup': 2}" {
		t.Errorf("she emptied it and added two cups, and her cart has %s", cart)
	}
}
