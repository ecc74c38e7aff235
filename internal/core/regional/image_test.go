package regional

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
)

func (m *Machine) imageNow() *Image {
	header := m.saveNow()
	return m.ImageOf(transfer.Frozen{View: m.data.space.Reader.(*memory.Store).Freeze(), Prefix: m.data.space.Prefix, Header: header})
}

func TestAnImageOfAFoldHasTheRowsThatTheFoldLeaves(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 3))
		speakers, listener := []*Machine{servingMachine(t, us), servingMachine(t, eu)}, servingMachine(t, ap)
		listeners := []*Machine{listener}
		applyAll(append(speakers, listener), Cover(1.8e15, hlc.Vector{}))
		_, _, after := []opening{collectingAll, keepingTombstones, streamingOldCellsLate}[seed%3](t, random, speakers, listeners)
		target := converse(t, random, speakers, 200)
		for _, speaker := range speakers {
			applyAll(listeners, speaker.spansOf(after, target, 4000<<random.IntN(5))...)
		}
		listener.Apply(Cover(target, hlc.Vector{target, target}))
		for range random.IntN(10) {
			applyAll(listeners, randomWrite(t, random), Fold(random.IntN(600)))
		}
		image := listener.imageNow()
		if !image.Folds() {
			t.Fatalf("seed %d: the fold has ended, so this shows nothing", seed)
		}
		for listener.Folding() {
			listener.Apply(Fold(600))
		}
		want, which := rowsIn(listener.imageNow().Space), fmt.Sprint("seed ", seed)
		expectSame(t, which+", scanned", rowsIn(image.Space), want)

		names, found, begunAt := slices.Sorted(maps.Keys(want)), map[string]string{}, map[string]string{}
		for _, index := range random.Perm(len(names)) {
			row, _ := image.Get([]byte(names[index]))
			found[names[index]] = string(row)
			rest := image.Span()
			if index > 0 {
				rest.Start = []byte(names[index-1] + "\x00")
			}
			image.Scan(rest, disk.Ascending, func(name, row []byte) bool {
				begunAt[string(name)] = string(row)
				return false
			})
		}
		expectSame(t, which+", searched", found, want)
		expectSame(t, which+", scanned from each row", begunAt, want)
	}
}

func TestAnImageOfAFoldHasKeysOfEveryLength(t *testing.T) {
	speakers, listener := []*Machine{servingMachine(t, us), servingMachine(t, eu)}, servingMachine(t, ap)
	applyAll(append(speakers, listener), Cover(1.8e15, hlc.Vector{}))
	_, _, after := keepingTombstones(t, rand.New(rand.NewPCG(1, 3)), speakers, []*Machine{listener})
	for length := 1; length <= command.MaxKeyBytes; length++ {
		speakers[0].beginEntry()
		speakers[0].do(t, "ZADD", strings.Repeat("k", length), "2", "a", "1", "b")
	}
	target := speakers[0].clock + 1
	applyAll(speakers, Cover(target, hlc.Vector{}))
	for _, speaker := range speakers {
		applyAll([]*Machine{listener}, speaker.spansOf(after, target, 64<<10)...)
	}
	listener.Apply(Cover(target, hlc.Vector{target, target}))
	image := listener.imageNow()
	for listener.Folding() {
		listener.beginEntry()
		listener.Apply(Fold(600))
	}
	got, want := rowsIn(image.Space), rowsIn(listener.imageNow().Space)
	if !image.Folds() || len(want) < command.MaxKeyBytes || !maps.Equal(got, want) {
		t.Errorf("the image has %d rows, and the fold leaves %d; it was taken during the fold: %v", len(got), len(want), image.Folds())
	}
}
