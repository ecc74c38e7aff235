package consensus

import (
	"slices"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
)

// newVoters returns the IDs for a recovery's entry. A machine that has not promised gets one that no process has.
func (r *recoverer) newVoters() (ids []uint64) {
	a := &r.attempt
	if a.decision.Alone {
		return []uint64{r.member.state().id}
	}
	for _, machine := range r.votingMachines() {
		id, promised := a.fresh[machine]
		switch {
		case machine == a.decision.Kept.Vacancy():
			id = recovery.VacantID(machine, r.Random.Uint64())
			if recovery.AllowsLoneVoter(a.decision.Kept.VacantID()) {
				id = recovery.AllowingLoneVoter(id)
			}
		case !promised:
			id = recovery.NewID(machine, r.Random.Uint64())
		}
		ids = append(ids, id)
	}
	return ids
}

// votingMachines returns those that get a recovery's votes. A proposer that is leaving needs one, and takes
// that of the neighbour with the least to lose. Any other leaver that takes part has the vote of a machine that is absent
// or empty, if that has never had one or the group could not otherwise elect a leader without a copy.
func (r *recoverer) votingMachines() (machines []topology.NodeID) {
	decision := &r.attempt.decision
	for _, id := range decision.Kept.Incoming {
		machines = append(machines, machineOf(id))
	}
	if len(machines) > 0 {
		return machines
	}
	machines = slices.Clone(r.config.Roster[:r.config.Seats])
	ends := map[topology.NodeID]raftlog.Point{}
	for _, participant := range decision.Participants {
		ends[participant.Machine] = participant.Last
	}
	if r.Leaving() {
		worst := r.neighbours[0]
		for _, machine := range r.neighbours {
			if r.config.seated(machine) && ends[machine].Before(ends[worst]) {
				worst = machine
			}
		}
		machines[slices.Index(machines, worst)] = r.self
	}
	logged := r.member.loggedVoters()
	lacksLog := func(machine topology.NodeID) bool { return machine != r.self && !raftlog.Genesis.Before(ends[machine]) }
	for _, leaver := range r.config.Roster[r.config.Seats:] {
		needed := len(slices.DeleteFunc(slices.Clone(machines), lacksLog)) <= r.config.Seats/2
		heir := slices.IndexFunc(machines, func(machine topology.NodeID) bool {
			return r.Peers.Together(machine, leaver) && lacksLog(machine) && (needed || logged.Names(leaver) && !logged.Names(machine))
		})
		if heir >= 0 && leaver != r.self && !lacksLog(leaver) {
			machines[heir] = leaver
		}
	}
	return machines
}
