// Check is a black-box checker for Tidemark. It knows only the documents; see README.md and ../../docs/promises.md.
//
//	./run-all BIN
//	go run . -bin BIN -scenario cut [-seed 1] [-load 1000] [-port 23000]
//	go run . -recheck DIR/history.jsonl
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
)

func main() {
	r, all := newRun(), suite{}
	flag.StringVar(&r.bin, "bin", "", "the tidemark binary")
	flag.StringVar(&r.h.Scenario, "scenario", "calm", fmt.Sprint("all, or one of ", slices.Sorted(maps.Keys(scenarios))))
	flag.Int64Var(&r.h.Seed, "seed", 0, "fixes the random choices, though not the timing (default fresh)")
	flag.DurationVar(&r.dur, "duration", 0, "of the faults, where they follow no script, and of the cut in converge")
	flag.IntVar(&r.rate, "rate", 5000, "strong decrements a second in flash")
	flag.IntVar(&r.bulkRate, "bulk", 2000, "writes a second in each region during the cuts of converge and backlog")
	flag.DurationVar(&grace, "grace", grace, "for strong requests to recover on the majority side of a cut")
	// -strict-eventual also demands that an eventual write passes its token on to its readers; what that finds was not
	// measured. It is off because P11 promises only that an eventual read returns what was written. Turn it on after
	// a change to how eventual writes are stamped. It has no journal entry.
	flag.BoolVar(&strictEventual, "strict-eventual", false, "a reader of an EVENTUAL write inherits the token that it was sent with")
	flag.IntVar(&r.load, "load", 1000, "requests a second from tidemark bench, beside the recorded ones")
	nodes := flag.Int("nodes", 0, "in each region (default 3, or what the scenario needs)")
	flag.IntVar(&all.port, "port", 23000, "the first of the cluster's 1000 ports")
	rtt := flag.String("rtt", "", "round trips between the regions, in ms (default 40,60,80)")
	backlog := flag.String("backlog-kib", "", "passed to tidemark dev; a small one makes every cut end in a copy of the shards")
	flag.StringVar(&all.out, "out", os.TempDir(), "where each run makes its folder")
	// -keep leaves the evidence of a run that passed; there is no gain to measure. It is off because the nodes' data fills
	// the disk. Turn it on when working on a scenario. It has no journal entry.
	keep := flag.Bool("keep", false, "keep the run's folder after a PASS too, and the nodes' data")
	recheck := flag.String("recheck", "", "check this history file and run nothing")
	flag.IntVar(&all.together, "j", 8, "with all: clusters at a time")
	flag.IntVar(&all.stride, "stride", 1000, "with all: from one cluster's first port to the next's")
	flag.IntVar(&all.times, "times", 1, "with all: runs of each scenario")
	flag.StringVar(&all.only, "only", "", "with all: a regular expression for the scenarios to run")
	flag.StringVar(&all.skip, "skip", "^$", "with all: one for those to leave out")
	flag.Parse()
	if r.h.Scenario == "all" && r.bin != "" {
		os.Exit(all.run())
	}

	h, err := &r.h, error(nil)
	h.Seed = cmp.Or(h.Seed, freshSeed())
	if sc, known := scenarios[h.Scenario]; *recheck != "" {
		h, err = load(*recheck)
	} else if !known || r.bin == "" || r.rate < 1 {
		err = errors.New("give -bin and a known -scenario; see -h")
	} else if r.dir, err = makeFolder(all.out, h); err == nil {
		r.dur, r.lossy, r.volumes, r.secure = cmp.Or(r.dur, sc.dur), sc.lossy, sc.volumes, slices.Contains(sc.args, "--secure")
		r.args = append([]string{"--nodes", fmt.Sprint(cmp.Or(*nodes, sc.nodes, 3)), "--port", fmt.Sprint(all.port), "--rtt", cmp.Or(*rtt, sc.rtt, "40,60,80")}, sc.args...)
		if *backlog != "" {
			r.args = append(r.args, "--backlog-kib", *backlog)
		}
		busy := pressure()
		r.play(sc.play)
		h.Machine = busy()
		for _, f := range r.later {
			f()
		}
		err = h.save(filepath.Join(r.dir, "history.jsonl"))
	}
	if err != nil {
		fmt.Println("FAIL", err)
		os.Exit(2)
	}

	var text strings.Builder
	verdict, passed := report(&text, h)
	fmt.Print(text.String())
	if r.dir != "" && passed && !*keep {
		os.RemoveAll(r.dir)
	} else if r.dir != "" {
		os.WriteFile(filepath.Join(r.dir, "report.txt"), []byte(text.String()+verdict+"\n"), 0o644)
		if fmt.Println("the history and the logs are in", r.dir); !*keep {
			dropData(r.dir)
		}
	}
	if fmt.Println(verdict); !passed {
		os.Exit(1)
	}
}

