package cluster

import (
	"path/filepath"
	"testing"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
)

func TestStrongOnlyIsInForceOnlyOnceEveryNodeHasItAndEarlierWritesHaveArrived(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Options{Lanes: 3})
	nodes, err := cluster.Nodes()
	must(t, err)
	us, ap, dir := nodes[0].Addr, nodes[6].Addr, cluster.Dir()
	notYet := func(reason string) {
		t.Helper()
		fails(t, reason, "strong-only", "--dir", dir, "--wait", "3s")
	}
	await(t, us, "STRONG - SET stock:teapot 5", "OK")
	await(t, ap, "GET stock:teapot", "5")
	must(t, cluster.Fault(t.Context(), "cut", "ap"))
	await(t, ap, "CAUSAL - ONCE stray SET stock:teapot 9", "OK")

	rewrite(t, filepath.Join(dir, "tidemark.toml"), "strong_only = []", "strong_only = ['stock:']")
	expect(t, us, "TIDEMARK RELOAD", "OK")
	expect(t, us, "SET stock:teapot 7", "LEVEL")
	notYet(`us-1 has the prefixes ["stock:"] but us-2 has []`)
	succeeds(t, "reload", "--dir", dir)
	notYet("still on their way to us-1")

	must(t, cluster.Fault(t.Context(), "kill", "eu-3"))
	must(t, cluster.Fault(t.Context(), "heal"))
	notYet("eu-3: ")
	must(t, cluster.Fault(t.Context(), "start", "eu-3"))
	succeeds(t, "strong-only", "--dir", dir)
	for _, node := range nodes {
		expect(t, node.Addr, "EVENTUAL - GET stock:teapot", "9")
		expect(t, node.Addr, "EVENTUAL - DECR stock:teapot", "LEVEL")
	}
	await(t, us, "STRONG - ONCE sale DECR stock:teapot", "8")
}
