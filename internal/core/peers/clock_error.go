package peers

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// ClockError returns how far this machine's wall clock is surely ahead of the median, or behind it.
// It is only for operators: calibrate decides which time the node goes by.
//
// A peer's reading was taken at some moment in the round trip that ended when it arrived. So a
// difference that the round trip can explain says nothing about either clock, and is left out.
func (p *knowledge) ClockError() time.Duration {
	own := p.vitals.wallOrigin
	if own == 0 {
		return 0 // no tick has read the wall clock yet
	}
	earliest := []hlc.Timestamp{own}
	latest := []hlc.Timestamp{own}
	for _, id := range p.neighbours {
		other := &p.all[id]
		if other.wallTimed {
			earliest = append(earliest, other.wallOrigin)
			latest = append(latest, other.wallOrigin.Add(max(0, other.roundTrip)))
		}
	}
	slices.Sort(earliest)
	slices.Sort(latest)
	middle := (len(earliest) - 1) / 2
	return max(0, own.Sub(latest[middle])) + min(0, own.Sub(earliest[middle]))
}
