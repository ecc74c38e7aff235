package admin

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
)

// reports holds, by name, the reports of the nodes that take part in the cluster.
type reports map[string]*Report

func reportsOf(answers []Answer) reports {
	byName := reports{}
	for _, answer := range answers {
		if answer.takesPart() {
			byName[answer.Name] = answer.Report
		}
	}
	return byName
}

// checkCanLose returns nil if both logs of every shard on a node would keep a working majority without it.
// It assumes the worst: that the node loses its votes, and has to be taken back by the others.
func (r reports) checkCanLose(layout *topology.Map, id topology.NodeID) error {
	node := layout.Nodes[id]
	for _, shard := range layout.Held(id) {
		if len(layout.Shards[shard].Leaving) > 0 {
			return fmt.Errorf("shard %d is moving", shard)
		}
		for _, log := range []struct {
			name    groupName
			members []topology.NodeID
		}{
			{groupName{int(shard), layout.Regions[node.Region]}, layout.HoldersIn(shard, node.Region)},
			{groupName{int(shard), strongGroup}, layout.Holders(shard)},
		} {
			var names []string
			for _, member := range log.members {
				names = append(names, layout.Name(member))
			}
			if err := r.checkMajorityWithout(node.Name, log.name, names); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r reports) checkMajorityWithout(leaver string, log groupName, members []string) error {
	voters := r.soundVoters(log, members)
	others := slices.DeleteFunc(slices.Clone(members), func(name string) bool { return name == leaver })
	var unsound []string
	for _, name := range others {
		// Two that cannot hear each other may be held together only by the node that is about to go.
		unheard := func(other string) bool {
			return other != leaver && slices.Contains(slices.Concat(r[name].Silent, r[name].Relayed), other)
		}
		if !slices.Contains(voters, name) || slices.ContainsFunc(voters, unheard) {
			unsound = append(unsound, name)
		}
	}
	left, needed := len(others)-len(unsound), len(members)/2+1
	if left >= needed {
		return nil
	}
	reason := fmt.Sprintf("%s would be left with %d of the %d voters that it needs", log, left, needed)
	if len(unsound) == 0 {
		return fmt.Errorf("%s, having only %d copies", reason, len(members))
	}
	return fmt.Errorf("%s, and cannot count on %s", reason, strings.Join(unsound, ", "))
}

// soundVoters lists the members that have their votes, are well, and keep up with the log's leader.
func (r reports) soundVoters(log groupName, members []string) (voters []string) {
	var state groupState
	for _, name := range members {
		state = state.with(Member{Name: name}, r[name].part(log))
	}
	for _, name := range members {
		part := r[name].part(log)
		current := part.Role == "leader" || part.Role == "follower"
		if current && state.leader != "" && part.Leader == state.leader && r[name].well() {
			voters = append(voters, name)
		}
	}
	return voters
}

// part returns a node's part in a log, which is blank if it gave no report or has none.
func (r *Report) part(log groupName) status.Group {
	if r == nil {
		return status.Group{}
	}
	for _, replica := range r.Replicas {
		if replica.Shard == log.shard && log.kind == strongGroup {
			return replica.Strong
		} else if replica.Shard == log.shard && !replica.Repairing {
			return replica.Regional
		}
	}
	return status.Group{}
}

func (r *Report) well() bool { return r.Unwell == "" && !r.DiskFull && !r.DiskHung() }

func (g groupName) String() string {
	if g.kind == strongGroup {
		return Blockage{Shards: []int{g.shard}}.subject()
	}
	return Blockage{Region: g.kind, Shards: []int{g.shard}}.subject()
}
