package node

import (
	"slices"
	"testing"

	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
)

func TestNoWriteOvertakesThoseThatAGateHolds(t *testing.T) {
	store := memory.New()
	g := gate{Store: store, closed: true}
	var durable []string
	g.Write(new(disk.Batch), func() { durable = append(durable, "first") })
	g.closed = false
	g.Write(new(disk.Batch), func() { durable = append(durable, "second") })
	if store.Unsynced() != 0 {
		t.Fatalf("%d writes passed the gate before their release", store.Unsynced())
	}
	g.flush(0)
	g.Write(new(disk.Batch), func() { durable = append(durable, "third") })
	store.Sync(store.Unsynced())
	if !slices.Equal(durable, []string{"first", "second", "third"}) {
		t.Errorf("the writes became durable as %v", durable)
	}
}