// pressure measures for how much of a run something on this machine waited for a core or a disk. It excuses
// nothing, but helps to read a failure of availability.
func pressure() func() string {
	waited := func(what string) time.Duration {
		text, _ := os.ReadFile("/proc/pressure/" + what)
		_, total, _ := strings.Cut(before(string(text), "\n"), "total=")
		return time.Duration(num(total)) * time.Microsecond
	}
	begun, cpu, disk := time.Now(), waited("cpu"), waited("io")
	return func() string {
		took := time.Since(begun)
		return fmt.Sprintf("cpu %d%%, disk %d%%", (waited("cpu")-cpu)*100/took, (waited("io")-disk)*100/took)
	}
}

func freshSeed() int64 { return 1 + rand.Int63n(999_999) }

func makeFolder(out string, h *History) (string, error) {
	out, err := filepath.Abs(out)
	if err = errors.Join(err, os.MkdirAll(out, 0o755)); err != nil {
		return "", err
	}
	return os.MkdirTemp(out, fmt.Sprintf("check-%s-%d-", h.Scenario, h.Seed))
}

// dropData removes the nodes' stores, their old copies and the backups, and leaves the logs.
func dropData(dir string) {
	for _, pattern := range []string{"old*", "backup*", "cluster/*-[0-9]", "cluster/*-[0-9][0-9]"} {
		folders, _ := filepath.Glob(filepath.Join(dir, pattern))
		for _, folder := range folders {
			os.RemoveAll(folder)
		}
	}
}

// report checks a history, writes what it found, and sums that up in one line.
func report(w io.Writer, h *History) (verdict string, passed bool) {
	h.timeline(w)
	var found, known []Violation
	count := map[string]int{}
	for _, v := range Check(h) {
		if v.Known != "" {
			known = append(known, v)
			fmt.Fprintf(w, "KNOWN ISSUE %s %v: %s\n", v.Known, broken(v), v.Text)
		} else {
			found = append(found, v)
		}
	}
	if i := slices.IndexFunc(h.Faults, func(f *Fault) bool { return f.Known != "" }); i >= 0 && known == nil && !h.Aborted {
		found = append(found, Violation{Check: "progress", Text: "known issue " + h.Faults[i].Known + " did not show; if it is fixed, remove its mark"})
	}
	for _, v := range found {
		if count[v.Check]++; count[v.Check] <= shown || v.Check == "available" && count[v.Check] <= 4*shown {
			fmt.Fprintf(w, "VIOLATION %s %v: %s\n", strings.TrimSpace(v.Check+" "+v.Key), broken(v), v.Text)
			for _, o := range v.Ops {
				fmt.Fprintln(w, "   ", o)
			}
		}
	}
	outcomes, answered, longest, faults := map[string]int{}, 0, 0, 0
	for _, o := range h.Ops {
		longest = max(longest, len(o.NewToken))
		kind := o.Level
		if o.Bare {
			kind = bare
		}
		if outcomes[kind+"/"+cmp.Or(o.word(), "ok")]++; o.ok() {
			answered++
		}
	}
	for _, f := range h.Faults {
		if !slices.Contains([]string{"said", "owed", "barred", "forget", "stall"}, f.Kind) {
			faults++
		}
	}
	fmt.Fprintln(w, "outcomes:", outcomes, "longest token:", longest)
	fmt.Fprintln(w, "audited:", h.Audited)
	fmt.Fprintln(w, "machine:", h.Machine)
	verdict = fmt.Sprintf("%s seed=%d requests=%d answered=%d bench=%d faults=%d", h.Scenario, h.Seed, len(h.Ops), answered, h.Audited[benched], faults)
	if len(found) > 0 {
		return fmt.Sprintf("FAIL %s broken: %s %s", verdict, strings.Join(broken(found...), " "), strings.TrimPrefix(fmt.Sprint(count), "map")), false
	}
	if known != nil {
		return fmt.Sprintf("KNOWN %s broken: %s by known issue %s", verdict, strings.Join(broken(known...), " "), known[0].Known), true
	}
	return "PASS " + verdict, true
}

func newRun() *run {
	return &run{clients: map[string]*redis.Client{}, lanes: map[string]*lane{}, latest: map[string]string{}, mail: map[string]letter{},
		acks: map[string]int{}, gone: map[string]bool{}, news: map[string]chan string{}, h: History{Audited: map[string]int{}}}
}

// play starts the cluster, runs a scenario against it, and stops it, in bounded time.
func (r *run) play(scenario func(*run)) {
	r.within(r.dur+12*time.Minute, func() { r.work(scenario) })
}

func (r *run) within(limit time.Duration, f func()) {
	logging.Disable()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	r.ctx, r.abort = context.WithCancelCause(ctx)
	r.rng, r.t0 = rand.New(rand.NewSource(r.h.Seed)), time.Now()
	if r.volumes {
		defer r.mountVolumes()()
	}
	defer r.dropMementos()
	defer r.panics()
	defer r.stopDev()
	r.startDev()
	if r.connect(); r.ctx.Err() == nil {
		f()
	}
	if r.h.Aborted = r.ctx.Err() != nil; r.h.Aborted && context.Cause(r.ctx) != errGaveUp {
		r.note("stopped", "%v", context.Cause(r.ctx))
	}
}
