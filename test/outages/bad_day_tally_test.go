//go:build outages

package outages

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/quayside/tidemark/internal/harness/bench/report"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// A request belongs to the phase in which it was due.
type phase int

const (
	calm phase = iota
	deadAndLagging
	cutToo
	healed
	phaseCount
)

var phaseNames = [phaseCount]string{"calm", "dead and lagging", "cut too", "healed"}

// A kind is a level, but that purchases and tokens from another region are counted apart.
type kind int

const (
	eventualKind kind = iota
	causalKind
	strongKind
	purchaseKind
	crossedKind
	kindCount
)

var kindNames = [kindCount]string{"eventual", "causal", "strong", "flash sale", "token from abroad"}

func kindOf(class report.Class) kind {
	switch class {
	case report.EventualRead, report.EventualWrite:
		return eventualKind
	case report.CausalRead, report.CausalWrite:
		return causalKind
	case report.FlashSale:
		return purchaseKind
	case report.Crossed:
		return crossedKind
	}
	return strongKind
}

const (
	// slowQuorumGrace is how long writes may fail once a majority has come to need a machine that lags (P45).
	slowQuorumGrace = 15 * time.Second
	// cutGrace is how long strong requests may otherwise fail on the majority side, as in the standing check.
	cutGrace = 5 * time.Second
	// healGrace is how long after the heal requests that need ap and another region may still fail.
	healGrace = 5 * time.Second
)

// badDay is the timetable of TestBadDay, and what became of its requests.
type badDay struct {
	begins [phaseCount]time.Time
	ends   time.Time
	// sharesARegion is set if the dead machine and the lagging one are in one region, whose logs then need the latter.
	sharesARegion bool
	// laggingRegion is that machine's. cutNeedsLaggard is set if neither machine is in ap, so that the cut leaves five.
	laggingRegion   hlc.Region
	cutNeedsLaggard bool

	tallies [phaseCount][kindCount][hlc.Regions]tally
	// lastFailedPurchase is when the latest purchase to fail was due.
	lastFailedPurchase [hlc.Regions]time.Time
	examples           []string
}

type tally struct {
	answered           report.Histogram
	failed, failedOwed int
}

func newBadDay(start time.Time, cut time.Duration) *badDay {
	day := &badDay{ends: start}
	for index, length := range [phaseCount]time.Duration{10 * time.Second, 20 * time.Second, cut, 30 * time.Second} {
		day.begins[index] = day.ends
		day.ends = day.ends.Add(length)
	}
	return day
}

func (d *badDay) phaseAt(moment time.Time) phase {
	at := healed
	for at > calm && moment.Before(d.begins[at]) {
		at--
	}
	return at
}

// owes reports whether the promises owe an answer to a request that failed. They owe every request in the shopper's own
// region at the weaker levels (P10), and all others that need only the majority side (P16, P19, P29).
func (d *badDay) owes(sample report.Sample) bool {
	ended := sample.Due.Add(sample.Latency)
	meets := func(from, to time.Time) bool { return !ended.Before(from) && sample.Due.Before(to) }
	of := kindOf(sample.Class)
	cut, lag := d.begins[cutToo], d.begins[deadAndLagging]
	// Strong requests and tokens from abroad may depend on any region's writes.
	weaker := of == eventualKind || of == causalKind
	needsLaggard := d.sharesARegion && (sample.Region == d.laggingRegion || !weaker)
	afterCut := cutGrace
	if d.cutNeedsLaggard {
		afterCut = slowQuorumGrace
	}
	switch {
	case needsLaggard && meets(lag, lag.Add(slowQuorumGrace)):
		return false
	case weaker:
		return true
	case sample.Region == ap || (of == crossedKind && sample.From == ap):
		return !meets(cut, d.begins[healed].Add(healGrace))
	}
	return of == crossedKind || !meets(cut, cut.Add(afterCut))
}

func (d *badDay) observe(sample report.Sample) {
	if sample.Class == report.Visibility {
		return
	}
	at, of := d.phaseAt(sample.Due), kindOf(sample.Class)
	count := &d.tallies[at][of][sample.Region]
	if sample.Error == nil {
		count.answered.Record(sample.Latency)
		return
	}
	count.failed++
	if of == purchaseKind && sample.Due.After(d.lastFailedPurchase[sample.Region]) {
		d.lastFailedPurchase[sample.Region] = sample.Due
	}
	if !d.owes(sample) {
		return
	}
	count.failedOwed++
	if count.failedOwed == 1 {
		d.examples = append(d.examples, fmt.Sprintf("%v in region %d, due at %s, after %s: %s", sample.Class,
			sample.Region, seconds(sample.Due.Sub(d.begins[calm])), seconds(sample.Latency), sample.Error.Message))
	}
}

func printTimeline(to io.Writer, outcome *report.Report) {
	for index := range outcome.Timeline {
		fmt.Fprintln(to, report.Progress(outcome.Timeline[index:index+1], time.Second))
	}
}

func printFailures(to io.Writer, outcome *report.Report) {
	for _, failure := range outcome.Failures {
		fmt.Fprintf(to, "%s, %s: %d, such as %s\n", failure.Region, failure.Request, failure.Count, failure.Example)
	}
}

func (d *badDay) print(to io.Writer, outcome *report.Report) {
	printTimeline(to, outcome)
	table := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nPHASE\tLEVEL\tREGION\tANSWERED\tP50 MS\tP99 MS\tFAILED\tOF THOSE, OWED")
	for at := range phaseCount {
		for of := range kindCount {
			for region, count := range d.tallies[at][of] {
				took := count.answered.Latency()
				fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%.0f\t%.0f\t%d\t%d\n", phaseNames[at], kindNames[of],
					outcome.Regions[region], took.Count, took.P50, took.P99, count.failed, count.failedOwed)
			}
		}
	}
	table.Flush()
	printFailures(to, outcome)
	for _, example := range d.examples {
		fmt.Fprintln(to, "owed:", example)
	}
}

func (d *badDay) judge(s *stage) {
	for at := range phaseCount {
		for of := range kindCount {
			var answered int64
			owed := 0
			for _, count := range d.tallies[at][of] {
				answered += count.answered.Latency().Count
				owed += count.failedOwed
			}
			what := fmt.Sprintf("%s, %s: failed though owed", phaseNames[at], kindNames[of])
			s.note(what, fmt.Sprintf("%d, beside %d answered", owed, answered), "0")
			if owed > 0 || answered == 0 {
				s.Errorf("%s: %d, beside %d answered", what, owed, answered)
			}
		}
	}
	// A purchase that fails later than the target is owed, and so has failed the test above.
	for region, last := range d.lastFailedPurchase {
		what := fmt.Sprintf("no purchase in %s fails, from this long after the heal", s.layout.Regions[region])
		s.note(what, seconds(max(last.Sub(d.begins[healed]), 0)), seconds(healGrace))
	}
}
