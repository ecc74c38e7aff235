//go:build fullcut

// The tag fullcut adds the only tests of a ten-minute cut at full load. It is off because each
// takes 13 minutes and 32 cores. Turn it on after a change to draining. See journal/bugs/A14-slow-convergence.md.
//
// The promises are of seconds, at a load that takes a whole machine, so no quick or simulated test can stand for them.
//
//	go test -tags fullcut -timeout 40m -v -run TenMinuteCutAtFullLoad ./test/faults

package faults_test

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
)

func TestCopiesAgreeSoonAfterATenMinuteCutAtFullLoad(t *testing.T) {
	expectSoon(t, "copies agreed", playFullCut(t, "--stop-writes"), `all copies agree after ([0-9.]+s):`)
}

func TestNobodyWhoStayedIsRefusedAfterATenMinuteCutAtFullLoad(t *testing.T) {
	known.Bug(t, "A14", "who stayed in their regions failed", "every level worked too late")
	output := playFullCut(t)
	if failures := figureIn(t, output, `failed after the heal:(.*)`); strings.Contains(failures, "stayed/") {
		t.Errorf("requests of clients who stayed in their regions failed:%s", failures)
	}
	expectSoon(t, "every level worked", output, `with no later failure, after ([0-9.]+s)`)
}

func playFullCut(t *testing.T, flags ...string) (output string) {
	arguments := append(flags, "--peak", "400000", "catch-up")
	printed, err := exec.CommandContext(t.Context(), "../../scripts/benchmarks", arguments...).CombinedOutput()
	t.Output().Write(printed)
	if err != nil {
		t.Fatalf("the run failed, or an answer was wrong: %v", err)
	}
	return string(printed)
}

func figureIn(t *testing.T, output, pattern string) string {
	found := regexp.MustCompile(pattern).FindStringSubmatch(output)
	if found == nil {
		t.Fatalf("the run printed nothing like %q", pattern)
	}
	return found[1]
}

func expectSoon(t *testing.T, what, output, pattern string) {
	const promised = 30 * time.Second
	took, err := time.ParseDuration(figureIn(t, output, pattern))
	if err != nil {
		t.Fatal(err)
	}
	if took > promised {
		t.Errorf("%s too late: %v after the heal, where %v are allowed", what, took, promised)
	}
}
