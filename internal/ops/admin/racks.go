package admin

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

const rackRemedy = "Give each node a `rack` in the configuration, with three racks or more to a region, " +
	"and run `tidemark add` for those that changed."

// rackWarnings says where the loss of one rack could stop a shard. It goes by the nodes that answered.
func rackWarnings(answers []Answer) []Problem {
	var unracked []string
	copies := map[string]map[int]int{} // by rack, and then by shard
	for _, answer := range answers {
		report := answer.Report
		if report == nil || report.Local {
			continue
		}
		if report.Rack == "" {
			unracked = append(unracked, answer.Name)
			continue
		}
		rack := fmt.Sprintf("Rack %s in %s", report.Rack, answer.Region)
		if copies[rack] == nil {
			copies[rack] = map[int]int{}
		}
		for _, replica := range report.Replicas {
			copies[rack][replica.Shard]++
		}
	}

	warnings := []Problem{}
	for _, rack := range slices.Sorted(maps.Keys(copies)) {
		shared := copies[rack]
		maps.DeleteFunc(shared, func(_, count int) bool { return count < 2 })
		if len(shared) > 0 {
			shards := describeShards(slices.Collect(maps.Keys(shared)))
			what := fmt.Sprintf("%s holds two or more copies of %s, so losing it would stop writes.", rack, shards)
			warnings = append(warnings, Problem{what, rackRemedy})
		}
	}
	if len(unracked) > 0 {
		subject := "No node has a rack"
		if len(copies) > 0 {
			subject = "No rack is set for " + strings.Join(unracked, ", ")
		}
		warnings = append(warnings, Problem{subject + ", so copies of a shard may share one.", rackRemedy})
	}
	return warnings
}

func describeShards(shards []int) string {
	if len(shards) == 1 {
		return "shard " + ranges(shards)
	}
	return "shards " + ranges(shards)
}
