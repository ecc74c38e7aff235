package cell

import (
	"cmp"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// A quiet key is rid of its hidden writes in one step, since no lease can be on its way. A key that is in constant use is
// never quiet, so it takes three:
//
//  1. A write that finds hidden writes posts a disposal, which says below which stamps they are. From version.Sixth the keeper
//     may do that too, since a key can be kept busy by removals alone.
//  2. The horizon passes that write. Every lease that was made without knowing of the disposal has now arrived.
//     The key's keeper confirms the disposal.
//  3. The horizon passes the confirmation. Every lease that was made from one of those has now arrived too.
//     The keeper destroys what none of them has covered.
//
// A lease can come and be replaced between two steps, while a region that has not seen that renews it. So a write that knows
// of the disposal lowers its stamps to those of the leases that it found. The second round is for writes that did not know.

// disposal is part of leases. A later one takes the place of an earlier.
type disposal struct {
	posted hlc.Timestamp
	// confirmed is zero before step 2, and hlc.Never after step 3.
	confirmed hlc.Timestamp
	below     Stamps
	// since is what OwedSince was as it was posted. It begins with version.Sixth.
	since hlc.Timestamp
}

func (d disposal) pending() bool { return d.posted != 0 && d.confirmed != hlc.Never }

func (d disposal) finished() disposal {
	if d.posted == 0 {
		return disposal{}
	}
	return disposal{posted: d.posted, confirmed: hlc.Never, since: d.since}
}

func (d disposal) join(other disposal) disposal {
	switch {
	case d.posted > other.posted:
		return d
	case d.posted < other.posted:
		return other
	}
	return disposal{d.posted, max(d.confirmed, other.confirmed), d.below.earlier(other.below), max(d.since, other.since)}
}

// DisposalStep returns the time that the horizon must pass for a disposal's next step, or zero if none is pending.
func (c *Cell) DisposalStep() hlc.Timestamp {
	if d := &c.leases.orZero().disposal; d.pending() {
		return max(d.posted, d.confirmed)
	}
	return 0
}

// OwedSince returns the time under which a key that has something to reclaim is filed, which also decides its keeper.
//
// From version.Sixth, nothing but the keeper's work moves that on, and the keeper stays the same meanwhile. So once no keeper
// has a key filed by some time, all that was hidden by then has been destroyed. Before, each step and each mark moved it.
func (c *Cell) OwedSince() hlc.Timestamp {
	d := &c.leases.disposal
	if d.pending() {
		return cmp.Or(d.since, c.DisposalStep())
	}
	since := c.LastLeaseChange()
	if c.leases.ruled == 0 && d.since == 0 {
		return since
	}
	return max(min(since, c.firstCome()), d.posted)
}

// firstCome returns the first deadline that has come and may still hide something, or hlc.Never.
func (c *Cell) firstCome() hlc.Timestamp {
	var s standing
	s.load(c, hlc.Never)
	var after hlc.Timestamp
	if s.ended.spent {
		after = s.ended.until
	}
	first := hlc.Never
	note := func(until hlc.Timestamp) {
		if after < until && until <= max(s.passed, s.last.until) {
			first = min(first, until)
		}
	}
	s.eachExpiry(func(e expiry) { note(e.until) })
	for _, chosen := range s.choices() {
		note(chosen.until)
	}
	for origin := range Strong + 1 {
		for added := range s.terms(origin) {
			note(added.until)
		}
	}
	return first
}

// Disposable returns the stamps below which a pending disposal may destroy writes. No lease has covered those since it was posted.
func (c *Cell) Disposable() Stamps {
	d := &c.leases.orZero().disposal
	var then standing
	then.load(c, d.posted)
	return d.below.earlier(then.cover().Leased).earlier(c.Cover().From)
}

// disposalAfter returns what a write with a lease adds to the disposal.
func (c *Cell) disposalAfter(stamp hlc.Timestamp, cover *Cover, found Found) disposal {
	if found.Hidden && c.DisposalStep() == 0 {
		posted := disposal{posted: stamp, below: cover.From.earlier(allAt(stamp))}
		if found.Ruled {
			posted.since = c.OwedSince()
		}
		return posted
	}
	return c.narrowedDisposal()
}

// Posting returns the keeper's write that posts a disposal.
func (c *Cell) Posting(stamp hlc.Timestamp) Cell {
	cover := c.Cover()
	return Cell{leases: leases{disposal: c.disposalAfter(stamp, &cover, Found{Hidden: true, Ruled: true})}.stored()}
}

// narrowedDisposal returns the pending disposal, less what the present leases have covered. It is zero if that is no change.
func (c *Cell) narrowedDisposal() disposal {
	if c.DisposalStep() == 0 {
		return disposal{}
	}
	narrowed := c.leases.disposal
	narrowed.below = c.Disposable()
	if narrowed == c.leases.disposal {
		return disposal{}
	}
	return narrowed
}

// DisposalConfirmed reports whether a pending disposal has had its second step.
func (c *Cell) DisposalConfirmed() bool { return c.leases.disposal.confirmed != 0 }

// Confirming returns the write of that step.
func (c *Cell) Confirming(stamp hlc.Timestamp) Cell {
	d := c.leases.disposal
	d.confirmed = stamp
	return Cell{leases: leases{disposal: d}.stored()}
}

// Disposed returns the write that finishes a disposal, which may take the value and so that value's lease. If more may be
// hidden by now, it posts the next at once, for the same keeper.
func (c *Cell) Disposed(below *Stamps, stamp hlc.Timestamp) Cell {
	last := &c.leases.disposal
	next := last.finished()
	if hidden := c.Cover().From.earlier(allAt(stamp)); hidden != *below {
		owed := c.OwedSince()
		since := owed + (max(last.posted, owed)-owed)/hlc.Regions*hlc.Regions
		next = disposal{posted: stamp, below: hidden, since: since}
	}
	written := Cell{leases: leases{disposal: next}.stored()}
	if c.Before(below).stamp == 0 { // the value stays, and its deadline may yet prove to have been removed
		return written
	}
	return written.Merge(c.endingOfValue())
}

// DisposedInFifth is that before version.Sixth.
func (c *Cell) DisposedInFifth() Cell {
	return Cell{leases: leases{disposal: c.leases.disposal.finished()}.stored()}.Merge(c.endingOfValue())
}

func (d *disposal) encode(w *wire.Writer) {
	w.Uint(uint64(d.posted))
	encodeNear(w, d.posted, d.confirmed)
	d.below.encode(w, d.posted)
}

func decodeDisposal(r *wire.Reader) disposal {
	posted := r.ShortStamp()
	return disposal{posted: posted, confirmed: decodeNear(r, posted), below: decodeStamps(r, posted)}
}
