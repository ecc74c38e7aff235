package table_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

// model is the cells of each key, by name.
type model map[string]map[string]cell.Cell

func (m model) clone() model {
	cloned := model{}
	for key, cells := range m {
		cloned[key] = maps.Clone(cells)
	}
	return cloned
}

// A trial does the same random things to a table and to a model.
type trial struct {
	*testing.T
	random *rand.Rand
	names  int // how many elements a collection may have
	hits   map[string]int
	clock  hlc.Timestamp

	store *memory.Store
	cache *table.Cache
	table *table.Table

	current, durable model
	handOver         func() // finishes the checkpoint that has begun
}

// Some keys begin with others, and go on as an element's name does.
var keys = []string{"", "k", "kf", "kf00001", "x", "y"}

func (t *trial) open(store *memory.Store) {
	if t.store = store; t.table != nil {
		t.table.Close()
	}
	t.table = table.Open(disk.Space{Reader: store, Prefix: []byte("t")}, t.cache)
	t.table.CountKeys(disk.Space{Reader: store, Prefix: []byte("c")})
	t.current, t.handOver = t.durable.clone(), nil
}

func (t *trial) name() string {
	if t.random.IntN(20) == 0 {
		return ""
	}
	return fmt.Sprintf("%s%05d", []string{table.Entries, table.Fields}[t.random.IntN(2)], t.random.IntN(t.names))
}

func (t *trial) write(key string) {
	name, record := t.name(), t.table.Record([]byte(key))
	t.clock++
	old, by := t.current[key][name], cell.Author{Stamp: t.clock}
	choices := []cell.Cell{old.Set(by, fmt.Append(nil, t.clock)), old.Add(by, 1), old.Delete(by)}
	part := cell.Part{Name: name, Cell: choices[t.random.IntN(len(choices))]}
	if !record.Merge([]cell.Part{part}, hlc.Vector{t.clock}) || record.Merge([]cell.Part{part}, hlc.Vector{}) {
		t.Fatal("a write must change a record, and only once")
	}
	t.current[key][name] = old.Merge(part.Cell)
	if record.Drop(cell.Part{Name: name, Cell: old}); part.Cell.Tombstone() && t.random.IntN(2) == 0 {
		record.Drop(part)
		delete(t.current[key], name)
	}
	if record.Vector()[0] != t.clock {
		t.Fatalf("%q has the vector %v after a write at %d", key, record.Vector(), t.clock)
	}
}

// checkpoint starts one, or finishes the one under way.
func (t *trial) checkpoint() {
	switch {
	case t.store.Unsynced() > 0:
		t.store.Sync(1)
	case t.handOver != nil:
		t.handOver()
		t.handOver = nil
	default:
		batch, saving := new(disk.Batch), t.current.clone()
		saved := t.table.Checkpoint(batch)
		t.handOver = func() { t.store.Write(batch, func() { saved(); t.durable = saving }) }
	}
}

func same(a, b cell.Part) bool {
	return a.Name == b.Name && a.Cell.Includes(b.Cell) && b.Cell.Includes(a.Cell) && string(a.Cell.Value()) == string(b.Cell.Value())
}

func (t *trial) compare(key string) {
	record, name := new(table.Record), t.name()
	way := "Glance"
	switch t.random.IntN(3) {
	case 0:
		record, way = t.table.Record([]byte(key)), "Record"
	case 1:
		record, way = t.table.Peek([]byte(key)), "Peek"
	default:
		t.table.TryRead([]byte(key), record)
	}
	t.compareRecord(key, record, way, name)
}

