package admin

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/quayside/tidemark/internal/model/status"
)

// Print writes the overview for a person to read.
func (o *Overview) Print(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tADDRESS\tSTATE\tSHARDS\tLEADS REGIONAL\tLEADS STRONG\tBACKLOG\tKEYS\tSTORED\tMEMORY")
	for _, answer := range o.Nodes {
		fmt.Fprintf(table, "%s\t%s\t%s\n", answer.Name, answer.Address, describe(answer))
	}

	fmt.Fprintln(table, "\nREGION\tBEHIND "+strings.Join(o.Regions, "\tBEHIND "))
	for _, region := range o.Regions {
		fmt.Fprint(table, region)
		for _, origin := range o.Regions {
			if behind, known := o.BehindMilliseconds[region][origin]; known {
				fmt.Fprint(table, "\t", duration(behind))
			} else {
				fmt.Fprint(table, "\t-")
			}
		}
		fmt.Fprintln(table)
	}

	fmt.Fprintln(table)
	if o.ActiveVersion != 0 {
		fmt.Fprintf(table, "Version %d is active.\n", o.ActiveVersion)
	}
	if o.Healthy {
		fmt.Fprintf(table, "Healthy: all %d nodes are ready, and all %d shards have their leaders.\n", len(o.Nodes), len(o.Shards))
	}
	for _, problem := range o.Problems {
		fmt.Fprintf(table, "! %s\n  %s\n", problem.What, strings.ReplaceAll(problem.Remedy, "\n", "\n  "))
	}
	for _, warning := range o.Warnings {
		fmt.Fprintf(table, "Warning: %s\n  %s\n", warning.What, warning.Remedy)
	}
	return table.Flush()
}

// describe returns a node's cells from STATE on.
func describe(answer Answer) string {
	report := answer.Report
	if report == nil {
		return answer.absence() + "\t-\t-\t-\t-\t-\t-\t-"
	}
	var regional, strong []int
	var backlogBytes uint64
	for _, replica := range report.Replicas {
		if replica.Regional.Role == "leader" {
			regional = append(regional, replica.Shard)
		}
		if replica.Strong.Role == "leader" {
			strong = append(strong, replica.Shard)
		}
		backlogBytes += replica.BacklogBytes
	}
	keys := "-"
	if count, known := report.Keys(); known {
		keys = fmt.Sprint(count)
	}
	return fmt.Sprintf("%s\t%d\t%s\t%s\t%d MiB\t%s\t%d MiB\t%d MiB",
		condition(report)+spanProgress(report.Replicas), len(report.Replicas), ranges(regional), ranges(strong),
		backlogBytes>>20, keys, report.Disk.StoredBytes>>20, report.ResidentBytes>>20)
}

func condition(report *Report) string {
	switch {
	case report.DiskHung():
		return "disk hung"
	case report.DiskFull:
		return "disk full"
	case slices.ContainsFunc(report.Replicas, func(replica status.Replica) bool { return replica.Repairing }):
		return "repairing"
	case report.resweeping():
		return "checking strong writes"
	case !report.Ready:
		return "not ready"
	case report.Unwell != "":
		return "unwell"
	}
	return "ready"
}

// spanProgress describes the earliest step that any of a node's replicas is at with a merged backlog, if any is at one.
func spanProgress(replicas []status.Replica) string {
	for _, step := range [...]status.SpanStep{status.ReceivingSpans, status.AwaitingLeap, status.FoldingSpans} {
		var sum status.Spans
		for _, replica := range replicas {
			if replica.Spans.Step == step {
				sum.DoneBytes += replica.Spans.DoneBytes
				sum.TotalBytes += replica.Spans.TotalBytes
				sum.SecondsLeft = max(sum.SecondsLeft, replica.Spans.SecondsLeft)
			}
		}
		if sum.TotalBytes == 0 {
			continue
		}
		text := fmt.Sprintf(", backlog %s: %d of %d MiB", step, sum.DoneBytes>>20, sum.TotalBytes>>20)
		if sum.SecondsLeft > 0 {
			text += fmt.Sprintf(", %.0f s left", math.Ceil(sum.SecondsLeft))
		}
		return text
	}
	return ""
}

// ranges writes shard numbers in the form 0-3,7.
func ranges(shards []int) string {
	if len(shards) == 0 {
		return "-"
	}
	shards = slices.Sorted(slices.Values(shards))
	var runs []string
	for len(shards) > 0 {
		length := 1
		for length < len(shards) && shards[length] == shards[0]+length {
			length++
		}
		if length == 1 {
			runs = append(runs, fmt.Sprint(shards[0]))
		} else {
			runs = append(runs, fmt.Sprintf("%d-%d", shards[0], shards[length-1]))
		}
		shards = shards[length:]
	}
	return strings.Join(runs, ",")
}

func duration(milliseconds int64) string {
	if milliseconds < 1000 {
		return fmt.Sprint(milliseconds, "ms")
	}
	return (time.Duration(milliseconds) * time.Millisecond).Round(100 * time.Millisecond).String()
}
