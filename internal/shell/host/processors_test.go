package host

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
)

func TestProcessorsAreMeasuredOverEachPeriod(t *testing.T) {
	const ms = time.Millisecond
	var meter processorMeter
	began := time.Now()
	for _, step := range []struct {
		at, used time.Duration
		wanted   []time.Duration
		want     peers.Processors
	}{
		{0, 5000 * ms, []time.Duration{900 * ms, 700 * ms}, peers.Processors{}},
		{100 * ms, 5120 * ms, []time.Duration{960 * ms, 740 * ms}, peers.Processors{Demand: 60, Supply: 120}},
		{200 * ms, 5150 * ms, []time.Duration{1010 * ms, 840 * ms}, peers.Processors{Demand: 100, Supply: 20}},
		{300 * ms, 5160 * ms, []time.Duration{1010 * ms, 840 * ms}, peers.Processors{Demand: 0, Supply: 150}},
	} {
		if got := meter.measure(began.Add(step.at), step.used, step.wanted); got != step.want {
			t.Errorf("at %v: %+v, want %+v", step.at, got, step.want)
		}
	}
}

func TestOnlyALateWakingCountsAsOversleep(t *testing.T) {
	const ms = time.Millisecond
	var o oversleep
	o.note(20*ms, 3*ms)
	o.note(5*ms, 5*ms+ms/2)
	o.note(-ms, ms/2)
	o.note(5*ms, 46*ms)
	if got := time.Duration(o.total.Load()); got != 40*ms {
		t.Errorf("it overslept by %v", got)
	}
}
