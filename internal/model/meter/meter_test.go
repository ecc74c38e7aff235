package meter

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/timeline"
)

func request(level command.Level, operation command.Operation) *command.Request {
	return &command.Request{Level: level, Command: command.Command{Operation: operation}}
}

func TestQuantilesCoverOnlyWhatCameSince(t *testing.T) {
	var m Meter
	count := func(times int, took time.Duration) {
		for range times {
			m.Count(request(command.Strong, command.Set), took, nil)
		}
	}
	strongWrites := func() Reading { return m.Read()[5] }
	count(1000, time.Millisecond)
	earlier := strongWrites()
	count(90, 50*ms) // a bound belongs to the bucket below it
	count(9, 200*ms)
	count(1, time.Minute)

	lately := strongWrites().Since(earlier)
	if lately.Level != "strong" || lately.Kind != "write" || lately.Requests() != 100 || lately.Microseconds != 66_300_000 {
		t.Fatalf("got %+v", lately)
	}
	for fraction, want := range map[float64]time.Duration{0.45: 45 * ms, 0.99: 250 * ms, 1: 2500 * ms} {
		if got := lately.Quantile(fraction); got != want {
			t.Errorf("quantile %v is %v, want %v", fraction, got, want)
		}
	}
}

func TestAClientsMistakeIsNoFailure(t *testing.T) {
	var m Meter
	for _, class := range []command.Class{command.WrongType, command.Behind} {
		m.Count(request(command.Eventual, command.Get), 0, &command.Error{Class: class})
	}
	if reads := m.Read()[0]; reads.Requests() != 2 || reads.Failed() != 1 {
		t.Fatalf("got %+v", reads)
	}
}

func BenchmarkCount(b *testing.B) {
	var m Meter
	read := request(command.Causal, command.Get)
	b.ReportAllocs()
	b.RunParallel(func(runs *testing.PB) {
		for runs.Next() {
			m.Count(read, 70*us, nil)
		}
	})
}

func TestWaitsAddUpByStageAndKind(t *testing.T) {
	var m Meter
	var inCore timeline.Timeline
	inCore.Spent[timeline.Forwarded], inCore.Spent[timeline.Disk] = 3*ms, ms
	m.CountWaits(request(command.Eventual, command.Get), &inCore)
	earlier := m.Read()[0]
	m.CountWaits(request(command.Eventual, command.Get), &inCore)
	m.CountWaits(request(command.Eventual, command.Set), &inCore)
	if lately := m.Read()[0].Since(earlier); lately.Waited != inCore.Spent {
		t.Errorf("got %v", lately.Waited)
	}
}
