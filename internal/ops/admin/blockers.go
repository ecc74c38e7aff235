package admin

import (
	"iter"
	"slices"
	"strings"

	"github.com/quayside/tidemark/internal/model/status"
)

// Replicas yields each replica of the nodes that take part in the cluster.
func Replicas(answers []Answer) iter.Seq2[*Answer, *status.Replica] {
	return func(yield func(*Answer, *status.Replica) bool) {
		for index := range answers {
			answer := &answers[index]
			if !answer.takesPart() {
				continue
			}
			for place := range answer.Report.Replicas {
				if !yield(answer, &answer.Report.Replicas[place]) {
					return
				}
			}
		}
	}
}

// Blockers says in a few words what holds up each shard. The Problems say more, and give the remedies.
func (o *Overview) Blockers() map[int][]string {
	blockers := map[int][]string{}
	for _, blockage := range o.Blocked {
		for _, shard := range blockage.Shards {
			blockers[shard] = append(blockers[shard], blockage.brief())
		}
	}
	for answer, replica := range Replicas(o.Nodes) {
		blocker := blockerOf(replica)
		placed := answer.Region + ": " + blocker
		if blocker != "" && !slices.Contains(blockers[replica.Shard], placed) {
			blockers[replica.Shard] = append(blockers[replica.Shard], placed)
		}
	}
	return blockers
}

func (b Blockage) brief() string {
	place := b.Region
	if place == "" {
		place = "strong log"
	}
	switch {
	case len(b.Unrelated) > 0:
		return place + ": disks of different histories"
	case b.OnlyTokens:
		return place + ": lacks writes that tokens name"
	case len(b.WaitingFor) > 0:
		return place + ": waits for " + strings.Join(b.WaitingFor, ", ")
	}
	return place + ": " + awaitsRegions
}

const awaitsRegions = "waits for both other regions"

// blockerOf returns the gravest that a replica knows of, if any.
func blockerOf(replica *status.Replica) string {
	switch {
	case replica.Forked:
		return "stopped, on disks that had gone back"
	case replica.Rival != "" || replica.Outdated:
		return "holds writes that a recovery went on without"
	case replica.Regional.AwaitsRegions:
		return awaitsRegions
	case replica.Repairing && !replica.Serving:
		return "refuses until it is repaired"
	case replica.Regional.Alone:
		return "writes wait for " + strings.Join(replica.Regional.WaitingFor, " or ")
	case len(replica.Unaccounted)+len(replica.Unsearched) > 0:
		return "strong requests wait for " + strings.Join(slices.Concat(replica.Unaccounted, replica.Unsearched), ", ")
	case len(replica.Strong.WaitingFor) > 0 && replica.Regional.Role == "leader":
		return "no strong majority in reach"
	case len(replica.Regional.MoveWaitsFor) > 0:
		return "move waits for " + strings.Join(replica.Regional.MoveWaitsFor, ", ")
	}
	return ""
}
