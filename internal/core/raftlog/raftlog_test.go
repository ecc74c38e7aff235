package raftlog_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
)

func open(t *testing.T, store *memory.Store) *raftlog.Log {
	log, err := raftlog.Open(store, []byte("l"))
	if err != nil {
		t.Fatal(err)
	}
	return log
}

func entry(term, index uint64, size int) *raftpb.Entry {
	return &raftpb.Entry{Term: &term, Index: &index, Data: bytes.Repeat([]byte{byte(term + index)}, size)}
}

func snapshot(at raftlog.Point) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Term: &at.Term, Index: &at.Index}}
}

func same(a, b *raftpb.Entry) bool {
	return a.GetTerm() == b.GetTerm() && a.GetIndex() == b.GetIndex() && bytes.Equal(a.Data, b.Data)
}

// Entries are large enough that the log cannot keep them all in memory.
func TestLogBehavesAsRaftsOwnStorageDoes(t *testing.T) {
	random, store, model := rand.New(rand.NewPCG(1, 0)), memory.New(), raft.NewMemoryStorage()
	log, generation := open(t, store), uint64(0)
	_ = model.ApplySnapshot(snapshot(raftlog.Genesis))
	somewhere := func() uint64 { return log.Base().Index + random.Uint64N(log.Last().Index-log.Base().Index+1) }
	for term := uint64(2); term < 1000; term++ {
		switch choice := random.IntN(100); {
		case choice < 70:
			after := log.Last().Index
			if choice < 5 {
				after = somewhere()
			}
			entries := []*raftpb.Entry{entry(term, after+1, random.IntN(200<<10)), entry(term, after+2, 0)}
			log.Append(entries, nil)
			_ = model.Append(entries)
		case choice < 90:
			store.Sync(store.Unsynced())
			log.Evict(somewhere())
		case choice < 95:
			unwanted, saved := somewhere(), somewhere()
			log.Truncate(unwanted, saved, 1<<30)
			_ = model.Compact(min(unwanted, saved)) // it refuses only to do nothing
		case choice < 96:
			base := raftlog.Point{Term: term, Index: log.Last().Index + 3}
			generation++
			log.Reset(base, generation, nil)
			_ = model.ApplySnapshot(snapshot(base))
		default:
			store = store.Image(store.Unsynced())
			log = open(t, store)
		}

		first, _ := model.FirstIndex()
		last, _ := model.LastIndex()
		if log.Base().Index != first-1 || log.Last().Index != last || log.Generation() != generation {
			t.Fatalf("step %d: the log runs from %v to %v, want from %d to %d", term, log.Base(), log.Last(), first-1, last)
		}
		index := somewhere() + random.Uint64N(3) - 1
		got, gotErr := log.Term(index)
		if want, wantErr := model.Term(index); got != want || gotErr != wantErr {
			t.Fatalf("step %d: the term at %d is %d, %v; want %d, %v", term, index, got, gotErr, want, wantErr)
		}
		if first <= index && index <= last {
			want, _ := model.Entries(index, last+1, 1<<40)
			all, _ := log.Entries(index, last+1, 1<<40)
			one, _ := log.Entries(index, last+1, 0)
			if !slices.EqualFunc(all, want, same) || !slices.EqualFunc(one, want[:1], same) {
				t.Fatalf("step %d: the entries from %d differ", term, index)
			}
		}
	}
}

func TestALogOverItsLimitKeepsWhatIsNotSaved(t *testing.T) {
	log := open(t, memory.New())
	for index := uint64(2); index <= 10; index++ {
		log.Append([]*raftpb.Entry{entry(1, index, 1000)}, nil)
	}
	if log.Truncate(0, 8, 5500); log.Base().Index != 5 {
		t.Errorf("with room for five of ten entries, the base is %v", log.Base())
	}
	if log.Truncate(0, 8, 0); log.Base().Index != 8 {
		t.Errorf("with eight entries saved, the base is %v", log.Base())
	}
}

func TestAGapIsDamage(t *testing.T) {
	store := memory.New()
	open(t, store).Append([]*raftpb.Entry{entry(1, 2, 1), entry(1, 4, 1)}, nil)
	if _, err := raftlog.Open(store, []byte("l")); err == nil {
		t.Error("a log with a gap was opened")
	}
}
