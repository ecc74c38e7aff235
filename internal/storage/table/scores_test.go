package table_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

// scores is so few that members often return to one that they have had.
const scores = 6

func (t *trial) writeScores(count int) {
	var parts []cell.Part
	for range count {
		t.clock++
		name := fmt.Sprint(table.SortedMembers, t.random.IntN(t.names))
		old := t.current["k"][name]
		write := old.SetScore(cell.Author{Stamp: t.clock}, float64(t.random.IntN(scores)-scores/2))
		if old.Live() && t.random.IntN(3) == 0 {
			write = old.Retract()
		}
		t.current["k"][name] = old.Merge(write)
		parts = append(parts, cell.Part{Name: name, Cell: write})
	}
	t.table.Record([]byte("k")).Merge(parts, hlc.Vector{t.clock})
}

// removeScores removes the members on one side of a score, and perhaps drops their tombstones.
func (t *trial) removeScores() {
	bound := float64(t.random.IntN(scores+2) - scores/2)
	sign := float64(1 - 2*t.random.IntN(2))
	drops := t.random.IntN(2) == 0
	var parts []cell.Part
	for number := range t.names {
		name := fmt.Sprint(table.SortedMembers, number)
		if old := t.current["k"][name]; !old.IsZero() && sign*old.Score() < bound {
			parts = append(parts, cell.Part{Name: name, Cell: old.Retract()})
			t.current["k"][name] = old.Retract()
			if drops {
				delete(t.current["k"], name)
			}
		}
	}
	record := t.table.Record([]byte("k"))
	record.Merge(parts, hlc.Vector{})
	if drops {
		record.Drop(parts...)
	}
}

type scored struct {
	member string
	score  float64
}

func (t *trial) compareScores() {
	least := float64(t.random.IntN(1+t.random.IntN(scores)) - scores/2)
	most := float64(scores/2 - t.random.IntN(1+t.random.IntN(scores)))
	var want []scored
	for name, member := range t.current["k"] {
		if score := member.Score(); member.Live() && least <= score && score <= most {
			want = append(want, scored{name[len(table.SortedMembers):], score})
		}
	}
	slices.SortFunc(want, func(a, b scored) int {
		return cmp.Or(cmp.Compare(a.score, b.score), strings.Compare(a.member, b.member))
	})
	order := disk.Order(t.random.IntN(2) == 0)
	if order == disk.Descending {
		slices.Reverse(want)
	}
	record := new(table.Record)
	switch t.random.IntN(4) {
	case 0:
		t.table.TryRead([]byte("k"), record)
	case 1:
		record = t.table.Peek([]byte("k"))
	default:
		record = t.table.Record([]byte("k"))
	}
	var got []scored
	limit := 1 + t.random.IntN(1+t.random.IntN(t.names))
	record.ScanScores(command.OrdinalOf(least), command.OrdinalOf(most), order, func(member string, score float64) bool {
		got = append(got, scored{member, score})
		return len(got) < limit
	})
	want = want[:min(limit, len(want))]
	if !record.Missed() && !slices.Equal(got, want) {
		t.Fatalf("from %v to %v:\n got %.900s\nwant %.900s", least, most, fmt.Sprint(got), fmt.Sprint(want))
	}
}

func TestScoresStayInOrderThroughCheckpointsEvictionsAndRestarts(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(test *testing.T) {
			t := &trial{T: test, random: rand.New(rand.NewPCG(seed, 0)), names: []int{4, 40, 600, 1800}[seed%4],
				cache:   table.NewCache([]int{0, 1 << 20, 16 << 20}[seed%3], table.Secrets{}, nil),
				durable: model{"k": {}}}
			t.reopen(memory.New())
			for range 500 {
				switch roll := t.random.IntN(100); {
				case roll < 25:
					t.writeScores(1)
				case roll < 35:
					t.writeScores(1 + t.random.IntN(t.names/4))
				case roll < 37:
					t.removeScores()
				case roll < 55:
					t.checkpoint()
				case roll < 60:
					t.table.Fetch(t.store, []byte("k"), func() {})
				case roll < 62:
					t.cache.Warm(t.store)
				case roll < 63:
					t.reopen(t.store.Image(0))
				default:
					t.compareScores()
				}
				t.cache.Trim()
			}
		})
	}
}

// reopen is open, on a store that may hide a checkpoint until it is durable.
func (t *trial) reopen(store *memory.Store) {
	if t.random.IntN(2) == 0 {
		store.ShowOnlyDurable()
	}
	t.open(store)
}
