package admin

import (
	"fmt"
	"slices"
	"strings"
)

// keepMovedFolders ends each remedy that has an operator move a data folder aside.
const keepMovedFolders = " Keep each folder that you move: it may have the only copy of a write, and `tidemark compare FOLDER` lists those."

// asideWarnings names the copies that each region's nodes have set aside, for as long as those are in their data folders.
func asideWarnings(regions []string, answers []Answer) (warnings []Problem) {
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
		if len(copies) == 0 {
			continue
		}
		what := region + " has set aside data that a recovery or a strike went on without. It may have the only copy of acknowledged writes."
		if len(shards) > 0 {
			slices.Sort(shards)
			what = fmt.Sprintf("%s returned from a strike with strong writes that the cluster had gone on without, in %s. They stay given up.",
				region, describeShards(slices.Compact(shards)))
		}
		warnings = append(warnings, Problem{
			What: what,
			Remedy: fmt.Sprintf("To list them, run `tidemark compare FOLDER` for %s. This warning ends when those are moved out of the data folders.",
				strings.Join(copies, ", ")),
		})
	}
	return warnings
}
