package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"text/tabwriter"
	"time"
)

// suite runs every scenario with fresh seeds, each in a process and on ports of its own.
type suite struct {
	together, port, stride, times int
	only, skip, out               string
}

type result struct {
	name                    string
	seed                    int64
	passed, known           bool
	requests, bench         int
	took                    time.Duration
	broken, folder, machine string
}

// read takes a result from a run's output. Anything but a clean exit with a PASS or KNOWN line is a failure.
func (res *result) read(out string, err error) {
	field := func(pattern string) string {
		return append(regexp.MustCompile(pattern).FindStringSubmatch(out), "", "")[1]
	}
	last := lastLine(strings.TrimSpace(out))
	res.passed = err == nil && strings.HasPrefix(last, "PASS "+res.name+" ")
	res.requests, res.bench, res.folder = num(field(` requests=(\d+)`)), num(field(` bench=(\d+)`)), field(`the logs are in (.*)`)
	res.known = err == nil && strings.HasPrefix(last, "KNOWN "+res.name+" ")
	if res.machine = field(`(?m)^machine: (.*)`); !res.passed {
		res.broken = cmp.Or(strings.TrimSpace(field(`(?m)^(?:FAIL|KNOWN) .* broken: (.*)`)), fmt.Sprintf("the checker itself failed (%v): %s", err, field(`(?m)^(panic: .*|FAIL .*)`)))
	}
}

func (s suite) run() (status int) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var passOn []string
	flag.Visit(func(f *flag.Flag) { passOn = append(passOn, "-"+f.Name+"="+f.Value.String()) })
	var results []*result
	for range s.times {
		// The longest go first, so that the end is not one run alone.
		for _, name := range slices.SortedFunc(maps.Keys(scenarios), func(a, b string) int {
			return cmp.Or(cmp.Compare(scenarios[b].dur, scenarios[a].dur), cmp.Compare(a, b))
		}) {
			if regexp.MustCompile(s.only).MatchString(name) && !regexp.MustCompile(s.skip).MatchString(name) {
				results = append(results, &result{name: name, seed: freshSeed(), broken: "not run"})
			}
		}
	}
	os.MkdirAll(s.out, 0o755)
	s.out = must(os.MkdirTemp(s.out, "check-all-"))
	ports, self, begun := make(chan int, s.together), must(os.Executable()), time.Now()
	for i := range s.together {
		ports <- s.port + i*s.stride
	}
	var mu sync.Mutex
	done := 0
	each(results, s.together, func(res *result) {
		port, from := <-ports, time.Now()
		defer func() { ports <- port }()
		if ctx.Err() != nil {
			return
		}
		cmd := exec.CommandContext(ctx, self, slices.Concat(passOn, []string{"-scenario", res.name, "-seed", fmt.Sprint(res.seed), "-port", fmt.Sprint(port), "-out", s.out})...)
		cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) } // so that it stops its cluster
		out, err := cmd.CombinedOutput()
		res.took, res.broken = time.Since(from).Round(second), ""
		res.read(string(out), err)
		os.WriteFile(filepath.Join(s.out, fmt.Sprint(res.name, "-", res.seed, ".txt")), out, 0o644)
		mu.Lock()
		defer mu.Unlock()
		done++
		fmt.Printf("[%d/%d] %v %s %s\n", done, len(results), res.took, lastLine(strings.TrimSpace(string(out))), res.folder)
	})

	slices.SortStableFunc(results, func(a, b *result) int { return cmp.Compare(a.name, b.name) })
	table, failed, known, requests, bench := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0), 0, 0, 0, 0
	fmt.Fprintln(table, "\nscenario\tresult\tseed\trecorded\ttime\twaited for\tpromises broken [violations]")
	for _, res := range results {
		word := "pass"
		if requests, bench = requests+res.requests, bench+res.bench; res.known {
			word, known = "known", known+1
		} else if !res.passed {
			word, failed = "FAIL", failed+1
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%v\t%s\t%s\n", res.name, word, res.seed, res.requests, res.took, res.machine, res.broken)
	}
	table.Flush()
	fmt.Printf("\n%d of %d runs passed, and %d failed only as expected, in %v, with %d recorded requests and %d from bench.\n",
		len(results)-failed-known, len(results), known, time.Since(begun).Round(second), requests, bench)
	fmt.Println("Each run's report, and the history and logs of each that failed, are in", s.out)
	if failed > 0 || len(results) == 0 {
		return 1
	}
	return 0
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
