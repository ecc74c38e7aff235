//go:build fullcut

// The tag fullcut adds the only test of the 30-second promise at full load. It is off because it
// takes 13 minutes and 32 cores. Turn it on after a change to draining. See journal/A14-slow-convergence.md.

package faults_test

import (
	"os/exec"
	"regexp"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
)

// The promise is one of seconds, at a load that takes a whole machine, so no quick or simulated test can stand for it.
// This one wants 32 quiet cores and a quarter of an hour:
//
//	go test -tags fullcut -timeout 30m -v -run TestCopiesAgreeSoonAfterATenMinuteCutAtFullLoad ./test/faults
func TestCopiesAgreeSoonAfterATenMinuteCutAtFullLoad(t *testing.T) {
	known.Bug(t, "A14", "copies agreed too late")
	const promised = 30 * time.Second

	output, err := exec.CommandContext(t.Context(), "../../scripts/benchmarks", "--peak", "400000", "--stop-writes", "catch-up").CombinedOutput()
	t.Output().Write(output)
	if err != nil {
		t.Fatalf("the run failed, or an answer was wrong: %v", err)
	}
	found := regexp.MustCompile(`all copies agree after ([0-9.]+s):`).FindSubmatch(output)
	if found == nil {
		t.Fatal("the copies never agreed")
	}
	took, err := time.ParseDuration(string(found[1]))
	if err != nil {
		t.Fatal(err)
	}
	if took > promised {
		t.Errorf("copies agreed too late: %v after the heal, where %v are promised", took, promised)
	}
}
