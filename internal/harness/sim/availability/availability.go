// Package availability says which shards owe service, in which regions and from when, while faults are in force.
//
// It restates the rules of docs/faults.md over facts that only the simulator's world knows, and asks no
// node for anything. It cannot see a machine rejoin its group or lose its vote. So it takes either as done only
// once the rules say that it must be, and until then owes only what would be owed both ways.
package availability

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// The times within which service must resume after a change in the faults.
const (
	usualTimeout    = 15 * time.Second
	hungDiskTimeout = 60 * time.Second
	pairCutTimeout  = 5 * time.Second
	// promisedLag is the longest for which those times hold. Recovery is a number of round trips, so beyond it they grow in step.
	promisedLag = 2 * time.Second
)

const (
	// A member that has been absent for less than minEviction still has its vote. One that has
	// been absent for maxEviction, with no other change in that time, has lost it.
	minEviction = 10 * time.Second
	maxEviction = 30 * time.Second
	// A node answers its peers for 20 s after its disk has hung. A change that comes
	// within maxHangAge of the hang therefore has its help for all of usualTimeout.
	maxHangAge = 5 * time.Second
)

// Machine is the true state of one machine.
type Machine struct {
	Running  bool
	Isolated bool // from the rest of its region at least, one way or both
	Hung     bool // no write to its disk finishes
	// Lag is how much later than usual it acknowledges a write, whether it hears late or its disk is slow.
	Lag time.Duration
	// Starts, PowerLosses and Trusts count the machine's processes, the losses of its power, and the times that an
	// operator has vouched for its disk.
	Starts, PowerLosses, Trusts int
}

// Present reports whether the machine can do its part in a group.
func (m Machine) Present() bool { return m.Running && !m.Isolated && !m.Hung }

// Facts is the true state of the world.
type Facts struct {
	Machines []Machine         // by NodeID
	CutOff   [hlc.Regions]bool // from both other regions, one way or both; at most one is
	PairCut  bool              // some other links are cut, but there is a way round each
	// Foremost lists the members whose disks have hung with more of a log on them than any other member's disk has.
	Foremost []Seat
}

// Seat is a machine's place in one of a shard's logs.
type Seat struct {
	Shard   topology.ShardID
	Strong  bool
	Machine topology.NodeID
}

// Model follows the facts of a cluster whose map does not change.
type Model struct {
	layout    *topology.Map
	facts     Facts
	shards    []shard
	hungAt    []time.Duration // by NodeID
	now       time.Duration
	changedAt time.Duration
	deadline  time.Duration
}

type shard struct {
	regional [hlc.Regions]group
	strong   group
	// unconfirmed means that a region's log may have been formed again on unproven disks, and that its copy may
	// not yet have been checked against both other regions.
	unconfirmed [hlc.Regions]bool
	// unswept means that some copy has been unconfirmed and in reach since the strong log last surely worked.
	unswept bool
	// passed means that the shard may have stopped in a region that was in reach, and not have caught up since.
	passed [hlc.Regions]bool
}

type group []member

type member struct {
	id     topology.NodeID
	proven bool // it has surely been caught up since it last lost power
	// trusted means that its running process has an operator's word for the disk, which no other process inherits.
	trusted bool
	seated  bool // its running process surely has a vote
	// absence is for how long it has been away, with the others there to notice, since it was surely seated.
	absence time.Duration
	evicted bool // it has surely lost its vote, and has stayed away since
}

// New returns the model of a cluster in which every machine is a caught-up member of all its groups.
func New(layout *topology.Map, now time.Duration, facts Facts) *Model {
	m := &Model{layout: layout, facts: facts, now: now, changedAt: now, deadline: now}
	m.hungAt = make([]time.Duration, len(layout.Nodes))
	m.shards = make([]shard, len(layout.Shards))
	for index := range m.shards {
		s := &m.shards[index]
		for region, roster := range layout.Shards[index].Rosters {
			for _, id := range roster {
				s.regional[region] = append(s.regional[region], member{id: id, proven: true, seated: true})
			}
			s.strong = append(s.strong, s.regional[region]...)
		}
	}
	return m
}

// Facts returns the facts last observed.
func (m *Model) Facts() Facts { return m.facts }

// Deadline returns the time from which all that is owed must be served.
func (m *Model) Deadline() time.Duration { return m.deadline }

// Observe must be called at every change in the facts.
func (m *Model) Observe(now time.Duration, facts Facts) {
	m.advance(now)
	before := m.facts
	m.facts, m.changedAt = facts, now
	m.deadline = max(m.deadline, now+timeout(before, facts))
	for id, machine := range facts.Machines {
		if machine.Hung && !before.Machines[id].Hung {
			m.hungAt[id] = now
		}
	}
	for index := range m.shards {
		s := &m.shards[index]
		s.strong.follow(before, facts)
		for region, log := range s.regional {
			log.follow(before, facts)
			if !m.hasQuorum(log, m.registers(topology.ShardID(index), hlc.Region(region))) && !log.majority(member.vouchedFor) {
				s.unconfirmed[region] = true
			}
			s.unswept = s.unswept || s.asksOthers(hlc.Region(region), facts)
			if log.trustedNow(before, facts) {
				s.unconfirmed[region] = false
			}
		}
		for region := range hlc.Region(hlc.Regions) {
			// The shards of a region that is wholly down stop together, but they need not start together.
			mayTrail := m.isDown(region, before) || !m.Weak(topology.ShardID(index), region)
			if mayTrail && !facts.CutOff[region] && !m.isDown(region, facts) {
				s.passed[region] = true
			}
		}
	}
}

