// Pool runs the tests of many packages from one queue, longest first, each in a process of its own.
// `go test` limits each package by itself, and starts tests in no useful order, so its runs end with a long idle tail.
//
// scripts/test uses it in two steps, from the root of the repository, so that nothing is compiled while tests run:
//
//	go test -exec "pool enlist FOLDER" [flags] PACKAGE...   # builds the tests, and keeps them in FOLDER
//	pool run -size 8 FOLDER                                 # runs them
//
// See journal/quick-tests.md.
package main

import (
	"errors"
	"flag"
	"log"
	"os"
)

func main() {
	log.SetFlags(0)
	var err error
	switch {
	case len(os.Args) > 3 && os.Args[1] == "enlist":
		err = enlist(os.Args[2], os.Args[3], os.Args[4:])
	case len(os.Args) > 2 && os.Args[1] == "run":
		err = run(os.Args[2:])
	default:
		err = errors.New("usage: pool enlist FOLDER TEST-PROGRAM [FLAG...], or pool run [FLAG...] FOLDER")
	}
	if err != nil {
		log.Fatal(err)
	}
}

func run(arguments []string) error {
	flags := flag.NewFlagSet("pool run", flag.ExitOnError)
	size := flags.Int("size", 1, "how many tests run at once")
	stagger := flags.Duration("stagger", 0, "the time between the first tests' starts")
	computing := flags.Bool("computing", false, "the tests only compute: time them by CPU, and give the long ones more threads")
	expected := flags.String("expected", os.DevNull, "a file of how long tests took before, which decides their order")
	record := flags.String("record", os.DevNull, "where to write such a file for this run")
	flags.Parse(arguments)

	suites, err := readSuites(flags.Arg(0))
	if err != nil {
		return err
	}
	durations, err := readDurations(*expected)
	if err != nil {
		return err
	}
	jobs := longestFirst(suites, durations)
	for _, j := range jobs {
		j.computing = *computing
	}
	runJobs(jobs, *size, *stagger)
	passed := report(os.Stdout, suites, jobs)
	if err := writeDurations(*record, jobs); err != nil {
		return err
	}
	if !passed {
		return errors.New("FAIL")
	}
	return nil
}
