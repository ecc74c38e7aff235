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
	simulator = "./internal/harness/sim/simulate"
	program   = "./cmd/tidemark"
)

func (m mutant) pkg() string { return "./internal/" + path.Dir(m.file) }

// source returns the mutant's version of its file.
func (m mutant) source() (string, error) {
	original, err := os.ReadFile(filepath.Join("internal", m.file))
	if err != nil {
		return "", err
	}
	if count := strings.Count(string(original), m.old); count != 1 {
		return "", fmt.Errorf("%q is in %s %d times, not once; update test/mutants/table.go", m.old, m.file, count)
	}
	return strings.Replace(string(original), m.old, m.new, 1), nil
}

// A variant is a version of the tree, and a folder for what is built from it.
type variant struct{ dir, overlay string }

func (m mutant) prepare(scratch string) (variant, error) {
	source, err := m.source()
	if err != nil {
		return variant{}, err
	}
	dir := filepath.Join(scratch, m.name)
	v, changed := variant{dir, filepath.Join(dir, "overlay.json")}, filepath.Join(dir, path.Base(m.file))
	overlay, _ := json.Marshal(map[string]any{"Replace": map[string]string{filepath.Join("internal", m.file): changed}}) // strings cannot fail
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return v, err
	}
	if err := os.WriteFile(changed, []byte(source), 0o644); err != nil {
		return v, err
	}
	return v, os.WriteFile(v.overlay, overlay, 0o644)
}

func (v variant) goCommand(verb string, arguments ...string) *exec.Cmd {
	return exec.Command("go", append([]string{verb, "-overlay=" + v.overlay}, arguments...)...)
}

func (v variant) binary(pkg string) string { return filepath.Join(v.dir, path.Base(pkg)) }

func (v variant) build(pkg string) error {
	if output, err := v.goCommand("build", "-o", v.binary(pkg), pkg).CombinedOutput(); err != nil {
		return fmt.Errorf("%w\n%s", err, output)
	}
	return nil
}

// The runs below are meant to fail, so they go by what is printed and not by the exit status.

// fails runs a test that is in the simulator or in pkg.
func (v variant) fails(test, pkg string) bool {
	output, _ := v.goCommand("test", "-vet=off", "-failfast", "-run=^"+test+"$", "./internal/harness/sim", pkg).Output()
	return strings.Contains(string(output), "--- FAIL: "+test)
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
