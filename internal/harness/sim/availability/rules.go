package availability

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// Weak reports whether a region owes a shard's causal and eventual requests, when they carry no token but from
// that shard in that region.
func (m *Model) Weak(id topology.ShardID, region hlc.Region) bool {
	if !m.logWorks(id, region) {
		return false
	}
	if !m.shards[id].unconfirmed[region] {
		return true
	}
	for _, other := range region.Others() {
		if !m.Connected(region, other) || !m.logWorks(id, other) {
			return false
		}
	}
	return m.StrongLogWorks(id) // for the strong writes whose publications the copy may have lost
}

// Strong reports whether a region owes a shard's strong requests.
func (m *Model) Strong(id topology.ShardID, region hlc.Region) bool {
	return m.StrongLogWorks(id) && m.Paired(id, region)
}

// Paired reports whether a shard serves both in a region and in another that it can reach.
func (m *Model) Paired(id topology.ShardID, region hlc.Region) bool {
	others := region.Others()
	seconds := func(other hlc.Region) bool { return m.Connected(region, other) && m.Weak(id, other) }
	return m.Weak(id, region) && slices.ContainsFunc(others[:], seconds)
}

// Whole reports whether a shard serves in every region that is not cut off. It then owes requests there
// that carry tokens from any of those regions, and from any other whole shard. A shard that had stopped
// in a region before that was cut off is still stopped, for the others.
func (m *Model) Whole(id topology.ShardID) bool {
	for region := range hlc.Region(hlc.Regions) {
		if cutOff := m.facts.CutOff[region]; (cutOff && m.shards[id].passed[region]) || (!cutOff && !m.Weak(id, region)) {
			return false
		}
	}
	return !m.shards[id].unswept || m.StrongLogWorks(id)
}

// Exports reports whether no shard holds back a region's writes from the others.
func (m *Model) Exports(region hlc.Region) bool {
	for id := range topology.ShardID(len(m.shards)) {
		if cutOff := m.facts.CutOff[region]; (cutOff && m.shards[id].passed[region]) || (!cutOff && !m.Weak(id, region)) {
			return false
		}
	}
	return true
}

// Connected reports whether two regions can talk.
func (m *Model) Connected(one, other hlc.Region) bool {
	return !m.facts.CutOff[one] && !m.facts.CutOff[other]
}

// StrongLogWorks reports whether a shard's strong log must commit, in the regions that are not cut off.
func (m *Model) StrongLogWorks(id topology.ShardID) bool {
	log := m.shards[id].strong
	counts := func(one member) bool { return one.vouchedFor() && m.presentInMajority(one) }
	answers := func(one member) bool { return m.answers(one) && !m.cutOff(one) }
	return log.majority(counts) || log.all(answers) && log.majority(m.present) && !m.bestHasHung(id, true, log)
}

// logWorks reports whether a regional log must be able to commit.
func (m *Model) logWorks(id topology.ShardID, region hlc.Region) bool {
	log := m.shards[id].regional[region]
	votes := func(one member) bool { return m.present(one) && one.seated && !one.mayBeEvicted() }
	if log.majority(votes) {
		return true
	}
	// The group may have to be formed again, and a move that it has forgotten must first be ruled out.
	if !m.hearsBothOthers(id, region) && m.hasSilentOutsider(log, region) {
		return false
	}
	return m.hasQuorum(log, m.registers(id, region)) || log.all(m.answers) && m.canCommit(log) && !m.bestHasHung(id, false, log)
}

// bestHasHung reports whether the best of a group's logs is on a hung disk. With no proven majority, its last entries
// may have been acknowledged by a disk that has since gone back, so the group must wait to be formed on that one.
func (m *Model) bestHasHung(id topology.ShardID, strong bool, log group) bool {
	return slices.ContainsFunc(log, func(one member) bool { return slices.Contains(m.facts.Foremost, Seat{id, strong, one.id}) })
}

// canCommit reports whether enough of a regional log's members can write, whichever of them have votes.
// A vote that was taken away is given back only by a commit of both the others.
func (m *Model) canCommit(log group) bool {
	stranded := func(one member) bool { return one.mayBeEvicted() && m.present(one) && !log.all(m.present) }
	return log.majority(m.present) && !slices.ContainsFunc(log, stranded)
}

// registers reports whether a region can enter an unclean recovery of its log in the strong log.
func (m *Model) registers(id topology.ShardID, region hlc.Region) bool {
	return !m.facts.CutOff[region] && m.StrongLogWorks(id)
}

// hasQuorum reports whether a regional log's present members surely have all that it has committed.
func (m *Model) hasQuorum(log group, registers bool) bool {
	counts := func(one member) bool { return one.vouchedFor() && m.present(one) }
	for _, away := range log {
		if !away.mayBeEvicted() {
			continue
		}
		// Without its vote every entry is on both of the others. It takes the strong log to go on without
		// one of them, or on the proof of one alone, whose process must then have stayed up.
		rest := slices.DeleteFunc(slices.Clone(log), func(one member) bool { return one.id == away.id })
		stayedUp := func(one member) bool { return one.seated && counts(one) }
		if registers && log.majority(counts) {
			return true
		}
		if alone := registers && rest.count(stayedUp) > 0; !rest.all(m.present) || !alone && !rest.all(counts) {
			return false
		}
		if away.evicted {
			return true
		}
	}
	return log.majority(counts)
}

func (one member) vouchedFor() bool { return one.proven || one.trusted }

func (one member) mayBeEvicted() bool { return one.absence >= minEviction }

func (m *Model) present(one member) bool { return m.facts.Machines[one.id].Present() }

func (m *Model) cutOff(one member) bool { return m.facts.CutOff[m.layout.Nodes[one.id].Region] }

func (m *Model) presentInMajority(one member) bool { return m.present(one) && !m.cutOff(one) }

// answers reports whether a member can say how far its log goes, for which it needs no disk.
func (m *Model) answers(one member) bool {
	machine := m.facts.Machines[one.id]
	withdrawn := machine.Hung && m.changedAt-m.hungAt[one.id] > maxHangAge
	return machine.Running && !machine.Isolated && !withdrawn
}

func (m *Model) hearsBothOthers(id topology.ShardID, region hlc.Region) bool {
	for _, other := range region.Others() {
		if !m.Connected(region, other) || m.shards[id].regional[other].count(m.present) == 0 {
			return false
		}
	}
	return true
}

func (m *Model) hasSilentOutsider(log group, region hlc.Region) bool {
	return slices.ContainsFunc(m.layout.NodesIn(region), func(id topology.NodeID) bool {
		inside := slices.ContainsFunc(log, func(one member) bool { return one.id == id })
		return !inside && !m.facts.Machines[id].Present()
	})
}
