package consensus

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
)

func settle(store *memory.Store) {
	for store.Unsynced() > 0 {
		store.Sync(store.Unsynced())
	}
}

// randomLog returns entries that follow Genesis, in terms of any length. Each one's data is its index.
func randomLog(random *rand.Rand, count int) (entries []*raftpb.Entry) {
	term := raftlog.Genesis.Term
	for offset := range uint64(count) {
		if random.IntN(8) == 0 {
			term += 1 + random.Uint64N(3)
		}
		index := raftlog.Genesis.Index + 1 + offset
		entries = append(entries, &raftpb.Entry{Term: new(term), Index: &index, Data: fmt.Append(nil, index)})
	}
	return entries
}

func TestAnArchiveContinuesJustItsOwnPointsAndLeavesNothing(t *testing.T) {
	for seed := range uint64(50) {
		random, store := rand.New(rand.NewPCG(seed, 0)), memory.New()
		entries := randomLog(random, 200)
		var nodeBytes atomic.Int64
		a := newArchive(store, disk.Space{Reader: store, Prefix: []byte("d")}, &nodeBytes, raftlog.Genesis)
		for rest := entries; len(rest) > 0; {
			count := min(len(rest), 1+random.IntN(20))
			a.add(rest[:count])
			rest = rest[count:]
			unwanted, mostBytes := random.Uint64N(a.end().Index), random.IntN(4000)
			a.trim(unwanted, mostBytes)
			settle(store)
			if a.bytes > mostBytes || int64(a.bytes) != nodeBytes.Load() {
				t.Fatalf("seed %d: it has %d bytes, is counted as %d, and may have %d", seed, a.bytes, nodeBytes.Load(), mostBytes)
			}
			checkArchive(t, a, store, entries)
		}
		a.close()
		settle(store)
		if store.Size() != 0 || nodeBytes.Load() != 0 {
			t.Errorf("seed %d: %d bytes stay, and %d are counted", seed, store.Size(), nodeBytes.Load())
		}
	}
}

func checkArchive(t *testing.T, a *archive, store *memory.Store, entries []*raftpb.Entry) {
	t.Helper()
	for place, entry := range entries {
		point := pointOf(entry)
		within := a.base.Index <= point.Index && point.Index < a.end().Index
		if a.continues(point) != within || a.continues(raftlog.Point{Term: point.Term + 1, Index: point.Index}) {
			t.Fatalf("from %v to %v, it is wrong about %v", a.base, a.end(), point)
		}
		if !within {
			continue
		}
		var read []*raftpb.Entry
		a.readLater(point, func(following []*raftpb.Entry) { read = following })
		settle(store)
		if len(read) == 0 {
			t.Fatalf("nothing follows %v", point)
		}
		for offset, got := range read {
			if want := entries[place+1+offset]; pointOf(got) != pointOf(want) || string(got.Data) != string(want.Data) {
				t.Fatalf("after %v comes %v, and not %v", point, got, want)
			}
		}
	}
}
