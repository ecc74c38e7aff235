package admin

import (
	"fmt"
	"slices"
	"strings"
)

// undeclaredDiskWarnings says what a power cut will cost where disks are not declared local. It goes by the nodes that answered.
// Only an operator knows whether a disk is ever restored, so the setting has no default.
func undeclaredDiskWarnings(answers []Answer) []Problem {
	var undeclared []string
	for _, answer := range answers {
		if report := answer.Report; report != nil && !report.Local && !report.LocalDisk {
			undeclared = append(undeclared, answer.Name)
		}
	}
	if len(undeclared) == 0 {
		return nil
	}
	subject := "No disk is declared local"
	if slices.ContainsFunc(answers, func(answer Answer) bool { return answer.Report != nil && answer.Report.LocalDisk }) {
		subject = "`local_disk` is not set for " + strings.Join(undeclared, ", ")
	}
	return []Problem{{
		fmt.Sprintf("%s. If two such machines of a shard reboot, it waits for the third and for both other regions. "+
			"So one machine that stays off after a power cut fails its whole region's checkouts, until an operator acts.", subject),
		"Set `local_disk = true` for each node whose disk is never restored from a snapshot or a copy, and restart it. " +
			"A false setting can lose writes, so first read docs/operations.md#local-disks.",
	}}
}
