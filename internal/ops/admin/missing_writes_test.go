package admin

import (
	"slices"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/status"
)

func TestAWriteThatATokenShowsToBeMissingIsReportedAndCanBeStruck(t *testing.T) {
	var answers []Answer
	for _, name := range []string{"us-1", "ap-1", "ap-2"} {
		leading := status.Group{Role: "leader", Leader: name}
		report := &Report{Node: status.Node{Name: name, Region: name[:2], Ready: true, Replicas: []status.Replica{{Regional: leading, Strong: leading}}}}
		answers = append(answers, Answer{Member: Member{Name: name, Region: name[:2]}, Report: report})
	}
	if _, err := PlanStrike(answers, "ap-1"); err == nil {
		t.Fatal("a running node can be struck for no reason")
	}
	answers[0].Report.Replicas[0].MissingWrites = []string{"ap"}
	overview := Summarize(answers)
	if overview.Healthy || !slices.Equal(overview.LostDisks(), []string{"ap-1", "ap-2"}) {
		t.Fatalf("it is healthy: %v, and asks for the disks of %v", overview.Healthy, overview.LostDisks())
	}
	if problem := overview.Problems[0]; !strings.Contains(problem.What, "token") || !strings.Contains(problem.Remedy, "`tidemark strike ap-1 ap-2`") {
		t.Errorf("the problem is %q", problem)
	}
	if strike, err := PlanStrike(answers, "ap-1"); err != nil || !strike.lostDisk {
		t.Errorf("the strike is %+v, %v", strike, err)
	}
}
