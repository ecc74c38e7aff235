package peers_test

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/version"
)

func TestWordOfLooseWatchesOutlastsARestartAndThenDies(t *testing.T) {
	n := newNetwork(t, [3]time.Duration{})
	expect := func(when string, want [3][2]bool) {
		t.Helper()
		for id, node := range n.nodes {
			if lately, beforeStart := node.LooseWatches(); [2]bool{lately, beforeStart} != want[id] {
				t.Errorf("%s, node %d says %v and %v", when, id, lately, beforeStart)
			}
		}
	}
	n.nodes[us].NoteLooseWatch()
	n.run(time.Second)
	expect("at version 5", [3][2]bool{{true, false}})

	for _, node := range n.nodes {
		node.RaiseVersion(version.Sixth)
	}
	n.run(time.Second)
	expect("at version 6", [3][2]bool{{true, false}, {true, false}, {true, false}})

	n.start(us)
	n.run(time.Second)
	expect("after a restart", [3][2]bool{{true, true}, {true, false}, {true, false}})

	n.run(31 * time.Minute)
	expect("much later", [3][2]bool{{false, true}})
}
