package service

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A table is saved part way through random writes. With the rest laid over it,
// pages of any size must give each live cell of the final state once.
func TestPagesHoldTheImageAndTheLaterWrites(t *testing.T) {
	for seed := range uint64(200) {
		random, store := rand.New(rand.NewPCG(seed, 0)), memory.New()
		space := disk.Space{Reader: store, Prefix: []byte("t")}
		live, want := table.Open(space, table.NewCache(1<<20, table.Secrets{}, nil)), map[string]string{}
		var later []cell.Delta
		savedAfter := hlc.Timestamp(1 + random.IntN(60))
		for stamp := hlc.Timestamp(1); stamp <= 60; stamp++ {
			key, name := []byte("abcd"[random.IntN(2):2+random.IntN(3)]), []string{"", "fa", "fb"}[random.IntN(3)]
			record, by := live.Record(key), cell.Author{Stamp: stamp}
			old := record.Cell(name)
			written := []cell.Cell{old.Set(by, fmt.Append(nil, stamp)), old.Add(by, 5), old.Delete(by)}[random.IntN(3)]
			parts := []cell.Part{{Name: name, Cell: written}}
			record.Merge(parts, hlc.Vector{stamp})
			if delete(want, table.Place(key, name)); record.Cell(name).Live() {
				want[table.Place(key, name)] = string(record.Cell(name).Value())
			}
			if stamp > savedAfter {
				later = append(later, cell.Delta{Key: key, Parts: parts})
			} else if stamp == savedAfter {
				save(live, store)
			}
		}
		if got := readAll(t, newSnapshot(table.Stored{Space: space}, later, true), 1+random.IntN(100)); !maps.Equal(got, want) {
			t.Fatalf("seed %d: got %q, want %q", seed, got, want)
		}
	}
}

// Before the fourth version, an HDEL left a tombstone with its own stamp, which cancelled no deadline.
func TestPagesLeaveOutAKeyThatExpiredBeforeAnOlderVersionsRemoval(t *testing.T) {
	key, first := []byte("session"), cell.Author{Stamp: 1}
	writes := []cell.Delta{
		{Key: key, Parts: []cell.Part{{Name: "frole", Cell: cell.Cell{}.Set(first, []byte("admin"))}}},
		{Key: key, Parts: []cell.Part{{Cell: cell.Cell{}.Expiring(first, 5).Lapse()}}},
		{Key: key, Parts: []cell.Part{{Name: "fother", Cell: cell.Cell{}.Delete(cell.Author{Stamp: 9, Origin: 1})}}},
	}
	for _, upgraded := range []bool{false, true} {
		for saved := range len(writes) + 1 {
			if upgraded && saved < len(writes) {
				continue
			}
			store := memory.New()
			live := table.Open(disk.Space{Reader: store, Prefix: []byte("t")}, table.NewCache(1<<20, table.Secrets{}, nil))
			live.FollowRulesOf(new(version.Third))
			for _, write := range writes[:saved] {
				live.Record(key).Merge(write.Parts, hlc.Vector{9})
			}
			save(live, store)
			if got := readAll(t, newSnapshot(live.Stored(), writes[saved:], upgraded), 100); len(got) != 0 {
				t.Errorf("with %d writes saved, and upgraded %v, the pages have %q", saved, upgraded, got)
			}
		}
	}
}

func save(live *table.Table, store *memory.Store) {
	batch := new(disk.Batch)
	live.Checkpoint(batch)
	store.Write(batch, nil)
	store.Sync(1)
}

func readAll(t *testing.T, s *snapshot, pageBytes int) map[string]string {
	values := map[string]string{}
	for from := ""; ; {
		page, next := s.page(from, pageBytes)
		items, _ := page.Items()
		for _, item := range items {
			place := table.Place(item.Key, string(item.Name))
			if _, repeated := values[place]; repeated {
				t.Fatalf("%q came twice", place)
			}
			values[place] = string(item.Value)
		}
		if from = next; next == "" {
			return values
		}
	}
}
