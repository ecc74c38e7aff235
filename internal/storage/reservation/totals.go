package reservation

import (
	"maps"
	"math/bits"
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// This file keeps the sum of each key's held rows, so that nobody has to go through them. Rows change only in Book.Put.

// total is such a sum. It has two words, since a count that is set again and again can lend more than one holds.
type total struct{ low, high uint64 }

// A total is stored as a Row, so that it is cached and fetched as one. A total of zero is not stored.
func totalIn(row Row) total { return total{uint64(row.Amount), uint64(row.Due)} }

func (t total) row() Row {
	if t == (total{}) {
		return Row{}
	}
	return Row{State: Held, Amount: int64(t.low), Due: hlc.Timestamp(t.high)}
}

// plus takes an amount that may be negative.
func (t total) plus(amount int64) total {
	low, carry := bits.Add64(t.low, uint64(amount), 0)
	return total{low, t.high + carry + uint64(amount>>63)}
}

func (r Row) heldAmount() int64 {
	if r.State != Held {
		return 0
	}
	return r.Amount
}

// Total returns how much a key's held rows have taken, and whether that fits in a count.
func (b *Book) Total(key []byte) (amount int64, fits bool) {
	if b.held.count == 0 {
		return 0, true
	}
	sum := totalIn(b.totals.peek(key, nil))
	return int64(sum.low), sum.high == 0 && int64(sum.low) >= 0
}

func (b *Book) addToTotal(key []byte, amount int64) {
	if amount == 0 || b.withoutTotals {
		return
	}
	found := b.totals.load(key, nil)
	b.totals.set(found, totalIn(found.row).plus(amount).row())
}

// KeepTotals says whether the log's version has totals. A book that is just opened or restored keeps them.
// One that begins to keep them reads all of its rows, once, to find them.
func (b *Book) KeepTotals(keep bool) {
	begins := keep && b.withoutTotals
	b.withoutTotals = !keep
	if !begins || b.held.count == 0 {
		return
	}
	sums := map[string]total{}
	b.rows.each(func(name []byte, row Row) {
		if row.State == Held {
			key, _ := SplitName(name)
			sums[string(key)] = sums[string(key)].plus(row.Amount)
		}
	})
	for _, key := range slices.Sorted(maps.Keys(sums)) {
		found, _ := b.totals.slotOf([]byte(key), nil)
		found.known = true
		b.totals.set(found, sums[key].row())
	}
}

// IsTotalRow reports whether a row of a book's space is a key's total.
func IsTotalRow(name []byte) bool { return name[0] == totalSpace }
