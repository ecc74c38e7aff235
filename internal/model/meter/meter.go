// Package meter owns the count of a node's requests: how long each took, by
// level and by read or write, and which failed.
//
// Every request is counted. That takes two atomic additions, and no lock,
// allocation or reading of the clock.
package meter

import (
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/timeline"
)

const (
	us = time.Microsecond
	ms = time.Millisecond
)

// Bounds are the buckets' upper limits. One more bucket takes all that is slower.
// They are closest where a round trip between regions falls.
var Bounds = [...]time.Duration{
	50 * us, 100 * us, 250 * us, 500 * us, 1 * ms, 2 * ms, 3 * ms, 5 * ms, 10 * ms, 20 * ms,
	40 * ms, 50 * ms, 60 * ms, 70 * ms, 85 * ms, 100 * ms, 130 * ms, 170 * ms, 250 * ms, 500 * ms, 1000 * ms, 2500 * ms,
}

// Failures are the classes of error that are the cluster's doing, not the client's.
var Failures = [...]command.Class{command.NoQuorum, command.Behind, command.Overloaded, command.Unknown}

// Meter is safe for concurrent use. Its zero value is ready.
type Meter struct {
	levels [command.Strong + 1]struct{ reads, writes tally }
}

type tally struct {
	microseconds atomic.Uint64
	buckets      [len(Bounds) + 1]atomic.Uint64
	failures     [len(Failures)]atomic.Uint64
	waited       [timeline.Stages]atomic.Int64
}

// Count notes a request that has been answered. failure is nil if it succeeded.
func (m *Meter) Count(request *command.Request, took time.Duration, failure *command.Error) {
	t := m.tallyOf(request)
	bucket := 0
	for bucket < len(Bounds) && took > Bounds[bucket] { // most stop at the first or second
		bucket++
	}
	t.buckets[bucket].Add(1)
	t.microseconds.Add(uint64(took.Round(us) / us))
	if failure == nil {
		return
	}
	if class := slices.Index(Failures[:], failure.Class); class >= 0 {
		t.failures[class].Add(1)
	}
}

// CountWaits notes what a request waited for in the core. Reads from the cache never get there, and pay nothing for this.
func (m *Meter) CountWaits(request *command.Request, inCore *timeline.Timeline) {
	t := m.tallyOf(request)
	for stage, spent := range inCore.Spent {
		if spent > 0 {
			t.waited[stage].Add(int64(spent))
		}
	}
}

func (m *Meter) tallyOf(request *command.Request) *tally {
	if request.Operation.Writes() {
		return &m.levels[request.Level].writes
	}
	return &m.levels[request.Level].reads
}

// Read returns the counts since the start: reads and then writes of each level, weakest first.
func (m *Meter) Read() (readings []Reading) {
	for index := range m.levels {
		level := strings.ToLower(command.Level(index).String())
		readings = append(readings, m.levels[index].reads.read(level, "read"), m.levels[index].writes.read(level, "write"))
	}
	return readings
}

func (t *tally) read(level, kind string) Reading {
	reading := Reading{Level: level, Kind: kind, Microseconds: t.microseconds.Load()}
	for index := range t.buckets {
		reading.Buckets[index] = t.buckets[index].Load()
	}
	for index := range t.failures {
		reading.Failures[index] = t.failures[index].Load()
	}
	for stage := range t.waited {
		reading.Waited[stage] = time.Duration(t.waited[stage].Load())
	}
	return reading
}
