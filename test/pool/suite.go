package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
)

// A suite is one package's test program, with all that `go test` would have run it with.
type suite struct {
	Program, Dir       string
	Flags, Environment []string
	Tests              []string
}

const (
	suiteFile = "suite.json"
	module    = "github.com/quayside/tidemark"
)

// ownVariables are those that may differ from one suite to the next. The rest come from `pool run`.
var ownVariables = []string{"PATH", "PWD", "GOFLAGS", "GORACE", "TIDEMARK_TEST_PROGRAMS"}

// enlist is called by `go test` in the place of a test program, in its package's folder.
func enlist(folder, program string, flags []string) error {
	own, err := os.MkdirTemp(folder, "suite-")
	if err != nil {
		return err
	}
	s := suite{Program: filepath.Join(own, filepath.Base(program)), Flags: flags}
	for _, name := range ownVariables {
		s.Environment = append(s.Environment, name+"="+os.Getenv(name))
	}
	s.Dir, err = os.Getwd()
	if err != nil {
		return err
	}
	// `go test` deletes its own copy as soon as this process ends.
	content, err := os.ReadFile(program)
	if err != nil {
		return err
	}
	if err := os.WriteFile(s.Program, content, 0o700); err != nil {
		return err
	}
	// Listing runs TestMain, in which devtest builds the programs that the tests need.
	list := s.command("-test.list=^(Test|Example|Fuzz)")
	list.Stderr = os.Stderr
	names, err := list.Output()
	if err != nil {
		return fmt.Errorf("listing the tests: %w\n%s", err, names)
	}
	s.Tests, err = s.selected(strings.Fields(string(names)))
	if err != nil {
		return err
	}
	encoded, _ := json.Marshal(s) // strings cannot fail
	return os.WriteFile(filepath.Join(own, suiteFile), encoded, 0o600)
}

func readSuites(folder string) ([]*suite, error) {
	entries, err := os.ReadDir(folder)
	if err != nil {
		return nil, err
	}
	var suites []*suite
	for _, entry := range entries {
		encoded, err := os.ReadFile(filepath.Join(folder, entry.Name(), suiteFile))
		if err != nil {
			return nil, fmt.Errorf("a package was not built in full: %w", err)
		}
		s := new(suite)
		if err := json.Unmarshal(encoded, s); err != nil {
			return nil, err
		}
		suites = append(suites, s)
	}
	return suites, nil
}

// selected applies -run and -skip, which -list ignores. What follows a slash in them is for subtests.
func (s *suite) selected(names []string) (tests []string, err error) {
	runPattern, _, _ := strings.Cut(s.flag("run"), "/")
	run, err := regexp.Compile(runPattern)
	if err != nil {
		return nil, err
	}
	skipPattern, _, skipsSubtests := strings.Cut(s.flag("skip"), "/")
	skip, err := regexp.Compile(skipPattern)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		skipped := skipPattern != "" && !skipsSubtests && skip.MatchString(name)
		if run.MatchString(name) && !skipped {
			tests = append(tests, name)
		}
	}
	return tests, nil
}

// flag returns the last value that a test flag was given.
func (s *suite) flag(name string) (value string) {
	for _, flag := range s.Flags {
		if given, found := strings.CutPrefix(flag, "-test."+name+"="); found {
			value = given
		}
	}
	return value
}

// only returns the flag that runs one test, with those of its subtests that -run asked for.
func (s *suite) only(test string) string {
	flag := "-test.run=^" + test + "$"
	if _, subtests, found := strings.Cut(s.flag("run"), "/"); found {
		flag += "/" + subtests
	}
	return flag
}

func (s *suite) command(lastFlag string) *exec.Cmd {
	command := exec.Command(s.Program, s.Flags...)
	command.Args = append(command.Args, lastFlag)
	command.Dir = s.Dir
	command.Env = append(os.Environ(), s.Environment...)
	return command
}

// name is the package's folder, from the root of the repository. It ends in "+race" if the race detector is on.
func (s *suite) name() string {
	root, _ := os.Getwd()
	name := strings.TrimPrefix(s.Dir, root+"/")
	for _, variable := range s.Environment {
		if strings.HasPrefix(variable, "GOFLAGS=") && strings.Contains(variable, "-race") {
			return name + "+race"
		}
	}
	return name
}