func (t *trial) compareRecord(key string, record *table.Record, way, name string) {
	cells := t.current[key]
	if !same(cell.Part{Cell: record.Cell(name)}, cell.Part{Cell: cells[name]}) && !record.Missed() {
		t.Fatalf("%q %q is %v, want %v", key, name, record.Cell(name), cells[name])
	}
	start, end := max(t.name(), table.Entries), t.name()
	order, most := disk.Order(t.random.IntN(2) == 0), 1+t.random.IntN(t.names)
	var got, want []cell.Part
	live := map[bool]int{} // by whether it is a field
	for _, name := range slices.Sorted(maps.Keys(cells)) {
		if start <= name && name < end {
			want = append(want, cell.Part{Name: name, Cell: cells[name]})
		}
		if name != "" && cells[name].Live() {
			live[strings.HasPrefix(name, table.Fields)]++
		}
	}
	if order == disk.Descending {
		slices.Reverse(want)
	}
	record.Scan(start, end, order, func(part cell.Part) bool {
		got = append(got, part)
		return len(got) < most
	})
	if record.Missed() && way == "Record" {
		t.Fatal("only Peek and Glance may miss")
	} else if record.Missed() {
		return
	}
	t.hits[way]++
	if want = want[:min(len(want), most)]; !slices.EqualFunc(got, want, same) {
		t.Fatalf("a scan of %q from %q to %q gives %d elements, which are not the %d wanted", key, start, end, len(got), len(want))
	}
	if record.Live(keytype.Hash) != live[true] || record.Live(keytype.RedisStream) != live[false] {
		t.Fatalf("%q has %d fields and %d entries, want %v", key, record.Live(keytype.Hash), record.Live(keytype.RedisStream), live)
	}
}

// compareKeys checks Beyond, which strong requests use to find what a copy lacks.
func (t *trial) compareKeys(key, other string) {
	var want []cell.Part
	for _, name := range slices.Sorted(maps.Keys(t.current[key])) {
		if ours := t.current[key][name]; !t.current[other][name].Includes(ours) {
			want = append(want, cell.Part{Name: name, Cell: ours})
		}
	}
	cache := table.NewCache(0, table.Secrets{}, nil)
	theirs := table.Open(disk.Space{Reader: memory.New(), Prefix: []byte("t")}, cache).Record(nil)
	for name, held := range t.current[other] {
		theirs.Merge([]cell.Part{{Name: name, Cell: held}}, hlc.Vector{})
	}
	got := t.table.Record([]byte(key)).Beyond(theirs)
	if t.table.Record([]byte(other)); !slices.EqualFunc(got, want, same) {
		t.Fatalf("%q has %d cells beyond %q, which are not the %d wanted", key, len(got), other, len(want))
	}
}

// restart sometimes leaves the table as an earlier release would have, with no count of its keys.
func (t *trial) restart() {
	image := t.store.Image(0)
	if t.random.IntN(2) == 0 {
		batch := new(disk.Batch)
		batch.Delete([]byte("c"))
		image.Write(batch, nil)
		image.Sync(1)
	}
	t.open(image)
}

func (t *trial) compareCount() {
	var want int64
	for _, cells := range t.current {
		if slices.ContainsFunc(slices.Collect(maps.Values(cells)), cell.Cell.Live) {
			want++
		}
	}
	if got, known := t.table.Keys(); known && got != want {
		t.Fatalf("the table counts %d keys, and has %d", got, want)
	}
}

func (t *trial) step() {
	t.compareCount()
	key := keys[t.random.IntN(len(keys))]
	switch choice := t.random.IntN(100); {
	case choice < 35:
		for range 1 + t.random.IntN(1+t.names/10) {
			t.write(key)
		}
	case choice < 55:
		t.checkpoint()
	case choice < 72:
		t.cache.Trim()
	case choice < 75:
		t.cache.Warm(t.store)
	case choice < 77:
		t.restart()
	case choice < 81:
		t.table.Expect(t.store, []byte(key))
	case choice < 88:
		t.table.Fetch(t.store, []byte(key), func() {})
	case choice < 91:
		t.compareKeys(key, keys[t.random.IntN(len(keys))])
	default:
		t.compare(key)
	}
}

