package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// Print writes a judged report for people to read.
func (r *Report) Print(out io.Writer) {
	fmt.Fprintf(out, "\nOffered %.0f ops/s for %gs; answered %.0f ops/s.\n\n", r.Offered, r.Seconds, r.Achieved)
	r.printLatency(out)
	r.printWindows(out)
	r.printFaults(out)
	r.printUsage(out)
	if r.Held {
		fmt.Fprintf(out, "\n%.0f ops/s HELD.\n", r.Offered)
	} else {
		fmt.Fprintf(out, "\n%.0f ops/s DID NOT HOLD: %s.\n", r.Offered, strings.Join(r.Broken, "; "))
	}
}

func (r *Report) printLatency(out io.Writer) {
	fmt.Fprintf(out, "%-30s %10s %8s %8s %8s %10s       p50 in %s\n",
		"milliseconds", "count", "p50", "p99", "p99.9", "p99 limit", strings.Join(r.Regions[:], " / "))
	for _, each := range r.Rows {
		limit, verdict := "", ""
		if each.Limit > 0 {
			limit, verdict = fmt.Sprint(each.Limit), "ok"
		}
		if each.overLimit() {
			verdict = "OVER"
		}
		var medians []string
		for _, latency := range each.ByRegion {
			median := "-"
			if latency.Count > 0 {
				median = fmt.Sprintf("%.1f", latency.P50)
			}
			medians = append(medians, median)
		}
		fmt.Fprintf(out, "%-30s %10d %8.2f %8.2f %8.2f %10s %-5s %s\n",
			each.Name, each.Count, each.P50, each.P99, each.P999, limit, verdict, strings.Join(medians, " / "))
	}
}

func (r *Report) printFaults(out io.Writer) {
	fmt.Fprintf(out, "\nFailed, shed or timed out: %d (%.4f%%; limit %g%%)\n", r.Failed, 100*failedShare(r.Answered, r.Failed), 100*failureLimit)
	for _, each := range r.Failures {
		fmt.Fprintf(out, "  %9d  %-4s %-30s %s %.80s\n", each.Count, each.Region, each.Request, each.Error, each.Example)
	}
	fmt.Fprintf(out, "Wrong answers: %d\n", r.Wrong.Total())
	for _, each := range r.Wrong {
		fmt.Fprintf(out, "  %9d  %s; first: %s\n", each.Count, each.Check, each.Example)
	}
	if r.Unaudited != "" {
		fmt.Fprintf(out, "The books were not audited: %s\n", r.Unaudited)
	}
}

func (r *Report) printUsage(out io.Writer) {
	fmt.Fprintf(out, "\nGenerator: %.2f cores, %.1f µs of CPU a request; late by %.2f ms at p50 and %.2f at p99\n",
		r.GeneratorCPUSeconds/r.Seconds, r.GeneratorMicroseconds, r.Lateness.P50, r.Lateness.P99)
	if len(r.Nodes) == 0 {
		return
	}
	fmt.Fprintf(out, "Servers: %.2f cores, %.0f ops per CPU-second\n", r.serverCPUSeconds()/r.Seconds, r.OperationsPerCPU)
	line := func(label string, node Usage) {
		fmt.Fprintf(out, "  %-24s %5.2f cores, %5d MiB resident at most\n", label, node.CPUSeconds/r.Seconds, node.PeakResidentBytes>>20)
	}
	const mostListed = 12
	if len(r.Nodes) <= mostListed {
		for _, node := range r.Nodes {
			line(node.Name, node)
		}
		return
	}
	byCPU := slices.SortedFunc(slices.Values(r.Nodes), func(a, b Usage) int { return cmp.Compare(a.CPUSeconds, b.CPUSeconds) })
	median, busiest := byCPU[len(byCPU)/2], byCPU[len(byCPU)-1]
	largest := slices.MaxFunc(r.Nodes, func(a, b Usage) int { return cmp.Compare(a.PeakResidentBytes, b.PeakResidentBytes) })
	line("median, "+median.Name, median)
	line("busiest, "+busiest.Name, busiest)
	line("largest, "+largest.Name, largest)
}

// Progress sums up consecutive points, each interval long, on one line.
func Progress(points []Point, interval time.Duration) string {
	sum := Point{Latency: map[string]Latency{}}
	for _, point := range points {
		sum.merge(point)
	}
	var answered int64
	for _, count := range sum.Answered {
		answered += count
	}
	worst := func(among ...Class) (p99 float64) {
		for _, class := range among {
			p99 = max(p99, sum.Latency[class.String()].P99)
		}
		return p99
	}
	return fmt.Sprintf("%5.0fs %8.0f ops/s   p99 ms: read %6.1f  write %6.1f  strong %6.1f  shows elsewhere %6.1f   failed %d",
		points[len(points)-1].Second+interval.Seconds(), float64(answered)/(float64(len(points))*interval.Seconds()),
		worst(EventualRead, CausalRead), worst(EventualWrite, CausalWrite),
		worst(StrongRead, StrongWrite, StrongWriteAfterWrite, FlashSale), worst(Visibility), sum.Failures.total())
}
