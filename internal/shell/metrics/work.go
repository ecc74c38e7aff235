package metrics

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quayside/tidemark/internal/model/meter"
	"github.com/quayside/tidemark/internal/model/timeline"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/sys/reactor"
)

func (s scrape) work(work admin.Work) {
	s.loops("lane", work.Lanes)
	s.loops("clients", work.ClientLoops)
	s.counter("frames_sent_total", "Frames for other nodes.", work.Frames)
	s.counter("frames_sent_bytes_total", "The size of those frames.", work.FrameBytes)
	s.counter("log_commits_total", "Synchronous writes to the log store.", work.Commits)
	s.seconds("log_commit_seconds_total", "The time that those writes took.", work.CommitTime)
}

func (s scrape) loops(kind string, loops []reactor.Usage) {
	for index, usage := range loops {
		labels := []string{"loop", kind, "number", strconv.Itoa(index)}
		s.seconds("loop_busy_seconds_total", "Time for which a loop had work. At a rate of 1 it can take no more.", usage.Busy, labels...)
		s.counter("loop_turns_total", "Times that a loop took all that had come for it.", usage.Rounds, labels...)
	}
}

// waits leaves out the stages that pass mostly outside the core, which are the rest of a request's duration.
func (s scrape) waits(reading meter.Reading) {
	for stage := range timeline.Stages {
		if stage != timeline.Queue && stage != timeline.Pipeline {
			s.seconds("request_wait_seconds_total", "The time of requests, by what they waited for.", reading.Waited[stage],
				"level", reading.Level, "kind", reading.Kind, "for", stage.String())
		}
	}
}

func (s scrape) seconds(name, help string, total time.Duration, labels ...string) {
	s.into <- prometheus.MustNewConstMetric(s.describe(name, help, labels...), prometheus.CounterValue, total.Seconds())
}
