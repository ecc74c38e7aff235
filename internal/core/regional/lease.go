package regional

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// A lease reaches LeaseLength past real time, and at least leaseMargin past the
// logical clock. Measuring it from the logical clock alone would push the
// region's clocks further ahead at every handover.
//
// The strong log allows for LeaseLength as it evaluates a write, so to change that is a change of format.
const (
	LeaseLength = 200 * time.Millisecond
	leaseMargin = 20 * time.Millisecond
)

// Lease lets a leader close local time without a log entry.
//
// Each of its entries says "timestamps up to H belong to my term", and any
// successor stamps above H. So up to H the leader alone knows what writes there
// will be. A leader that is paused and deposed is harmless: its successor's
// writes are above H, so it cannot cover a token that names them. Real time
// plays no part in this.
type Lease struct {
	clock   *hlc.Clock
	machine *Machine

	term       uint64
	inFlight   []hlc.Timestamp // the clocks of entries proposed and not yet applied
	proposedAt time.Duration
}

// NewLease returns the lease of the node that holds machine.
func NewLease(clock *hlc.Clock, machine *Machine) *Lease {
	return &Lease{clock: clock, machine: machine}
}

// Preamble writes the head of an entry that this node is about to propose, and that lets time pass up to at.
func (l *Lease) Preamble(w *wire.Writer, term uint64, at time.Duration, frontier, trim hlc.Vector, reading hlc.Reading) {
	if term != l.term {
		l.term, l.inFlight, l.proposedAt = term, nil, at
	}
	l.forgetApplied()
	l.clock.Observe(max(l.machine.streams.clock, l.clock.Now()) + 1)
	now := l.clock.Now()
	preamble{
		clock: now, lease: max(l.clock.Physical().Add(LeaseLength), now.Add(leaseMargin)),
		frontier: frontier, trim: trim, elapsed: at - l.proposedAt, reading: reading,
	}.encode(w)
	l.inFlight, l.proposedAt = append(l.inFlight, now), at
}

func (l *Lease) forgetApplied() {
	if l.machine.streams.term == l.term && len(l.inFlight) > 0 && l.inFlight[0] <= l.machine.streams.entryClock {
		applied, _ := slices.BinarySearch(l.inFlight, l.machine.streams.entryClock+1)
		l.inFlight = slices.Delete(l.inFlight, 0, applied)
	}
}

// Close closes local time up to wanted if it can, and returns the time up to
// which the machine holds every local write there will ever be. It may be
// called on any replica; only a leader's goes beyond the log.
func (l *Lease) Close(wanted hlc.Timestamp) hlc.Timestamp {
	m := l.machine
	closed := m.streams.positions[m.region].Closed
	if wanted <= closed || m.streams.term != l.term || m.repair.Reconciling() {
		return closed
	}
	l.forgetApplied()
	if wanted = min(wanted, m.streams.lease); len(l.inFlight) > 0 {
		wanted = min(wanted, l.inFlight[0]) // an entry's writes are stamped above its clock
	}
	l.clock.Observe(wanted)
	m.streams.promised.leased = max(m.streams.promised.leased, wanted)
	return max(closed, wanted)
}

// Idle reports whether no entry of this leader's is on its way.
func (l *Lease) Idle() bool {
	l.forgetApplied()
	return len(l.inFlight) == 0
}

// Expiring reports whether the lease should be renewed, given that the region wants time closed up to wanted.
func (l *Lease) Expiring(wanted hlc.Timestamp) bool {
	lease := l.machine.streams.lease
	return lease < wanted.Add(leaseMargin/2) || lease < min(wanted, l.clock.Physical()).Add(LeaseLength/4)
}
