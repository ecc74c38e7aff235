package admin

import (
	"slices"
	"strings"
	"testing"
)

func TestEveryCopyThatIsSetAsideIsNamed(t *testing.T) {
	answers := healthy()
	answers[3].Report.SetAside = []string{"/data/struck-1"}
	warnings := Summarize(answers).Warnings
	if !slices.ContainsFunc(warnings, func(p Problem) bool { return strings.Contains(p.Remedy, "/data/struck-1 on ap-1") }) {
		t.Errorf("the warnings are %v", warnings)
	}
}

func TestAMachineThatTheOthersMapLacksIsNotBlamedOnTheNetwork(t *testing.T) {
	for listed, want := range map[int]string{3: "tidemark compare", 4: "Check the network"} {
		answers := healthy()
		for _, answer := range answers {
			answer.Report.MapNodes = listed
		}
		added := answers[1].Report
		added.MapNodes, added.MapIndex, added.Ready, added.Silent = 4, 3, false, []string{"us-1", "eu-1", "ap-1"}
		if problems := Summarize(answers).Problems; !strings.Contains(problems[0].Remedy, want) {
			t.Errorf("with %d machines in the others' map, the problems are %v", listed, problems)
		}
	}
}
