package admin

import (
	"fmt"
	"strings"
	"testing"
)

func TestALinkBetweenRegionsIsDeadOnlyIfNoNodeHasIt(t *testing.T) {
	answers := healthy()
	for _, answer := range answers {
		answer.Report.Linked = map[string]bool{"us": true, "eu": true, "ap": true}
	}
	expect := func(deadLinks int, want, unwanted string) {
		t.Helper()
		overview := Summarize(answers)
		warnings := fmt.Sprint(overview.Warnings)
		if len(overview.DeadLinks) != deadLinks || strings.Count(warnings, want) != 1 || strings.Contains(warnings, unwanted) {
			t.Errorf("the dead links are %v, and the warnings %s", overview.DeadLinks, warnings)
		}
	}
	answers[0].Report.Linked["ap"] = false
	answers[0].Report.RelayedAbroad = []string{"ap-1"}
	expect(0, "us-1 hears ap-1 only by way of", "is down")

	answers[1].Report.Linked["ap"] = false
	answers[3].Report.Linked["us"] = false
	answers[3].Report.RelayedAbroad = []string{"us-1", "us-2"}
	expect(1, "The link between us and ap is down", "only by way of")
}

func TestABenchedNodeIsNamedOnce(t *testing.T) {
	answers := healthy()
	answers[1].Report.Benched = []string{"us-1"}
	answers[2].Report.Benched = []string{"us-1"}
	overview := Summarize(answers)
	if warnings := fmt.Sprint(overview.Warnings); strings.Count(warnings, "lost its leads") != 1 || !strings.Contains(warnings, "us-1 lost") || len(overview.Problems) > 0 {
		t.Errorf("the warnings are %s, and the problems %v", warnings, overview.Problems)
	}
}
