package world

import "time"

// SkewRange is the least and the greatest skew that any node had read by a time. It always includes zero.
type SkewRange struct{ From, Least, Greatest time.Duration }

// Wall returns what a right wall clock reads.
func (w *World) Wall() time.Time { return wallEpoch.Add(w.now) }

// SkewRanges returns the first range, and each wider one that followed.
func (w *World) SkewRanges() []SkewRange { return append([]SkewRange{{}}, w.skews...) }

func (w *World) noteSkew(skew time.Duration) {
	var last SkewRange
	if len(w.skews) > 0 {
		last = w.skews[len(w.skews)-1]
	}
	if skew < last.Least || skew > last.Greatest {
		w.skews = append(w.skews, SkewRange{w.now, min(last.Least, skew), max(last.Greatest, skew)})
	}
}