// The larger collections outgrow what a table caches whole.
func TestTableBehavesAsAMapDoes(t *testing.T) {
	for seed, size := range []struct{ names, cache int }{
		{1, 1}, {1, 2 << 10}, {3, 1 << 10}, {3, 4 << 10}, {3, 8 << 10}, {30, 32 << 10}, {700, 1 << 20}, {2000, 1}, {2000, 64 << 10}, {2000, 8 << 20},
	} {
		t.Run(fmt.Sprintf("%+v", size), func(t *testing.T) {
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			cache := table.NewCache(size.cache, table.Secrets{}, nil)
			trial := &trial{T: t, random: random, hits: map[string]int{}, names: size.names, cache: cache, durable: model{}}
			for _, key := range keys {
				trial.durable[key] = map[string]cell.Cell{}
			}
			trial.open(memory.New())
			for range 3000 {
				trial.step()
			}
			if roomy := size.cache >= 1000*size.names; roomy && (trial.hits["Peek"] == 0 || trial.hits["Glance"] == 0) {
				t.Errorf("the reads that found their answers were %v", trial.hits)
			}
		})
	}
}

// writeWide changes or drops many cells together. They may be close or scattered, and some are named twice.
func (t *trial) writeWide(key string) {
	parts := make([]cell.Part, 256+t.random.IntN(t.names)/(1+t.random.IntN(8)))
	for index := range parts {
		t.clock++
		name, by := t.name(), cell.Author{Stamp: t.clock}
		old := t.current[key][name]
		choices := []cell.Cell{old.Set(by, make([]byte, 1<<t.random.IntN(12))), old.Delete(by), old}
		parts[index] = cell.Part{Name: name, Cell: choices[t.random.IntN(len(choices))]}
	}
	record := t.table.Record([]byte(key))
	check := func() {
		for _, part := range parts {
			if got, want := record.Cell(part.Name), t.current[key][part.Name]; !same(cell.Part{Cell: got}, cell.Part{Cell: want}) {
				t.Fatalf("%q %q is %v, want %v", key, part.Name, got, want)
			}
		}
	}
	record.LookAheadTo(parts[t.random.IntN(len(parts)):])
	check()
	switch t.random.IntN(4) {
	case 0:
	case 1:
		record.Drop(parts...)
		for _, part := range parts {
			if part.Cell.Includes(t.current[key][part.Name]) {
				delete(t.current[key], part.Name)
			}
		}
	default:
		record.Merge(parts, hlc.Vector{t.clock})
		for _, part := range parts {
			if !part.Cell.IsZero() {
				t.current[key][part.Name] = t.current[key][part.Name].Merge(part.Cell)
			}
		}
	}
	check()
}

func TestLookingAheadChangesNoAnswer(t *testing.T) {
	for seed, cacheBytes := range []int{1, 64 << 10, 64 << 20} {
		cache := table.NewCache(cacheBytes, table.Secrets{}, nil)
		trial := &trial{T: t, random: rand.New(rand.NewPCG(uint64(seed), 0)), hits: map[string]int{}, names: 2000, cache: cache, durable: model{}}
		for _, key := range keys {
			trial.durable[key] = map[string]cell.Cell{}
		}
		trial.open(memory.New())
		for range 300 {
			trial.writeWide(keys[trial.random.IntN(3)])
			trial.checkpoint()
			trial.step()
		}
	}
}

func TestADroppedKeyLeavesItsVectorAndNoRows(t *testing.T) {
	store := memory.New()
	keys := table.Open(disk.Space{Reader: store, Prefix: []byte("t")}, table.NewCache(0, table.Secrets{}, nil))
	save := func() {
		batch := new(disk.Batch)
		saved := keys.Checkpoint(batch)
		store.Write(batch, saved)
		store.Sync(1)
	}
	tombstone, vector := cell.Part{Name: table.Fields + "x", Cell: cell.Cell{}.Delete(cell.Author{Stamp: 7})}, hlc.Vector{7, 3}
	keys.Record([]byte("k")).Merge([]cell.Part{tombstone}, vector)
	save()
	keys.Record([]byte("k")).Drop(tombstone)
	save()
	if store.Size() != 0 || keys.Collected != vector || keys.Record([]byte("any")).Vector() != vector {
		t.Errorf("%d bytes remain, and a missing key has the vector %v", store.Size(), keys.Record([]byte("any")).Vector())
	}
}

