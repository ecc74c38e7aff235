package porting

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
)

func TestAnImportInACutOverwritesNoKey(t *testing.T) {
	c := cluster{Cluster: devtest.Start(t, dev.Options{NodesPerRegion: 1})}
	members, err := c.Members()
	must(t, err)
	near, far := c.connect(t, members[0].Address), c.connect(t, members[1].Address)
	must(t, c.Fault(t.Context(), "cut", members[0].Region))
	await(t, "the write", func() bool { return far.Set(t.Context(), "payout", "paid", 0).Err() == nil })
	importing := c.run(t, stringLine("payout", "due")+stringLine("other", "v"), "import", "-")
	select {
	case <-importing.ended:
	case <-time.After(3 * time.Second):
	}
	must(t, c.Fault(t.Context(), "heal"))
	importing.failed(t, "imported 1 keys", `"payout": the cluster has it with other content`)
	expect(t, near, "paid", "GET", "payout")
}
