package consensus

import (
	"slices"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
)

// poll gathers what this member knows of the others.
func (r *recoverer) poll() recovery.Poll {
	poll := recovery.Poll{Slots: r.config.Seats, Isolated: r.regional() && !r.Peers.HearsEveryRegion()}
	poll.HasOutsiders = len(r.config.Outsiders) > 0
	poll.KnownFounded = r.knownFounded
	poll.Members = make([]*recovery.Member, 0, len(r.config.Roster))
	for _, machine := range r.config.Roster {
		answer, answered := r.member.answers()[machine]
		if machine == r.self {
			answer, answered = r.member.answer(), true
		}
		hosting := recovery.Hosting{Machine: machine, Host: answer.Host}
		poll.Members = append(poll.Members, &recovery.Member{
			Machine:  machine,
			Present:  answered && r.Peers.Alive(machine) && answer.MapVersion == r.config.Version && !answer.Damaged && !answer.StaysOut,
			Answer:   answer,
			Degraded: r.Peers.Health(machine) == peers.Unwell || answer.Copying,
			Hung:     r.Peers.Hung(machine),
			Full:     r.Peers.Room(machine) != peers.Ample,
			Struck:   !r.Peers.Alive(machine) && r.struckByAnyMember(machine),

			PoweredOff:     r.PoweredOff[machine] && !r.Peers.Alive(machine),
			PredecessorOff: r.Clock.Elapsed() < r.PredecessorOffUntil[hosting],
			DiskGivenUp:    r.diskGivenUp(machine),
			Forgotten:      r.register.forgotten(machine),
		})
	}
	if r.config.Registry != nil {
		latest, registrar := r.register.latest()
		poll.Register, poll.RegisterClosed = latest, registrar == topology.Nobody
	}
	near, heard := 1, 1
	for _, machine := range r.Peers.Neighbours() {
		if r.Peers.Near(machine) {
			near++
			if r.Peers.Alive(machine) {
				heard++
			}
		}
		outsider := r.Peers.Near(machine) && !slices.Contains(r.config.Roster, machine)
		// The nodes that it hears abroad may be as out of date as it is, unless they can run the strong log.
		if (poll.Isolated || poll.RegisterClosed) && outsider && !r.Peers.Alive(machine) && !r.Struck[machine] {
			poll.SilentOutsiders = append(poll.SilentOutsiders, machine)
		}
	}
	poll.HearsMost = heard > near/2
	return poll
}

// struckByAnyMember lets a proposer that missed an order act on another member's. It never lists that strike as its own,
// and so is no witness of it: the strike ends with the last process that the operator told.
func (r *recoverer) struckByAnyMember(machine topology.NodeID) bool {
	return r.Struck[machine] || slices.ContainsFunc(r.config.Roster, func(other topology.NodeID) bool {
		return slices.Contains(r.member.answers()[other].Strikes, machine) && r.Peers.Alive(other)
	})
}

func (r *recoverer) staysOut(machine topology.NodeID) bool {
	if machine == r.self {
		return r.member.answer().StaysOut
	}
	return r.Peers.Alive(machine) && r.member.answers()[machine].StaysOut
}

// describeWait tells an operator what a group that has no leader waits for, and which orders would end that.
func (r *recoverer) describeWait(report *status.Group, decision recovery.Decision, cluster *topology.Map) {
	if unlisted := r.census.awaitedUnlisted(); decision.MayLose() && len(unlisted) > 0 {
		report.WaitingFor, report.Outsiders, report.Trustable = unlisted, unlisted, decision.Doubt.Trustable()
		return
	}
	if decision.Action == recovery.AwaitMachines && slices.ContainsFunc(decision.Absent, r.staysOut) {
		// It is running, and waits for the disks that the others had beside it.
		decision = recovery.Decision{Action: recovery.AwaitMachines, Absent: r.config.Roster, LostDisks: true}
	}
	if decision.MayLose() && r.census.complete() {
		decision = r.census.among(decision)
	} else if decision.MayLose() && len(r.config.Outsiders)+len(r.census.unlisted()) > 0 {
		// Only the proposer knows whether it waits for outsiders, but the word that would end that must cover this member too.
		decision.Trustable = decision.Doubt.Trustable()
	}
	if decision.Action == recovery.AwaitMachines {
		for _, absent := range decision.Absent {
			report.WaitingFor = append(report.WaitingFor, cluster.Name(absent))
			if !slices.Contains(r.config.Roster, absent) {
				report.Outsiders = append(report.Outsiders, cluster.Name(absent))
			}
			if cluster.Nodes[absent].State == topology.Removed {
				report.Removed = append(report.Removed, cluster.Name(absent))
			}
		}
		report.LostDisks = decision.LostDisks
		for _, name := range decision.Replaced {
			report.Replaced = append(report.Replaced, cluster.Name(name))
		}
	}
	report.AwaitsRegions = decision.Action == recovery.AwaitRegions
	report.Trustable, report.MayBeRunning = decision.Trustable, decision.MayBeRunning
	report.TooFew = decision.TooFew
	report.AllStruck = decision.TooFew && !slices.ContainsFunc(decision.Absent, func(absent topology.NodeID) bool { return !r.Struck[absent] })
	if decision.Action == recovery.AwaitEmptying {
		for _, machine := range append([]topology.NodeID{decision.Proposer}, decision.Unrelated...) {
			report.Unrelated = append(report.Unrelated, cluster.Name(machine))
			if cluster.Nodes[machine].State == topology.Removed {
				report.Removed = append(report.Removed, cluster.Name(machine))
			}
		}
	}
}
