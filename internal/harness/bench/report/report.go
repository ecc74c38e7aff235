package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// Report is the result of offering one rate for a while.
type Report struct {
	Regions [hlc.Regions]string `json:"regions"`
	Start   time.Time           `json:"start"` // when the warm-up ended
	Seconds float64             `json:"seconds"`
	Offered float64             `json:"offered_per_second"`

	Verdict

	Failures Failures     `json:"failures"`
	Wrong    WrongAnswers `json:"wrong_answers"`
	// Unaudited says why the final check of counts and stock could not be made.
	Unaudited string `json:"unaudited,omitempty"`

	Nodes               []Usage `json:"nodes"`
	GeneratorCPUSeconds float64 `json:"generator_cpu_seconds"`

	Timeline   []Point                         `json:"timeline"`
	Histograms [hlc.Regions][classes]Histogram `json:"histograms"`
	Windows    []Window                        `json:"windows"`
}

// Verdict is the part of a report that Judge works out from the rest.
type Verdict struct {
	Held bool `json:"held"`
	// Broken lists the limits that were passed.
	Broken                []string        `json:"broken,omitempty"`
	Answered              int64           `json:"answered"`
	Failed                int64           `json:"failed"`
	Achieved              float64         `json:"achieved_per_second"`
	OperationsPerCPU      float64         `json:"operations_per_server_cpu_second"`
	GeneratorMicroseconds float64         `json:"generator_cpu_us_per_request"`
	Rows                  []Row           `json:"latency"`
	Lateness              Latency         `json:"generator_lateness"`
	ByWindow              []WindowVerdict `json:"by_window"`
}

// Row is a line of the latency table.
type Row struct {
	Name string `json:"name"`
	Latency
	Limit    float64              `json:"p99_limit_ms,omitempty"`
	ByRegion [hlc.Regions]Latency `json:"by_region,omitzero"`
}

func (r Row) overLimit() bool { return r.Limit > 0 && r.P99 > r.Limit }

// Usage is what one node spent after the warm-up.
type Usage struct {
	Name              string  `json:"name"`
	CPUSeconds        float64 `json:"cpu_seconds"`
	PeakResidentBytes int64   `json:"peak_resident_bytes"`
}

// Failure counts the requests of one kind that failed in one way in one region.
type Failure struct {
	Region  string        `json:"region"`
	Request string        `json:"request"`
	Error   command.Class `json:"error"`
	Count   int64         `json:"count"`
	Example string        `json:"example,omitempty"`
}

func (f Failure) compare(other Failure) int {
	return cmp.Or(cmp.Compare(f.Region, other.Region), cmp.Compare(f.Request, other.Request), cmp.Compare(f.Error, other.Error))
}

// Failures is a sorted list with one entry for each kind of failure.
type Failures []Failure

func (f *Failures) add(failures ...Failure) {
	for _, failure := range failures {
		if index, found := slices.BinarySearchFunc(*f, failure, Failure.compare); found {
			(*f)[index].Count += failure.Count
		} else {
			*f = slices.Insert(*f, index, failure)
		}
	}
}

func (f Failures) total() (count int64) {
	for _, failure := range f {
		count += failure.Count
	}
	return count
}

// Wrong counts the answers that failed one check, and describes the first.
type Wrong struct {
	Check   string `json:"check"`
	Count   int64  `json:"count"`
	Example string `json:"example"`
}

// WrongAnswers has one entry for each check that has failed.
type WrongAnswers []Wrong

// Add counts wrong answers in.
func (w *WrongAnswers) Add(more ...Wrong) {
	for _, wrong := range more {
		if index := slices.IndexFunc(*w, func(known Wrong) bool { return known.Check == wrong.Check }); index >= 0 {
			(*w)[index].Count += wrong.Count
		} else {
			*w = append(*w, wrong)
		}
	}
}

// Total returns the number of wrong answers.
func (w WrongAnswers) Total() (count int64) {
	for _, wrong := range w {
		count += wrong.Count
	}
	return count
}

