package cell_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/keyed"
	"github.com/quayside/tidemark/internal/model/wire"
)

func encoded(c cell.Cell) []byte {
	var w wire.Writer
	c.Encode(&w)
	return w.Bytes
}

func equal(a, b cell.Cell) bool { return bytes.Equal(encoded(a), encoded(b)) }

// history returns the writes and states of four origins that sometimes hear of each other.
// Their clocks are close, so timestamps often tie.
func history(random *rand.Rand) []cell.Cell {
	cells := []cell.Cell{{}}
	var copies [cell.Strong + 1]cell.Cell
	var authors [cell.Strong + 1]cell.Author
	for step := range 40 {
		origin := random.IntN(len(copies))
		own, by := copies[origin], &authors[origin]
		by.Origin, by.Stamp = cell.Origin(origin), by.Stamp+1
		if random.IntN(10) == 0 {
			by.Epoch = by.Stamp
		}
		choices := []cell.Cell{
			own.Set(*by, fmt.Append(nil, step)), own.Delete(*by), own.Retract(),
			own.Add(*by, random.Int64N(20)-10), cells[random.IntN(len(cells))],
			own.Set(*by, fmt.Append(nil, step)).Expiring(*by, by.Stamp+3), cell.Cell{}.Expiring(*by, by.Stamp+3),
			cell.Persisting(*by), cells[random.IntN(len(cells))], own.Add(*by, 1),
			own.Remove(*by), own.Binding(*by, by.Stamp+2, cell.Latest{own.Stamp()}), own.Binding(*by, 0, cell.Latest{}), cell.Beginning(by.Stamp), own.RemnantsRetracted(),
		}
		if deadline := own.Deadline(); deadline.Pending() {
			choices = append(choices, deadline.Advanced(cell.Lapsed), deadline.Advanced(cell.Cleared),
				deadline.Advanced(cell.Withdrawn), deadline.Advanced(cell.Cancelled))
		}
		write := choices[random.IntN(len(choices))]
		copies[origin] = own.Merge(write)
		cells = append(cells, write, copies[origin])
	}
	return cells
}

func fingerprint(c cell.Cell) keyed.Digest { return c.Fingerprint(&keyed.Key{1}, "f") }

func TestCellsFormALattice(t *testing.T) { checkLattice(t, history) }

func checkLattice(t *testing.T, history func(*rand.Rand) []cell.Cell) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		cells := history(random)
		for range 200 {
			a, b, c := cells[random.IntN(len(cells))], cells[random.IntN(len(cells))], cells[random.IntN(len(cells))]
			before, merged := encoded(a), a.Merge(b)
			for law, holds := range map[string]bool{
				"idempotent":                   equal(a.Merge(a), a),
				"commutative":                  equal(merged, b.Merge(a)),
				"associative":                  equal(merged.Merge(c), a.Merge(b.Merge(c))),
				"Includes agrees with Merge":   a.Includes(b) == equal(merged, a),
				"Merge changes neither":        bytes.Equal(before, encoded(a)),
				"decoding undoes encoding":     equal(cell.Decode(wire.NewReader(before)), a),
				"fingerprints tell them apart": equal(a, b) == (fingerprint(a) == fingerprint(b)),
			} {
				if !holds {
					t.Fatalf("seed %d: not so that %s:\n%+v\n%+v\n%+v", seed, law, a, b, c)
				}
			}
		}
	}
}

// The copy that gets it has what was held, or has collected that if it was a tombstone.
func TestANarrowedCellMergesAsTheWholeWould(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		cells := history(random)
		for range 200 {
			held, part := cells[random.IntN(len(cells))], cells[random.IntN(len(cells))]
			whole := held.Merge(part)
			narrowed := whole.NarrowedTo(part)
			readsAlike := narrowed.Live() == whole.Live() && bytes.Equal(narrowed.Value(), whole.Value())
			if narrowed.Size() > part.Size() || !equal(held.Merge(narrowed), whole) || held.Tombstone() && !readsAlike {
				t.Fatalf("seed %d: %+v and %+v give %+v", seed, held, part, narrowed)
			}
		}
	}
}

// The copy that gets it has what was held, or has collected that if it was a tombstone.
func TestACellLessTheWeakerWritesThatAreHeldMergesAsTheWholeWould(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		cells := history(random)
		for range 200 {
			held, part := cells[random.IntN(len(cells))], cells[random.IntN(len(cells))]
			whole := held.Merge(part)
			less := whole.LessWeakerWritesOf(held)
			readsAlike := less.Live() == whole.Live() && bytes.Equal(less.Value(), whole.Value())
			if !equal(held.Merge(less), whole) || held.Tombstone() && !readsAlike || whole.Unseen(held, 0) != part.Unseen(held, 0) {
				t.Fatalf("seed %d: %+v and %+v give %+v", seed, held, part, less)
			}
		}
	}
}

