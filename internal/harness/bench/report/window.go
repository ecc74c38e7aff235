package report

import (
	"fmt"
	"io"
	"math"
	"slices"
	"time"
)

// WindowLength is how often a run is judged, so that an outage cannot hide in a long one.
const WindowLength = 10 * time.Second

// Window holds the requests that were due in one WindowLength, however late they ended. The last may be shorter.
// Unlike a Point it keeps whole histograms, so its percentiles are exact after a merge too.
type Window struct {
	Histograms [classes]Histogram `json:"histograms"`
	Failed     int64              `json:"failed"`
	// Lateness is how long after it was due the generator began each page. It is part of the first request's latency.
	Lateness Histogram `json:"lateness"`
}

// WindowVerdict is what Judge works out from a Window.
type WindowVerdict struct {
	Second   float64  `json:"second"`
	Answered int64    `json:"answered"`
	Failed   int64    `json:"failed"`
	Rows     []Row    `json:"latency"`
	Lateness Latency  `json:"generator_lateness"`
	Broken   []string `json:"broken,omitempty"`
}

func (r *Report) makeWindows() {
	r.Windows = make([]Window, max(1, int(math.Ceil(r.Seconds/WindowLength.Seconds()))))
}

// windowAt takes a time from Start on. Pages that go on past the end count in the last window.
func (r *Report) windowAt(due time.Time) *Window {
	return &r.Windows[min(int(due.Sub(r.Start)/WindowLength), len(r.Windows)-1)]
}

func (w *Window) merge(other *Window) {
	for class := range classes {
		w.Histograms[class].merge(other.Histograms[class])
	}
	w.Failed += other.Failed
	w.Lateness.merge(other.Lateness)
}

func (w *Window) judge(index int) WindowVerdict {
	verdict := WindowVerdict{
		Second:   float64(index) * WindowLength.Seconds(),
		Answered: answeredIn(&w.Histograms), Failed: w.Failed, Lateness: w.Lateness.Latency(),
	}
	for _, each := range rows {
		if latency := each.gather(&w.Histograms).Latency(); latency.Count > 0 {
			verdict.Rows = append(verdict.Rows, Row{Name: each.name, Latency: latency, Limit: each.limitMilliseconds()})
		}
	}
	verdict.Broken = brokenLimits(verdict.Rows, verdict.Answered, verdict.Failed)
	return verdict
}

func (r *Report) judgeWindows() (missed int) {
	var lateness Histogram
	for index := range r.Windows {
		verdict := r.Windows[index].judge(index)
		r.ByWindow = append(r.ByWindow, verdict)
		lateness.merge(r.Windows[index].Lateness)
		if len(verdict.Broken) > 0 {
			missed++
		}
	}
	r.Lateness = lateness.Latency()
	return missed
}

func (r *Report) printWindows(out io.Writer) {
	if len(r.ByWindow) < 2 {
		return
	}
	fmt.Fprintf(out, "\n%6s %10s %8s   p99 ms: %6s %7s %7s %7s %10s\n", "from", "answered", "failed", "read", "write", "strong", "shows", "generator")
	for _, window := range r.ByWindow {
		verdict := "ok"
		if len(window.Broken) > 0 {
			verdict = "MISSED"
		}
		fmt.Fprintf(out, "%5.0fs %10d %8d %16.1f %7.1f %7.1f %7.1f %10.1f  %s\n", window.Second, window.Answered, window.Failed,
			window.worst("eventual read", "causal read"), window.worst("eventual write", "causal write"),
			window.worst("strong read", "strong write"), window.worst(Visibility.String()), window.Lateness.P99, verdict)
	}
}

// worst returns the highest p99 of the named rows.
func (v *WindowVerdict) worst(names ...string) (p99 float64) {
	for _, row := range v.Rows {
		if slices.Contains(names, row.Name) {
			p99 = max(p99, row.P99)
		}
	}
	return p99
}
