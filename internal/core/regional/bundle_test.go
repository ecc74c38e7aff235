package regional

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
)

var bundledKeys = []string{"a", "b", "c"}

// publishBundle has a strong write give each of the keys a value, and returns the bundle's vector.
func (m *Machine) publishBundle(t *testing.T, value string) hlc.Vector {
	by := cell.Author{Origin: cell.Strong, Stamp: m.clock + 1}
	b := Bundle{Basis: Basis{StrongClock: by.Stamp}}
	for _, key := range bundledKeys {
		b.Deltas = append(b.Deltas, cell.Delta{Key: []byte(key), Parts: []cell.Part{{Cell: cell.Cell{}.Set(by, []byte(value))}}})
	}
	if m.Apply(b.Encode()); m.Outcome().Refused {
		t.Fatal("the bundle was refused")
	}
	return m.Outcome().Vector
}

func (m *Machine) expectShown(t *testing.T, how string, vector hlc.Vector) {
	for _, key := range bundledKeys {
		if record := m.Record([]byte(key)); string(record.Cell("").Value()) != "1" || !vector.Within(record.Vector()) {
			t.Errorf("%s, %s is %q at %v; want 1 at %v", how, key, record.Cell("").Value(), record.Vector(), vector)
		}
	}
}

func TestEveryKeyOfABundleIsHiddenAndThenShown(t *testing.T) {
	origin, m := servingMachine(t, us), servingMachine(t, eu)
	earlier := origin.increment(t, "n", hlc.Vector{})
	applyAll([]*Machine{m}, Receive(origin.batchFor(m)), Cover(0, earlier))
	vector := origin.publishBundle(t, "1")
	origin.expectShown(t, "at its origin", vector)
	batch := origin.batchFor(m)
	if !batch.Readable() {
		t.Fatal("the batch is not readable")
	}
	m.Apply(Receive(batch))
	for _, indexed := range []bool{false, true} {
		if indexed {
			m.IndexHidden(vector, func(cell.Delta) bool { return true })
			m.SiftHidden(vector, func(hidden cell.Delta) bool { return string(hidden.Key) == "c" })
		}
		for _, key := range append(bundledKeys, "other") {
			matters := func(hidden cell.Delta) bool { return string(hidden.Key) == key && len(hidden.Parts) == 1 }
			hides, shows := m.MayHide(us, vector[us], []byte(key), matters), m.Shows([]byte(key), vector)
			if want := key != "other"; hides != want || shows == want {
				t.Errorf("indexed: %v; for %s, MayHide is %v and Shows %v", indexed, key, hides, shows)
			}
		}
	}
	m.Apply(Cover(0, vector))
	m.expectShown(t, "once revealed", vector)
}

// The first key's write has come in another region's bundle, which must then show wherever this one does.
func TestABundleDependsOnTheKeysThatNoLongerLackAnything(t *testing.T) {
	first, second := servingMachine(t, us), servingMachine(t, eu)
	written := []cell.Part{{Cell: cell.Cell{}.Set(cell.Author{Origin: cell.Strong, Stamp: 5}, []byte("1"))}}
	a, b := cell.Delta{Key: []byte("a"), Parts: written}, cell.Delta{Key: []byte("b"), Parts: written}
	first.Apply(Bundle{Basis{StrongClock: 5}, []cell.Delta{a}}.Encode())
	earlier := first.Outcome().Vector
	applyAll([]*Machine{second}, Receive(first.batchFor(second)), Cover(0, earlier), Bundle{Basis{StrongClock: 5}, []cell.Delta{a, b}}.Encode())
	if vector := second.Record(b.Key).Vector(); !earlier.Within(vector) {
		t.Errorf("b has the past %v, without %v", vector, earlier)
	}
}

func TestASpanHasEveryKeyOfABundle(t *testing.T) {
	speakers, m := []*Machine{servingMachine(t, us), servingMachine(t, eu)}, servingMachine(t, ap)
	applyAll(append(speakers, m), Cover(100, hlc.Vector{}))
	showAll([]*Machine{m}, speakers, 100)
	vector := speakers[0].publishBundle(t, "1")
	applyAll(speakers, Cover(200, hlc.Vector{}))
	for _, speaker := range speakers {
		applyAll([]*Machine{m}, speaker.spansOf(100, 200, 1<<20)...)
	}
	m.Apply(Cover(200, hlc.Vector{200, 200}))
	m.expectShown(t, "after the leap", vector)
}

func TestAStagedCopyGetsEveryKeyOfABundle(t *testing.T) {
	m, source := servingMachine(t, us), servingMachine(t, eu)
	source.incrementOnce("n", "theirs")
	saved, keys, ids := source.pages()
	m.Apply(BeginCopy(1, saved, Rewinds{}))
	vector := m.publishBundle(t, "1")
	applyAll([]*Machine{m}, CopyRows(1, keys), CopyRows(1, ids), Cover(0, m.Closed()))
	m.Apply(Cover(0, m.Closed()))
	if m.Copying() || m.StandsIn() {
		t.Fatal("the copy has not ended")
	}
	m.expectShown(t, "in the new table", vector)
}

func TestATapAndAVettingTakeEveryKeyOfABundle(t *testing.T) {
	m := servingMachine(t, us)
	tap := m.OpenTap(1 << 20)
	vector := m.publishBundle(t, "1")
	tapped, _ := tap.Between(&Image{}, vector)
	var own []cell.Delta
	m.OwnWrites(0, func(write OwnWrite) bool {
		if write.Published {
			own = write.Deltas
		}
		return true
	})
	for _, deltas := range [][]cell.Delta{tapped, own} {
		var keys []string
		for _, delta := range deltas {
			keys = append(keys, fmt.Sprintf("%s=%s", delta.Key, delta.Parts[0].Cell.Value()))
		}
		if !slices.Equal(keys, []string{"a=1", "b=1", "c=1"}) {
			t.Errorf("found %v", keys)
		}
	}
}

func TestABatchWithADamagedBundleIsNotReadable(t *testing.T) {
	origin, m := servingMachine(t, us), servingMachine(t, eu)
	origin.publishBundle(t, "1")
	whole := origin.batchFor(m)
	for index := range whole.Records {
		damaged := whole
		damaged.Records = slices.Clone(whole.Records)
		damaged.Records[index] = 0x7f
		if damaged.Readable() && index > 0 {
			deltasIn(damaged.Records[1:]) // which panics if the record does not decode
		}
	}
	whole.Records = slices.Clone(whole.Records[:len(whole.Records)-1])
	whole.Records[0]--
	if whole.Readable() {
		t.Error("a bundle that is cut short is readable")
	}
}
