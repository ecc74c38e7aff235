package report

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
)

// minute is one generator's report of a quick read every millisecond, as spoil changes them, after a trip through JSON.
func minute(t *testing.T, start time.Time, spoil func(since time.Duration, sample *Sample)) (saved *Report) {
	outcome := &Report{Start: start, Seconds: 60}
	recorder := NewRecorder(outcome, time.Second)
	for since := -time.Second; since < time.Minute; since += time.Millisecond {
		sample := Sample{Class: CausalRead, Due: start.Add(since), Latency: time.Millisecond}
		spoil(since, &sample)
		recorder.Add([]Sample{sample})
		recorder.AddStarts([]Start{{sample.Due, sample.Latency / 2}})
	}
	recorder.Close()
	text, _ := json.Marshal(outcome)
	if err := json.Unmarshal(text, &saved); err != nil {
		t.Fatal(err)
	}
	return saved
}

func missedSeconds(outcome *Report) (seconds []float64) {
	outcome.Judge()
	for _, window := range outcome.ByWindow {
		if len(window.Broken) > 0 {
			seconds = append(seconds, window.Second)
		}
	}
	return seconds
}

func TestAnOutageCannotHideInALongRun(t *testing.T) {
	outcome := minute(t, time.Now(), func(since time.Duration, sample *Sample) {
		switch {
		case since < 0, since >= 25*time.Second && since < 25300*time.Millisecond:
			sample.Latency = time.Second
		case since == 41*time.Second, since == 42*time.Second:
			sample.Error = &command.Error{Class: command.Overloaded}
		}
	})
	missed := missedSeconds(outcome)
	if !slices.Equal(missed, []float64{20, 40}) || outcome.Held || len(outcome.Broken) != 1 {
		t.Errorf("the windows at %v missed; the run held: %v, %v", missed, outcome.Held, outcome.Broken)
	}
	if late := outcome.ByWindow[2].Lateness.P99; late < 490 || outcome.Lateness.P99 > 1 {
		t.Errorf("the generator was %v ms late in the stall, and %+v in all", late, outcome.Lateness)
	}
}

func TestMergedWindowsAreJudgedOnAllTheirRequests(t *testing.T) {
	start := time.Now()
	slowAtFirst := minute(t, start, func(since time.Duration, sample *Sample) {
		if since < 150*time.Millisecond {
			sample.Latency = time.Second
		}
	})
	if missed := missedSeconds(slowAtFirst); len(missed) != 1 {
		t.Fatalf("with 1.5%% of one window slow, those at %v missed", missed)
	}
	if err := slowAtFirst.Merge(minute(t, start, func(time.Duration, *Sample) {})); err != nil {
		t.Fatal(err)
	}
	if missed := missedSeconds(slowAtFirst); missed != nil || !slowAtFirst.Held || slowAtFirst.ByWindow[0].Answered != 20_000 {
		t.Errorf("with 0.75%% slow, the first window is %+v", slowAtFirst.ByWindow[0])
	}
}
