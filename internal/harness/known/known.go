// Package known marks tests that show a bug which is still open. Only tests import it.
package known

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// showing names the test that this process was started to run in earnest.
const showing = "TIDEMARK_KNOWN_BUG"

// Bug marks the calling test as expected to fail, because of the bug that docs/known-issues.md lists under id.
// It must come before the test does any work.
//
// A test cannot take back its own failure, so the test runs in a process of its own. If it fails there and says symptom,
// it is skipped here. If it passes, or fails in some other way, it fails here: so the mark cannot outlive the bug, or hide another.
//
// To watch it fail, run it with TIDEMARK_KNOWN_BUG set to its name.
func Bug(t *testing.T, id, symptom string) {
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
	switch {
	case err == nil:
		t.Fatalf("known bug %s no longer shows; remove this mark, and the bug's entry in docs/known-issues.md", id)
	case !strings.Contains(string(output), symptom):
		t.Fatalf("the test failed (%v), but without %q, which is how known bug %s shows:\n%s", err, symptom, id, output)
	}
	t.Skipf("known bug %s is still there: see docs/known-issues.md", id)
}
