package porting

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
)

// An import turns the time that a key has left into a date by TIME, and the cluster reads that by most of its clocks.
func TestOneRegionsWrongClocksChangeNoLifetime(t *testing.T) {
	c := cluster{Cluster: devtest.Start(t, dev.Options{NodesPerRegion: 1})}
	members, err := c.Members()
	must(t, err)
	node := c.connect(t, members[0].Address)
	for _, skew := range []string{"-1h", "1h"} {
		must(t, c.Fault(t.Context(), "skew", members[0].Name, skew))
		now, err := strconv.Atoi(fmt.Sprint(do(t, node, "TIME").([]any)[0]))
		must(t, err)
		expect(t, node, "OK", "SET", "login", "ann", "EXAT", fmt.Sprint(now+1800))
		if left := do(t, node, "TTL", "login").(int64); left < 900 || left > 2700 {
			t.Errorf("with clocks %s ahead, a key that had 1800 s to live has %d", skew, left)
		}
	}
}
