package admin

import "fmt"

// findLoneVoters reports the shards that have one machine left in a region.
func (o *Overview) findLoneVoters() {
	for _, answer := range o.Nodes {
		if !answer.takesPart() {
			continue
		}
		var shards []int
		for _, replica := range answer.Report.Replicas {
			if replica.Regional.Alone {
				shards = append(shards, replica.Shard)
			}
		}
		if len(shards) > 0 {
			o.addProblem(
				fmt.Sprintf("%s is the only machine left in %s for %s. Causal and eventual writes there are refused; all else is served.",
					answer.Name, answer.Region, describeShards(shards)),
				fmt.Sprintf("Start one of the others, even on an empty disk, or replace it. Do not reboot %s meanwhile.", answer.Name))
		}
	}
}
