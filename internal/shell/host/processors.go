package host

import (
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
)

// oversleep adds up how much later than it asked a loop has been woken. That is time for which it had work and no processor.
type oversleep struct{ total atomic.Int64 }

func (o *oversleep) note(limit, slept time.Duration) {
	const timerSlack = time.Millisecond
	if late := slept - max(limit, 0); late > timerSlack {
		o.total.Add(int64(late - timerSlack))
	}
}

// processorMeter compares the processor time that the process gets with what its lanes want. The clock on the wall
// shows every kind of shortage alike: a hypervisor's, a quota's, and that of other processes.
type processorMeter struct {
	readAt time.Time
	used   time.Duration
	wanted []time.Duration // by lane
}

// measure covers the time since its last call, and says nothing at the first.
func (m *processorMeter) measure(now time.Time, used time.Duration, wanted []time.Duration) peers.Processors {
	last := *m
	*m = processorMeter{now, used, wanted}
	if last.wanted == nil {
		return peers.Processors{}
	}
	for lane := range wanted {
		last.wanted[lane] = wanted[lane] - last.wanted[lane]
	}
	return peers.MeasureProcessors(now.Sub(last.readAt), used-last.used, last.wanted)
}

func (h *host) reportProcessors(meter *processorMeter) {
	wanted := make([]time.Duration, len(h.lanes))
	for index, l := range h.lanes {
		wanted[index] = l.loop.reactor.Usage().Busy + time.Duration(l.loop.oversleep.total.Load())
	}
	used := time.Duration(cpuSeconds() * float64(time.Second))
	h.core.Peers.SetProcessors(meter.measure(time.Now(), used, wanted))
}
