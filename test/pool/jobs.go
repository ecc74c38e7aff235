package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"
)

// A job is one top-level test.
type job struct {
	suite    *suite
	test     string
	name     string // the suite's and the test's
	expected time.Duration
	// computing means that expected and took are of CPU time, which does not depend on what else runs.
	computing bool

	took   time.Duration
	output []byte
	err    error
}

// A test that has not been timed counts as fairly long. To start a short test early costs nothing, and a long one late much.
const untimed = 30 * time.Second

func longestFirst(suites []*suite, durations map[string]time.Duration) (jobs []*job) {
	for _, s := range suites {
		for _, test := range s.Tests {
			name := s.name() + " " + test
			expected, timed := durations[name]
			if !timed {
				expected = untimed
			}
			jobs = append(jobs, &job{suite: s, test: test, name: name, expected: expected})
		}
	}
	slices.SortFunc(jobs, func(a, b *job) int {
		return cmp.Or(cmp.Compare(b.expected, a.expected), cmp.Compare(a.name, b.name))
	})
	return jobs
}

// runJobs starts the jobs in order, size at a time. Clusters that start in the same instant starve each other,
// so the workers begin one by one.
func runJobs(jobs []*job, size int, stagger time.Duration) {
	queue := make(chan *job, len(jobs))
	for _, j := range jobs {
		queue <- j
	}
	close(queue)
	var workers sync.WaitGroup
	for index := range min(max(size, 1), len(jobs)) {
		workers.Go(func() {
			time.Sleep(time.Duration(index) * stagger)
			for j := range queue {
				j.run()
			}
		})
	}
	workers.Wait()
}

func (j *job) run() {
	command := j.suite.command(j.suite.only(j.test))
	// A process that the test leaves behind holds its output open. As under `go test`, that is a failure and not a hang.
	command.WaitDelay = time.Minute
	if j.computing {
		command.Env = append(command.Env, fmt.Sprint("GOMAXPROCS=", j.threads()))
	}
	began := time.Now()
	j.output, j.err = command.CombinedOutput()
	j.took = time.Since(began)
	if state := command.ProcessState; j.computing && state != nil {
		j.took = state.UserTime() + state.SystemTime()
	}
	// This is printed at once, so that a run which is interrupted still shows it.
	if j.err != nil {
		fmt.Printf("%sFAIL\t%s: %v\n", j.output, j.name, j.err)
	} else if j.suite.flag("v") != "" {
		os.Stdout.Write(j.output)
	}
}

// threads is how many of a test's parallel subtests run at once. A long test needs many, to end with the rest.
// A short one gets few, since a collector wastes CPU on each thread that seems to be idle.
func (j *job) threads() int {
	const perThread = 30 * time.Second
	return min(max(int(j.expected/perThread), 2), runtime.GOMAXPROCS(0))
}

// report prints a closing line for each package, in the form that `go test` uses. Its time is the sum of its tests' times.
func report(out io.Writer, suites []*suite, jobs []*job) (passed bool) {
	passed = true
	slices.SortFunc(suites, func(a, b *suite) int { return cmp.Compare(a.name(), b.name()) })
	for _, s := range suites {
		verdict := "ok  "
		var took time.Duration
		for _, j := range jobs {
			if j.suite != s {
				continue
			}
			took += j.took
			if j.err != nil {
				verdict = "FAIL"
				passed = false
			}
		}
		note := ""
		if len(s.Tests) == 0 {
			note = " [no tests to run]"
		}
		fmt.Fprintf(out, "%s\t%s/%s\t%.3fs%s\n", verdict, module, s.name(), took.Seconds(), note)
	}
	return passed
}

// A file of durations has a line for each test, such as "12.5s test/cluster TestPurge".

func readDurations(path string) (map[string]time.Duration, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	durations := map[string]time.Duration{}
	for line := range strings.Lines(string(content)) {
		duration, name, _ := strings.Cut(strings.TrimSpace(line), " ")
		durations[name], err = time.ParseDuration(duration)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return durations, nil
}

func writeDurations(path string, jobs []*job) error {
	var lines strings.Builder
	for _, j := range slices.SortedFunc(slices.Values(jobs), func(a, b *job) int { return cmp.Compare(a.name, b.name) }) {
		fmt.Fprintf(&lines, "%.1fs %s\n", j.took.Seconds(), j.name)
	}
	return os.WriteFile(path, []byte(lines.String()), 0o644)
}
