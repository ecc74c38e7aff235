package regional

import (
	"github.com/quayside/tidemark/internal/hlc"
	"github.com/quayside/tidemark/internal/wire"
)

// recovery is what stands between a region's copy and serving.
type recovery struct {
	// reconciling means that the log may have lost writes that other regions
	// hold. The region takes its own stream back from them before adding to it.
	reconciling, suspect bool
	// unconfirmed means that it went on without hearing from both. Its history may
	// then lack writes stamped after resumedFrom and before the epoch.
	unconfirmed bool
	resumedFrom hlc.Timestamp
	// How far its stream had come at the latest founding, provisional writes and all.
	resumedClosed hlc.Timestamp
	resumedNumber uint64
	anchoring
	// forked means that another region has turned out to hold some of what the history lacks.
	forked bool
	// lastWhole is, for each origin, the latest epoch that its stream left with nothing lacking.
	lastWhole hlc.Vector
	// awaited is what the copied writes depend on.
	awaited hlc.Vector
}

// Serving reports whether the machine may answer reads and take writes.
func (m *Machine) Serving() bool {
	own := &m.streams[m.region]
	return !m.reconciling && !m.forked && !m.lacking() && !m.Copying() && m.awaited.Within(m.frontier) && own.Revealed == own.Closed
}

// lacking reports whether a stream has been closed over writes that only a copy can bring.
func (m *Machine) lacking() bool {
	return m.streams[0].Strays < 0 || m.streams[1].Strays < 0 || m.streams[2].Strays < 0
}

// Reconciling reports whether the region's own stream is in doubt.
func (m *Machine) Reconciling() bool { return m.reconciling }

// Suspect reports whether there is reason to think that the log has lost writes.
func (m *Machine) Suspect() bool { return m.suspect }

// Found implements consensus.Machine.
func (m *Machine) Found(term uint64, suspect bool) {
	m.Withdraw()
	m.suspect = m.suspect || suspect
	m.term, m.clock, m.reconciling = term, max(m.clock, m.lease), true
}

// Resume encodes the command that ends reconciling. Confirmed says that neither
// other region holds more of this one's history; it may be said later, by a second Resume.
func Resume(confirmed bool) []byte {
	w := wire.Writer{Bytes: []byte{resumeCommand}}
	w.Bool(confirmed)
	return w.Bytes
}

func (m *Machine) applyResume(confirmed bool) {
	own := &m.streams[m.region]
	if m.reconciling {
		m.reconciling, m.suspect, m.resumedClosed, m.resumedNumber = false, false, own.Closed, own.Number
		if confirmed || !m.unconfirmed || m.Anchored() { // or all since the last founding is provisional
			m.resumedFrom = own.Closed
		}
		if !m.unconfirmed {
			m.forkedAt = m.resumedFrom
		}
		m.epoch, m.anchoredAt = max(m.clock, own.Closed)+1, 0
		if own.Descent = own.then(m.epoch); !m.unconfirmed {
			own.Descent = Descent{Epoch: m.epoch}
		}
		m.advance(m.epoch, hlc.Vector{})
	}
	if m.unconfirmed = !confirmed; confirmed {
		m.forked = false
		m.anchor()
	}
}

// Unconfirmed reports whether another region may hold writes of this one's that it has lost.
func (m *Machine) Unconfirmed() bool { return m.unconfirmed }

// HasLeft reports whether what another region holds of this one's stream, under
// this epoch, is from a history that this region has gone on without. While
// reconciling, a later epoch is instead the history that it has lost.
func (m *Machine) HasLeft(epoch hlc.Timestamp) bool { return m.hasLeft(m.region, epoch) }

func (h *header) hasLeft(region hlc.Region, epoch hlc.Timestamp) bool {
	own := h.streams[region].Epoch
	return h.unconfirmed && (epoch < own || epoch > own && !h.reconciling)
}

// Lost reports whether another region, with this much of this one's stream, holds writes or has
// closed times that this one's history has gone on without.
func (m *Machine) Lost(theirs Position) bool { return m.lost(m.region, theirs) }

func (h *header) lost(region hlc.Region, theirs Position) bool {
	return h.hasLeft(region, theirs.Epoch) && (theirs.Number > h.resumedNumber || theirs.Closed >= h.streams[region].partsFrom(theirs.Epoch))
}

// Skipped returns the time in which this shard has no write but provisional ones, and the time
// in which it has none at all. A replica that is not current can speak only for what it has applied.
func (m *Machine) Skipped(current bool) (firm, empty hlc.Gap) {
	firm, empty = hlc.Gap{After: m.resumedFrom, Before: m.epoch}, hlc.Gap{After: m.resumedClosed, Before: m.epoch}
	if m.reconciling || !current {
		empty = hlc.Gap{After: m.streams[m.region].Closed, Before: hlc.Never}
		firm = empty
	}
	if m.unconfirmed && !m.Anchored() || m.forked {
		firm = hlc.Gap{After: m.resumedFrom, Before: hlc.Never}
	}
	return firm, empty
}

// noteCollision deals with an origin that lost history and then, by a slow
// clock, used timestamps that it had already closed. Its new writes there
// cannot be streamed, and this region may hold old ones that it lacks. So this
// region counts itself both behind and ahead, and each side copies the other.
func (m *Machine) noteCollision(origin hlc.Region) {
	const uncountable = 1 << 40
	theirs := &m.streams[origin]
	theirs.Strays, theirs.StrayedAt = theirs.Strays-uncountable, theirs.Closed
	m.claimStrays()
}

// claimStrays has the other regions copy this one's table, for writes in it that no stream carries.
func (m *Machine) claimStrays() {
	own := &m.streams[m.region]
	own.Strays, own.StrayedAt = own.Strays+1, own.Closed
}
