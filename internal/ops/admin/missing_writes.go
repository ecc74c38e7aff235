package admin

import (
	"fmt"
	"slices"
	"strings"
)

// findMissingWrites reports the regions that serve, though a client's token or a disk has shown that they lack one of their own writes.
// Nothing says which shard had that, so all the region's machines are named.
func (o *Overview) findMissingWrites() {
	for _, region := range o.Regions {
		blockage := Blockage{Region: region, LostDisks: true, OnlyTokens: true}
		for _, replica := range Replicas(o.Nodes) {
			if slices.Contains(replica.MissingWrites, region) {
				blockage.Shards = append(blockage.Shards, replica.Shard)
			}
		}
		for _, answer := range o.Nodes {
			if answer.Region == region && answer.takesPart() {
				blockage.WaitingFor = append(blockage.WaitingFor, answer.Name)
			}
		}
		// While a log there waits, an operator may be putting disks back, and that wait has its own remedies.
		waits := slices.ContainsFunc(o.Blocked, func(b Blockage) bool { return b.Region == region })
		if len(blockage.Shards) > 0 && len(blockage.WaitingFor) > 0 && !waits {
			blockage.Shards = slices.Compact(slices.Sorted(slices.Values(blockage.Shards)))
			o.Blocked = append(o.Blocked, blockage)
		}
	}
}

func (b Blockage) missingWritesProblem() Problem {
	return Problem{
		fmt.Sprintf("BLOCKED for some tokens, waiting for the earlier disks of %s. A client's token, or a disk that has returned, shows a write that %s acknowledged and no longer has, "+
			"so it has gone on from snapshots or on other machines, or without the disks of another shard. Such tokens are refused, such a disk does not join, and all other requests are served.", strings.Join(b.WaitingFor, ", "), b.Region),
		fmt.Sprintf("If those disks still exist, stop all these nodes, put all the disks back, start the nodes, and do as status then asks. The writes then come back, beside those made since.\n"+
			"If they are gone, run `tidemark strike %s`. That gives up the writes that only they hold, for good, and their tokens are served without them.",
			strings.Join(b.WaitingFor, " ")),
	}
}
