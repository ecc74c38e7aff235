package regional

import (
	"cmp"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

// obstacles is what can stand between a region's copy and serving.
//
// A log that is bootstrapped with a doubt may have lost writes that clients have seen. The machine then
// reconciles: it serves nothing and stamps nothing until the doubt has ended, in one of two ways.
//
//   - Both other regions fence off its old history and say how much of its stream they hold, and it takes that back.
//   - An operator vouches for enough of the disks, so that nothing was lost.
//
// Either way it resumes in a new epoch.
type obstacles struct {
	// doubt is None unless the machine is reconciling.
	doubt recovery.Doubt
	// forked means that the operator's word was false, and that the new epoch began at a time which another
	// region had already closed. The writes since then can never be streamed, so the machine takes no more.
	forked bool
	// awaited is what the writes in a copied table depend on.
	awaited hlc.Vector
	// ahead is, for each origin, the last write that a copy's rows may have brought before its stream did.
	ahead hlc.Vector
	// reach is like ahead, but stays when those writes are claimed as strays.
	reach [hlc.Regions]reach
	// replaying means that writes within the frontier are hidden, as after a copy that rewinds, until later entries have revealed them.
	replaying bool
}

// Serving reports whether the machine may answer reads and take writes.
func (m *Machine) Serving() bool {
	own := &m.streams[m.region]
	hasItsPast := m.standIn.active || m.awaited.Within(m.frontier)
	tableIsWhole := !m.lacking() && !m.merging() && !m.replaying && hasItsPast && own.Revealed == own.Closed
	return !m.Reconciling() && !m.forked && tableIsWhole
}

// NeedsTable reports whether a copy is under way, or must be made.
func (m *Machine) NeedsTable() bool {
	return m.Copying() || m.lacking() || m.purge.step == awaitingTable
}

// lacking reports whether a stream has been closed over writes that only a copy can bring.
func (m *Machine) lacking() bool {
	return m.streams[0].Strays < 0 || m.streams[1].Strays < 0 || m.streams[2].Strays < 0
}

// Reconciling reports whether the region's own stream is in doubt.
func (m *Machine) Reconciling() bool { return !m.doubt.None() }

// Doubt returns what keeps the machine reconciling.
func (m *Machine) Doubt() recovery.Doubt { return m.doubt }

// Forked reports whether the machine has stopped for good, as Halt says.
func (m *Machine) Forked() bool { return m.forked }

// Bootstrap implements consensus.Machine. Without a doubt nothing was lost, and it is only a new term.
func (m *Machine) Bootstrap(term uint64, doubt recovery.Doubt) {
	m.RevokeView()
	m.beginTerm(term)
	if !m.Reconciling() && !doubt.None() {
		m.kept = m.Whole().Meet(m.Closed())
	}
	m.doubt = m.doubt.And(doubt)
}

// Found implements consensus.Machine. A regional log hears of an operator's word from Trust instead.
func (m *Machine) Found(uint64, recovery.Doubt, []uint64) {}

// NoteFounding encodes the command that notes a founding of the strong log.
func NoteFounding(founding uint64) []byte {
	w := wire.Writer{Bytes: []byte{seenFoundingCommand}}
	w.Uint(founding)
	return w.Bytes
}

// SeenFounding returns the founding that was last noted, here or in a table that has been copied since, or zero.
func (m *Machine) SeenFounding() uint64 { return m.seenFounding }

// takeSeenFounding takes the founding in the header of a checkpoint whose rows are about to come.
func (m *Machine) takeSeenFounding(saved []byte) {
	var source header
	source.decode(wire.NewReader(saved))
	m.seenFounding = cmp.Or(source.seenFounding, m.seenFounding)
}

// Fence encodes the command by which a region answers another that is reconciling. It refuses from then on
// whatever was sent before of that origin's stream, by any region, so that no batch or page which is still on its way
// can add to what this region has said that it holds. Through is no earlier than the epochs that the origin has lost.
func Fence(origin hlc.Region, through hlc.Timestamp) []byte {
	w := wire.Writer{Bytes: []byte{fenceCommand, byte(origin)}}
	w.Stamp(through)
	return w.Bytes
}

func (m *Machine) applyFence(origin hlc.Region, through hlc.Timestamp) {
	m.noteFence(origin)
	position := &m.streams[origin]
	position.Fenced = max(position.Fenced+1, position.Epoch, through)
	m.openGap(origin)
	m.claimRowsAhead(origin)
	if m.Copying() {
		m.copy.id = interrupted
	}
}

// Resume encodes the command that ends reconciling. It holds only in the term in which the other regions answered.
// Fence is what the strong log then had for this region.
func Resume(term uint64, fence hlc.Timestamp) []byte { return ResumeAfter(term, fence, History{}) }

// ResumeAfter is Resume for a region whose stream may have gone further, in a history that only the strong log remembers.
// The new epoch then follows that history, which could otherwise not be told from a rival that had given this one up.
func ResumeAfter(term uint64, fence hlc.Timestamp, remembered History) []byte {
	w := wire.Writer{Bytes: []byte{resumeCommand}}
	w.Fixed(term)
	w.Stamp(fence)
	remembered.Encode(&w)
	return w.Bytes
}

func (m *Machine) applyResume(term uint64, fence hlc.Timestamp, remembered History) {
	if term == m.term && m.Reconciling() && !m.Tainted() {
		m.purge.step = notPurging
		m.doubt, m.streams[m.region].Fenced = recovery.Doubt{}, fence
		m.dropStandIn() // which lacks whatever has been taken back
		m.claimRowsAhead(m.region)
		own := &m.streams[m.region]
		named := History{Lineage: m.lineages[m.region].value(), epoch: own.Epoch}
		if remembered.Continues(m.History(m.region)) && !named.Continues(remembered) {
			own.Epoch, m.lineages[m.region] = remembered.epoch, &remembered.Lineage // as for a stream that was taken back only in part
		}
		m.beginEpoch(0, true)
		m.openAllGaps()
		m.resumedIn = m.streams[m.region].Epoch
	}
}

// Trust encodes the command that passes on an operator's word for one machine's disk.
func Trust(machine topology.NodeID, operatorClock hlc.Timestamp) []byte {
	w := wire.Writer{Bytes: []byte{trustCommand}}
	w.Uint(uint64(machine))
	w.Stamp(operatorClock)
	return w.Bytes
}

func (m *Machine) applyTrust(machine topology.NodeID, operatorClock hlc.Timestamp) {
	if !m.doubt.Awaits(machine) {
		return
	}
	m.doubt = m.doubt.Trusting(machine)
	if m.doubt.None() {
		m.beginEpoch(operatorClock, false)
	}
}

// noteLoss is called when one of the region's own writes comes back from another.
// The disks did go back, then, and no operator's word can say otherwise.
func (m *Machine) noteLoss() { m.doubt.Unproven = nil }

// Renew encodes the command that begins an epoch later than one which another region has fenced off.
// That happens only if a question reaches it late, after this region has resumed.
func Renew(fenced hlc.Timestamp) []byte {
	w := wire.Writer{Bytes: []byte{renewCommand}}
	w.Stamp(fenced)
	return w.Bytes
}

func (m *Machine) applyRenew(fenced hlc.Timestamp) {
	if !m.Reconciling() && m.streams[m.region].Epoch <= fenced {
		m.beginEpoch(fenced, false)
	}
}

// beginEpoch ends the present epoch, for good if final, as in ending.
func (m *Machine) beginEpoch(after hlc.Timestamp, final bool) {
	own := &m.streams[m.region]
	m.lineages[m.region] = m.lineages[m.region].then(ending{own.Epoch, own.Closed, final})
	own.Epoch = max(m.clock, own.Closed, own.Epoch, after) + 1
	m.advance(own.Epoch, hlc.Vector{})
}

// ForksFrom reports whether another region, which holds this much of this one's
// stream, has closed times of the present epoch under a different one.
func (m *Machine) ForksFrom(theirs Position) bool {
	epoch := m.streams[m.region].Epoch
	return !m.Reconciling() && theirs.Epoch != epoch && theirs.Closed >= epoch
}

// Halt encodes the command that stops the machine for good, if it ForksFrom this position.
func Halt(theirs Position) []byte {
	w := wire.Writer{Bytes: []byte{haltCommand}}
	theirs.Encode(&w)
	return w.Bytes
}

func (m *Machine) applyHalt(theirs Position) {
	if m.ForksFrom(theirs) {
		m.RevokeView()
		m.forked = true
	}
}

// claimRowsAhead is called when an origin's stream may end where it does now. Rows
// that a copy brought from beyond that point may be all that is left of their writes.
func (m *Machine) claimRowsAhead(origin hlc.Region) {
	if m.ahead[origin] > m.streams[origin].Closed {
		m.claimStrays()
		m.ahead[origin] = 0
	}
}

// claimStrays has the other regions copy this one's table, for writes in it that no stream carries.
func (m *Machine) claimStrays() {
	own := &m.streams[m.region]
	own.Strays++
	own.StrayedAt = own.Closed
}