// asksOthers reports whether a region may be asking the others what they hold, which opens a gap in their copies.
func (s *shard) asksOthers(region hlc.Region, facts Facts) bool {
	return s.unconfirmed[region] && !facts.CutOff[region]
}

func (m *Model) isDown(region hlc.Region, facts Facts) bool {
	return !slices.ContainsFunc(m.layout.NodesIn(region), func(id topology.NodeID) bool {
		return facts.Machines[id].Running
	})
}

func timeout(before, after Facts) time.Duration {
	onlyPairCut := after.PairCut && before.CutOff == after.CutOff && slices.Equal(before.Machines, after.Machines)
	switch {
	case slices.ContainsFunc(after.Machines, func(machine Machine) bool { return machine.Hung }):
		return hungDiskTimeout
	case onlyPairCut && after.MaxLag() == 0:
		return pairCutTimeout
	}
	return after.stretch(usualTimeout)
}

func (f Facts) stretch(timeout time.Duration) time.Duration {
	return timeout / time.Millisecond * max(f.MaxLag(), promisedLag) / promisedLag * time.Millisecond
}

// MaxLag returns the lag of the slowest machine.
func (f Facts) MaxLag() (lag time.Duration) {
	for _, machine := range f.Machines {
		lag = max(lag, machine.Lag)
	}
	return lag
}

func (g group) follow(before, after Facts) {
	for index := range g {
		one := &g[index]
		was, is := before.Machines[one.id], after.Machines[one.id]
		if is.PowerLosses != was.PowerLosses {
			one.proven = false
		}
		if is.Trusts != was.Trusts {
			one.trusted = true
		}
		if !is.Running || is.Starts != was.Starts {
			one.seated, one.trusted = false, false
		}
		if is.Present() {
			one.evicted = false // it may get its vote back at any moment
		}
	}
}

// trustedNow reports whether an operator has just vouched for a majority of the group, and for all of it that runs.
func (g group) trustedNow(before, after Facts) bool {
	trusted := func(one member) bool { return after.Machines[one.id].Trusts != before.Machines[one.id].Trusts }
	overlooked := func(one member) bool { return after.Machines[one.id].Present() && !trusted(one) }
	return g.majority(trusted) && !slices.ContainsFunc(g, overlooked)
}

// advance accounts for what must have happened, and for what may have, while the facts stood still.
func (m *Model) advance(now time.Duration) {
	elapsed := now - m.now
	m.now = now
	settledAt := m.deadline
	if m.facts.MaxLag() > 0 {
		settledAt += m.facts.stretch(usualTimeout) // the deadline is for service, and a member rejoins after that
	}
	for index := range m.shards {
		for _, log := range m.shards[index].regional {
			m.countAbsence(log, elapsed)
		}
		if now >= settledAt {
			m.settle(topology.ShardID(index))
		}
	}
}

func (m *Model) countAbsence(log group, elapsed time.Duration) {
	if index, alone := m.soleAbsentee(log); alone {
		log[index].absence += elapsed
	}
}

// soleAbsentee returns the absent member of a regional log whose other two are present.
func (m *Model) soleAbsentee(log group) (index int, found bool) {
	if len(log) != topology.CopiesPerRegion || log.count(m.present) != len(log)-1 {
		return 0, false
	}
	return slices.IndexFunc(log, func(one member) bool { return !m.present(one) }), true
}

// settle notes that each present member of a working group has rejoined it.
func (m *Model) settle(id topology.ShardID) {
	s := &m.shards[id]
	for region := range hlc.Region(hlc.Regions) {
		if !m.Weak(id, region) {
			continue // a log whose copy must wait need not be formed before the wait is over
		}
		log := s.regional[region]
		log.rejoin(m.present)
		s.unconfirmed[region] = false
		s.passed[region] = s.passed[region] && m.facts.CutOff[region]
		if index, alone := m.soleAbsentee(log); alone && m.now-m.changedAt >= maxEviction {
			log[index].evicted = true
		}
	}
	if m.StrongLogWorks(id) {
		s.strong.rejoin(m.presentInMajority)
		s.unswept = false
		for region := range hlc.Region(hlc.Regions) {
			s.unswept = s.unswept || s.asksOthers(region, m.facts)
		}
	}
}

func (g group) rejoin(present func(member) bool) {
	for index, one := range g {
		if present(one) {
			g[index] = member{id: one.id, proven: true, seated: true}
		}
	}
}

func (g group) count(holds func(member) bool) (count int) {
	for _, one := range g {
		if holds(one) {
			count++
		}
	}
	return count
}

func (g group) majority(holds func(member) bool) bool { return g.count(holds) > len(g)/2 }

func (g group) all(holds func(member) bool) bool { return g.count(holds) == len(g) }
