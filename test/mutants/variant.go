package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	scripts   = "./internal/harness/sim"
	simulator = "./internal/harness/sim/simulate"
	program   = "./cmd/tidemark"
)

// A variant is a version of the tree, and a folder for what is built from it.
type variant struct{ dir, overlay string }

func (m mutant) prepare(scratch string) (variant, error) {
	file, source, err := m.source()
	if err != nil {
		return variant{}, err
	}
	dir := filepath.Join(scratch, m.name)
	v := variant{dir, filepath.Join(dir, "overlay.json")}
	changed := filepath.Join(dir, filepath.Base(file))
	overlay, _ := json.Marshal(map[string]any{"Replace": map[string]string{file: changed}}) // strings cannot fail
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return v, err
	}
	if err := os.WriteFile(changed, []byte(source), 0o644); err != nil {
		return v, err
	}
	return v, os.WriteFile(v.overlay, overlay, 0o644)
}

func (v variant) binary(pkg string) string { return filepath.Join(v.dir, path.Base(pkg)) }

func (v variant) testBinary(pkg string) string {
	return filepath.Join(v.dir, strings.ReplaceAll(path.Clean(pkg), "/", "-")+".test")
}

func (v variant) build(pkg string) error { return v.compile("build", "-o", v.binary(pkg), pkg) }

// buildTests leaves the scripts unoptimized. They are most of what has to be compiled, and little of what runs.
func (v variant) buildTests(pkg string) error {
	return v.compile("test", "-c", "-vet=off", "-gcflags="+scripts+"=-N -l", "-o", v.testBinary(pkg), pkg)
}

func (v variant) compile(verb string, arguments ...string) error {
	command := exec.Command("go", append([]string{verb, "-overlay=" + v.overlay, "-ldflags=-s"}, arguments...)...)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%w\n%s", err, output)
	}
	return nil
}

// runTest runs one of the tests that buildTests has built.
func (v variant) runTest(test, pkg string) (output string, err error) {
	command := exec.Command(v.testBinary(pkg), "-test.failfast", "-test.timeout=10m", "-test.run=^"+test+"$")
	command.Dir = pkg
	printed, err := command.CombinedOutput()
	return string(printed), err
}

// The runs below are meant to fail, so they go by what is printed and not by the exit status.

func (v variant) fails(test, pkg string) bool {
	output, _ := v.runTest(test, pkg)
	return strings.Contains(output, "--- FAIL: "+test)
}

var failedSeed = regexp.MustCompile(`(?m)^=== (.*)`)

// simulate returns the kind of a seed's first failure, or "".
func (v variant) simulate(seed int) string {
	output, _ := exec.Command(v.binary(simulator), "--from", strconv.Itoa(seed), "--count", "1").Output()
	if match := failedSeed.FindSubmatch(output); match != nil {
		return string(match[1])
	}
	return ""
}

// verify says which promises tidemark verify finds broken.
func (v variant) verify(scenario string, port int) string {
	cluster := filepath.Join(v.dir, "cluster")
	defer os.RemoveAll(cluster)
	output, runErr := exec.Command(v.binary(program), "verify", "--json", "--seed", "1", "--clients", "24",
		"--scenario", scenario, "--port", strconv.Itoa(port), "--dir", cluster).Output()
	var result struct {
		Verdict, Error string
		Broken         map[string]int
	}
	switch {
	case json.Unmarshal(output, &result) != nil:
		return fmt.Sprintf("(no record: %v)", runErr)
	case len(result.Broken) > 0:
		return strings.Join(slices.Sorted(maps.Keys(result.Broken)), ", ")
	}
	return fmt.Sprintf("(%.60s)", strings.TrimSpace(result.Verdict+" "+result.Error))
}
