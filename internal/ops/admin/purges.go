package admin

import (
	"fmt"
	"slices"
	"strings"
)

// purgeWarnings names the regions that have given up strong writes, for as long as one of their nodes keeps a copy set aside.
func purgeWarnings(regions []string, answers []Answer) (warnings []Problem) {
	for _, region := range regions {
		var shards []int
		var copies []string
		for _, answer := range answers {
			if answer.Region != region || !answer.takesPart() {
				continue
			}
			for _, replica := range answer.Report.Replicas {
				if replica.LostPublications > 0 {
					shards = append(shards, replica.Shard)
				}
			}
			for _, folder := range answer.Report.SetAside {
				copies = append(copies, fmt.Sprintf("%s on %s", folder, answer.Name))
			}
		}
		if len(shards) == 0 || len(copies) == 0 {
			continue
		}
		slices.Sort(shards)
		warnings = append(warnings, Problem{
			What: fmt.Sprintf("%s returned from a strike with strong writes that the cluster had gone on without, in %s. They stay given up.",
				region, describeShards(slices.Compact(shards))),
			Remedy: fmt.Sprintf("To list them, run `tidemark compare FOLDER` for %s. This warning ends when those are moved out of the data folders.",
				strings.Join(copies, ", ")),
		})
	}
	return warnings
}
