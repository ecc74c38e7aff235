package report

import (
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// Sample is the fate of one request.
type Sample struct {
	Class   Class
	Region  hlc.Region
	From    hlc.Region // the shopper's region, if the request was sent. It is Region unless the class is Crossed
	Slot    int        // of the request's key, if it was sent
	Due     time.Time
	Latency time.Duration
	Error   *command.Error // nil on success
}

// Point is a slice of the timeline: the requests that ended in it.
type Point struct {
	// Second is when the slice began, counted from the end of the warm-up.
	Second   float64            `json:"second"`
	Answered [hlc.Regions]int64 `json:"answered"`
	Failures Failures           `json:"failures,omitempty"`
	Latency  map[string]Latency `json:"latency"`
}

// Recorder collects samples from any number of goroutines. The totals take the
// requests that were due after the warm-up, however late they end.
type Recorder struct {
	// Observe, if not nil, is shown each sample, one at a time. It must be set before the first.
	Observe func(Sample)

	interval time.Duration

	mutex     sync.Mutex
	report    *Report
	point     Point
	pointEnds time.Time
	latencies [classes]Histogram // of point
}

// NewRecorder returns a recorder that fills in report, whose Regions, Start and
// Seconds are set. The timeline has a point for each interval.
func NewRecorder(report *Report, interval time.Duration) *Recorder {
	report.makeWindows()
	// Points are aligned to Start, so those of generators that share it line up.
	intervalsBefore := max(time.Until(report.Start), 0) / interval
	return &Recorder{interval: interval, report: report, pointEnds: report.Start.Add(-intervalsBefore * interval)}
}

// Add records samples that ended just now.
func (r *Recorder) Add(samples []Sample) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for now := time.Now(); now.After(r.pointEnds); {
		r.closePoint()
	}
	for _, sample := range samples {
		if r.Observe != nil {
			r.Observe(sample)
		}
		measured := !sample.Due.Before(r.report.Start)
		if sample.Error != nil {
			failure := Failure{r.report.Regions[sample.Region], sample.Class.String(), sample.Error.Class, 1, ""}
			r.point.Failures.add(failure)
			if measured {
				failure.Example = sample.Error.Message
				r.report.Failures.add(failure)
				r.report.windowAt(sample.Due).Failed++
			}
			continue
		}
		r.latencies[sample.Class].Record(sample.Latency)
		if sample.Class != Visibility {
			r.point.Answered[sample.Region]++
		}
		if measured {
			r.report.Histograms[sample.Region][sample.Class].Record(sample.Latency)
			r.report.windowAt(sample.Due).Histograms[sample.Class].Record(sample.Latency)
		}
	}
}

// Start is the beginning of a page, or of a lone request.
type Start struct {
	Due  time.Time
	Late time.Duration
}

// AddStarts records how late the generator was.
func (r *Recorder) AddStarts(starts []Start) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, start := range starts {
		if !start.Due.Before(r.report.Start) {
			r.report.windowAt(start.Due).Lateness.Record(start.Late)
		}
	}
}

func (r *Recorder) closePoint() {
	r.point.Second = (r.pointEnds.Sub(r.report.Start) - r.interval).Seconds()
	r.point.Latency = map[string]Latency{}
	for class, histogram := range r.latencies {
		if histogram.counts != nil && histogram.counts.TotalCount() > 0 {
			r.point.Latency[Class(class).String()] = histogram.Latency()
			histogram.counts.Reset()
		}
	}
	r.report.Timeline = append(r.report.Timeline, r.point)
	r.point, r.pointEnds = Point{}, r.pointEnds.Add(r.interval)
}

// Timeline returns the points that are complete. They never change.
func (r *Recorder) Timeline() []Point {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.report.Timeline
}

// Close completes the last point, and hands the report back to its owner.
func (r *Recorder) Close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.closePoint()
}