func TestConcurrentWrites(t *testing.T) {
	us := func(stamp hlc.Timestamp) cell.Author { return cell.Author{Origin: 0, Stamp: stamp} }
	eu := func(stamp hlc.Timestamp) cell.Author { return cell.Author{Origin: 1, Stamp: stamp} }
	var none cell.Cell
	five, old := none.Add(us(1), 5), none.Set(us(1), []byte("old"))
	for name, test := range map[string]struct {
		writes []cell.Cell
		want   string
	}{
		"the later value wins":                  {[]cell.Cell{none.Set(eu(2), []byte("new")), old}, "new"},
		"increments add up":                     {[]cell.Cell{five, five.Add(us(2), 1), none.Add(eu(1), 10)}, "16"},
		"a SET resets only what it saw":         {[]cell.Cell{five.Set(eu(9), []byte("100")), five.Add(us(2), 1)}, "101"},
		"a DEL resets only what it saw":         {[]cell.Cell{five.Delete(eu(9)), five.Add(us(2), 1)}, "1"},
		"a DEL that saw all leaves nothing":     {[]cell.Cell{five, five.Delete(eu(2))}, "(nil)"},
		"two resets take a total off once":      {[]cell.Cell{five.Delete(eu(2)), five.Set(us(3), []byte("1"))}, "1"},
		"the reset of a losing write counts":    {[]cell.Cell{five.Delete(us(2)), none.Set(eu(3), []byte("1"))}, "1"},
		"a count of zero exists":                {[]cell.Cell{five, five.Add(us(2), -5)}, "0"},
		"text hides increments":                 {[]cell.Cell{old, none.Add(eu(2), 1)}, "old"},
		"a deletion beats an earlier value":     {[]cell.Cell{none.Delete(eu(2)), old}, "(nil)"},
		"a retraction removes what it saw":      {[]cell.Cell{old.Retract(), old}, "(nil)"},
		"a retraction spares what it did not":   {[]cell.Cell{old.Retract(), none.Set(eu(2), []byte("new"))}, "new"},
		"a new epoch does not reuse a lost sum": {[]cell.Cell{five.Add(us(2), 1), five.Add(cell.Author{Stamp: 4, Epoch: 3}, 10)}, "16"},
	} {
		var merged cell.Cell
		for _, write := range test.writes {
			merged = merged.Merge(write)
		}
		got := "(nil)"
		if merged.Live() {
			got = string(merged.Value())
		}
		if got != test.want || merged.Tombstone() != (test.want == "(nil)") {
			t.Errorf("%s: got %s, want %s", name, got, test.want)
		}
	}
}

func BenchmarkFingerprint(b *testing.B) {
	field, key := cell.Cell{}.Set(cell.Author{Stamp: 1}, []byte("2")), keyed.Key{1}
	b.ReportAllocs()
	for b.Loop() {
		field.Fingerprint(&key, "fsku-00012345")
	}
}

func TestWhatAPurgeTakesFromACellOrAddsToIt(t *testing.T) {
	anyWrite := func(cell.Origin, hlc.Timestamp) bool { return true }
	noWrite := func(cell.Origin, hlc.Timestamp) bool { return false }
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		cells := history(random)
		for range 200 {
			a, b := cells[random.IntN(len(cells))], cells[random.IntN(len(cells))]
			removal, deleted := a.RemovedIn(b, anyWrite), a.Delete(cell.Author{Stamp: 1000})
			for law, holds := range map[string]bool{
				"a removal adds no write":             !removal.Live(),
				"it removes no more than a merge":     a.Merge(b).Includes(removal),
				"it removes all that was deleted":     !a.Merge(a.RemovedIn(deleted, anyWrite)).Live(),
				"it removes only what is accepted":    a.RemovedIn(b, noWrite).IsZero(),
				"a cell removes nothing from itself":  a.RemovedIn(a, anyWrite).IsZero(),
				"to drop a reset adds nothing":        a.Includes(a.WithoutResetUnknownTo(b, 0)),
				"it keeps a reset that is known":      equal(a.WithoutResetUnknownTo(a.Merge(b), 0), a),
				"and one whose tombstone may be gone": equal(a.WithoutResetUnknownTo(cell.Cell{}, 1000), a),
			} {
				if !holds {
					t.Fatalf("seed %d: not so that %s:\n%+v\n%+v", seed, law, a, b)
				}
			}
		}
	}
}
