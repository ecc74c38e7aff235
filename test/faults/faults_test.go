// Package faults_test checks every promise on real processes under load, with
// one fault of each family. `tidemark verify --scenario all` is the long form.
package faults_test

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/harness/verify"
	"github.com/quayside/tidemark/internal/harness/verify/check"
	"github.com/quayside/tidemark/internal/harness/verify/faults"
)

func TestPromisesHoldUnderFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about two minutes")
	}
	scenarios, err := faults.Find([]string{"cut", "skew", "isolate", "kill-all", "last-copy", "empty-region", "wrong-disks", "kill-beside", "cut-restart"})
	if err != nil {
		t.Fatal(err)
	}
	cluster := devtest.Start(t, dev.Options{Lanes: 2})
	record, err := verify.Break(t.Context(), cluster, 18, faults.Plan{Scenarios: scenarios, Spell: 5 * time.Second, Seed: 1, Logf: t.Logf})
	if err != nil {
		t.Error(err)
	}
	if record == nil {
		return
	}
	report := check.Check(record)
	t.Log(report)
	if report.Verdict != check.Passed {
		t.Errorf("the verdict is %s", report.Verdict)
	}
	if coverage := report.Coverage; coverage.LinearizedKeys == 0 || coverage.ConvergedKeys == 0 || coverage.Owed == 0 || coverage.Refused == 0 {
		t.Errorf("some check had nothing to work on: %+v", coverage)
	}
}
