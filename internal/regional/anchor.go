package regional

import (
	"github.com/quayside/tidemark/internal/command"
	"github.com/quayside/tidemark/internal/hlc"
	"github.com/quayside/tidemark/internal/wire"
)

// anchoring keeps apart the times of two histories.
//
// A region that restarts alone has only its disks and its clocks to go by. If both
// went back, it stamps new writes with times that the others have closed. So its
// stamps are provisional until it hears from another region, whose clock has passed
// all those times. From then on, that moment stands for them in every past that leaves here.
type anchoring struct {
	forkedAt   hlc.Timestamp // the first resumedFrom since the history was last confirmed
	anchoredAt hlc.Timestamp // zero until then
}

// Anchored reports whether the region has heard from another since its latest founding.
func (a anchoring) Anchored() bool { return a.anchoredAt != 0 }

// pastOf returns what a client or another region is told of a state with this vector.
func (a anchoring) pastOf(seen hlc.Vector, region hlc.Region) command.Past {
	past := command.Past{Vector: seen}
	switch {
	case seen[region] <= a.forkedAt:
	case a.Anchored():
		past.Vector[region] = max(seen[region], a.anchoredAt)
	default:
		past.Provisional = 1 << region
	}
	return past
}

// PastOf returns what a client or another region is told of a state here with this vector.
func (m *Machine) PastOf(seen hlc.Vector) command.Past { return m.pastOf(seen, m.region) }

// Firm returns a past with its local entry anchored, if it needs to be and can be. This log must
// have reached the entry, or the next restart could find it in no shard's firm history.
func (m *Machine) Firm(past command.Past) command.Past {
	if past.ProvisionalIn(m.region) && m.Anchored() && past.Vector[m.region] <= m.streams[m.region].Closed {
		return past.Anchor(m.region, m.anchoredAt)
	}
	return past
}

// Forked reports whether the region is known to have lost history that it has yet to get back.
func (m *Machine) Forked() bool { return m.forked }

// Anchor encodes the command by which a leader says that it has heard from another
// region, and whether that one holds history that this one has Lost.
func Anchor(forked bool) []byte {
	w := wire.Writer{Bytes: []byte{anchorCommand}}
	w.Bool(forked)
	return w.Bytes
}

func (m *Machine) applyAnchor(forked bool) {
	if m.reconciling || !m.unconfirmed {
		return
	}
	if m.anchor(); forked {
		m.Withdraw()
		m.forked = true
	}
}

func (m *Machine) anchor() {
	if m.Anchored() {
		return
	}
	// Streams close up to what is visible, and a region that copies this table waits for it.
	m.anchoredAt = m.clock
	m.visible = m.PastOf(m.visible).Vector
}
