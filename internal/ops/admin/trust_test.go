package admin

import (
	"strings"
	"testing"
)

func TestTheStakesOfAWordNameTheWaitForAccounts(t *testing.T) {
	report := healthy()[0].Report
	report.Replicas[0].Unaccounted, report.Replicas[2].Unsearched = []string{"ap"}, []string{"eu"}
	member := answering(t, "us-1", report)
	member.Region = "us"
	trust, err := PlanTrust(t.Context(), []Member{member}, []string{"us"})
	if err != nil {
		t.Fatal(err)
	}
	waiting := "wait for the regions' accounts: " + describeShards([]int{0, 2})
	for inStrongLogs, wanted := range map[bool][]string{
		false: {waiting, "that wait only with --risk-strong-writes"},
		true:  {waiting, "would end that wait", "can count twice"},
	} {
		trust.InStrongLogs = inStrongLogs
		for _, want := range wanted {
			if stakes := trust.Stakes(); !strings.Contains(stakes, want) {
				t.Errorf("%q is missing from:\n%s", want, stakes)
			}
		}
	}
}
