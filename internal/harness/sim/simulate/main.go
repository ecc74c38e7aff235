// Simulate runs the simulator on a range of seeds and reports failures by kind.
//
//	go run ./internal/harness/sim/simulate --from 1 --count 1000
//
// It exits with status 1 if any seed fails.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim"
)

var (
	from     = flag.Uint64("from", 1, "the first seed")
	count    = flag.Uint64("count", 100, "how many seeds to run")
	parallel = flag.Int("parallel", runtime.GOMAXPROCS(0), "how many seeds to run at once")
	nodes    = flag.Int("nodes", 0, "nodes in each region; by default each seed picks")
	lanes    = flag.Int("lanes", 0, "lanes of every node; by default half the seeds have each node pick at each start")
	faults   = flag.String("faults", "", "none, or some of "+strings.Join(sim.FaultNames(), ",")+"; by default each seed picks")
	// --moves puts every fault beside a move; how much more that finds was not measured. It is off so that most seeds try
	// a cluster as it usually is. Turn it on after a change to moves or recovery. See journal/moves.md.
	moves = flag.Bool("moves", false, "move shards between machines all through each run")
	// --upgrades puts every fault beside a rolling upgrade; how much more that finds was not measured. It is off so that most
	// seeds try a cluster as it usually is. Turn it on after adding a version. See journal/versions.md.
	upgrades = flag.Bool("upgrades", false, "move machines between two releases all through each run, and raise the gate")
	// --local-disks tries the proofs that outlast a reboot; how much more that finds was not measured. It is off because reboots
	// then reach few recoveries. Turn it on after a change to mementos or recovery. See journal/local-disks.md.
	localDisks = flag.Bool("local-disks", false, "declare most disks local, so that they keep their proof through a reboot")
	// --bank tries transactions on several keys in every run; how much more that finds was not measured. It is off so that most
	// seeds leave them out. Turn it on after a change to publication or recovery. See journal/several-keys-at-once.md.
	bank = flag.Bool("bank", false, "add transactions on several keys to every run, and not just to a quarter")
	// --spans puts every fault at a step of a span, which other seeds do only by luck. It is off so that most seeds try
	// faults at any moment. Turn it on after a change to streams or recovery. See journal/spans.md.
	spans = flag.Bool("spans", false, "aim each fault at a step of the merged spans that heal a cut")
	// --large-repairs reaches turns and archives in most seeds, which others do only by luck. It is off so that most seeds have
	// small shards. Turn it on after a change to snapshots or rejoining. See journal/large-repairs.md.
	largeRepairs = flag.Bool("large-repairs", false, "make small shards count as large, so that snapshots take turns and logs are archived")
	// --lasting checks availability too, which faults that pass cannot; how much more that finds was not measured. It is
	// off because such a run takes longer. Turn it on after a change to elections, recovery or timeouts. See
	// journal/liveness.md.
	lasting = flag.Bool("lasting", false, "go on to faults that stay in every run, and check what is served meanwhile")
	partial = flag.Bool("partial", true, "with --lasting, also leave machines and links half working, and move shards")
	// --verbose shows how a seed failed; there is no gain to measure. It is off because it prints a great deal, and runs
	// one seed at a time. Turn it on to trace one seed. See journal/simulator.md.
	verbose  = flag.Bool("verbose", false, "print the nodes' logs, every request and the nodes' last status, one seed at a time")
	examples = flag.Int("examples", 1, "how many failures of each kind to print in full")
	hang     = flag.Duration("hang", 5*time.Minute, "the real time after which a seed is taken to be in an endless loop")
	profile  = flag.String("profile", "", "write a CPU profile to this file")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	if !simulate() {
		os.Exit(1)
	}
}

func simulate() (passed bool) {
	// A seed's live memory is small and its garbage is not.
	debug.SetGCPercent(400)
	options := sim.Options{NodesPerRegion: *nodes, Faults: parseFaults(*faults), Moves: *moves, Lasting: *lasting, Partial: *lasting && *partial}
	options.Upgrades = *upgrades
	options.LocalDisks = *localDisks
	options.Spans = *spans
	options.Bank = *bank
	options.LargeRepairs = *largeRepairs
	options.Lanes = *lanes
	if *lasting && *moves {
		log.Fatal("--lasting makes moves of its own, and could not judge others; leave out --moves")
	}
	if *verbose {
		options.Trace, *parallel = os.Stdout, 1
	}
	if *profile != "" {
		startProfile(*profile)
		defer pprof.StopCPUProfile()
	}

	totals := newTotals(*examples)
	progress := time.NewTicker(15 * time.Second)
	defer progress.Stop()
	for result := range runAll(options) {
		totals.add(result)
		select {
		case <-progress.C:
			log.Printf("%d of %d seeds, %d failed", totals.seeds, *count, totals.failed)
		default:
		}
	}
	totals.print(os.Stdout)
	return totals.failed == 0
}

func parseFaults(list string) []string {
	switch list {
	case "":
		return nil
	case "none":
		return []string{}
	}
	names := strings.Split(list, ",")
	for _, name := range names {
		if !slices.Contains(sim.FaultNames(), name) {
			log.Fatalf("there is no fault %q; choose from %s", name, strings.Join(sim.FaultNames(), ","))
		}
	}
	return names
}

func startProfile(path string) {
	file, err := os.Create(path)
	if err == nil {
		err = pprof.StartCPUProfile(file)
	}
	if err != nil {
		log.Fatalf("cannot write a profile: %v", err)
	}
}

func runAll(options sim.Options) <-chan sim.Result {
	results := make(chan sim.Result)
	var taken atomic.Uint64
	var workers sync.WaitGroup
	for range max(*parallel, 1) {
		workers.Go(func() {
			for number := taken.Add(1); number <= *count; number = taken.Add(1) {
				results <- runWatched(*from+number-1, options)
			}
		})
	}
	go func() {
		workers.Wait()
		close(results)
	}()
	return results
}

// runWatched ends the program, with every stack, if a seed never returns.
func runWatched(seed uint64, options sim.Options) sim.Result {
	watchdog := time.AfterFunc(*hang, func() {
		debug.SetTraceback("all")
		panic(fmt.Sprintf("seed %d has run for %v: %s", seed, *hang, sim.Result{Seed: seed, Options: options}.Replay()))
	})
	defer watchdog.Stop()
	return sim.Run(seed, options)
}
