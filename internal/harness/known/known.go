// Package known marks tests that are expected to fail. Only tests import it.
package known

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// showing names the test that this process was started to run in earnest.
const showing = "TIDEMARK_KNOWN_BUG"

// Bug marks the calling test as expected to fail, because of the bug that docs/known-issues.md lists under id.
// It must come before the test does any work.
//
// A test cannot take back its own failure, so the test runs in a process of its own. If each failure there says one of
// the symptoms, it is skipped here. If it passes, or has any other failure, it fails here: so the mark cannot outlive the bug,
// or hide another. What t.Log prints looks like a failure, so the test must write its notes to t.Output.
//
// To watch it fail, run it with TIDEMARK_KNOWN_BUG set to its name.
func Bug(t *testing.T, id string, symptoms ...string) {
	t.Helper()
	expectFailure(t, "docs/known-issues.md", id, symptoms)
}

// Limit is Bug for a test that breaks the assumption which docs/assumptions.md lists under id.
func Limit(t *testing.T, id string, symptoms ...string) {
	t.Helper()
	expectFailure(t, "docs/assumptions.md", id, symptoms)
}

func expectFailure(t *testing.T, page, id string, symptoms []string) {
	t.Helper()
	if os.Getenv(showing) == t.Name() {
		return
	}
	var pattern []string
	for part := range strings.SplitSeq(t.Name(), "/") {
		pattern = append(pattern, "^"+regexp.QuoteMeta(part)+"$")
	}
	run := exec.CommandContext(t.Context(), os.Args[0], "-test.run", strings.Join(pattern, "/"), "-test.timeout", "20m")
	run.Env = append(os.Environ(), showing+"="+t.Name())
	output, err := run.CombinedOutput()
	if err == nil {
		t.Fatalf("%s no longer shows; remove this mark, and its entry in %s", id, page)
	}
	if !showsOnly(string(output), symptoms) {
		t.Fatalf("the test failed (%v), but not only with %q, which is how %s shows:\n%s", err, symptoms, id, output)
	}
	t.Skipf("%s still shows: see %s", id, page)
}

// failureStart matches the start of a test's message, or of a crash.
var failureStart = regexp.MustCompile(`(?m)^(?: +\S+\.go:\d+|panic|fatal error): `)

// showsOnly reports whether a test's output has failures, and each has one of the symptoms.
func showsOnly(output string, symptoms []string) bool {
	failures := failureStart.Split(output, -1)[1:]
	for _, failure := range failures {
		if !slices.ContainsFunc(symptoms, func(symptom string) bool { return strings.Contains(failure, symptom) }) {
			return false
		}
	}
	return len(failures) > 0
}
