package table

import (
	"math"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// Partial reports whether the disk may have something of the table that the cache lacks.
// Until then there is no need to look ahead.
func (t *Table) Partial() bool { return t.coldFrom != nil || t.dropped }

// MayReadDisk reports whether any use of the table could wait for its rows, or for a layer's.
func (t *Table) MayReadDisk() bool { return t.Partial() || t.folding.mayReadDisk() }

// RoomAhead returns about how many light keys can be fetched together, and all be kept.
func (t *Table) RoomAhead() int {
	if !t.Partial() {
		return math.MaxInt
	}
	return t.cache.budget / lightBytes
}

// Expect starts to fetch what a write to a key is about to need. Of a large collection only the caller can tell
// that. It then returns a record that avoids the disk, to be used as the write will and then told to ExpectMissed.
func (t *Table) Expect(store disk.Store, key []byte) (large *Record) {
	lacks, large := t.lacksForWrite(key)
	if !lacks {
		return large
	}
	if t.awaiting == nil {
		t.fetch(store, "", key, false, func() {})
	} else if t.join(store, turn{light: t.LoadsLittle(key)}, key, false, t.awaiting.done) {
		t.awaiting.fetches++
	}
	return nil
}

// Foresee is Expect for a write that will be applied later, and that no request waits for yet.
// Few of these fetches go on at once, so that the others do not queue behind them.
func (t *Table) Foresee(store disk.Store, key []byte) {
	if !t.Foresees() {
		return
	}
	lacks, _ := t.lacksForWrite(key)
	if lacks {
		t.foreseeOrAwait(store, key)
	}
}

// Foresees reports whether Foresee could do anything now.
func (t *Table) Foresees() bool {
	return t.MayReadDisk() && !t.Awaiting() && t.MayExpect()
}

// ExpectForeseen is Expect for one of many writes that have come due. Their fetches still go a few at a time.
// It is only for the inside of Await.
func (t *Table) ExpectForeseen(store disk.Store, key []byte) (large *Record) {
	t.noteDue(key)
	lacks, large := t.lacksForWrite(key)
	if lacks && t.join(store, turn{foreseen: true, due: true}, key, false, t.awaiting.done) {
		t.awaiting.fetches++
	}
	return large
}

func (t *Table) lacksForWrite(key []byte) (lacks bool, large *Record) {
	if !t.MayExpect() || !t.MayReadDiskFor(key) {
		return false, nil
	}
	record, cached := t.cached(key, getting)
	t.Charge(1, len(key)+len(t.working.packed))
	mayCome, comesFromDisk := t.folding.mayComeFor(key)
	if comesFromDisk || t.folding.mayLackBlocks(key, record.mark) {
		return true, nil
	}
	if !cached && t.mayStore(key) {
		return true, nil
	}
	t.offerIfSaved(record)
	if !cached {
		return false, nil
	}
	if mayCome && record.lacksElements() {
		return true, nil
	}
	if record.inPart() && !t.unfolded(record) {
		record.AvoidDisk()
		return false, record
	}
	// A Redis stream's new entry needs none of the old, but a span may also repeat or remove some.
	return record.lacksElements() && (!record.hasEntries() || t.unfolded(record) && t.foldLacksElements(record)), nil
}

// awaiting gathers the fetches that one call of Await depends on.
type awaiting struct {
	fetches int
	done    func()
}

// Await returns how many of the keys that expect names are on their way from the disk.
// It calls done as each comes, from a later event.
func (t *Table) Await(expect, done func()) (fetches int) {
	gathered := awaiting{done: done}
	t.awaiting = &gathered
	t.folding.coming = nil
	t.forgetDue()
	expect()
	t.awaiting = nil
	return gathered.fetches
}

// Awaiting reports whether the caller is inside Await.
func (t *Table) Awaiting() bool { return t.awaiting != nil }

// allowance is what expecting and foreseeing may cost, counted as Effort is. The zero allowance has no bound.
type allowance struct {
	bounded bool
	left    int
}

// Allow calls expect, in which the table passes over all keys once it has spent so much effort. It returns what was
// spent. A key of a few bytes can name a whole collection, so the size of the commands is no bound.
func (t *Table) Allow(effort int, expect func()) (spent int) {
	t.allowance = allowance{true, effort}
	expect()
	spent = effort - t.allowance.left
	t.allowance = allowance{}
	return spent
}

// MayExpect reports whether any of the allowance is left.
func (t *Table) MayExpect() bool { return !t.allowance.bounded || t.allowance.left > 0 }

// Charge counts against the allowance some rows that have been decoded.
func (t *Table) Charge(rows, bytes int) { t.allowance.left -= rows*rowEffort + bytes }
