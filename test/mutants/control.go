package main

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// The control is the tree as it is. It runs each test once, however many rows name it.
type control struct {
	variant
	testPackages map[string]string       // by the mutant's name
	results      map[string]func() error // by the package and the test
}

func buildControl(scratch string, chosen []mutant) (control, error) {
	c := control{variant{dir: scratch}, map[string]string{}, map[string]func() error{}}
	for _, m := range chosen {
		pkg, err := m.testPackage()
		if err != nil {
			return c, fmt.Errorf("%s: %w", m.name, err)
		}
		c.testPackages[m.name] = pkg
		c.results[pkg+"."+m.test] = sync.OnceValue(func() error { return c.run(m.test, pkg) })
	}
	// The program has nearly every package that the others need, so they do not each compile those.
	if len(chosen) >= manyRows {
		if err := c.build(program); err != nil {
			return c, err
		}
	}
	var builds errgroup.Group
	for _, pkg := range slices.Compact(slices.Sorted(maps.Values(c.testPackages))) {
		builds.Go(func() error { return c.buildTests(pkg) })
	}
	if *seeds > 0 {
		builds.Go(func() error { return c.build(simulator) })
	}
	return c, builds.Wait()
}

func (c control) run(test, pkg string) error {
	if output, err := c.runTest(test, pkg); err != nil {
		return fmt.Errorf("%s fails with nothing taken out; fix that first\n%s", test, output)
	}
	return nil
}

// passes returns an error unless the mutant's test passes with nothing taken out.
func (c control) passes(m mutant) error { return c.results[c.testPackages[m.name]+"."+m.test]() }
