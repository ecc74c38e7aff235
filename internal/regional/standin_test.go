package regional

import (
	"testing"

	"github.com/quayside/tidemark/internal/known"
)

// The region has written more since the source's checkpoint than one entry may replay.
func TestAnOldTableServesWhileTheRegionsWritesAreReplayed(t *testing.T) {
	known.Bug(t, "A8a", "refuses during the replay")
	m, source := servingMachine(t, us), servingMachine(t, eu)
	header, rows := source.image()
	m.each(t, 20, func(key string) []string { return []string{"SET", key, largestValue} })
	if copyInto(t, m, header, rows); !m.Serving() {
		t.Error("the shard refuses during the replay")
	}
}

func TestAShardServesWhileItMergesACopy(t *testing.T) {
	known.Bug(t, "A8a", "refuses during the merge")
	m, source := servingMachine(t, us), servingMachine(t, eu)
	header, _ := source.image()
	m.claimStrays() // so that it merges
	if m.Apply(BeginCopy(1, header, Rewinds{})); !m.Serving() {
		t.Error("the shard refuses during the merge")
	}
}
