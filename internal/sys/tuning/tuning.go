// Package tuning owns what a process asks of the kernel for speed. All of it
// is advice about this process alone, and nothing depends on its being taken.
package tuning

import (
	"strconv"
	"strings"
)

// interrupts counts devices' interrupts by processor.
type interrupts map[int]int

// parseInterrupts reads the text of /proc/interrupts.
func parseInterrupts(text string) interrupts {
	heading, rows, _ := strings.Cut(text, "\n")
	names, counts := strings.Fields(heading), interrupts{}
	for row := range strings.Lines(rows) {
		fields := strings.Fields(row)
		if len(fields) <= len(names) || fields[0][0] > '9' { // only devices are numbered
			continue
		}
		for column, name := range names {
			processor, _ := strconv.Atoi(strings.TrimPrefix(name, "CPU"))
			count, _ := strconv.Atoi(fields[1+column])
			counts[processor] += count
		}
	}
	return counts
}

// floodedSince returns the processor that has since taken many interrupts, and most of them all.
func (now interrupts) floodedSince(before interrupts) (processor int, found bool) {
	const many = 2000
	total := 0
	for processor, count := range now {
		total += count - before[processor]
	}
	for processor, count := range now {
		if count-before[processor] > max(many, total/2) {
			return processor, true
		}
	}
	return 0, false
}
