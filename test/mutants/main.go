// Mutants shows that the tests can fail. It takes each safety mechanism out in
// turn, and prints which tests notice.
//
//	go run ./test/mutants [flags] [name ...]
//
// Run it from the root of the repository. The compiler is given changed copies
// through -overlay, so the tree is untouched and the store has no such switches.
// It exits with status 1 if any mutant gets through.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
)

var (
	// --seeds shows what random runs can catch: 50 caught 21 mutants of 32. It is off because they can take two minutes
	// of CPU for each. Turn it on after a change to the simulator's faults or checks. See journal/mutants.md.
	seeds = flag.Int("seeds", 0, "how many of the simulator's random seeds to try as well, stopping at the first that fails")
	// --verify shows what runs on real processes can catch: one short run caught 12 mutants of 22. It is off because it
	// takes a cluster for each. Turn it on after a change to tidemark verify. See journal/mutants.md.
	verify = flag.Bool("verify", false, "run tidemark verify on real processes instead, one mutant at a time")
	port   = flag.Int("port", 9000, "the first port of tidemark verify's cluster")

	shareSize = flag.Int("share", 0, "run only this many of the mutants whose tests have no deadlines in real time, as CI does")
	shareKey  = flag.String("key", "", "any text, which decides the mutants of --share. CI gives its commit")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	if err := run(flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func run(names []string) error {
	chosen, err := choose(names)
	if err != nil {
		return err
	}
	if *shareSize > 0 {
		computing, err := onlyComputing(chosen)
		if err != nil {
			return err
		}
		if len(survivors) > 0 {
			fmt.Println("Left out, since their tests are known to miss them:", strings.Join(survivors, ", "))
		}
		computing = slices.DeleteFunc(computing, func(m mutant) bool { return slices.Contains(survivors, m.name) })
		chosen = share(computing, *shareSize, *shareKey)
	}
	scratch, err := os.MkdirTemp("", "tidemark-mutants-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	if *verify {
		return verifyAll(scratch, chosen)
	}
	return testAll(scratch, chosen)
}

func choose(names []string) (chosen []mutant, err error) {
	if len(names) == 0 {
		return mutants, nil
	}
	for _, name := range names {
		index := slices.IndexFunc(mutants, func(m mutant) bool { return m.name == name })
		if index < 0 {
			return nil, fmt.Errorf("there is no mutant %q; see test/mutants/table.go", name)
		}
		chosen = append(chosen, mutants[index])
	}
	return chosen, nil
}

// manyRows is the number from which a run pays for a build cache of its own. Each row leaves
// tens of megabytes in the cache, which nothing will use again.
const manyRows = 40

func testAll(scratch string, chosen []mutant) error {
	cores := runtime.GOMAXPROCS(0)
	if len(chosen) >= manyRows {
		os.Setenv("GOCACHE", filepath.Join(scratch, "cache"))
	}
	unchanged, err := buildControl(scratch, chosen)
	if err != nil {
		return err
	}
	// The rows share the cores. Programs that each expect all of them waste much time in their collectors.
	os.Setenv("GOMAXPROCS", strconv.Itoa(max(2, cores/len(chosen))))

	fmt.Println("| taken out | test that fails | first seed that fails |\n| --- | --- | --- |")
	problems := make([]error, len(chosen))
	var workers errgroup.Group
	workers.SetLimit(cores)
	for index, m := range chosen {
		workers.Go(func() error {
			if err := test(m, unchanged); err != nil {
				problems[index] = fmt.Errorf("%s: %w", m.name, err)
			}
			return nil
		})
	}
	return errors.Join(workers.Wait(), errors.Join(problems...))
}

// test prints a mutant's row. A failure counts only if the control passes.
func test(m mutant, unchanged control) error {
	pkg := unchanged.testPackages[m.name]
	mutated, err := m.prepare(unchanged.dir)
	if err != nil {
		return err
	}
	defer os.RemoveAll(mutated.dir)
	if err := mutated.buildTests(pkg); err != nil {
		return err
	}
	if !mutated.fails(m.test, pkg) {
		return fmt.Errorf("%s does not catch it", m.test)
	}
	if err := unchanged.passes(m); err != nil {
		return err
	}
	seed, err := firstSeedThatFails(mutated, unchanged.variant)
	if err != nil {
		return err
	}
	fmt.Printf("| %s | `%s` | %s |\n", m.name, m.test, seed)
	return nil
}

func firstSeedThatFails(mutated, unchanged variant) (string, error) {
	if *seeds == 0 {
		return "not tried", nil
	}
	if err := mutated.build(simulator); err != nil {
		return "", err
	}
	for seed := 1; seed <= *seeds; seed++ {
		if failure := mutated.simulate(seed); failure != "" && unchanged.simulate(seed) == "" {
			return fmt.Sprintf("%d: %s", seed, failure), nil
		}
	}
	return fmt.Sprint("none of ", *seeds), nil
}

// verifyAll only reports: real processes do not replay, so a miss proves little.
func verifyAll(scratch string, chosen []mutant) error {
	fmt.Println("| taken out | scenario | promises broken |\n| --- | --- | --- |")
	for _, m := range chosen {
		if m.scenario == "" {
			continue
		}
		mutated, err := m.prepare(scratch)
		if err == nil {
			err = mutated.build(program)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", m.name, err)
		}
		fmt.Printf("| %s | %s | %s |\n", m.name, m.scenario, mutated.verify(m.scenario, *port))
	}
	return nil
}
