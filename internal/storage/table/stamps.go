package table

import (
	"github.com/tidwall/btree"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// Expiry sometimes needs the stamps of all of a key's elements, for a command such as TTL or HSET whose user has no
// reason to expect that. So a transaction is not charged for them. It goes through the key once, and keeps them in order.

// stampIndex counts the live writes in a key's elements, hidden or not, by origin and stamp.
type stampIndex [cell.Strong + 1]btree.Map[hlc.Timestamp, int]

// count adds an element's writes if sign is 1, or takes them out if -1.
func (x *stampIndex) count(element *cell.Cell, sign int) {
	element.LiveStamps(func(origin cell.Origin, stamp hlc.Timestamp) {
		if writes, _ := x[origin].Get(stamp); writes+sign > 0 {
			x[origin].Set(stamp, writes+sign)
		} else {
			x[origin].Delete(stamp)
		}
	})
}

func (x *stampIndex) outermost(origin cell.Origin, from, through hlc.Timestamp) (first, last hlc.Timestamp, found bool) {
	x[origin].Ascend(from, func(stamp hlc.Timestamp, _ int) bool {
		first, found = stamp, stamp <= through
		return false
	})
	x[origin].Descend(through, func(stamp hlc.Timestamp, _ int) bool {
		last = stamp
		return false
	})
	return first, last, found
}

// keptStamps returns the key's index, or nil if it has none.
func (r *Record) keptStamps() *stampIndex {
	if tally := r.tally(); tally != nil {
		return tally.stamps[string(r.key)]
	}
	return nil
}

// HasStamps reports whether AddEnds would now need no scan.
func (r *Record) HasStamps() bool { return r.keptStamps() != nil }

// stamps returns the key's index, which it may first make. It returns nil outside a transaction.
func (r *Record) stamps() *stampIndex {
	tally, made := r.tally(), r.keptStamps()
	if tally == nil || made != nil {
		return made
	}
	made = new(stampIndex)
	tally.overlook(r, r.scanRows, firstName, scoreRows, func(part cell.Part) bool {
		made.count(&part.Cell, 1)
		return true
	})
	if tally.stamps == nil {
		tally.stamps = map[string]*stampIndex{}
	}
	tally.stamps[string(r.key)] = made
	return made
}

// AddEnds adds the key's elements to ends.
func (r *Record) AddEnds(ends *cell.Ends) {
	if r.LiveElements() == 0 {
		return
	}
	index := r.stamps()
	if index != nil {
		ends.AddAmong(index.outermost)
	}
	for _, collection := range keytype.Collections {
		switch start, end := Names(collection); {
		case r.Live(collection) == 0:
		case index != nil:
			r.handled += r.effortToScan() // where an entry ends is part of the format
		default:
			r.ScanShown(start, end, func(part cell.Part) bool {
				ends.Add(part.Cell)
				return true
			})
		}
	}
}

// LatestAdded returns the latest of the key's live writes, without its value. It counts hidden writes too.
func (r *Record) LatestAdded() (live cell.Latest) {
	if live.AddIncrements(r.value); r.LiveElements() == 0 && r.hidden == 0 {
		return live
	}
	index := r.stamps()
	if index == nil {
		r.Scan(firstName, scoreRows, disk.Ascending, func(part cell.Part) bool {
			live.Add(part.Cell)
			return true
		})
		return live
	}
	r.handled += r.effortToScan() // as in AddEnds
	for origin := range index {
		last, _, _ := index[origin].Max()
		live[origin] = max(live[origin], last)
	}
	return live
}
