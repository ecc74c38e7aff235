package report

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// longest is the greatest latency that a histogram tells apart from longer ones.
const longest = 10 * time.Minute

// Histogram counts latencies to within 1%. The zero value is empty. In JSON it
// is an HdrHistogram of microseconds, in that library's compressed form.
type Histogram struct{ counts *hdrhistogram.Histogram }

func (h *Histogram) ready() *hdrhistogram.Histogram {
	if h.counts == nil {
		const significantFigures = 2
		h.counts = hdrhistogram.New(1, longest.Microseconds(), significantFigures)
	}
	return h.counts
}

// Record counts one latency.
func (h *Histogram) Record(latency time.Duration) {
	_ = h.ready().RecordValue(min(max(latency, 0), longest).Microseconds()) // always in range
}

func (h *Histogram) merge(other Histogram) {
	if other.counts != nil {
		h.ready().Merge(other.counts)
	}
}

// MarshalText implements encoding.TextMarshaler.
func (h Histogram) MarshalText() ([]byte, error) {
	return h.ready().Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Histogram) UnmarshalText(text []byte) (err error) {
	h.counts, err = hdrhistogram.Decode(text)
	return err
}

// Latency sums up a histogram, in milliseconds.
type Latency struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
}

// Latency sums the histogram up.
func (h Histogram) Latency() Latency {
	if h.counts == nil {
		return Latency{}
	}
	at := func(percentile float64) float64 { return float64(h.counts.ValueAtPercentile(percentile)) / 1000 }
	return Latency{h.counts.TotalCount(), at(50), at(99), at(99.9), at(100)}
}
