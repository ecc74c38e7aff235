package cell

import (
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// A quiet key is rid of its hidden writes in one step, since no lease can be on its way. A key that is in constant use is
// never quiet, so it takes three:
//
//  1. A write that finds hidden writes posts a disposal, which says below which stamps they are.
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
}

func (d disposal) pending() bool { return d.posted != 0 && d.confirmed != hlc.Never }

func (d disposal) finished() disposal {
	if d.posted == 0 {
		return disposal{}
	}
	return disposal{posted: d.posted, confirmed: hlc.Never}
}

func (d disposal) join(other disposal) disposal {
	switch {
	case d.posted > other.posted:
		return d
	case d.posted < other.posted:
		return other
	}
	return disposal{d.posted, max(d.confirmed, other.confirmed), d.below.earlier(other.below)}
}

// DisposalStep returns the time that the horizon must pass for a disposal's next step, or zero if none is pending.
func (c *Cell) DisposalStep() hlc.Timestamp {
	if d := &c.leases.orZero().disposal; d.pending() {
		return max(d.posted, d.confirmed)
	}
	return 0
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
		return disposal{posted: stamp, below: cover.From.earlier(allAt(stamp))}
	}
	return c.narrowedDisposal()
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

// Disposed returns the write that finishes a disposal, which may take the value and so that value's lease.
// Before version.Sixth it made an ending of a value that it left too, whose deadline might yet have proved to be removed.
func (c *Cell) Disposed(below *Stamps, ruled bool) Cell {
	written := Cell{leases: leases{disposal: c.leases.disposal.finished()}.stored()}
	if ruled && c.Before(below).stamp == 0 {
		return written
	}
	return written.Merge(c.endingOfValue())
}

func (d *disposal) encode(w *wire.Writer) {
	w.Uint(uint64(d.posted))
	encodeNear(w, d.posted, d.confirmed)
	d.below.encode(w, d.posted)
}

func decodeDisposal(r *wire.Reader) disposal {
	posted := r.ShortStamp()
	return disposal{posted, decodeNear(r, posted), decodeStamps(r, posted)}
}
