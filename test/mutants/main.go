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
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

var (
	seeds = flag.Int("seeds", 50, "how many of the simulator's random seeds to try as well, stopping at the first that fails")
	// --verify shows what runs on real processes can catch: one short run caught 12 mutants of 22. It is off because it
	// takes a cluster for each. Turn it on after a change to tidemark verify. See journal/mutants.md.
	verify = flag.Bool("verify", false, "run tidemark verify on real processes instead, one mutant at a time")
	port   = flag.Int("port", 9000, "the first port of tidemark verify's cluster")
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

func testAll(scratch string, chosen []mutant) error {
	control := variant{dir: scratch}
	if err := control.build(simulator); err != nil {
		return err
	}
	fmt.Println("| taken out | test that fails | first seed that fails |\n| --- | --- | --- |")
	problems := make([]error, len(chosen))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for index, m := range chosen {
		workers.Go(func() error {
			if err := test(m, control); err != nil {
				problems[index] = fmt.Errorf("%s: %w", m.name, err)
			}
			return nil
		})
	}
	return errors.Join(workers.Wait(), errors.Join(problems...))
}

// test prints a mutant's row. A failure counts only if the control, which is the tree as it is, passes.
func test(m mutant, control variant) error {
	mutated, err := m.prepare(control.dir)
	if err == nil {
		err = mutated.build(simulator)
	}
	if err != nil {
		return err
	}
	switch {
	case control.fails(m.test, m.pkg()):
		return fmt.Errorf("%s fails with nothing taken out; fix that first", m.test)
	case !mutated.fails(m.test, m.pkg()):
		return fmt.Errorf("%s does not catch it", m.test)
	}
	random := fmt.Sprint("none of ", *seeds)
	for seed := 1; seed <= *seeds; seed++ {
		if failure := mutated.simulate(seed); failure != "" && control.simulate(seed) == "" {
			random = fmt.Sprintf("%d: %s", seed, failure)
			break
		}
	}
	fmt.Printf("| %s | `%s` | %s |\n", m.name, m.test, random)
	return nil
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