func TestATableBeyondMemorySoonStopsSearchingForNewKeys(t *testing.T) {
	const stored, each = 30_000, 1000
	store := memory.New()
	reader := &memory.Counted{Reader: store}
	space, cache := disk.Space{Reader: reader, Prefix: []byte("t")}, table.NewCache(256<<10, table.Secrets{}, nil)
	keys, written := table.Open(space, cache), 0
	nameOf := func(number int) []byte { return fmt.Appendf(nil, "%08x", uint32(number)*0x9e3779b1) }
	writeNew := func() (searches int) {
		before := reader.Gets
		for range each {
			written++
			part := cell.Part{Name: []string{"", table.Fields + "x"}[written%2], Cell: cell.Cell{}.Set(cell.Author{Stamp: 1}, []byte("v"))}
			keys.Record(nameOf(written)).Merge([]cell.Part{part}, hlc.Vector{1})
			cache.Trim()
		}
		cache.Warm(store)
		batch := new(disk.Batch)
		store.Write(batch, keys.Checkpoint(batch))
		store.Sync(store.Unsynced())
		return reader.Gets - before
	}
	for written < stored {
		writeNew()
	}
	keys.Close()
	cache = table.NewCache(256<<10, table.Secrets{}, nil)
	keys = table.Open(space, cache)
	first, last := writeNew(), 0
	for range 20 {
		last = writeNew()
	}
	if first < each/2 || last > each/10 {
		t.Errorf("%d new keys cost %d searches at first, and %d later", each, first, last)
	}
	for number := 1; number <= written; number++ {
		if record := keys.Record(nameOf(number)); record.Size() == 0 {
			t.Fatalf("key %d is missing", number)
		}
		cache.Trim()
	}
}

// While a table stands in, a deletion names its fields by the old table's storage, and is merged into the new one too.
func TestARecordKeepsNoNameThatAnotherTableLentIt(t *testing.T) {
	cache := table.NewCache(64<<20, table.Secrets{}, nil)
	open := func(prefix string) *table.Table {
		return table.Open(disk.Space{Reader: memory.New(), Prefix: []byte(prefix)}, cache)
	}
	lender, keeper := open("old"), open("new")
	fill := func(into *table.Table, key, prefix string, count int) {
		for _, name := range numbered(prefix, count) {
			into.Record([]byte(key)).Merge([]cell.Part{{Name: name, Cell: cell.Cell{}.Set(cell.Author{Stamp: 1}, nil)}}, hlc.Vector{1})
		}
	}
	fill(lender, "cart", "fa", 200)
	fill(lender, "other", "fz", 200)
	fill(keeper, "cart", "fb", 1100) // too many to be packed, which would copy the names

	var retractions []cell.Part
	lender.Record([]byte("cart")).Scan("f", "g", disk.Ascending, func(part cell.Part) bool {
		retractions = append(retractions, cell.Part{Name: part.Name, Cell: part.Cell.Retract()})
		return true
	})
	keeper.Record([]byte("cart")).Merge(retractions, hlc.Vector{2})
	lender.Record([]byte("other"))

	var names []string
	keeper.Record([]byte("cart")).Scan("f", "g", disk.Ascending, func(part cell.Part) bool {
		names = append(names, part.Name)
		return true
	})
	if !slices.Equal(names, append(numbered("fa", 200), numbered("fb", 1100)...)) {
		t.Errorf("the cart has %d names, which begin %q", len(names), names[:min(3, len(names))])
	}
}

func numbered(prefix string, count int) (names []string) {
	for number := range count {
		names = append(names, fmt.Sprintf("%s%05d", prefix, number))
	}
	return names
}
