package admin

import (
	"fmt"
	"slices"

	"github.com/quayside/tidemark/internal/model/status"
)

// needs says, for each thing that a repair can wait for, what it is and what brings it.
var needs = []struct {
	status.Need
	what, remedy string
}{
	{
		status.NeedsVetting, "its strong writes have been checked against the strong log, which went on while the region was struck",
		"It needs the shard's strong log to work. If that has lost some of them, it may also need both other regions, on any disks. It then goes on by itself.",
	},
	{
		status.NeedsAnswers, "both other regions have said what they hold, since its disks cannot prove that they have not gone back",
		"It needs the shard to have a leader in both of them, and its strong log to work. It then resumes by itself." + noStrikeAnswers,
	},
	{
		status.NeedsTable, "it has copied another region's table",
		"That takes as long as the shard is large, and goes on by itself while a region that has the shard is in reach. " +
			"It starts again if another region has to recover, so reboot no two of the shard's machines in one region. " +
			"A node that must first set its data aside says in its log if it has no room for that.",
	},
	{
		status.NeedsPast, "the region has all the writes on which its repaired table depends",
		"It needs the region's other copies to end, and then both other regions' streams. Mend any cut, and any shard that has stopped there.",
	},
	{
		status.NeedsEmptying,
		"its disks are emptied: it holds strong writes that were given up, and both other regions have lost the table that it would copy",
		"Bring back the others' latest disks if you can. Otherwise move this region's data folders aside and start it on " +
			"empty ones, which leaves out what only it has." + keepMovedFolders,
	},
}

// findRepairs says why each shard that has a leader in a region is not yet whole there, and what ends that.
func (o *Overview) findRepairs() {
	for _, region := range o.Regions {
		for _, need := range needs {
			if shards := o.shardsAwaiting(region, need.Need, false); len(shards) > 0 {
				o.addProblem(fmt.Sprintf("REFUSING in %s: %s, until %s.", region, describeShards(shards), need.what), need.remedy)
			}
			if shards := o.shardsAwaiting(region, need.Need, true); len(shards) > 0 {
				o.addProblem(fmt.Sprintf("Serving older data in %s: %s, until %s. Tokens from other regions may get BEHIND.",
					region, describeShards(shards), need.what), need.remedy)
			}
		}
	}
}

func (o *Overview) shardsAwaiting(region string, need status.Need, serving bool) (shards []int) {
	for _, answer := range o.Nodes {
		if answer.Region != region || !answer.takesPart() {
			continue
		}
		for _, replica := range answer.Report.Replicas {
			if replica.Regional.Role == "leader" && replica.Awaits == need && replica.Serving == serving {
				shards = append(shards, replica.Shard)
			}
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}