// Judge fills in the verdict.
func (r *Report) Judge() {
	r.Verdict = Verdict{Failed: r.Failures.total()}
	for _, each := range rows {
		if summary := r.summarize(each); summary.Count > 0 {
			r.Rows = append(r.Rows, summary)
		}
	}
	for region := range r.Histograms {
		r.Answered += answeredIn(&r.Histograms[region])
	}
	r.Achieved = ratio(float64(r.Answered), r.Seconds)
	r.OperationsPerCPU = ratio(float64(r.Answered), r.serverCPUSeconds())
	r.GeneratorMicroseconds = ratio(r.GeneratorCPUSeconds*1e6, float64(r.Answered+r.Failed))
	if len(r.Wrong) > 0 {
		r.Broken = append(r.Broken, "wrong answers")
	}
	r.Broken = append(r.Broken, brokenLimits(r.Rows, r.Answered, r.Failed)...)
	if missed := r.judgeWindows(); missed > 0 && len(r.Windows) > 1 {
		r.Broken = append(r.Broken, fmt.Sprintf("%d of %d windows of %v missed", missed, len(r.Windows), WindowLength))
	}
	if r.Unaudited != "" {
		r.Broken = append(r.Broken, "the books could not be read")
	}
	r.Held = len(r.Broken) == 0
}

func answeredIn(histograms *[classes]Histogram) (count int64) {
	for class, histogram := range histograms {
		if Class(class) != Visibility {
			count += histogram.Latency().Count
		}
	}
	return count
}

func (r *Report) summarize(each row) Row {
	summary := Row{Name: each.name, Limit: each.limitMilliseconds()}
	var everywhere Histogram
	for region := range r.Histograms {
		here := each.gather(&r.Histograms[region])
		summary.ByRegion[region] = here.Latency()
		everywhere.merge(here)
	}
	summary.Latency = everywhere.Latency()
	return summary
}

func brokenLimits(latencies []Row, answered, failed int64) (broken []string) {
	if answered == 0 {
		broken = append(broken, "nothing was answered")
	}
	for _, each := range latencies {
		if each.overLimit() {
			broken = append(broken, fmt.Sprintf("%s p99 %.1f ms", each.Name, each.P99))
		}
	}
	if share := failedShare(answered, failed); share > failureLimit {
		broken = append(broken, fmt.Sprintf("%.3f%% failed", 100*share))
	}
	return broken
}

func failedShare(answered, failed int64) float64 {
	return ratio(float64(failed), float64(answered+failed))
}

func (r *Report) serverCPUSeconds() (seconds float64) {
	for _, node := range r.Nodes {
		seconds += node.CPUSeconds
	}
	return seconds
}

func ratio(amount, per float64) float64 {
	if per == 0 {
		return 0
	}
	return amount / per
}

// Merge adds the report of another generator of the same run. Judge must follow.
func (r *Report) Merge(other *Report) error {
	if r.Regions != other.Regions || r.Seconds != other.Seconds || !r.Start.Equal(other.Start) || len(r.Windows) != len(other.Windows) {
		return fmt.Errorf("the reports are of different runs: %gs from %v, and %gs from %v", r.Seconds, r.Start, other.Seconds, other.Start)
	}
	r.Offered += other.Offered
	r.GeneratorCPUSeconds += other.GeneratorCPUSeconds
	r.Failures.add(other.Failures...)
	r.Wrong.Add(other.Wrong...)
	r.Unaudited = cmp.Or(r.Unaudited, other.Unaudited)
	if len(r.Nodes) == 0 {
		r.Nodes = other.Nodes
	}
	for region := range r.Histograms {
		for class := range classes {
			r.Histograms[region][class].merge(other.Histograms[region][class])
		}
	}
	for index := range r.Windows {
		r.Windows[index].merge(&other.Windows[index])
	}
	for _, point := range other.Timeline {
		bySecond := func(known Point, second float64) int { return cmp.Compare(known.Second, second) }
		index, found := slices.BinarySearchFunc(r.Timeline, point.Second, bySecond)
		if !found {
			r.Timeline = slices.Insert(r.Timeline, index, Point{Second: point.Second, Latency: map[string]Latency{}})
		}
		r.Timeline[index].merge(point)
	}
	return nil
}

// merge keeps the worse of each percentile: points have no histograms, and the
// true figure is never above that.
func (p *Point) merge(other Point) {
	for region, count := range other.Answered {
		p.Answered[region] += count
	}
	p.Failures.add(other.Failures...)
	for name, b := range other.Latency {
		a := p.Latency[name]
		p.Latency[name] = Latency{a.Count + b.Count, max(a.P50, b.P50), max(a.P99, b.P99), max(a.P999, b.P999), max(a.Max, b.Max)}
	}
}
