package admin

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/sys/hostid"
)

func TestARemovedMachineCanBeStruckOnlyWhileItIsAwaited(t *testing.T) {
	answers := healthy()
	if _, err := PlanStrike(answers, "us-9"); err == nil {
		t.Error("an unknown name was struck")
	}
	gone := []string{"us-9"}
	answers[2].Report.Replicas[0].Strong = status.Group{Role: "joining", WaitingFor: gone, Outsiders: gone, Trustable: true}
	problems := fmt.Sprint(Summarize(answers).Problems)
	for _, want := range []string{"outdated map", "`tidemark trust-disks eu --risk-strong-writes`", "`tidemark strike us-9`"} {
		if !strings.Contains(problems, want) {
			t.Errorf("status lacks %q: %s", want, problems)
		}
	}
	if _, err := PlanStrike(answers, "us-9"); err != nil {
		t.Error(err)
	}
}

func TestAStrikeOfAnEarlierHostNeedsTheWordThatItIsOff(t *testing.T) {
	answers := healthy()
	names := []string{"us-1", "us-2"}
	answers[0].Report.Replicas[0].Regional = status.Group{Role: "joining", WaitingFor: names, Replaced: names, MayBeRunning: true}
	strike, err := PlanStrike(answers, "us-2")
	if err != nil {
		t.Fatal(err)
	}
	if stakes := strike.Stakes(); !strings.Contains(stakes, "the host that had the name before") {
		t.Errorf("the stakes are: %s", stakes)
	}
	if err := strike.Carry(t.Context(), len(answers)-1, io.Discard); err == nil || !strings.Contains(err.Error(), PoweredOffFlag) {
		t.Errorf("without the word it gave %v", err)
	}
}

func TestStatusNamesClonesButNotNodesOfOneHost(t *testing.T) {
	answers := healthy()
	for index, host := range []hostid.Host{{ID: 1, Boot: 1}, {ID: 1, Boot: 1}, {ID: 2, Boot: 2}, {ID: 3, Boot: 3}} {
		answers[index].Report.Host = host
	}
	if overview := Summarize(answers); !overview.Healthy {
		t.Errorf("two nodes on one host gave %v", overview.Problems)
	}
	answers[3].Report.Host.ID = 2
	if problems := fmt.Sprint(Summarize(answers).Problems); !strings.Contains(problems, "eu-1, ap-1 are on different computers") {
		t.Errorf("clones gave %s", problems)
	}
}
