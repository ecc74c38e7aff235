package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/quayside/tidemark/internal/harness/bench/report"
	"github.com/quayside/tidemark/internal/ops/admin"
)

// usage is what was spent over a span of time.
type usage struct {
	nodes     []report.Usage
	generator time.Duration
}

// reading is a process's figures at one moment.
type reading struct {
	cpuSeconds    float64 // since it started
	residentBytes int64
}

// measureUsage samples the nodes, rather than reading them twice, to catch
// peaks of memory and to count the work of those that die or restart.
func (r *run) measureUsage(ctx context.Context, start, end time.Time) (spent usage) {
	const sampleEvery = time.Second
	_ = sleepUntil(ctx, start)
	before := ownCPU()
	if r.Shop.Generator > 0 {
		// One generator watching the nodes is enough.
		_ = sleepUntil(ctx, end)
		return usage{generator: ownCPU() - before}
	}
	totals, latest := map[string]report.Usage{}, map[string]reading{}
	for last := false; ; {
		for name, now := range r.target.read(ctx) {
			total := totals[name]
			if previous, known := latest[name]; known && now.cpuSeconds >= previous.cpuSeconds {
				total.CPUSeconds += now.cpuSeconds - previous.cpuSeconds
			} else if known {
				total.CPUSeconds += now.cpuSeconds
			}
			total.Name, total.PeakResidentBytes = name, max(total.PeakResidentBytes, now.residentBytes)
			totals[name], latest[name] = total, now
		}
		if last {
			break
		}
		next := time.Now().Add(sampleEvery)
		if last = next.After(end); last {
			next = end
		}
		last = sleepUntil(ctx, next) != nil || last
		spent.generator = ownCPU() - before
	}
	for _, member := range r.target.Members {
		if total, known := totals[member.Name]; known {
			spent.nodes = append(spent.nodes, total)
		}
	}
	return spent
}

// read returns the figures of the nodes that are up: from the kernel if it can,
// and otherwise as they report themselves.
func (t *Target) read(ctx context.Context) map[string]reading {
	readings := map[string]reading{}
	if t.Processes != nil {
		for name, pid := range t.Processes() {
			if found, err := readProcess(pid); err == nil {
				readings[name] = found
			}
		}
	}
	if len(readings) > 0 {
		return readings
	}
	var mutex sync.Mutex
	var asking sync.WaitGroup
	for _, member := range t.Members {
		asking.Go(func() {
			// Not admin.Survey: a node that is given by address has no name to check.
			var status admin.Report
			if reply, err := admin.Call(ctx, member.Address, "TIDEMARK", "STATUS"); err == nil && json.Unmarshal(reply.Bytes, &status) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				readings[member.Name] = reading{status.CPUSeconds, int64(status.ResidentBytes)}
			}
		})
	}
	asking.Wait()
	return readings
}

func readProcess(pid int) (reading, error) {
	// Fields are numbered from 1 as in proc(5). The second is a name, which may hold spaces.
	const firstAfterName, userTicks, systemTicks, residentPages, ticksPerSecond = 3, 14, 15, 24, 100
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return reading{}, err
	}
	fields := strings.Fields(string(text[strings.LastIndexByte(string(text), ')')+1:]))
	if len(fields) <= residentPages-firstAfterName {
		return reading{}, fmt.Errorf("process %d has too few figures", pid)
	}
	field := func(number int) int64 {
		value, _ := strconv.ParseInt(fields[number-firstAfterName], 10, 64)
		return value
	}
	return reading{float64(field(userTicks)+field(systemTicks)) / ticksPerSecond, field(residentPages) * int64(os.Getpagesize())}, nil
}

func ownCPU() time.Duration {
	var self syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &self) // fails only on bad arguments
	return time.Duration(self.Utime.Nano() + self.Stime.Nano())
}
